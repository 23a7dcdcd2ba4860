package io.purgedb.bench.workload;

import io.purgedb.bench.check.ExpectedState;
import io.purgedb.bench.check.Operation;
import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.check.ReadOperations;
import io.purgedb.bench.check.WriteOperations;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.Vocabulary;
import io.purgedb.bench.data.Zipf;
import io.purgedb.bench.driver.DocumentRevision;
import io.purgedb.bench.driver.DriverRequest.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** 120 reads to 40 written documents to 3 purged documents, with queries and change feed reads. */
public final class MainWorkload implements OperationSource {
  /**
   * The options of the run phase.
   *
   * @param queryFactor multiplies the weight of queries; 0 omits them
   * @param extraPurgesPerSecond documents, in addition to those of the mix
   * @param requestsPerSecond 0 for a closed loop
   */
  public record Settings(
      Duration duration,
      KeyDistribution keys,
      int queryFactor,
      int extraPurgesPerSecond,
      int requestsPerSecond,
      Surge surge) {}

  /** Additional writes and searches of an open loop, in their usual proportion. */
  public record Surge(int requestsPerSecond, Duration start, Duration end) {}

  /** The relative frequencies of the requests other than reads and change feed reads. */
  private record Weights(
      double write, double bulkWrite, double purge, double purgeBatch, double query) {
    double getWeight(RequestClass requestClass) {
      return switch (requestClass) {
        case READ -> READ_WEIGHT;
        case WRITE -> write + bulkWrite + purge + purgeBatch;
        case QUERY -> query + CHANGES_WEIGHT;
      };
    }

    double getTotalWeight() {
      return READ_WEIGHT + getWeight(RequestClass.WRITE) + getWeight(RequestClass.QUERY);
    }

    Weights addSurge(double surgeWeight) {
      double factor = 1 + surgeWeight / (write + bulkWrite + query);
      return new Weights(write * factor, bulkWrite * factor, purge, purgeBatch, query * factor);
    }
  }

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
  private final @Nullable PhraseQueries phrases;
  private final int initialSlotCount;
  private final long startNanos = System.nanoTime();
  private final long durationNanos;
  private final AtomicLong extraPurgeCount = new AtomicLong();
  private volatile int lastPurgedSlot;
  private volatile boolean isStopped;
  private volatile @Nullable String changesCursor;

  /**
   * The workload's duration starts now. {@code state} has at least one slot. Half of the searches
   * come from {@code phrases}, unless it is null.
   */
  public MainWorkload(
      Settings settings,
      ExpectedState state,
      ReadOperations reads,
      WriteOperations writes,
      @Nullable PhraseQueries phrases) {
    this.phrases = phrases;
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
  public Map<RequestClass, ArrivalSource> createArrivalSources() {
    return settings.requestsPerSecond() == 0
        ? Map.of()
        : Stream.of(RequestClass.values())
            .collect(Collectors.toMap(Function.identity(), ClassArrivals::new));
  }

  private final class ClassArrivals implements ArrivalSource {
    private final RequestClass requestClass;

    ClassArrivals(RequestClass requestClass) {
      this.requestClass = requestClass;
    }

    @Override
    public double getArrivalRate(long timeNanos) {
      long elapsedNanos = timeNanos - startNanos;
      return settings.requestsPerSecond()
          * getWeights(elapsedNanos).getWeight(requestClass)
          / getBaseWeights(elapsedNanos).getTotalWeight();
    }

    @Override
    public @Nullable Operation createOperation(RandomGenerator random, long nowNanos) {
      return createOperationOfClass(requestClass, random, nowNanos - startNanos);
    }
  }

  @Override
  public @Nullable Operation createOperation(RandomGenerator random, long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    Weights weights = getBaseWeights(elapsedNanos);
    double sample = random.nextDouble(weights.getTotalWeight()) - READ_WEIGHT;
    RequestClass requestClass =
        sample < 0
            ? RequestClass.READ
            : sample < weights.getWeight(RequestClass.WRITE)
                ? RequestClass.WRITE
                : RequestClass.QUERY;
    return createOperationOfClass(requestClass, random, elapsedNanos);
  }

  private @Nullable Operation createOperationOfClass(
      RequestClass requestClass, RandomGenerator random, long elapsedNanos) {
    if (elapsedNanos >= durationNanos || isStopped) {
      return null;
    }
    Weights weights = getWeights(elapsedNanos);
    return switch (requestClass) {
      case READ -> reads.createRead(sampleId(random));
      case WRITE ->
          claimExtraPurgeBatch(elapsedNanos)
              ? createPurge(random, EXTRA_PURGE_BATCH_SIZE)
              : createWriteOrPurge(random, weights);
      case QUERY ->
          random.nextDouble(weights.getWeight(requestClass)) < weights.query()
              ? createQuery(random)
              : reads.createChangesRead(changesCursor, cursor -> changesCursor = cursor);
    };
  }

  private Operation createWriteOrPurge(RandomGenerator random, Weights weights) {
    double sample = random.nextDouble(weights.getWeight(RequestClass.WRITE));
    double writeBound = weights.write() + weights.bulkWrite();
    return sample < writeBound
        ? createWrite(random, sample < weights.write() ? 1 : BULK_WRITE_SIZE)
        : createPurge(random, sample < writeBound + weights.purge() ? 1 : PURGE_BATCH_SIZE);
  }

  private Weights getWeights(long elapsedNanos) {
    Weights base = getBaseWeights(elapsedNanos);
    Surge surge = settings.surge();
    boolean isSurging =
        surge.requestsPerSecond() > 0
            && elapsedNanos >= surge.start().toNanos()
            && elapsedNanos < surge.end().toNanos();
    return isSurging
        ? base.addSurge(
            base.getTotalWeight() * surge.requestsPerSecond() / settings.requestsPerSecond())
        : base;
  }

  private Weights getBaseWeights(long elapsedNanos) {
    double purgeFactor =
        elapsedNanos % BURST_PERIOD_NANOS < BURST_NANOS ? BURST_FACTOR : BASE_FACTOR;
    return new Weights(
        WRITE_WEIGHT,
        BULK_WRITE_WEIGHT,
        PURGE_WEIGHT * purgeFactor,
        PURGE_BATCH_WEIGHT * purgeFactor,
        QUERY_WEIGHT * settings.queryFactor());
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
    if (phrases != null && random.nextBoolean()) {
      return phrases.createQuery(random);
    }
    if (random.nextBoolean()) {
      return reads.createUniqueQuery(sampleId(random));
    }
    String word = Vocabulary.getWord(random.nextInt(Vocabulary.WORD_COUNT));
    return reads.createQuery(
        OperationKind.QUERY,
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
