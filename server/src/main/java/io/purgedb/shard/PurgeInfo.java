package io.purgedb.shard;

import io.purgedb.model.Revision;
import java.util.List;

/**
 * A retained purge record.
 *
 * @param id the UTF-8 document id, or no bytes if the copy learned the cover by its key alone
 * @param revisions the exact covers; a watermark names no revision
 */
public record PurgeInfo(byte[] id, List<Revision> revisions) {}
