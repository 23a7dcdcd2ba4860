package io.purgedb.system.check;

import static io.purgedb.system.check.Promise.RECEIPT_MATCHES_HISTORY;

import io.purgedb.system.check.PromiseTest.Case;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The cases of {@link PromiseTest} in which one member of a receipt is wrong. */
final class ReceiptCases {
  private static final String LATE_TIME = "2027-01-06T11:00:00Z";
  private static final String DIGEST = "0".repeat(64);
  private static final Consumer<HistoryBuilder> BY_IDS = HistoryBuilder::addErasureOrder;
  private static final Consumer<HistoryBuilder> BY_SELECTOR = ReceiptCases::addSelectorOrder;
  private static final Consumer<HistoryBuilder> SAVED =
      BY_IDS.andThen(history -> history.addReceipt("saved"));

  static final List<Case> CASES =
      List.of(
          createCase(BY_IDS, "running", "id", "1".repeat(28)),
          createCase(BY_IDS, "running", "reference", "other"),
          createCase(BY_IDS, "running", "user", "other"),
          createCase(BY_IDS, "running", "database", "other"),
          createCase(BY_IDS, "running", "kind", "selector"),
          createCase(BY_SELECTOR, "saved", "leaves_only", true),
          createCase(BY_IDS, "saved", "state", "held"),
          createCase(BY_IDS, "running", "standing", false),
          createCase(BY_SELECTOR, "saved", "standing_scope", "targets"),
          createCase(SAVED, "saved", "created_at", "2027-01-06T10:00:01Z"),
          createCase(BY_IDS, "running", "saved_at", HistoryBuilder.RECEIPT_TIME),
          createCase(BY_IDS, "saved", "saved_at", LATE_TIME),
          createCase(BY_IDS, "saved", "erased_at", HistoryBuilder.RECEIPT_TIME),
          createCase(BY_IDS, "erased", "erased_at", null),
          createCase(BY_IDS, "saved", "held_at", HistoryBuilder.RECEIPT_TIME),
          createCase(BY_IDS, "running", "released_at", HistoryBuilder.RECEIPT_TIME),
          createCase(BY_IDS, "saved", "released_by", "admin"),
          createCase(BY_IDS, "running", "target_count", 2),
          createCase(BY_IDS, "running", "matched_count", 0),
          createCase(BY_SELECTOR, "saved", "matched_count", 0),
          createCase(
              history -> history.addPurge("*", 201).setMatchedCount(0).addErasureOrder(),
              "saved",
              "matched_count",
              1),
          createCase(
              history -> history.addPurge("*", 201).setMatchedCount(0).addErasureOrder(),
              "saved",
              "unknown_count",
              1),
          createCase(BY_IDS, "running", "purged_count", 2),
          createCase(BY_IDS, "saved", "purged_count", 0),
          createCase(BY_IDS, "saved", "retained_count", 1),
          createCase(BY_IDS, "saved", "legal_holds", List.of("case")),
          createCase(BY_IDS, "running", "target_digest", DIGEST),
          createCase(BY_IDS, "saved", "target_digest", DIGEST),
          createCase(BY_SELECTOR, "erased", "target_digest", DIGEST),
          createCase(BY_SELECTOR, "saved", "selector_digest", DIGEST),
          createCase(BY_IDS, "saved", "digest_key", DIGEST),
          createCase(BY_IDS, "saved", "key_id", "0".repeat(16)),
          createCase(BY_IDS, "saved", "signature", "AAAA"),
          createCase(BY_IDS, "saved", "shards", List.of()),
          createCase(BY_SELECTOR, "saved", "shards", List.of(0, 1)),
          createCase(BY_IDS, "erased", "owed", List.of(createObligation("respond", 0))),
          createCase(BY_IDS, "saved", "owed", List.of(createObligation("respond", 1))),
          createCase(BY_IDS, "saved", "owed", List.of(createObligation("erase_standby", 0))),
          createCase(
              BY_IDS,
              "erased",
              "unerased_disks",
              List.of(Map.of("node", 0, "cause", "declared_lost"))),
          createCase(BY_IDS, "erased", "unconfirmed_consumers", List.of("recorder")),
          createCase(BY_IDS, "saved", "unconfirmed_device_count", 1),
          createCase(BY_IDS, "saved", "error", "failed"));

  private ReceiptCases() {}

  private static Case createCase(
      Consumer<HistoryBuilder> prefix, String state, String name, Object wrongValue) {
    return new Case(
        RECEIPT_MATCHES_HISTORY,
        "%s=%s in the state %s".formatted(name, wrongValue, state),
        prefix,
        history -> history.addReceipt(state).addReceipt("erased"),
        history -> history.setReceiptMember(name, wrongValue).addReceipt(state));
  }

  private static void addSelectorOrder(HistoryBuilder history) {
    history.addSelectorOrder("w1");
  }

  private static Object createObligation(String task, int shardIndex) {
    return Map.of("node", 0, "task", task, "shards", List.of(shardIndex));
  }
}
