package io.purgedb.replication.copy;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.transport.Rpc;

/** The errors with which a copy declines a request, which prove that it stored nothing. */
public final class Refusals {
  private static final String COPY_UNAVAILABLE = "copy_unavailable";
  private static final String OUTCOME_UNKNOWN = "outcome_unknown";
  private static final String OVERLOADED = "overloaded";
  private static final String BLOCKED = "blocked";
  private static final String UNREADABLE = "unreadable";
  private static final int DISK_FULL_STATUS = 507;

  private Refusals() {}

  public static DatabaseException createCopyUnavailable(String reason) {
    return new DatabaseException(503, COPY_UNAVAILABLE, reason);
  }

  /** Returns the error for a request that was not sent, because its target is unresponsive. */
  public static DatabaseException createUnresponsive(int nodeId) {
    return createCopyUnavailable("Node " + nodeId + " is unresponsive.");
  }

  public static DatabaseException createMismatch() {
    return createCopyUnavailable("The copies hold different states of the document.");
  }

  public static DatabaseException createFenced() {
    return createCopyUnavailable("The caller's rights were checked before a revocation.");
  }

  public static DatabaseException createRuleMismatch() {
    return createCopyUnavailable("The copies hold different erasure rules.");
  }

  /** Returns the error for a read or edit that must wait for the next step of an erasure order. */
  public static DatabaseException createBlocked() {
    return new DatabaseException(503, BLOCKED, "An unfinished erasure order blocks the document.");
  }

  /** Returns whether {@code error} concerns only one document, and not the copy that sent it. */
  public static boolean isBlocked(DatabaseException error) {
    return error.getError().equals(BLOCKED);
  }

  /** Returns the error of a copy that has lost state, and may not yet commit that fact. */
  public static DatabaseException createUnreadable() {
    return new DatabaseException(503, UNREADABLE, "The copy cannot read some of its records.");
  }

  public static boolean isUnreadable(Throwable failure) {
    return DatabaseException.unwrap(failure) instanceof DatabaseException error
        && error.getError().equals(UNREADABLE);
  }

  static DatabaseException createDiskFull(int nodeId) {
    return new DatabaseException(
        DISK_FULL_STATUS,
        "insufficient_storage",
        "The disk of node " + nodeId + " is full. Reads and purges still work.");
  }

  /**
   * Returns the error for an edit that a quorum's state refuses, although an earlier attempt may
   * have stored it. Every other copy would give the same verdict, so it is not retried.
   */
  public static DatabaseException createUnknownOutcome(String reason) {
    return new DatabaseException(
        503, OUTCOME_UNKNOWN, "The outcome of the request is unknown. " + reason);
  }

  /**
   * Returns the error for an operation whose shard has too many retries. Its outcome is unknown.
   */
  static DatabaseException createOverloaded(ShardId shard, DatabaseException cause) {
    return createOverloaded("Shard " + shard + " has too many retries. " + cause.getReason());
  }

  /** Returns an error for which {@link #isFinal} is true. */
  public static DatabaseException createOverloaded(String reason) {
    return new DatabaseException(503, OVERLOADED, reason);
  }

  /** Returns whether a coordinator must not take the edit to another copy after {@code error}. */
  public static boolean isFinal(DatabaseException error) {
    return error.getError().equals(OUTCOME_UNKNOWN) || error.getError().equals(OVERLOADED);
  }

  public static boolean isDiskFull(DatabaseException error) {
    return error.getStatus() == DISK_FULL_STATUS;
  }

  /** Returns whether {@code error} proves that the request stored nothing. */
  public static boolean isDefinite(DatabaseException error) {
    return isDiskFull(error)
        || Rpc.isShed(error)
        || isBlocked(error)
        || error.getError().equals(COPY_UNAVAILABLE);
  }

  /** Returns the error for an edit that {@link io.purgedb.model.UnresolvedPurges} blocks. */
  public static DatabaseException createUnresolvedPurge() {
    return createUnknownOutcome(
        "A purge of the document was interrupted. Until all its copies are reachable, it accepts only a purge of all its leaves.");
  }

  /** Returns the error for a read of a leaf that an interrupted purge may still remove. */
  public static DatabaseException createUnresolvedRead() {
    return DatabaseException.createUnavailable(
        "A purge of the document was interrupted, and only all its copies together can tell whether it removes a leaf.");
  }
}
