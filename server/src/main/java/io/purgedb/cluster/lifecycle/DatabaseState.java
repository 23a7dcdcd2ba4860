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

  /**
   * The database has a standby in the peer cluster, or is one. Its phases form cycles, so only
   * {@code ChangeLink}, which compares versions, changes this state.
   *
   * @param linkId the same for both databases
   * @param term the number of promotions that this database knows
   * @param ownerNodeId the node that runs the job of {@code phase}, or {@link #NO_OWNER}
   * @param settingsVersion the primary's metadata version that last changed a setting of the
   *     standby in this term
   */
  record Linked(String linkId, long term, LinkPhase phase, int ownerNodeId, long settingsVersion)
      implements DatabaseState {
    public static final String NAME_PREFIX = "_standby/";
    public static final int NO_OWNER = -1;

    public Linked withPhase(LinkPhase next) {
      return new Linked(linkId, term, next, ownerNodeId, settingsVersion);
    }

    public Linked withNextTerm(LinkPhase next) {
      return withTerm(term + 1, next);
    }

    public Linked withTerm(long nextTerm, LinkPhase next) {
      return new Linked(linkId, nextTerm, next, ownerNodeId, 0);
    }

    public Linked withOwner(int nodeId) {
      return new Linked(linkId, term, phase, nodeId, settingsVersion);
    }

    public Linked withSettingsVersion(long version) {
      return new Linked(linkId, term, phase, ownerNodeId, version);
    }
  }

  /** Returns whether a report lists a database that does not serve under {@code name}. */
  static boolean hasNamePrefix(String name) {
    return Stream.of(
            Staging.NAME_PREFIX, Deleting.NAME_PREFIX, Retained.NAME_PREFIX, Linked.NAME_PREFIX)
        .anyMatch(name::startsWith);
  }

  default boolean isServing() {
    return this instanceof Serving
        || this instanceof Published
        || (this instanceof Linked link && link.phase().isServing());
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
      case Linked _ -> isServing() ? "" : Linked.NAME_PREFIX;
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
          case Serving _, RestoreFailed _, Deleting _, Linked _ -> false;
        };
  }
}
