package io.purgedb.simulator.erasure;

import static io.purgedb.simulator.history.History.NEVER;
import static java.util.Objects.requireNonNull;

import io.purgedb.erasure.Receipt;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.RuleId;
import io.purgedb.simulator.erasure.OrderHistory.Count;
import io.purgedb.simulator.erasure.OrderHistory.Observation;
import io.purgedb.simulator.erasure.OrderHistory.Response;
import io.purgedb.simulator.erasure.OrderHistory.Row;
import io.purgedb.simulator.erasure.OrderHistory.Scope;
import io.purgedb.simulator.history.InvariantViolation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** I18: checks a history in which every order has its final receipt. */
final class OrderContract {
  private final OrderHistory history;

  /** A failed order, and one that was never stored, must have no effect. */
  private final List<RecordedOrder> savedOrders;

  /** The documents from which only one order can have removed a saved write. */
  private final Map<RecordedOrder, Set<String>> provenTargets = new HashMap<>();

  /** When a response first lacked each saved write and all of its descendants. */
  private final Map<RecordedWrite, Long> removalTimes = new HashMap<>();

  OrderContract(OrderHistory history) {
    this.history = history;
    savedOrders = history.orders.stream().filter(order -> order.savedTime != NEVER).toList();
  }

  void checkHistory() {
    for (Observation observation : history.observations) {
      observation.rows().forEach(row -> checkRow(observation, row));
      checkSavedWrites(observation);
    }
    history.listWrites().forEach(this::checkVerdict);
    history.counts.forEach(this::checkCount);
    savedOrders.forEach(this::checkTargetCount);
  }

  private void checkRow(Observation observation, Row row) {
    RecordedWrite write = row.write();
    Response response = observation.response();
    checkCondition(!write.isRefused(), observation, "returns the refused " + write);
    checkCondition(
        !history.isPurgedBefore(write, response.startTime()),
        observation,
        "returns the purged " + write);
    checkCondition(
        row.leaf() == null || !row.leaf().isPending(), observation, "returns a pending leaf");
    checkCondition(
        !isSupersededBefore(write, response.startTime()),
        observation,
        "returns the superseded " + write);
    for (RecordedOrder order : savedOrders) {
      if (order.matchesWrite(write) && order.savedTime < response.startTime()) {
        checkCondition(
            !isErasedBy(order, write, response) && mayBeExempt(row.leaf(), order),
            observation,
            "returns a match of the saved " + order);
      }
    }
  }

  /** Returns whether {@code order} forbids {@code response} to reflect {@code write}. */
  private static boolean isErasedBy(RecordedOrder order, RecordedWrite write, Response response) {
    return order.matchesWrite(write)
        && order.savedTime < response.startTime()
        && Math.min(write.endTime, response.endTime()) < order.getAdmissionTime();
  }

  /** The times cannot show that a write with an unknown outcome preceded a release. */
  private static boolean mayBeExempt(@Nullable Leaf leaf, RecordedOrder order) {
    RuleId ruleId = RuleId.parseId(requireNonNull(order.receipt).id());
    return leaf == null
        || order.patient == null
        || order.isLeavesOnly
        || leaf.exemptions().stream().anyMatch(exemption -> exemption.ruleId().equals(ruleId));
  }

  private boolean isSupersededBefore(RecordedWrite write, long time) {
    return !write.mayBeRepeated()
        && history.listWrites(write.documentId).stream()
            .anyMatch(other -> other.savedTime < time && write.equals(history.findParent(other)));
  }

  private void checkSavedWrites(Observation observation) {
    Response response = observation.response();
    for (RecordedWrite write : history.listWrites(observation.documentId())) {
      if (write.savedTime < response.startTime() && isMissing(observation, write)) {
        List<RecordedOrder> causes = listPossibleCauses(write, response);
        if (!mayBePurged(write, response)) {
          checkCondition(!causes.isEmpty(), observation, "lacks the saved " + write);
          if (causes.size() == 1) {
            provenTargets
                .computeIfAbsent(causes.getFirst(), _ -> new TreeSet<>())
                .add(write.documentId);
          }
        }
        removalTimes.putIfAbsent(write, response.endTime());
      }
    }
  }

  private boolean isMissing(Observation observation, RecordedWrite write) {
    return observation.scope() == Scope.ALL_LEAVES
        ? observation.rows().stream().noneMatch(row -> mayDescendFrom(row, write))
        : observation.scope() == Scope.LIVE_WINNER
            && hasLiveDescendant(write, observation.response())
            && observation.rows().stream()
                .allMatch(row -> row.revision().generation() < history.listPath(write).size());
  }

  /** A create names no parent, but extends a tombstone, which raises the generations after it. */
  private boolean mayDescendFrom(Row row, RecordedWrite ancestor) {
    List<RecordedWrite> path = history.listPath(row.write());
    int unnamedCount = row.revision().generation() - path.size();
    return path.contains(ancestor)
        || history.listWrites(ancestor.documentId).stream()
            .filter(other -> other.content.isDeleted() && !other.isRefused())
            .map(history::listPath)
            .anyMatch(other -> other.size() <= unnamedCount && other.contains(ancestor));
  }

