package io.purgedb.simulator.cluster;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.storage.StoreConfig;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The shape and the limits of a simulated cluster.
 *
 * @param spareNodeCount the nodes that run from the start, but are no members until they are added
 */
public record ClusterConfig(
    int nodeCount,
    int spareNodeCount,
    int workerCount,
    int shardCount,
    int revsLimit,
    WriteRouting routing,
    Worker.Config worker) {
  /** The erasure deadline of the indexes, which equals that of the document files. */
  public static final Duration ERASURE_DEADLINE = Duration.ofSeconds(10);

  /** Creates a cluster whose nodes never change. */
  public ClusterConfig(
      int nodeCount,
      int workerCount,
      int shardCount,
      int revsLimit,
      WriteRouting routing,
      Worker.Config worker) {
    this(nodeCount, 0, workerCount, shardCount, revsLimit, routing, worker);
  }

  /** The nodes 3, 5 and so on are larger machines, with one more worker. */
  public int getWorkerCount(int nodeId) {
    return nodeId >= 3 ? workerCount + nodeId % 2 : workerCount;
  }

  /** Returns limits so small that expiry, reseed, stemming and compaction occur within seconds. */
  public static ClusterConfig createRandom(RandomGenerator random) {
    ReplicationConfig.Expiry expiry =
        new ReplicationConfig.Expiry(
            Duration.ofMillis(random.nextInt(200, 800)),
            Duration.ofMillis(500L << random.nextInt(5)),
            128L << random.nextInt(8));
    return new ClusterConfig(
        random.nextInt(5) == 0 ? random.nextInt(4, 6) : 3,
        random.nextInt(3) == 0 ? random.nextInt(1, 4) : 0,
        random.nextInt(8) == 0 ? 2 : 1,
        random.nextInt(1, 4),
        1 << random.nextInt(4),
        random.nextInt(4) == 0 ? WriteRouting.FIRST_COPY : WriteRouting.LOCAL_COPY,
        // A key becomes cold only after an erasure pass of each index.
        createWorkerConfig(random, expiry, ERASURE_DEADLINE.dividedBy(1 << random.nextInt(4))));
  }

  /** Returns three nodes and one shard, with small random limits and the default expiry. */
  public static ClusterConfig createSingleShard(RandomGenerator random) {
    ReplicationConfig.Expiry expiry = ReplicationConfig.DEFAULT.expiry();
    return new ClusterConfig(
        3, 1, 1, 4, WriteRouting.LOCAL_COPY, createWorkerConfig(random, expiry, ERASURE_DEADLINE));
  }

  private static Worker.Config createWorkerConfig(
      RandomGenerator random, ReplicationConfig.Expiry expiry, Duration erasureDeadline) {
    int minSegmentBytes = 1024 << random.nextInt(4);
    StoreConfig store =
        new StoreConfig(
                minSegmentBytes,
                minSegmentBytes << random.nextInt(3),
                random.nextInt(3) * 1_000_000L,
                toNanos(random.nextInt(100, 1000)),
                2048L << random.nextInt(6),
                16 << 10,
                4096L << random.nextInt(8),
                1 << 20,
                minSegmentBytes == 1024 ? 2 : 1)
            .withMaxCacheBytes(2L * minSegmentBytes);
    ReplicationConfig replication =
        new ReplicationConfig(
            Duration.ofSeconds(2),
            Duration.ofMillis(100L << random.nextInt(3)),
            1 << random.nextInt(6),
            25 << random.nextInt(6),
            expiry);
    IndexConfig index =
        new IndexConfig(
            erasureDeadline.toNanos(),
            toNanos(random.nextInt(100, 1000)),
            toNanos(random.nextInt(100, 2000)),
            toNanos(random.nextInt(100, 3000)),
            1024L << random.nextInt(10),
            1 << random.nextInt(5),
            1 << random.nextInt(4),
            random.nextInt(2) << 10,
            random.nextInt(2, 5),
            32 << random.nextInt(4),
            random.nextInt(20),
            IndexConfig.DEFAULT.maxOpenFileCount());
    return new Worker.Config(store, replication, index);
  }

  private static long toNanos(int millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}
