package io.purgedb.metrics;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.purgedb.admin.AdminJson;
import io.purgedb.admin.CheckpointReport;
import io.purgedb.admin.Convergence;
import io.purgedb.admin.CopyReport;
import io.purgedb.admin.WorkerReport;
import io.purgedb.cluster.MetadataService;
import io.purgedb.erasure.OrderBacklog;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.standby.LinkStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Converts a node's report to gauges. Shards are summed, so the series do not grow with q. */
final class NodeGauges {
  private static final int MIN_ALERTING_STALL_SECONDS = 60;

  private final List<GaugeSnapshot> gauges = new ArrayList<>();
  private final DatabaseLabels databaseLabels;

  private NodeGauges(WorkerReport report) {
    databaseLabels =
        new DatabaseLabels(
            report.copies().stream()
                .collect(Collectors.toMap(CopyReport::database, CopyReport::liveBytes, Long::sum)),
            report.checkpoints().stream()
                .filter(
                    each ->
                        each.state() == CheckpointReport.State.EXPIRED
                            || each.stalledSeconds() >= MIN_ALERTING_STALL_SECONDS)
                .map(CheckpointReport::database)
                .collect(Collectors.toSet()));
  }

  static List<GaugeSnapshot> createGauges(
      WorkerReport report, List<OrderBacklog> backlogs, List<LinkStatus> links) {
    NodeGauges builder = new NodeGauges(report);
    builder.addNodeGauges(report);
    builder.addCatchUpGauges(report.convergence());
    builder.addCopyGauges(report.copies());
    builder.addCheckpointGauges(report.checkpoints());
    builder.addOrderGauges(backlogs);
    builder.addGauge(
        "standby_lag_seconds",
        "The age of the oldest change that the standby may lack.",
        links.stream()
            .collect(
                Collectors.toMap(
                    link ->
                        Labels.of(
                            "database",
                            link.database(),
                            "role",
                            AdminJson.formatConstant(link.role())),
                    link -> link)),
        LinkStatus::lagSeconds);
    return builder.gauges;
  }

  private void addOrderGauges(List<OrderBacklog> backlogs) {
    Map<Labels, OrderBacklog> series = new HashMap<>();
    backlogs.forEach(
        backlog ->
            series.put(Labels.of("state", AdminJson.formatConstant(backlog.state())), backlog));
    addGauge(
        "unfinished_orders",
        "Erasure orders that this node coordinates.",
        series,
        OrderBacklog::orderCount);
    addGauge(
        "oldest_order_age_seconds",
        "The age of the oldest of those orders.",
        series,
        OrderBacklog::oldestAgeSeconds);
  }

  private void addNodeGauges(WorkerReport report) {
    addValue("node_id", "The id of this node.", report.node());
    addValue("disk_free_bytes", "Free space of the data directory.", report.freeBytes());
    addValue("disk_full", "1 while writes get 507.", report.acceptsWrites() ? 0 : 1);
    addValue(
        "erasure_overdue_seconds",
        "How long an index has exceeded erasure_deadline.",
        report.erasureOverdueSeconds());
    addValue(
        "scrub_read_errors",
        "Failed reads of the latest background verification of checksums.",
        report.scrubReadErrorCount());
    addValue("log_bytes", "The size of the log files.", report.logBytes());
    addValue(
        "shards_without_quorum",
        "Shards of which this node reaches no majority of the copies.",
        report.shardsWithoutQuorum());
    addStateCounts(
        "metadata_voter",
        "1 for this node's state in the metadata group.",
        MetadataService.VoterState.values(),
        List.of(report.voterState()));
  }

  private void addCatchUpGauges(Convergence convergence) {
    addValue("catch_up_pending", "Changes and purges left to check.", convergence.pendingCount());
    addValue("catch_up_rate", "The decline of the backlog per second.", convergence.rate());
    addValue("catch_up_rate_limit", "The limit in documents per second.", convergence.rateLimit());
    addValue(
        "catch_up_elapsed_seconds",
        "The duration of the running catch-up, or 0.",
        Objects.requireNonNullElse(convergence.elapsedSeconds(), 0.0));
    addValue(
        "catch_up_remaining_seconds",
        "The estimated time to converge, or NaN.",
        Objects.requireNonNullElse(convergence.estimatedSeconds(), Double.NaN));
    addValue(
        "catch_up_last_duration_seconds",
        "The last measured time to converge, or NaN.",
        Objects.requireNonNullElse(convergence.lastDurationSeconds(), Double.NaN));
  }

