package io.purgedb.system.history;

import io.purgedb.system.history.RecordedExchange.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A request to purge one document.
 *
 * @param named empty for {@code "*"}
 * @param removed the leaves that the response lists as {@code purged}
 * @param mayHaveQuorum false if its node certainly got no reply from a second copy
 * @param order null for {@code _purge}
 */
public record Purge(
    RecordedExchange exchange,
    List<RecordedRevision> named,
    List<RecordedRevision> removed,
    boolean mayHaveQuorum,
    @Nullable RecordedOrder order) {
  public boolean isWildcard() {
    return named.isEmpty();
  }

  /** Returns whether a purge by revision answered {@code remaining: []}. */
  public boolean hasRemovedTree() {
    return !isWildcard()
        && exchange.getOutcome() == Outcome.SAVED
        && exchange.response().required("remaining").valueStream().allMatch(JsonNode::isEmpty);
  }

  public boolean isSavedBefore(RecordedExchange other) {
    return exchange.getOutcome() == Outcome.SAVED && exchange.precedes(other);
  }

  /** Also holds for a saved order of which the document is only a possible target. */
  boolean hasEndedBefore(RecordedExchange other) {
    return order == null ? isSavedBefore(other) : order.isSavedBefore(other);
  }

  /** Returns whether the purge may have been applied before {@code other} ended. */
  public boolean mayAffect(RecordedExchange other) {
    return exchange.getOutcome() != Outcome.REFUSED && !other.precedes(exchange);
  }
}
