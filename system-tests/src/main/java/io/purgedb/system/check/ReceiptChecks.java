package io.purgedb.system.check;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import io.purgedb.system.history.ShardMap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Compares each member of each receipt, in every state and also in lists, with the history. The
 * recorded orders have no {@code leaves_only}, partition or design document, and meet no legal hold
 * or device. {@link ErasureChecks}, {@link StandingOrderChecks} and {@link TargetCountChecks} add
 * the order of the states, the time of the release and the bounds of a selector's targets.
 */
final class ReceiptChecks {
  /** One receipt, which is the response of {@code exchange} or an element of its list. */
  record ObservedReceipt(RecordedExchange exchange, JsonNode json) {
    boolean isListed() {
      return exchange.kind() == Kind.ORDER_LIST;
    }
  }

  /** Records which members of one receipt were checked, and reports the wrong ones. */
  static final class MemberChecker {
    private final JsonNode json;
    private final Consumer<String> violations;
    private final Set<String> uncheckedNames;

    private MemberChecker(JsonNode json, Consumer<String> violations) {
      this.json = json;
      this.violations = violations;
      uncheckedNames = new HashSet<>(json.propertyNames());
    }

    JsonNode getMember(String name) {
      return json.path(name);
    }

    void checkMember(String name, boolean isCorrect, Object expected) {
      uncheckedNames.remove(name);
      if (!isCorrect) {
        violations.accept("has %s=%s, expected %s".formatted(name, json.path(name), expected));
      }
    }

    /** Null stands for the JSON value, and not for an absent member. */
    void checkEqual(String name, @Nullable Object expected) {
      JsonNode value = json.path(name);
      boolean isEqual =
          switch (expected) {
            case null -> value.isNull();
            case String text -> text.equals(value.stringValue(null));
            default -> expected.toString().replace(" ", "").equals(value.toString());
          };
      checkMember(name, isEqual, String.valueOf(expected));
    }

    void checkRange(String name, long min, long max) {
      JsonNode value = json.path(name);
      checkMember(
          name,
          value.isIntegralNumber() && min <= value.longValue() && value.longValue() <= max,
          min + " to " + max);
    }
  }

  /** Bounds the difference between the clocks of two nodes. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(5);

  private static final List<String> CONSTANT_MEMBERS =
      List.of("user", "created_at", "unknown_count", "selector_digest", "shards");

  /** These are constant once the order has left the state {@code running}. */
  private static final List<String> OUTCOME_MEMBERS =
      List.of("target_count", "matched_count", "target_digest", "error");

  /** The tasks that need no standby or {@code leaves_only} order. */
  private static final Set<String> TASKS =
      Set.of(
          "respond",
          "apply_purges",
          "finish_move",
          "erase_former_copy",
          "finish_restore",
          "erase_bodies",
          "erase_index",
          "erase_purge_records",
          "witness_purges",
          "await_consumer");

  /** One of these kinds must be in the history if a receipt names a disk with that cause. */
  private static final Map<String, List<Kind>> FAULTS_BY_CAUSE =
      Map.of(
          "removed_as_lost", List.of(Kind.NODE_FENCE),
          "declared_lost", List.of(Kind.NODE_FENCE),
          "directory_replaced", List.of(Kind.DISK_WIPE, Kind.DISK_ROLLBACK, Kind.NODE_STATE));

  private final RecordedHistory history;
  private final ShardMap shardMap;
  private final String userName;
  private final ReceiptProofChecks proofChecks;
  private final Set<String> possibleCauses = new HashSet<>(Set.of("overwrite_ineffective"));

  private ReceiptChecks(RecordedHistory history) {
    this.history = history;
    shardMap = new ShardMap(getResponse(history, Kind.ROUTING_TABLE));
    userName = getResponse(history, Kind.SESSION).requiredAt("/userCtx/name").stringValue();
    proofChecks =
        new ReceiptProofChecks(
            history, getResponse(history, Kind.RECEIPT_KEY).required("public_key").stringValue());
    FAULTS_BY_CAUSE.forEach(
        (cause, kinds) -> {
          if (kinds.stream().anyMatch(kind -> !history.listExchanges(kind).isEmpty())) {
            possibleCauses.add(cause);
          }
        });
  }

  static void checkReceipts(RecordedHistory history, Consumer<String> violations) {
    ReceiptChecks checks = new ReceiptChecks(history);
    List<RecordedExchange> lists = history.listExchanges(Kind.ORDER_LIST);
    for (RecordedOrder order : history.getOrders()) {
      checks.checkOrder(order, listReceipts(order, lists), violations);
    }
  }

