package io.purgedb.cluster.lifecycle;

/** The phases of a staging database. The metadata stores their names. */
public enum RestorePhase {
  /** The job merges the registry of the replaced database, and those of deleted ones. */
  MERGING_REGISTRY,
  /** The client uploads covers, rules and erasure records. */
  RECEIVING_REGISTRY,
  /** The client uploads the documents of the backup. */
  RECEIVING_DOCUMENTS,
  /** A document is neither kept nor dropped. The upload continues only to list the others. */
  LISTING_UNRESOLVED,
  /** The replaced database refuses edits, and the job waits until every member confirms that. */
  FREEZING,
  /** The job merges the final registry of the replaced database, and publishes the staging one. */
  COMPLETING,
  /** The job streams the replaced database, which has fewer shards, in place of a backup. */
  RESHARDING,
  /** The replaced database refuses edits, and the job streams its last changes. */
  FINISHING_RESHARD,
  /**
   * The replaced database admits no request, and loses its name once no node can serve it. Needs
   * feature level 6.
   */
  PUBLISHING,
  /** As {@link #PUBLISHING}, for a reshard. */
  PUBLISHING_RESHARD,
  /** The command of a release up to 0.4.0 was running the restore. The job discards it. */
  ORPHANED;

  public boolean isReshard() {
    return this == RESHARDING || this == FINISHING_RESHARD || this == PUBLISHING_RESHARD;
  }

  public boolean precedesPublication() {
    return this == COMPLETING || this == FINISHING_RESHARD || closesReplacedDatabase();
  }

  public boolean closesReplacedDatabase() {
    return this == PUBLISHING || this == PUBLISHING_RESHARD;
  }

  public boolean acceptsDocuments() {
    return this == RECEIVING_DOCUMENTS || this == LISTING_UNRESOLVED;
  }

  /** The log may still hold the publication of an orphaned restore. */
  public boolean freezesReplacedDatabase() {
    return this == FREEZING || precedesPublication() || this == ORPHANED;
  }

  boolean canChangeTo(RestorePhase next) {
    return switch (this) {
      case MERGING_REGISTRY -> next == RECEIVING_REGISTRY;
      case RECEIVING_REGISTRY -> next == RECEIVING_DOCUMENTS;
      case RECEIVING_DOCUMENTS -> next == LISTING_UNRESOLVED || next == FREEZING;
      case FREEZING -> next == COMPLETING;
      case RESHARDING -> next == FINISHING_RESHARD;
      case COMPLETING -> next == PUBLISHING;
      case FINISHING_RESHARD -> next == PUBLISHING_RESHARD;
      case LISTING_UNRESOLVED, PUBLISHING, PUBLISHING_RESHARD, ORPHANED -> false;
    };
  }
}