  private void addCopyGauges(List<CopyReport> copies) {
    addStateCounts(
        "copies",
        "Shard copies by state.",
        CopyStatus.State.values(),
        copies.stream().map(CopyReport::state).toList());
    addStateCounts(
        "indexes",
        "Indexes of shard copies by state.",
        IndexStatus.State.values(),
        copies.stream()
            .flatMap(copy -> copy.indexes().stream())
            .map(CopyReport.Index::state)
            .toList());
    Map<Labels, List<CopyReport>> groups =
        copies.stream()
            .collect(
                Collectors.groupingBy(
                    copy -> Labels.of("database", databaseLabels.getLabel(copy.database()))));
    addSums("documents", "Undeleted documents.", groups, CopyReport::documentCount);
    addSums("live_bytes", "Bytes that compaction keeps.", groups, CopyReport::liveBytes);
    addSums("registry_entries", "Keys with purge covers.", groups, CopyReport::registryCount);
    addSums("purge_log_records", "Retained purge records.", groups, CopyReport::purgeLogCount);
    addSums(
        "purge_log_bytes", "Bytes of retained purge records.", groups, CopyReport::purgeLogBytes);
    addSums(
        "index_bytes",
        "The size of the index files.",
        groups,
        copy -> copy.indexes().stream().mapToLong(CopyReport.Index::diskBytes).sum());
  }

  private void addCheckpointGauges(List<CheckpointReport> checkpoints) {
    Map<Labels, List<CheckpointReport>> groups =
        checkpoints.stream().collect(Collectors.groupingBy(this::createLabels));
    addSums("checkpoint_lag_records", "Purge records to apply.", groups, CheckpointReport::lag);
    addSums(
        "checkpoint_pinned_bytes",
        "Pinned purge log bytes.",
        groups,
        CheckpointReport::pinnedBytes);
    addSums(
        "checkpoints_expired",
        "Checkpoints whose consumer must reseed.",
        groups,
        each -> each.state() == CheckpointReport.State.EXPIRED ? 1 : 0);
    addMaxima(
        "checkpoint_stalled_seconds",
        "The longest time that a checkpoint has pinned records without advancing.",
        groups,
        CheckpointReport::stalledSeconds);
  }

  private Labels createLabels(CheckpointReport checkpoint) {
    Integer peerNode = checkpoint.consumerNode();
    String consumer = peerNode == null ? checkpoint.consumer() : "node/" + peerNode;
    return Labels.of(
        "database", databaseLabels.getLabel(checkpoint.database()), "consumer", consumer);
  }

  private void addValue(String name, String help, Number value) {
    addGauge(name, help, Map.of(Labels.EMPTY, value), Number::doubleValue);
  }

  private <T extends Enum<T>> void addStateCounts(
      String name, String help, T[] constants, List<T> states) {
    Map<Labels, T> series = new HashMap<>();
    for (T constant : constants) {
      series.put(Labels.of("state", AdminJson.formatConstant(constant)), constant);
    }
    addGauge(name, help, series, constant -> Collections.frequency(states, constant));
  }

  private <T> void addSums(
      String name, String help, Map<Labels, List<T>> groups, ToLongFunction<T> getter) {
    addGauge(name, help, groups, members -> members.stream().mapToLong(getter).sum());
  }

  private <T> void addMaxima(
      String name, String help, Map<Labels, List<T>> groups, ToLongFunction<T> getter) {
    addGauge(name, help, groups, members -> members.stream().mapToLong(getter).max().orElse(0));
  }

  private <T> void addGauge(
      String name, String help, Map<Labels, T> series, ToDoubleFunction<T> getter) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("purgedb_" + name).help(help);
    series.forEach(
        (labels, source) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(getter.applyAsDouble(source))
                    .build()));
    gauges.add(gauge.build());
  }
}