  private static JsonNode getResponse(RecordedHistory history, Kind kind) {
    return history.listExchanges(kind).stream()
        .filter(exchange -> exchange.status() == 200)
        .map(RecordedExchange::response)
        .findFirst()
        .orElseThrow(() -> new AssertionError("no request of kind " + kind + " succeeded"));
  }

  private static List<ObservedReceipt> listReceipts(
      RecordedOrder order, List<RecordedExchange> lists) {
    List<ObservedReceipt> receipts = new ArrayList<>();
    order.getReceipts().forEach(each -> receipts.add(new ObservedReceipt(each, each.response())));
    for (RecordedExchange list : lists) {
      list.response()
          .path("erasures")
          .valueStream()
          .filter(json -> json.path("id").asString().equals(order.getId()))
          .forEach(json -> receipts.add(new ObservedReceipt(list, json)));
    }
    receipts.sort(Comparator.comparingLong(receipt -> receipt.exchange.startMicros()));
    return receipts;
  }

  private void checkOrder(
      RecordedOrder order, List<ObservedReceipt> receipts, Consumer<String> violations) {
    for (int index = 0; index < receipts.size(); index++) {
      ObservedReceipt receipt = receipts.get(index);
      Consumer<String> reporter =
          text -> violations.accept("%s of %s %s".formatted(receipt.exchange, order, text));
      MemberChecker members = new MemberChecker(receipt.json, reporter);
      checkRequest(order, members);
      checkState(order, members);
      checkTimes(order, receipt, members);
      ReceiptCountChecks.checkCounts(history, order, receipts.getFirst().exchange, members);
      checkShards(order, members);
      checkAudit(receipt.isListed(), members);
      checkConsumers(receipt.exchange, members);
      proofChecks.checkProof(order, receipt, members);
      if (index > 0) {
        checkProgress(receipts.get(index - 1).json, members);
      }
      members.uncheckedNames.forEach(name -> reporter.accept("has the unexpected member " + name));
    }
  }

  private void checkRequest(RecordedOrder order, MemberChecker members) {
    boolean hasSelector = order.getSubject() != null;
    members.checkEqual("id", order.getId());
    members.checkEqual("reference", order.getSubmission().request().path("reference").asString(""));
    members.checkEqual("user", userName);
    members.checkEqual("kind", hasSelector ? "selector" : "ids");
    members.checkEqual("leaves_only", hasSelector ? false : null);
  }

  private void checkState(RecordedOrder order, MemberChecker members) {
    String state = members.getMember("state").asString("");
    members.checkMember(
        "state",
        List.of("running", "saved", "erased", "failed").contains(state),
        "a state that needs no legal hold");
    boolean isStanding =
        switch (state) {
          case "running" -> order.isSubmittedAsStanding();
          case "failed" -> false;
          default -> order.isSubmittedAsStanding() && members.getMember("released_at").isNull();
        };
    members.checkEqual("standing", isStanding);
    String scope = order.getSubject() == null ? "targets" : "targets_and_matches";
    members.checkEqual("standing_scope", isStanding ? scope : null);
    members.checkEqual("released_by", members.getMember("released_at").isNull() ? null : userName);
    members.checkEqual("retained_count", 0);
    members.checkEqual("legal_holds", List.of());
    if (state.equals("failed")) {
      members.checkMember(
          "error",
          members.getMember("error").asString("").contains("max_matches"),
          "the error of too many matches");
    } else {
      members.checkEqual("error", null);
    }
  }

  /** The recorder has only a monotonic clock, so it bounds the times from {@code created_at}. */
  private static void checkTimes(
      RecordedOrder order, ObservedReceipt receipt, MemberChecker members) {
    String state = members.getMember("state").asString("");
    Instant createdAt = parseTime(members.getMember("created_at"));
    members.checkMember("created_at", createdAt != null, "a time");
    if (createdAt == null) {
      return;
    }
    long elapsedMicros = receipt.exchange.endMicros() - order.getSubmission().startMicros();
    Instant latest = createdAt.plusNanos(elapsedMicros * 1000);
    Instant savedAt = parseTime(members.getMember("saved_at"));
    Instant earliest = savedAt == null ? createdAt : savedAt;
    boolean isErased =
        state.equals("erased")
            || (state.equals("failed") && !members.getMember("erased_at").isNull());
    boolean isReleased =
        List.of("saved", "erased").contains(state) && !members.getMember("standing").asBoolean();
    checkTime(members, "saved_at", !state.equals("running"), createdAt, latest);
    checkTime(members, "erased_at", isErased, earliest, latest);
    checkTime(members, "released_at", isReleased, createdAt, latest);
  }

