package io.purgedb.bench.workload;

import io.purgedb.bench.check.ExpectedState;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.check.ReadOperations;
import io.purgedb.bench.check.WriteOperations;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.Vocabulary;
import io.purgedb.bench.data.Zipf;
import io.purgedb.bench.driver.DocumentRevision;
import io.purgedb.bench.driver.Request.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** 120 reads to 40 written documents to 3 purged documents, with queries and change feed reads. */
public final class MainWorkload implements OperationSource {
  /** {@code extraPurgesPerSecond} counts documents, in addition to those of the mix. */
  public record Settings(
      Duration duration, KeyDistribution keys, boolean withQueries, int extraPurgesPerSecond) {}

  private static final int BULK_WRITE_SIZE = 20;
  private static final int PURGE_BATCH_SIZE = 50;
  private static final int EXTRA_PURGE_BATCH_SIZE = 100;

  // Weights are in requests.
  private static final double READ_WEIGHT = 120;
  private static final double WRITE_WEIGHT = 38;
  private static final double BULK_WRITE_WEIGHT = 2.0 / BULK_WRITE_SIZE;
  private static final double PURGE_WEIGHT = 1.5;
  private static final double PURGE_BATCH_WEIGHT = 1.5 / PURGE_BATCH_SIZE;
  private static final double QUERY_WEIGHT = 1.6;
  private static final double CHANGES_WEIGHT = 0.08;

  private static final double CREATE_SHARE = 0.1;
  private static final double PURGED_READ_SHARE = 0.01;

  // The purge weights average 1 over a period: 0.2 * 4 + 0.8 * 0.25.
  private static final long BURST_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long BURST_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double BURST_FACTOR = 4;
  private static final double BASE_FACTOR = 0.25;

  private static final int MAX_SAMPLE_COUNT = 16;

  private final Settings settings;
  private final ExpectedState state;
  private final ReadOperations reads;
  private final WriteOperations writes;
  private final int initialSlotCount;
  private final long startNanos = System.nanoTime();
  private final long durationNanos;
  private final AtomicLong extraPurgeCount = new AtomicLong();
  private volatile int lastPurgedSlot;
  private volatile boolean isStopped;
  private volatile @Nullable String changesCursor;

  /** The workload's duration starts now. {@code state} has at least one slot. */
  public MainWorkload(
      Settings settings, ExpectedState state, ReadOperations reads, WriteOperations writes) {
    this.settings = settings;
    this.state = state;
    this.reads = reads;
    this.writes = writes;
    this.initialSlotCount = state.getSlotCount();
    this.durationNanos = settings.duration().toNanos();
  }

  /** Ends the workload before its duration. */
  public void stopWorkload() {
    isStopped = true;
  }

  @Override
  public boolean isStopped() {
    return isStopped;
  }

  @Override
  public @Nullable Operation createOperation(RandomGenerator random, long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    if (elapsedNanos >= durationNanos || isStopped) {
      return null;
    }
    if (claimExtraPurgeBatch(elapsedNanos)) {
      return createPurge(random, EXTRA_PURGE_BATCH_SIZE);
    }
    double purgeFactor =
        elapsedNanos % BURST_PERIOD_NANOS < BURST_NANOS ? BURST_FACTOR : BASE_FACTOR;
    double writeBound = READ_WEIGHT + WRITE_WEIGHT;
    double bulkWriteBound = writeBound + BULK_WRITE_WEIGHT;
    double purgeBound = bulkWriteBound + PURGE_WEIGHT * purgeFactor;
    double purgeBatchBound = purgeBound + PURGE_BATCH_WEIGHT * purgeFactor;
    double queryBound = purgeBatchBound + (settings.withQueries() ? QUERY_WEIGHT : 0);
    double sample = random.nextDouble(queryBound + CHANGES_WEIGHT);
    if (sample < READ_WEIGHT) {
      return reads.createRead(sampleId(random));
    } else if (sample < writeBound) {
      return createWrite(random, 1);
    } else if (sample < bulkWriteBound) {
      return createWrite(random, BULK_WRITE_SIZE);
    } else if (sample < purgeBound) {
      return createPurge(random, 1);
    } else if (sample < purgeBatchBound) {
      return createPurge(random, PURGE_BATCH_SIZE);
    } else if (sample < queryBound) {
      return createQuery(random);
    }
    return reads.createChangesRead(changesCursor, cursor -> changesCursor = cursor);
  }

  private boolean claimExtraPurgeBatch(long elapsedNanos) {
    long claimedCount = extraPurgeCount.get();
    long nextCount = claimedCount + EXTRA_PURGE_BATCH_SIZE;
    return nextCount <= elapsedNanos / 1e9 * settings.extraPurgesPerSecond()
        && extraPurgeCount.compareAndSet(claimedCount, nextCount);
  }

  private Operation createWrite(RandomGenerator random, int documentCount) {
    List<Edit> edits = new ArrayList<>(documentCount);
    while (edits.size() < documentCount) {
      Edit update =
          random.nextDouble() < CREATE_SHARE
              ? null
              : findClaim(() -> state.claimUpdate(sampleSlot(random)));
      edits.add(update != null ? update : state.claimCreate());
    }
    return writes.createWrite(edits);
  }

  /** Purges select slots uniformly. If no document is available, a create replaces the purge. */
  private Operation createPurge(RandomGenerator random, int documentCount) {
    List<DocumentRevision> targets = new ArrayList<>(documentCount);
    for (int index = 0; index < documentCount; index++) {
      DocumentRevision target =
          findClaim(() -> state.claimPurge(random.nextInt(state.getSlotCount())));
      if (target != null) {
        targets.add(target);
      }
    }
    if (targets.isEmpty()) {
      return writes.createWrite(List.of(state.claimCreate()));
    }
    lastPurgedSlot = targets.getLast().id().slot();
    return writes.createPurge(targets);
  }

  private Operation createQuery(RandomGenerator random) {
    if (random.nextBoolean()) {
      return reads.createUniqueQuery(sampleId(random));
    }
    String word = Vocabulary.getWord(random.nextInt(Vocabulary.WORD_COUNT));
    return reads.createWordQuery(
        random.nextBoolean()
            ? List.of(word)
            : List.of(word, Vocabulary.getWord(Zipf.sampleRank(random, Vocabulary.WORD_COUNT))));
  }

  /** Returns a live document or, for a small share, the one that was purged most recently. */
  private DocumentId sampleId(RandomGenerator random) {
    if (random.nextDouble() < PURGED_READ_SHARE) {
      DocumentId id = state.getCurrentId(lastPurgedSlot);
      return new DocumentId(id.slot(), Math.max(id.incarnation() - 1, 0));
    }
    int slot = sampleSlot(random);
    for (int count = 1; count < MAX_SAMPLE_COUNT && !state.isLive(slot); count++) {
      slot = sampleSlot(random);
    }
    return state.getCurrentId(slot);
  }

  private int sampleSlot(RandomGenerator random) {
    return settings.keys().sampleSlot(random, state.getSlotCount(), initialSlotCount);
  }

  private static <T> @Nullable T findClaim(Supplier<@Nullable T> claimAttempt) {
    T claim = null;
    for (int count = 0; count < MAX_SAMPLE_COUNT && claim == null; count++) {
      claim = claimAttempt.get();
    }
    return claim;
  }
}