  /** Returns whether {@code write} or a descendant is a live leaf, unless it is purged. */
  private boolean hasLiveDescendant(RecordedWrite write, Response response) {
    return history.listWrites(write.documentId).stream()
        .filter(other -> other.content.isDeleted() && mayBeReflected(other, response))
        .noneMatch(other -> history.listPath(other).contains(write));
  }

  private boolean mayBeReflected(RecordedWrite write, Response response) {
    return write.startTime < response.endTime() && !write.isRefused();
  }

  private boolean mayBePurged(RecordedWrite write, Response response) {
    return history.purges.stream()
        .anyMatch(
            purge ->
                purge.documentId().equals(write.documentId)
                    && purge.startTime() < response.endTime()
                    && write.startTime < purge.endTime());
  }

  /** Returns the orders that may have removed {@code write} before {@code response}. */
  private List<RecordedOrder> listPossibleCauses(RecordedWrite write, Response response) {
    return savedOrders.stream()
        .filter(order -> order.startTime < response.endTime() && write.startTime < order.savedTime)
        .filter(order -> mayBeTarget(order, write.documentId))
        .toList();
  }

  private boolean mayBeTarget(RecordedOrder order, String documentId) {
    return order.ids.contains(documentId)
        || history.listWrites(documentId).stream()
            .filter(write -> order.matchesWrite(write) && write.startTime < order.savedTime)
            .anyMatch(
                write ->
                    !write.isRefused()
                        && (write.mayBeRepeated() || !isCorrectedOrRemoved(write, order)));
  }

  /** No edit of a leaf is acknowledged once that leaf makes its document a target. */
  private boolean isCorrectedOrRemoved(RecordedWrite write, RecordedOrder order) {
    return removalTimes.getOrDefault(write, NEVER) < order.startTime
        || isSupersededBefore(write, order.startTime)
        || history.listWrites(write.documentId).stream()
            .anyMatch(other -> other.isAcknowledged() && write.equals(history.findParent(other)));
  }

  private void checkVerdict(RecordedWrite write) {
    for (RecordedOrder order : history.orders) {
      Receipt receipt = order.receipt;
      checkCondition(
          receipt == null || order.savedTime != NEVER || !write.reason.contains(receipt.id()),
          write,
          "was refused by the failed " + order);
      if (write.isAcknowledged()
          && order.matchesWrite(write)
          && order.savedTime < write.startTime) {
        checkCondition(
            write.responseTime > order.getAdmissionTime(),
            write,
            "was admitted despite the standing " + order);
        checkCondition(
            order.isLeavesOnly || !isBranchOfSuperseded(write, order),
            write,
            "extends a revision that was superseded before " + order);
      }
    }
  }

  private boolean isBranchOfSuperseded(RecordedWrite write, RecordedOrder order) {
    RecordedWrite parent = history.findParent(write);
    return write.edit instanceof Edit.Replicate
        && parent != null
        && isSupersededBefore(parent, order.startTime);
  }

  private void checkCount(Count count) {
    Response response = count.response();
    long maxCount =
        history.listWrites().stream()
            .filter(
                write ->
                    count.patient() == null
                        ? !write.content.isDeleted()
                        : write.patient.equals(count.patient()))
            .filter(write -> mayBeReflected(write, response))
            .filter(write -> !isSupersededBefore(write, response.startTime()))
            .filter(
                write -> savedOrders.stream().noneMatch(each -> isErasedBy(each, write, response)))
            .map(write -> write.documentId)
            .distinct()
            .count();
    long minCount =
        history.listWrites().stream()
            .filter(write -> count.patient() == null && write.savedTime < response.startTime())
            .filter(write -> hasLiveDescendant(write, response) && !mayBePurged(write, response))
            .filter(write -> listPossibleCauses(write, response).isEmpty())
            .map(write -> write.documentId)
            .distinct()
            .count();
    checkCondition(
        minCount <= count.documentCount() && count.documentCount() <= maxCount,
        count,
        "is not between " + minCount + " and " + maxCount);
  }

  private void checkTargetCount(RecordedOrder order) {
    long targetCount = requireNonNull(order.receipt).targetCount();
    Set<String> proven = provenTargets.getOrDefault(order, Set.of());
    List<String> possible =
        order.patient == null
            ? order.ids
            : history.listDocumentIds().stream().filter(id -> mayBeTarget(order, id)).toList();
    checkCondition(
        proven.size() <= targetCount && targetCount <= possible.size(),
        order,
        "counts %d targets, but purged %s and can match %s"
            .formatted(targetCount, proven, possible));
  }

  private static void checkCondition(boolean condition, Object subject, String problem) {
    if (!condition) {
      throw new InvariantViolation("I18", subject, problem);
    }
  }
}