  private static void checkTime(
      MemberChecker members, String name, boolean isSet, Instant earliest, Instant latest) {
    if (!isSet) {
      members.checkEqual(name, null);
      return;
    }
    Instant time = parseTime(members.getMember(name));
    members.checkMember(
        name,
        time != null
            && !time.isBefore(earliest.minus(MAX_CLOCK_SKEW))
            && !time.isAfter(latest.plus(MAX_CLOCK_SKEW)),
        earliest + " to " + latest);
  }

  private static @Nullable Instant parseTime(JsonNode value) {
    return value.isString() ? Instant.parse(value.stringValue()) : null;
  }

  /** An order by ids may add the shard of its own request to those of its targets. */
  private void checkShards(RecordedOrder order, MemberChecker members) {
    List<Integer> allShards = IntStream.range(0, shardMap.getShardCount()).boxed().toList();
    if (order.getSubject() != null) {
      members.checkEqual("shards", allShards);
      return;
    }
    List<Integer> targetShards =
        order.getSubmission().ids().stream().map(shardMap::computeShardIndex).distinct().toList();
    List<Integer> shards = parseShards(members.getMember("shards"));
    members.checkMember(
        "shards",
        shards.equals(allShards.stream().filter(shards::contains).toList())
            && shards.containsAll(targetShards)
            && shards.size() <= targetShards.size() + 1,
        targetShards + " and at most one other, sorted");
  }

  private static List<Integer> parseShards(JsonNode array) {
    return array.valueStream().map(JsonNode::intValue).toList();
  }

  /** A receipt may name the recorder's consumer only after its removal. */
  private void checkConsumers(RecordedExchange exchange, MemberChecker members) {
    boolean wasRemoved =
        history.listExchanges(Kind.FEED_UNREGISTER).stream()
            .anyMatch(removal -> removal.startMicros() < exchange.endMicros());
    if (wasRemoved
        && !members.getMember("saved_at").isNull()
        && !members.getMember("unconfirmed_consumers").isMissingNode()) {
      members.checkEqual("unconfirmed_consumers", List.of("\"recorder\""));
    }
  }

  private void checkAudit(boolean isListed, MemberChecker members) {
    boolean isRunning = members.getMember("saved_at").isNull();
    if (isRunning || !members.getMember("erased_at").isNull()) {
      members.checkEqual("owed", List.of());
    } else {
      List<Integer> shards = parseShards(members.getMember("shards"));
      JsonNode owed = members.getMember("owed");
      members.checkMember(
          "owed",
          owed.isArray() && owed.valueStream().allMatch(each -> isPossibleObligation(each, shards)),
          "tasks of nodes in the shards " + shards);
    }
    JsonNode disks = members.getMember("unerased_disks");
    members.checkMember(
        "unerased_disks",
        disks.isArray()
            && (!isRunning || disks.isEmpty())
            && disks
                .valueStream()
                .allMatch(
                    disk ->
                        disk.path("node").asInt(-1) >= 0
                            && possibleCauses.contains(disk.path("cause").asString(""))),
        isRunning ? "none" : "only the causes " + possibleCauses);
    if (shardMap.isPartitioned() && !isRunning && !isListed) {
      JsonNode count = members.getMember("unconfirmed_device_count");
      members.checkMember(
          "unconfirmed_device_count", count.isNull() || count.asInt(-1) == 0, "0, or null");
    }
  }

  private static boolean isPossibleObligation(JsonNode obligation, List<Integer> shards) {
    String task = obligation.path("task").asString("");
    List<Integer> owedShards = parseShards(obligation.path("shards"));
    return obligation.path("node").asInt(-1) >= 0
        && TASKS.contains(task)
        && (!task.equals("await_consumer") || obligation.path("consumer").isString())
        && !owedShards.isEmpty()
        && shards.containsAll(owedShards);
  }

  /** One client reads the receipts, so {@code previous} precedes the receipt of {@code members}. */
  private static void checkProgress(JsonNode previous, MemberChecker members) {
    boolean hasOutcome = !previous.path("state").asString("").equals("running");
    Stream.concat(CONSTANT_MEMBERS.stream(), hasOutcome ? OUTCOME_MEMBERS.stream() : Stream.of())
        .forEach(
            name ->
                members.checkMember(
                    name,
                    members.getMember(name).equals(previous.path(name)),
                    previous.path(name) + " as before"));
    members.checkRange("purged_count", previous.path("purged_count").asLong(0), Long.MAX_VALUE);
  }
}
