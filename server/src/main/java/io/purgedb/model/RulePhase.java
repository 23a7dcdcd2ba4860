package io.purgedb.model;

/** The phases of an erasure rule. Copies merge them by maximum, in declaration order. */
public enum RulePhase {
  /** The order is undecided. Matching writes and edits of matching documents get 503. */
  BLOCKED,
  /** The order stands. Violating leaves are dropped, and matching writes get 403. */
  ENFORCED,
  /** Violating leaves are dropped, and a matching root or child gets an {@link Exemption}. */
  RELEASED,
  /** The rule has no effect. */
  CANCELLED
}
