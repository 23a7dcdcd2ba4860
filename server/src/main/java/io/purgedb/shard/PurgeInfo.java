package io.purgedb.shard;

import io.purgedb.model.Revision;
import java.util.List;

/**
 * A retained purge record.
 *
 * @param id the UTF-8 document id, or no bytes if the copy learned the cover by its key alone
 * @param revisions the exact covers of formats 1 and 2; no other cover holds a revision id
 */
public record PurgeInfo(byte[] id, List<Revision> revisions) {}
