package io.purgedb.node;

import com.sun.management.OperatingSystemMXBean;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.http.HttpLimits;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.replication.copy.ReplicationConfig.Expiry;
import io.purgedb.storage.StoreConfig;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The optional settings of {@code node.yaml} that configure the workers.
 *
 * @param source the settings as the operator wrote them, so that a rewritten file gains no defaults
 * @param weightPort the port of the {@link io.purgedb.http.WeightAgent}, or 0 for none
 */
public record Tuning(
    ObjectNode source,
    Worker.Config worker,
    WriteRouting writeRouting,
    int weightPort,
    HttpLimits httpLimits) {
  /** The top-level keys of {@code node.yaml} that belong to this record. */
  static final List<String> KEYS =
      List.of(
          "erasure_deadline",
          "write_routing",
          "weight_port",
          "http_idle_timeout",
          "storage",
          "checkpoint_expiry",
          "catch_up");

  public static final Tuning DEFAULT = parse(JsonNodeFactory.instance.objectNode(), 1);

  /**
   * From this many nodes, a worker is busy only if many clients are, so a longer commit interval
   * saves CPU and costs no throughput. See journal/disk-writes.md.
   */
  private static final int LARGE_CLUSTER_NODE_COUNT = 12;

  private static final int LARGE_CLUSTER_COMMIT_INTERVAL_MILLIS = 5;

  /** A catch-up rate that no worker reaches. */
  private static final int UNLIMITED_RATE = 1_000_000_000;

  /**
   * Validates {@code source}, which holds only {@link #KEYS}, for a cluster of {@code nodeCount}.
   */
  static Tuning parse(ObjectNode source, int nodeCount) {
    SettingReader reader = new SettingReader(source);
    ReplicationConfig replication = ReplicationConfig.DEFAULT;
    Duration erasureDeadline =
        reader.readDuration(
            "erasure_deadline",
            Duration.ofNanos(IndexConfig.DEFAULT.erasureDeadlineNanos()),
            "1s",
            "30d");
    ReplicationConfig.Expiry expiry = readExpiry(reader, replication.expiry());
    Worker.Config worker =
        new Worker.Config(
            readStore(reader, nodeCount),
            new ReplicationConfig(
                replication.requestTimeout(),
                replication.syncPeriod(),
                replication.syncBatchCount(),
                readMaxCatchUpRate(reader, replication.maxCatchUpRate()),
                expiry),
            IndexConfig.DEFAULT
                .withErasureDeadlineNanos(erasureDeadline.toNanos())
                .withMaxSilenceNanos(expiry.maxSilence().toNanos()));
    WriteRouting writeRouting = reader.readEnum("write_routing", WriteRouting.LOCAL_COPY);
    int weightPort = reader.readInteger("weight_port", 0, 0, NodeConfig.MAX_PORT);
    Duration idleTimeout =
        reader.readDuration("http_idle_timeout", HttpLimits.DEFAULT.idleTimeout(), "10s", "1d");
    reader.checkAllSettingsKnown();
    return new Tuning(
        source, worker, writeRouting, weightPort, HttpLimits.DEFAULT.withIdleTimeout(idleTimeout));
  }

  /** Returns {@link #worker} with one worker's part of the node's compression threshold. */
  Worker.Config createWorkerConfig(int workerCount) {
    StoreConfig store = worker.store();
    long thresholdBytes =
        source.path("storage").hasNonNull("compression_threshold")
            ? store.compressionThresholdBytes()
            : getDefaultCompressionThreshold();
    return new Worker.Config(
        store.withCompressionThreshold(thresholdBytes / workerCount),
        worker.replication(),
        worker.index());
  }

  private static StoreConfig readStore(SettingReader reader, int nodeCount) {
    StoreConfig defaults = StoreConfig.DEFAULT;
    Duration commitInterval =
        reader.readDuration(
            "storage.commit_interval",
            nodeCount >= LARGE_CLUSTER_NODE_COUNT
                ? Duration.ofMillis(LARGE_CLUSTER_COMMIT_INTERVAL_MILLIS)
                : Duration.ofNanos(defaults.commitIntervalNanos()),
            "0ms",
            "100ms");
    return new StoreConfig(
        defaults.minSegmentBytes(),
        defaults.maxSegmentBytes(),
        commitInterval.toNanos(),
        defaults.maintenancePeriodNanos(),
        defaults.snapshotIntervalBytes(),
        reader.readByteCount("storage.disk_reserve", defaults.minFreeBytes(), "16MiB", "1024TiB"),
        defaults.maxUnsyncedBytes(),
        defaults.compactionBytesPerSecond(),
        defaults.registryFlushCount(),
        reader.readByteCount(
            "storage.compression_threshold",
            defaults.compressionThresholdBytes(),
            "0KiB",
            "1024TiB"),
        defaults.maxOpenFileCount(),
        defaults.maxCacheBytes());
  }

  /**
   * Compression saves a third of the log and its writes, for about 20 us of CPU in each request.
   * That pays once the page cache cannot hold the log. See journal/compression.md.
   */
  private static long getDefaultCompressionThreshold() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        / 2;
  }

  private static int readMaxCatchUpRate(SettingReader reader, int defaultRate) {
    int maxRate = reader.readInteger("catch_up.max_rate", defaultRate, 1, UNLIMITED_RATE);
    return reader.readBoolean("catch_up.rate_limited", true) ? maxRate : UNLIMITED_RATE;
  }

  private static Expiry readExpiry(SettingReader reader, Expiry defaults) {
    return new Expiry(
        reader.readDuration(
            "checkpoint_expiry.check_period", defaults.checkPeriod(), "500ms", "1h"),
        reader.readDuration("checkpoint_expiry.max_silence", defaults.maxSilence(), "1s", "365d"),
        reader.readByteCount(
            "checkpoint_expiry.max_pinned_size", defaults.maxPinnedBytes(), "1KiB", "1TiB"));
  }
}
