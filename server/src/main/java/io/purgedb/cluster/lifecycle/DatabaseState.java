package io.purgedb.cluster.lifecycle;

import java.util.stream.Stream;

/**
 * What a database is used for, and the stored state of its restore or deletion job. No job returns
 * to an earlier state, so {@link #canChangeTo} also fences its former owners.
 */
public sealed interface DatabaseState {
  /** Requests resolve the name. */
  record Serving() implements DatabaseState {}

  /**
   * A restore fills the database.
   *
   * @param backupNumber see {@code LegacySuppression}
   * @param dropsUnresolved whether the operator lets the restore omit conflicts and ambiguous
   *     revisions
   * @param ruleDigest the digest of the replaced database's rules that preceded the documents
   */
  record Staging(RestorePhase phase, int backupNumber, boolean dropsUnresolved, long ruleDigest)
      implements DatabaseState {
    public static final String NAME_PREFIX = "_restore/";

    public Staging withPhase(RestorePhase next) {
      return new Staging(next, backupNumber, dropsUnresolved, ruleDigest);
    }

    public Staging withRuleDigest(long digest) {
      return new Staging(phase, backupNumber, dropsUnresolved, digest);
    }
  }

  /** A staging database that remains only until the client has read {@code reason}. */
  record RestoreFailed(String reason) implements DatabaseState {}

  /** A restored database that serves, while some nodes may still serve the replaced one. */
  record Published() implements DatabaseState {}

  /** The database refuses requests, and its registry is being copied. */
  record Deleting() implements DatabaseState {
    public static final String NAME_PREFIX = "_deleting/";
  }

  /**
   * The database holds the registry of a deleted one.
   *
   * @param isIncomplete whether only the registry file of a restore has the purges of lost disks
   */
  record Retained(boolean isIncomplete) implements DatabaseState {
    public static final String NAME_PREFIX = "_deleted/";
  }

  /** Returns whether a report lists a database that does not serve under {@code name}. */
  static boolean hasNamePrefix(String name) {
    return Stream.of(Staging.NAME_PREFIX, Deleting.NAME_PREFIX, Retained.NAME_PREFIX)
        .anyMatch(name::startsWith);
  }

  default boolean isServing() {
    return this instanceof Serving || this instanceof Published;
  }

  default boolean isStaging() {
    return this instanceof Staging || this instanceof RestoreFailed;
  }

  /** Returns the prefix that keeps the database's name distinct from that of the serving one. */
  default String getNamePrefix() {
    return switch (this) {
      case Serving _, Published _ -> "";
      case Staging _, RestoreFailed _ -> Staging.NAME_PREFIX;
      case Deleting _ -> Deleting.NAME_PREFIX;
      case Retained _ -> Retained.NAME_PREFIX;
    };
  }

  /** Returns whether the transition is legal without a rename. */
  default boolean canChangeTo(DatabaseState next) {
    return equals(next)
        || switch (this) {
          case Staging staging ->
              next instanceof RestoreFailed
                  || (next instanceof Staging other && staging.phase().canChangeTo(other.phase()));
          case Published _ -> next instanceof Serving;
          case Retained _ -> next.equals(new Retained(true));
          case Serving _, RestoreFailed _, Deleting _ -> false;
        };
  }
}
