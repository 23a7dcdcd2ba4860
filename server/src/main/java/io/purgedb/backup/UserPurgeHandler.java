package io.purgedb.backup;

import io.purgedb.model.Document;

/** Keeps the purge of a user's winning leaf from making the password of another leaf valid. */
@FunctionalInterface
public interface UserPurgeHandler {
  /**
   * Returns {@code restored} with the tombstones that the leaves it lacks of {@code backupState}
   * call for.
   */
  Document applyPurges(Document backupState, Document restored, int revsLimit);
}
