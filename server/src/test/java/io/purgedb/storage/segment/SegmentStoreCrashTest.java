package io.purgedb.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.ShardId;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.StoreConfig;
import io.purgedb.testing.SimulatedCrashError;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Seeded crashes and bit flips. {@code -Dstorage.seedCount} and {@code firstSeed} select seeds. */
class SegmentStoreCrashTest {
  private static final long FIRST_SEED = Long.getLong("storage.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("storage.seedCount", 60);

  private int snapshotRecoveryCount;
  private int lossCount;
  private int registryFileCount;

  @Test
  void keepsEveryAcknowledgedChangeAndErasesEveryPurgeAcrossCrashes() {
    forEachSeed(seed -> runWithCrashes(createFixture(seed)));
    assertThat(snapshotRecoveryCount).isPositive();
  }

  @Test
  void keepsEveryAcknowledgedChangeAcrossCrashesWhileKeysBecomeCold() {
    forEachSeed(seed -> runWithCrashes(createFixture(seed, 1 + (int) (seed % 2))));
    assertThat(registryFileCount).isPositive();
  }

  @Test
  void keepsEveryAcknowledgedChangeAndErasesEveryPurgeWithCompression() {
    forEachSeed(
        seed -> {
          long thresholdBytes = seed % 3 * 4096;
          runWithCrashes(
              new StoreFixture(
                  seed, createFixture(seed).config.withCompressionThreshold(thresholdBytes)));
        });
  }

  @Test
  void keepsEveryAcknowledgedChangeAndErasesEveryPurgeWithDocumentCache() {
    forEachSeed(
        seed ->
            runWithCrashes(
                new StoreFixture(
                    seed,
                    createFixture(seed, 2).config.withMaxCacheBytes(1L << (10 + seed % 10)))));
  }

  @Test
  void keepsAndErasesAppendedRecordsLikeOtherChanges() {
    forEachSeed(
        seed -> {
          StoreFixture fixture = createFixture(seed, 1 << (seed % 8));
          StoreWorkload workload = new StoreWorkload(fixture);
          workload.appendsRecords = true;
          runWithCrashes(fixture, workload);
          assertThat(workload.appendedRecordCount).isPositive();
        });
  }

  @Test
  void keepsEveryAcknowledgedChangeAcrossIoErrorsAndLaterPowerLosses() {
    forEachSeed(seed -> runWithIoErrors(createFixture(seed, 1 << (seed % 8))));
  }

  @Test
  void neverServesWrongDataAndStillErasesAfterBitFlips() {
    forEachSeed(this::runWithBitFlips);
    assertThat(lossCount).isPositive();
  }

  private static void forEachSeed(LongConsumer test) {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        test.accept(seed);
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError(
            "replay with -Dstorage.seedCount=1 -Dstorage.firstSeed=" + seed, failure);
      }
    }
  }

  private static StoreFixture createFixture(long seed) {
    return createFixture(seed, StoreConfig.DEFAULT.registryFlushCount());
  }

  private static StoreFixture createFixture(long seed, int registryFlushCount) {
    RandomGenerator random = new SplittableRandom(seed);
    return new StoreFixture(
        seed,
        StoreFixture.createConfig(
            512 << random.nextInt(6), 1L << random.nextInt(8, 18), 64 << 20, registryFlushCount));
  }

  private void runWithCrashes(StoreFixture fixture) {
    runWithCrashes(fixture, new StoreWorkload(fixture));
  }

  private void runWithCrashes(StoreFixture fixture, StoreWorkload workload) {
    for (int round = 0; round < 8; round++) {
      fixture.sync();
      long continuityId = fixture.store.getContinuityId();
      fixture.fileSystem.crashAtOperation(workload.random.nextInt(1, 600), fixture.process::crash);
      workload.run(200);
      boolean hasLostPower = crashAndOpen(fixture, workload.random);
      assertThat(fixture.store.getContinuityId() != continuityId).isEqualTo(hasLostPower);
      workload.rollBack();
      workload.getModel().checkErasure(fixture);
      workload.getModel().checkContent(fixture);
    }
    for (ShardId shard : List.copyOf(workload.getModel().shards.keySet())) {
      workload.advanceCheckpoint(shard);
    }
    fixture.runMaintenance();
    StoreModel model = workload.getModel();
    model.checkErasure(fixture);
    model.checkContent(fixture);
    model.shards.forEach(
        (shardId, shard) -> {
          PurgeLog purgeLog = fixture.store.findShard(shardId).getPurgeLog();
          assertThat(purgeLog.getFloor()).isEqualTo(purgeLog.getSequence());
          shard.entries.forEach(
              (id, entry) -> {
                if (entry.document().leaves().isEmpty()) {
                  assertThat(fixture.fileSystem.findFilesContaining(id)).as(id).isEmpty();
                }
              });
        });
    fixture.store.compact();
    fixture.scheduler.await(fixture.store.close());
    assertThat(fixture.fileSystem.getOpenHandleCount()).isZero();
    registryFileCount += fixture.listRegistryFiles().size();
    fixture.restart();
    model.checkContent(fixture);
  }

  private static void runWithIoErrors(StoreFixture fixture) {
    StoreWorkload workload = new StoreWorkload(fixture);
    for (int round = 0; round < 6; round++) {
      fixture.sync();
      fixture.process.setHaltHandler(_ -> {});
      fixture.fileSystem.failAtOperation(workload.random.nextInt(1, 300));
      workload.run(100);
      fixture.kill();
      if (round % 2 == 1) {
        fixture.fileSystem.losePower();
      }
      fixture.open();
      workload.rollBack();
      workload.getModel().checkErasure(fixture);
      workload.getModel().checkContent(fixture);
    }
  }

  /** Crashes, also during recovery, until the store is open. Returns whether power was lost. */
  private boolean crashAndOpen(StoreFixture fixture, RandomGenerator random) {
    boolean hasLostPower = false;
    while (true) {
      fixture.kill();
      if (random.nextBoolean()) {
        fixture.fileSystem.losePower();
        hasLostPower = true;
      }
      boolean crashesAgain = random.nextInt(3) == 0;
      if (crashesAgain) {
        fixture.fileSystem.crashAtOperation(random.nextInt(1, 20), () -> {});
      }
      try {
        fixture.open();
      } catch (SimulatedCrashError _) {
        continue;
      }
      if (!crashesAgain) {
        snapshotRecoveryCount +=
            fixture.fileSystem.exists(StoreFixture.DIRECTORY.resolve("snapshot")) ? 1 : 0;
        return hasLostPower;
      }
    }
  }

  private void runWithBitFlips(long seed) {
    StoreFixture fixture = createFixture(seed);
    StoreWorkload workload = new StoreWorkload(fixture);
    workload.run(300);
    fixture.scheduler.runFor(StoreFixture.MAINTENANCE_PERIOD.multipliedBy(2));
    fixture.sync();
    long continuityId = fixture.store.getContinuityId();
    for (int count = workload.random.nextInt(1, 20); count > 0; count--) {
      List<Path> paths = fixture.fileSystem.listAllFiles();
      Path path = paths.get(workload.random.nextInt(paths.size()));
      int sizeBytes = fixture.fileSystem.readAllBytes(path).length;
      if (sizeBytes > 0) {
        fixture.fileSystem.flipBit(path, workload.random.nextInt(sizeBytes));
      }
    }
    for (int round = 0; round < 3; round++) {
      if (workload.random.nextBoolean()) {
        fixture.restart();
      }
      if (workload.random.nextBoolean()) {
        fixture.scheduler.await(fixture.store.compact());
      }
      if (fixture.store.getContinuityId() == continuityId) {
        checkLatestOrLost(fixture, workload.getModel());
      } else {
        checkOnceWritten(fixture, workload);
      }
    }
    purgeEverything(fixture);
    fixture.scheduler.runUntil(() -> !fixture.store.isCompacting());
    assertThat(fixture.fileSystem.findFilesContaining("text-")).isEmpty();
  }

  /** With an unchanged continuity id, a key has its latest state, or is reported as lost. */
  private void checkLatestOrLost(StoreFixture fixture, StoreModel model) {
    model.shards.forEach(
        (shardId, shard) -> {
          ShardStore copy = fixture.store.findShard(shardId);
          for (StoreModel.Entry entry : shard.entries.values()) {
            Document document =
                loadAfterDamage(fixture, copy, copy.findOrdinal(entry.document().key()));
            if (document.computeDigest() == Document.ABSENT_DIGEST) {
              assertThat(copy.getIntegrityId()).isNotEqualTo(shard.integrityId);
              lossCount++;
            } else {
              assertThat(StoreFixture.encode(document))
                  .isEqualTo(StoreFixture.encode(entry.document()));
            }
          }
        });
    fixture.sync();
  }

  /** After a loss of unknown records, a key may have an older state, but never an invented one. */
  private static void checkOnceWritten(StoreFixture fixture, StoreWorkload workload) {
    for (ShardStore copy : fixture.store.getShards()) {
      for (int ordinal : listOrdinals(copy)) {
        Document document = loadAfterDamage(fixture, copy, ordinal);
        if (document.computeDigest() != Document.ABSENT_DIGEST) {
          assertThat(workload.writtenStates.contains(StoreFixture.encode(document))).isTrue();
        }
      }
    }
  }

  private static List<Integer> listOrdinals(ShardStore copy) {
    List<Integer> ordinals = new ArrayList<>();
    copy.scanChanges(0, (_, each) -> ordinals.add(each));
    return ordinals;
  }

  private static void purgeEverything(StoreFixture fixture) {
    for (ShardStore copy : fixture.store.getShards()) {
      for (int ordinal : listOrdinals(copy)) {
        Document document = loadAfterDamage(fixture, copy, ordinal);
        copy.put(
            document,
            StoreFixture.applyEdit(document, new Edit.PurgeAll(new byte[0])),
            new byte[0]);
      }
      PurgeLog purgeLog = copy.getPurgeLog();
      fixture.scheduler.runUntil(
          () ->
              purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence() == purgeLog.getSequence());
    }
  }

  private static Document loadAfterDamage(StoreFixture fixture, ShardStore copy, int ordinal) {
    try {
      return fixture.scheduler.await(copy.load(copy.getKey(ordinal), true));
    } catch (DatabaseException failure) {
      assertThat(failure.getStatus()).isEqualTo(503);
      return fixture.scheduler.await(copy.load(copy.getKey(ordinal), true));
    }
  }
}
