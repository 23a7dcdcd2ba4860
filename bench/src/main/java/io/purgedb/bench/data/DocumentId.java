package io.purgedb.bench.data;

/**
 * A document within a {@link KeySpace}.
 *
 * @param slot the position that the key distribution selects; it holds at most one live document
 * @param incarnation the number of documents that were purged from the slot before this one
 */
public record DocumentId(int slot, int incarnation) {}
