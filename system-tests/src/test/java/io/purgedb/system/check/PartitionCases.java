package io.purgedb.system.check;

import static io.purgedb.system.check.Promise.CHANGE_FEED_SKIPS_NOTHING;
import static io.purgedb.system.check.Promise.DEVICE_LEARNS_EXACTLY_THE_PURGES;
import static io.purgedb.system.check.Promise.PARTITIONS_ARE_ISOLATED;
import static io.purgedb.system.check.Promise.PURGED_REVISION_NEVER_RETURNS;

import io.purgedb.system.check.PromiseTest.Case;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.List;
import java.util.Map;

/** The cases of {@link PromiseTest} for the feeds, users and devices of partitions. */
final class PartitionCases {
  static final List<Case> CASES =
      List.of(
          new Case(
              DEVICE_LEARNS_EXACTLY_THE_PURGES,
              "omitted revision",
              history -> history.addPurge("1-a", 201),
              history -> history.addPurgeDiff(List.of("1-a")),
              history -> history.addPurgeDiff(List.of())),
          new Case(
              DEVICE_LEARNS_EXACTLY_THE_PURGES,
              "live revision",
              _ -> {},
              history -> history.addPurgeDiff(List.of(), "1-a"),
              history -> history.addPurgeDiff(List.of("1-a"))),
          new Case(
              CHANGE_FEED_SKIPS_NOTHING,
              "feed of a partition",
              history -> history.addPartitionChanges("other"),
              history -> history.addPartitionChanges(HistoryBuilder.ID, "1-a"),
              history -> history.addPartitionChanges(HistoryBuilder.ID)),
          new Case(
              PURGED_REVISION_NEVER_RETURNS,
              "feed of a partition",
              history -> history.addPurge("1-a", 201),
              history -> history.addPartitionChanges(HistoryBuilder.ID),
              history -> history.addPartitionChanges(HistoryBuilder.ID, "1-a")),
          new Case(
              PARTITIONS_ARE_ISOLATED,
              "row of another partition",
              _ -> {},
              history -> history.addPartitionChanges(HistoryBuilder.ID, "1-a"),
              history -> history.addPartitionChanges("other", "1-a")),
          new Case(
              PARTITIONS_ARE_ISOLATED,
              "path of another partition",
              _ -> {},
              history -> history.addStatus(Kind.FOREIGN_PATH, 403),
              history -> history.addStatus(Kind.FOREIGN_PATH, 404)),
          new Case(
              PARTITIONS_ARE_ISOLATED,
              "revision of another partition",
              _ -> {},
              history -> history.addForeignIdRow(Map.of("error", "not_found", "rev", "undefined")),
              history -> history.addForeignIdRow(Map.of("rev", "1-a"))),
          new Case(
              PARTITIONS_ARE_ISOLATED,
              "error that depends on another partition",
              _ -> {},
              history -> history.addForeignIdRow(Map.of("error", "forbidden")),
              history -> history.addForeignIdRow(Map.of("error", "conflict"))));

  private PartitionCases() {}
}
