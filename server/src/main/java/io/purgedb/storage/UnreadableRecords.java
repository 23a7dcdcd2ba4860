package io.purgedb.storage;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.io.UnreadableBlockException;

/**
 * The failure of a read that met an unreadable block while no peers could replace it. Unlike after
 * damage, the copy keeps the record and starts no recovery, so the caller must not skip the record.
 */
public final class UnreadableRecords {
  private static final String ERROR = "unreadable_record";

  private UnreadableRecords() {}

  public static DatabaseException createFailure() {
    return new DatabaseException(503, ERROR, "A disk cannot read a record. See the node's log.");
  }

  /** Returns whether {@code failure} is from {@link #createFailure}, or would become one. */
  public static boolean isUnreadable(Throwable failure) {
    Throwable cause = DatabaseException.unwrap(failure);
    return cause instanceof UnreadableBlockException
        || (cause instanceof DatabaseException error && error.getError().equals(ERROR));
  }
}
