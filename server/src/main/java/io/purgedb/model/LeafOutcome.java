package io.purgedb.model;

/** What a {@link HandoverMerge} does with one leaf of either database. */
public sealed interface LeafOutcome {
  /** An outcome that needs no decision. */
  enum Resolved implements LeafOutcome {
    STORED,
    /** The operator has kept its content, under a new root. */
    RECREATED,
    /** A later write replaces it. */
    SUPERSEDED,
    /** A purge or a standing order covers it, or the operator has dropped it. */
    PURGED
  }

  /** Why the operator must decide. Messages between clusters hold the names. */
  enum Unresolved implements LeafOutcome {
    /** A purge in the other database did not see it, and its creation did not see that purge. */
    CONFLICT,
    /** Stemming has discarded the history that relates it to a purged revision. */
    AMBIGUOUS,
    /** A selector order that it does not match has purged its id in the other database. */
    CORRECTED,
    /** It matches a released order, and may have been written before the release. */
    RELEASED_ORDER,
    /** Stemming has discarded the history that shows whether another leaf supersedes it. */
    STEMMED,
    /** Its outcome would change a document under a legal hold. */
    LEGAL_HOLD,
    /** The document would exceed a limit of {@link EditRules}. */
    TOO_LARGE,
    /** It has another cause, and cannot be kept while an order stands. */
    STANDING_ORDER
  }
}
