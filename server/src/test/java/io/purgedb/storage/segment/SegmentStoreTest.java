package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.SHARD;
import static io.purgedb.storage.segment.StoreFixture.encode;
import static io.purgedb.storage.segment.StoreFixture.toKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.Sequences;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.erasure.ChainEraser;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentStoreTest {
  private static final int IDLE_SHARD_COUNT = 1100;

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 16 << 10);

  @Test
  void maintenanceVisitsOnlyTheCopiesWithUnfinishedWork() {
    createIdleShards();
    fixture.write("a", "secret");
    fixture.runMaintenance();
    SegmentStore store = (SegmentStore) fixture.store;
    assertThat(store.maintenance.getPurgeLogs()).isEmpty();
    assertThat(store.state.activity.computeTotals().liveBytes())
        .isEqualTo(fixture.getShard().getStatistics().liveBytes());

    fixture.purge("a");
    assertThat(store.maintenance.getPurgeLogs()).hasSize(1);
    fixture.scheduler.runUntil(() -> store.maintenance.getPurgeLogs().isEmpty());

    assertThat(fixture.fileSystem.containsText("secret")).isFalse();
  }

  @Test
  void keepsTheStateOfManyCopiesThatChangeDuringACompaction() {
    createIdleShards();
    var compaction = fixture.store.compact();
    Document last = fixture.write("a", "text");
    while (!compaction.isDone()) {
      last = fixture.write("a", "text");
      fixture.sync();
    }

    fixture.kill();
    fixture.open();

    assertThat(fixture.store.getShards())
        .filteredOn(shard -> shard.getAttribute("name") != null)
        .hasSize(IDLE_SHARD_COUNT);
    assertThat(encode(fixture.load("a"))).isEqualTo(encode(last));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void survivesACrashBetweenTheCommitsOfTheStateOfManyCopies(int commitCount) {
    createIdleShards();
    fixture.store.compact();
    for (int index = 0; index < commitCount; index++) {
      fixture.write("purged" + index, "text");
      fixture.purge("purged" + index);
      fixture.store.dropShard(new ShardId(2 + 150L * index, 0));
      fixture.sync();
    }

    fixture.kill();
    fixture.open();

    assertThat(fixture.store.getShards())
        .filteredOn(shard -> shard.getAttribute("name") != null)
        .hasSize(IDLE_SHARD_COUNT - commitCount);
    assertThat(fixture.getShard().getStatistics().registryCount()).isEqualTo(commitCount);
  }

  private void createIdleShards() {
    for (int index = 0; index < IDLE_SHARD_COUNT; index++) {
      fixture.store.createShard(new ShardId(2 + index, 0)).setAttribute("name", new byte[1]);
    }
  }

  @Test
  void refusesPutWithStalePreviousState() {
    Document first = fixture.write("a", "one");
    Document second = fixture.write("a", "two");
    assertThatThrownBy(() -> fixture.getShard().put(first, second, new byte[0]))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void loadsArchivesOnlyOnRequestAndKeepsUnloadedOnes() {
    for (int index = 0; index < StoreFixture.REVS_LIMIT + 1; index++) {
      fixture.write("a", "text" + index);
    }
    Document full = fixture.load("a");
    Document partial = fixture.scheduler.await(fixture.getShard().load(toKey("a"), false));
    assertThat(partial.hasFullHistory()).isFalse();
    var edit = StoreFixture.createUpdate(full, "a", StoreFixture.createContent("last"));
    fixture.getShard().put(partial, StoreFixture.applyEdit(partial, edit), edit.id());
    fixture.scheduler.await(fixture.store.compact());
    fixture.restart();
    assertThat(encode(fixture.load("a"))).isEqualTo(encode(StoreFixture.applyEdit(full, edit)));
  }

  @Test
  void loadsLargeDocumentOnlyWithReservedMemory() {
    fixture.write("large", "x".repeat(ShardStore.LARGE_RECORD_BYTES));
    Document small = fixture.write("small", "x");
    MemoryShare share =
        fixture
            .process
            .createLoop()
            .getMemoryBudget()
            .getShare(MemoryPool.LOAD, WorkClass.getCurrent());
    MemoryShare.Reservation reservation = share.createReservation();
    reservation.forceResize(share.getLimitBytes());

    var load = fixture.getShard().load(toKey("large"), false);
    fixture.runMaintenance();
    assertThat(load).isNotDone();
    assertThat(encode(fixture.load("small"))).isEqualTo(encode(small));

    reservation.release();
    fixture.runMaintenance();
    assertThat(load).isCompleted();
    assertThat(share.getStatistics().reservedBytes()).isZero();
  }

  @Test
  void completesSyncWaitersInLogOrder() {
    List<Integer> order = new ArrayList<>();
    fixture.write("a", "one");
    fixture.store.awaitSync().thenRun(() -> fixture.store.awaitSync().thenRun(() -> order.add(2)));
    fixture.store.awaitSync().thenRun(() -> order.add(1));
    fixture.runMaintenance();
    assertThat(order).containsExactly(1, 2);
  }

  @Test
  void erasesSupersededBodiesButKeepsIdWhileCheckpointNeedsIt() {
    PurgeLog purgeLog = fixture.getShard().getPurgeLog();
    purgeLog.registerCheckpoint("peer/1", 0);
    fixture.write("patient-7", "first-secret");
    fixture.write("neighbor", "kept");
    fixture.write("patient-7", "second-secret");
    fixture.sync();
    assertThat(fixture.fileSystem.findFilesContaining("first-secret")).isNotEmpty();

    fixture.purge("patient-7");
    fixture.runMaintenance();
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isEmpty();
    assertThat(fixture.fileSystem.findFilesContaining("patient-7")).isNotEmpty();
    assertThat(purgeLog.getFloor()).isZero();

    purgeLog.expireCheckpoint("peer/1");
    fixture.runMaintenance();
    assertThat(fixture.fileSystem.findFilesContaining("patient-7")).isEmpty();
    assertThat(purgeLog.advanceCheckpoint("peer/1", 1)).isFalse();
    assertThatThrownBy(() -> fixture.scheduler.await(purgeLog.read(0, 1)))
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getStatus()).isEqualTo(410));
    fixture.restart();
    assertThat(fixture.load("patient-7").covers().isEmpty()).isFalse();
    assertThat(fixture.load("neighbor").leaves()).hasSize(1);
  }

  @Test
  void erasesEachOfSteadyPurgesWithinFourMaintenancePeriods() {
    for (int index = 0; index < 12; index++) {
      fixture.write("id" + index, "secret" + index + ".");
      fixture.sync();
    }
    for (int index = 0; index < 16; index++) {
      if (index >= 4) {
        assertThat(fixture.fileSystem.hasSyncedText("secret" + (index - 4) + ".")).isFalse();
      }
      fixture.purge("id" + index);
      fixture.scheduler.runFor(StoreFixture.MAINTENANCE_PERIOD);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 60, 300, 600})
  void erasesRoundOfManyStepsWithinSevenMaintenancePeriodsOfPowerLoss(int operationCount) {
    StoreFixture large = StoreFixture.createWithShard(operationCount, 1 << 20);
    int documentCount = 4 * ChainEraser.RECORDS_PER_STEP;
    for (int generation = 0; generation < 3; generation++) {
      for (int index = 0; index < documentCount; index++) {
        large.write("id" + index, (index % 2 == 0 ? "secret" : "kept") + generation);
      }
    }
    large.runMaintenance();
    for (int index = 0; index < documentCount; index += 2) {
      large.purge("id" + index);
    }
    large.sync();
    if (operationCount > 0) {
      long crashCount = large.fileSystem.getOperationCount() + operationCount;
      large.scheduler.runUntil(() -> large.fileSystem.getOperationCount() >= crashCount);
      large.process.crash();
      large.fileSystem.losePower();
      large.open();
    }
    assertThat(large.fileSystem.hasSyncedText("secret")).isTrue();
    large.scheduler.runFor(StoreFixture.MAINTENANCE_PERIOD.multipliedBy(7));
    assertThat(large.fileSystem.hasSyncedText("secret")).isFalse();
    for (int index = 1; index < documentCount; index += 2) {
      assertThat(large.load("id" + index).leaves()).hasSize(1);
    }
  }

  @Test
  void retainsAllRecordsForCheckpointBelowFloor() {
    PurgeLog purgeLog = fixture.getShard().getPurgeLog();
    fixture.purge("a");
    fixture.runMaintenance();
    purgeLog.registerCheckpoint("index/1", 0);
    fixture.purge("b");
    fixture.getShard().startIncarnation(3);
    fixture.purge("c");
    fixture.runMaintenance();
    fixture.scheduler.await(fixture.store.compact());
    assertThat(purgeLog.getFloor()).isEqualTo(1);
    assertThat(fixture.scheduler.await(purgeLog.read(1, 10)))
        .extracting(PurgeRecord::sequence)
        .containsExactly(2L, Sequences.getBase(3) + 1);
    assertThat(fixture.scheduler.await(purgeLog.read(1, 1))).hasSize(1);
  }

  @Test
  void removesBytesOfDroppedShardAcrossRestart() {
    fixture.write("a", "secret");
    ShardStore dropped = fixture.getShard();
    CompletableFuture<Void> removal = fixture.store.dropShard(SHARD);
    assertThat(dropped.load(toKey("a"), false)).isCompletedExceptionally();
    fixture.store.createShard(SHARD);
    fixture.sync();
    assertThat(removal).isNotDone();
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isNotEmpty();
    fixture.restart();
    fixture.runMaintenance();
    assertThat(fixture.fileSystem.findFilesContaining("secret")).isEmpty();
    assertThat(fixture.getShard().findOrdinal(toKey("a"))).isEqualTo(-1);
    assertThat(fixture.getShard().getIntegrityId()).isNotEqualTo(dropped.getIntegrityId());
  }

  @Test
  void keepsDiskUseWithinTwiceTheLiveBytesAndThenStopsWriting() {
    for (int index = 0; index < 20_000; index++) {
      fixture.write("id" + index % 2000, index + "x".repeat(1000));
      if (index % 10 == 0) {
        fixture.sync();
      }
    }
    fixture.scheduler.runUntil(() -> !fixture.store.isCompacting());
    fixture.runMaintenance();
    assertThat(fixture.fileSystem.getUsedBytes())
        .isLessThan(2 * fixture.getShard().getStatistics().liveBytes());
    long operationCount = fixture.fileSystem.getOperationCount();
    fixture.runMaintenance();
    assertThat(fixture.fileSystem.getOperationCount()).isEqualTo(operationCount);
  }

  @Test
  void writesZerosOfNewSegmentsInStepsAsTheLogGrows() {
    StoreFixture large = StoreFixture.createWithShard(1, 4 << 20);
    large.runMaintenance();
    long initialBytes = large.fileSystem.getUsedBytes();
    for (int index = 0; index < 100; index++) {
      long usedBytes = large.fileSystem.getUsedBytes();
      large.write("id" + index, "x".repeat(100_000));
      large.runMaintenance();
      assertThat(large.fileSystem.getUsedBytes() - usedBytes).isLessThan(1_200_000);
    }
    assertThat(large.fileSystem.getUsedBytes() - initialBytes).isGreaterThan(8 << 20);
    large.restart();
    assertThat(large.getShard().getStatistics().documentCount()).isEqualTo(100);
  }

  @Test
  void keepsAtMostFortyBytesForPurgedDocument() {
    int purgeCount = 1000;
    for (int index = 0; index < purgeCount; index++) {
      fixture.write("id" + index, "text");
      fixture.purge("id" + index);
    }
    fixture.runMaintenance();
    fixture.scheduler.await(fixture.store.compact());
    assertThat(fixture.getShard().getStatistics().liveBytes())
        .isLessThanOrEqualTo(40L * purgeCount);
  }

  @Test
  void storesDocumentLargerThanSegment() {
    Document document = fixture.write("large", "x".repeat(1 << 20));
    fixture.scheduler.await(fixture.store.compact());
    fixture.restart();
    assertThat(encode(fixture.load("large"))).isEqualTo(encode(document));
  }

  @Test
  void purgesAndRecoversOnFullDisk() {
    fixture.fileSystem.setCapacityBytes(600 << 10);
    int documentCount = 0;
    while (fixture.store.hasSpaceForWrites()) {
      fixture.write("id" + documentCount++, "secret" + "x".repeat(1000));
      fixture.sync();
    }
    fixture.fileSystem.setCapacityBytes(fixture.fileSystem.getUsedBytes());
    // The oldest documents stay, so compaction has to copy before it frees anything.
    for (int index = documentCount / 2; index < documentCount; index++) {
      fixture.scheduler.runUntil(() -> !fixture.store.isOverloaded());
      fixture.purge("id" + index);
      fixture.sync();
    }
    fixture.scheduler.runUntil(fixture.store::hasSpaceForWrites);
    fixture.write("after", "text");
    fixture.sync();
    fixture.restart();
    assertThat(fixture.getShard().getStatistics().documentCount()).isEqualTo(documentCount / 2 + 1);
  }
}
