package io.purgedb.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.linux.LinuxFileSystem;
import io.purgedb.runtime.linux.SharedMemoryMarker;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.StoreConfig;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Measures one store on a real disk. Arguments: directory, document count, body bytes, and phases
 * from {@code insert load sample miss update purge retain churn compact heap}. It exits without
 * closing the store, as a killed process does, so the next run measures recovery. {@code -Drate}
 * bounds the operations per second, and {@code -Dthreshold} sets that of compression.
 */
public final class StoreBenchmark {
  private static final int SHARD_COUNT = 32;
  private static final int OPERATIONS_PER_TASK = 64;
  private static final long TASK_INTERVAL_NANOS =
      OPERATIONS_PER_TASK * 1_000_000_000L / Long.getLong("rate", Long.MAX_VALUE);
  private static final long DELAY_SAMPLE_NANOS = 5_000_000;
  private static final long POLL_NANOS = 100_000_000;

  private record PurgeSample(long sequence, long nanos) {}

  private final EpollEventLoop loop = new EpollEventLoop("store", StoreBenchmark::halt);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<ShardStore> shards = new ArrayList<>();
  private final LongArrayList loopDelays = new LongArrayList();
  private final ArrayDeque<PurgeSample> purgeSamples = new ArrayDeque<>();
  private final Path directory;
  private final int documentCount;
  private final Content content;
  private final SegmentStore store;
  private volatile double peakDiskRatio;
  private volatile long maxErasureNanos;

  private StoreBenchmark(Path directory, int documentCount, int bodyBytes) throws IOException {
    this.directory = directory;
    this.documentCount = documentCount;
    this.content =
        StoreFixture.createContent(
            new String(random.ints(bodyBytes, 'a', 'z').toArray(), 0, bodyBytes));
    Path markerDirectory = SharedMemoryMarker.getNodeDirectory(directory.toString(), 0);
    SharedMemoryMarker.createNodeDirectory(markerDirectory);
    long startNanos = System.nanoTime();
    store =
        (SegmentStore)
            SegmentStore.open(
                loop,
                new LinuxFileSystem(directory.getParent(), markerDirectory),
                directory,
                StoreConfig.DEFAULT.withCompressionThreshold(
                    Long.getLong("threshold", Long.MAX_VALUE)));
    System.out.printf("open: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
    runOnLoop(
        () -> {
          for (int index = 0; index < SHARD_COUNT; index++) {
            ShardId shard = new ShardId(1, index);
            shards.add(
                store.findShard(shard) != null ? store.findShard(shard) : store.createShard(shard));
          }
          measureLoopDelay();
          return store.awaitSync();
        });
  }

  public static void main(String[] arguments) throws IOException {
    StoreBenchmark benchmark =
        new StoreBenchmark(
            Path.of(arguments[0]).toAbsolutePath(),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]));
    for (int index = 3; index < arguments.length; index++) {
      benchmark.measurePhase(arguments[index]);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void halt(Throwable cause) {
    cause.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private void measurePhase(String phase) throws IOException {
    if (phase.equals("heap")) {
      System.gc();
      long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
      System.out.printf("heap: %.1f B per key%n", (double) heapBytes / documentCount);
      return;
    }
    int count = phase.equals("purge") || phase.equals("sample") ? documentCount / 4 : documentCount;
    long startNanos = System.nanoTime();
    long startCpuNanos = getCpuNanos();
    long startReadBytes = getDiskReadBytes();
    loop.execute(
        () -> {
          loopDelays.clear();
          peakDiskRatio = 0;
          maxErasureNanos = 0;
        });
    long startPosition =
        runOnLoop(() -> CompletableFuture.completedFuture(store.log.getEndPosition()));
    runOnLoop(() -> startPhase(phase, count).thenCompose(_ -> store.awaitSync()));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuMicros = (getCpuNanos() - startCpuNanos) / 1e3;
    long liveBytes = runOnLoop(() -> CompletableFuture.completedFuture(getLiveBytes()));
    long endPosition =
        runOnLoop(() -> CompletableFuture.completedFuture(store.log.getEndPosition()));
    try (Stream<Path> paths = Files.list(directory)) {
      long diskBytes = paths.mapToLong(path -> path.toFile().length()).sum();
      System.out.printf(
          "%s: %.1f s, %.0f per s, %.2f us of CPU each, disk %d MiB = %.2f x live, peak %.2f%n",
          phase,
          seconds,
          count / seconds,
          cpuMicros / count,
          diskBytes >> 20,
          (double) diskBytes / liveBytes,
          peakDiskRatio);
    }
    long[] delays = runOnLoop(() -> CompletableFuture.completedFuture(loopDelays.toLongArray()));
    Arrays.sort(delays);
    System.out.printf(
        "  %d B appended and %d B read from disk each; timer delay p99 %.2f ms, max %.2f ms;"
            + " slowest erasure %.1f s%n",
        (endPosition - startPosition) / count,
        (getDiskReadBytes() - startReadBytes) / count,
        delays[delays.length * 99 / 100] / 1e6,
        delays[delays.length - 1] / 1e6,
        maxErasureNanos / 1e9);
  }

  private CompletableFuture<Void> startPhase(String phase, int count) {
    return switch (phase) {
      case "insert" -> runOperations(count, this::update);
      case "load", "sample" -> runOperations(count, _ -> load(random.nextInt(documentCount)));
      case "update" ->
          runOperations(count, _ -> update((int) Math.pow(documentCount, random.nextDouble()) - 1));
      case "purge" ->
          runOperations(count, index -> purge((int) (index * 1_000_003L % documentCount)))
              .thenCompose(_ -> waitUntil(this::arePurgeLogsEmpty));
      case "retain" -> {
        shards.forEach(shard -> shard.getPurgeLog().registerCheckpoint("peer/1", 0));
        yield runOperations(count, this::purge);
      }
      case "churn" ->
          runOperations(count, index -> update(index).thenCompose(_ -> purge(index)))
              .thenCompose(_ -> waitUntil(this::arePurgeLogsEmpty));
      case "miss" -> runOperations(count, _ -> load(documentCount + random.nextInt(1 << 30)));
      case "compact" -> store.compact();
      default -> throw new IllegalArgumentException("unknown phase " + phase);
    };
  }

  private long getLiveBytes() {
    return shards.stream().mapToLong(shard -> shard.getStatistics().liveBytes()).sum();
  }

  private boolean arePurgeLogsEmpty() {
    return shards.stream()
        .map(shard -> ((SegmentShard) shard).state)
        .allMatch(state -> state.scrubbedSequence == state.purgeSequence);
  }

  private CompletableFuture<Document> load(int index) {
    return getShard(index)
        .load(new DocumentKey(index, HashCommon.murmurHash3((long) index)), false);
  }

  private CompletableFuture<?> update(int index) {
    return load(index)
        .thenCompose(
            document -> {
              Revision parent =
                  document.getWinner() == null ? null : document.getWinner().revision();
              Revision revision =
                  new Revision(
                      parent == null ? 1 : parent.generation() + 1, random.nextLong(), index);
              List<Revision> path = parent == null ? List.of(revision) : List.of(revision, parent);
              return mutate(
                  index, document, new Mutation.AddLeaf(toId(index), path, 0, content, 1000));
            });
  }

  private CompletableFuture<?> purge(int index) {
    return load(index)
        .thenCompose(
            document -> {
              int generation =
                  document.getWinner() == null ? 1 : document.getWinner().revision().generation();
              Covers covers = new Covers(generation, List.of());
              return mutate(index, document, new Mutation.AddCovers(toId(index), covers));
            });
  }

  private CompletableFuture<Void> mutate(int index, Document document, Mutation mutation) {
    ShardStore shard = getShard(index);
    return (mutation.needsFullHistory(document)
            ? shard.load(document.key(), true)
            : CompletableFuture.completedFuture(document))
        .thenAccept(
            previous -> {
              // A concurrent update of the key may have finished during the second load.
              if (previous.version() == document.version()) {
                shard.put(previous, mutation.applyTo(previous), mutation.id());
              }
            });
  }

  private CompletableFuture<Void> runOperations(
      int count, IntFunction<CompletableFuture<?>> operation) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    runTask(0, count, operation, completion);
    return completion;
  }

  private void runTask(
      int fromIndex,
      int count,
      IntFunction<CompletableFuture<?>> operation,
      CompletableFuture<Void> completion) {
    if (fromIndex == count) {
      completion.complete(null);
      return;
    }
    CompletableFuture<?>[] results =
        new CompletableFuture<?>[Math.min(OPERATIONS_PER_TASK, count - fromIndex)];
    Arrays.setAll(results, index -> operation.apply(fromIndex + index));
    CompletableFuture.allOf(results)
        .thenCompose(_ -> store.log.awaitSync(store.log.getEndPosition() - (1 << 20)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                halt(failure);
              }
              loop.schedule(
                  TASK_INTERVAL_NANOS,
                  () -> runTask(fromIndex + results.length, count, operation, completion));
            });
  }

