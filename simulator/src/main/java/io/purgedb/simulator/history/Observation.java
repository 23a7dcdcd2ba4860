package io.purgedb.simulator.history;

import java.util.List;

/**
 * What one response said about one document.
 *
 * @param source names the request in failure messages
 * @param leaves the winner first
 */
public record Observation(
    String source,
    DocumentHistory document,
    long startTime,
    Scope scope,
    List<KnownRevision> leaves) {
  /** What the response promises about revisions that it omits. */
  public enum Scope {
    /** It lists every leaf. */
    ALL_LEAVES,
    /** It lists the winner unless that is deleted. */
    LIVE_WINNER,
    /** It may omit any leaf. */
    SOME_LEAVES,
    /** It lists the leaves last seen in a change feed, which reports no purges. */
    FEED_STATE
  }

  /** Returns the leaves that the response claims to exist. */
  public List<KnownRevision> getReturnedLeaves() {
    return scope == Scope.FEED_STATE ? List.of() : leaves;
  }

  @Override
  public String toString() {
    return "#%d %s of %s returned %s"
        .formatted(startTime, source, document.id, leaves.stream().map(l -> l.revision).toList());
  }
}
