package io.purgedb.storage;

import io.purgedb.model.Document;

/**
 * A state without leaves that a copy moved to its registry files. The key may have a later state.
 *
 * @param sequence the update sequence of the change that produced {@code state}
 */
public record ColdEntry(long sequence, Document state) {}
