package io.purgedb.storage;

import io.purgedb.model.Document;

/**
 * One entry of a copy's purge log.
 *
 * @param id the UTF-8 document id, or no bytes if the copy learned the cover by its key alone
 * @param state the {@link Document#toRegistryEntry} of the document after the purge
 */
public record PurgeRecord(long sequence, byte[] id, Document state) {}