  private CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
    return condition.getAsBoolean()
        ? CompletableFuture.completedFuture(null)
        : loop.delay(POLL_NANOS).thenCompose(_ -> waitUntil(condition));
  }

  private <T> T runOnLoop(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.supplyAsync(task, loop).thenCompose(result -> result).join();
  }

  private ShardStore getShard(int index) {
    return shards.get(index % SHARD_COUNT);
  }

  private static byte[] toId(int index) {
    return ("patient-" + index).getBytes(UTF_8);
  }

  /** Tracks the time from a purge in the first shard until the eraser's checkpoint covers it. */
  private void measureErasureTime() {
    PurgeLog purgeLog = shards.getFirst().getPurgeLog();
    long nowNanos = System.nanoTime();
    long erasedSequence = purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence();
    purgeSamples.add(new PurgeSample(purgeLog.getSequence(), nowNanos));
    while (!purgeSamples.isEmpty() && purgeSamples.peek().sequence() <= erasedSequence) {
      maxErasureNanos = Math.max(maxErasureNanos, nowNanos - purgeSamples.remove().nanos());
    }
  }

  private void measureLoopDelay() {
    long dueNanos = System.nanoTime() + DELAY_SAMPLE_NANOS;
    loop.schedule(
        DELAY_SAMPLE_NANOS,
        () -> {
          loopDelays.add(System.nanoTime() - dueNanos);
          measureErasureTime();
          peakDiskRatio =
              Math.max(
                  peakDiskRatio,
                  (double) store.getDiskUsage().logBytes() / Math.max(100 << 20, getLiveBytes()));
          measureLoopDelay();
        });
  }

  private static long getDiskReadBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
        .sum();
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
