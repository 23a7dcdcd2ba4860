package io.purgedb.system.check;

import io.purgedb.system.history.NodeState;
import io.purgedb.system.history.NodeState.Condition;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Compares what the cluster reports with the recorded true state of its nodes. */
final class StatusChecks {
  /** Decides whether a request that ran entirely during {@code state} contradicts it. */
  private interface Rule {
    boolean isViolated(NodeState state, boolean isSentToNode, RecordedExchange request);
  }

  private StatusChecks() {}

  static void checkConvergence(RecordedHistory history, Consumer<String> violations) {
    checkRule(
        history,
        violations,
        (state, _, request) ->
            request.kind() == Kind.CLUSTER_STATUS
                && request.status() == 200
                && request.response().required("is_converged").booleanValue()
                && isMember(state, request.response()));
  }

  /** Only the cluster knows when a requested removal is complete. */
  private static boolean isMember(NodeState state, JsonNode status) {
    return !state.isLeaving()
        || status
            .required("node_ids")
            .valueStream()
            .anyMatch(id -> id.intValue() == state.nodeId());
  }

  /** A node that has had no quorum since its start does not report that it serves. */
  static void checkHealth(RecordedHistory history, Consumer<String> violations) {
    checkRule(
        history,
        violations,
        (state, isSentToNode, request) ->
            request.kind() == Kind.HEALTH
                && request.status() == 200
                && isSentToNode
                && state.holdsEveryShard()
                && state.condition() != Condition.UNREACHABLE
                && state.condition() != Condition.ALONE_UNTIL_KILLED);
  }

  static void checkSafeToStop(RecordedHistory history, Consumer<String> violations) {
    checkRule(
        history,
        violations,
        (state, _, request) ->
            request.kind() == Kind.SAFE_TO_STOP
                && request.status() == 200
                && state.holdsEveryShard()
                && Integer.parseInt(request.getParameter("nodes")) != state.nodeId()
                && request.response().required("is_safe").booleanValue());
  }

  static void checkForeignDirectories(RecordedHistory history, Consumer<String> violations) {
    checkRule(
        history,
        violations,
        (state, isSentToNode, request) ->
            state.condition() == Condition.FOREIGN_DIRECTORY
                && isSentToNode
                && hasDocumentVerdict(request));
  }

  static void checkLostCopies(RecordedHistory history, Consumer<String> violations) {
    checkRule(
        history,
        violations,
        (state, _, request) ->
            state.lostPair() != null
                && hasDocumentVerdict(request)
                && needsLostShard(request, state.lostPair()));
  }

  /** A bulk response may have an error in the row of each document of a lost shard. */
  private static boolean needsLostShard(RecordedExchange request, NodeState.LostPair pair) {
    return (request.kind() == Kind.BULK_DOCS || request.kind() == Kind.BULK_GET)
        ? request.ids().stream().allMatch(pair::holdsDocument)
        : request.ids().stream().anyMatch(pair::holdsDocument);
  }

  /**
   * A node that is in no quorum from an order until its receipt cannot have confirmed the erasure.
   */
  static void checkReceipts(RecordedHistory history, Consumer<String> violations) {
    List<RecordedExchange> periods =
        history.listExchanges(Kind.NODE_STATE).stream()
            .filter(period -> NodeState.parseExchange(period).holdsEveryShard())
            .toList();
    for (RecordedOrder order : history.getOrders()) {
      for (RecordedExchange period : periods) {
        if (isDuring(order.getSubmission(), period)) {
          order
              .findReceipt("erased")
              .filter(receipt -> isDuring(receipt, period))
              .ifPresent(receipt -> violations.accept(describeViolation(receipt, period)));
        }
      }
    }
  }

  private static void checkRule(RecordedHistory history, Consumer<String> violations, Rule rule) {
    for (RecordedExchange period : history.listExchanges(Kind.NODE_STATE)) {
      NodeState state = NodeState.parseExchange(period);
      history.getExchanges().stream()
          .filter(request -> isDuring(request, period))
          .filter(request -> rule.isViolated(state, request.url().equals(period.url()), request))
          .findFirst()
          .ifPresent(request -> violations.accept(describeViolation(request, period)));
    }
  }

  private static boolean hasDocumentVerdict(RecordedExchange request) {
    return request.kind().needsQuorum()
        && !request.ids().isEmpty()
        && request.status() < 500
        && request.status() != 202;
  }

  private static boolean isDuring(RecordedExchange request, RecordedExchange period) {
    return period.startMicros() < request.startMicros() && request.endMicros() < period.endMicros();
  }

  private static String describeViolation(RecordedExchange request, RecordedExchange period) {
    return "%s: %s answers %s during %s from %d to %d us"
        .formatted(
            request,
            request.path(),
            request.response(),
            period.response(),
            period.startMicros(),
            period.endMicros());
  }
}
