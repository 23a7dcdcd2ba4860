package io.purgedb.admin;

import io.purgedb.admin.WorkerReport.Task;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.sync.SyncProbe;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Samples one worker, to know how long each condition has lasted, and creates its reports. */
final class WorkerMonitor {
  private record TaskKey(
      Task.Type type, @Nullable String database, @Nullable Integer shard, @Nullable String index) {}

  /** A checkpoint that pins records. It is another one as soon as it advances. */
  private record Stall(ShardId shard, String consumer, long sequence) {}

  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MIN_STEP_COPY_COUNT = 8;
  private static final int MAX_STEP_COPY_COUNT = 128;
  private static final int TARGET_STEP_COUNT = 32;

  private final WorkerParts parts;
  private final ConvergenceTracker convergence = new ConvergenceTracker();
  private Map<TaskKey, Task> tasks = new LinkedHashMap<>();
  private Map<Stall, Long> stallStartMillis = new HashMap<>();
  private final Set<ShardId> shardsWithTasks = new TreeSet<>();
  private boolean hasSample;
  volatile Supplier<@Nullable EncryptionReport> encryptionReporter = () -> null;

  WorkerMonitor(WorkerParts parts) {
    this.parts = parts;
    parts
        .replication()
        .setRecoveryListener(() -> convergence.startCatchUp(parts.loop().getNanos()));
  }

  void startSampling() {
    takeSample(parts.listCopies());
    parts
        .loop()
        .runAs(
            WorkClass.MAINTENANCE,
            () -> parts.loop().scheduleRepeatedly(SAMPLE_PERIOD_NANOS, this::sampleBusyCopies));
  }

  private void sampleBusyCopies() {
    takeSample(listBusyCopies());
  }

  private List<LocalCopy> listBusyCopies() {
    Set<ShardId> shards = new TreeSet<>(shardsWithTasks);
    shards.addAll(parts.replication().listBusyShards());
    return parts.listCopies(parts.replication().getCopyStatuses(shards));
  }

  /** Describes a few copies between two polls for I/O, so that a report does not delay reads. */
  CompletableFuture<WorkerReport> createReport(Map<ShardId, SyncProbe.Result> probeResults) {
    sampleBusyCopies();
    List<ShardStore> stores = parts.store().getShards();
    List<CopyReport> copies = new ArrayList<>();
    List<CheckpointReport> checkpoints = new ArrayList<>();
    int stepCopyCount =
        Math.clamp(stores.size() / TARGET_STEP_COUNT, MIN_STEP_COPY_COUNT, MAX_STEP_COPY_COUNT);

    CompletableFuture<Void> steps = CompletableFuture.completedFuture(null);
    for (int start = 0; start < stores.size(); start += stepCopyCount) {
      List<ShardStore> step = stores.subList(start, Math.min(stores.size(), start + stepCopyCount));
      steps =
          steps
              .thenCompose(_ -> parts.loop().delay(1))
              .thenRun(() -> describeCopies(step, probeResults, copies, checkpoints));
    }
    return steps.thenApply(_ -> completeReport(copies, checkpoints));
  }

  private void describeCopies(
      List<ShardStore> stores,
      Map<ShardId, SyncProbe.Result> probeResults,
      List<CopyReport> copies,
      List<CheckpointReport> checkpoints) {
    List<ShardId> shards = stores.stream().map(ShardStore::getShard).toList();
    for (LocalCopy copy : parts.listCopies(parts.replication().getCopyStatuses(shards))) {
      ShardId shard = copy.status().shard();
      CopyReport report =
          describeCopy(copy, probeResults.getOrDefault(shard, SyncProbe.Result.UNKNOWN));
      copies.add(report);
      checkpoints.addAll(describeCheckpoints(copy));
      // An idle copy may build an index.
      if (report.indexes().stream().anyMatch(index -> index.state() != IndexStatus.State.READY)) {
        shardsWithTasks.add(shard);
      }
    }
  }

  private WorkerReport completeReport(List<CopyReport> copies, List<CheckpointReport> checkpoints) {
    updateTasks(listBusyCopies());
    Store.DiskUsage disk = parts.store().getDiskUsage();
    return new WorkerReport(
        parts.rpc().getLocalNodeId(),
        parts.metadata().getVoterState(),
        disk.freeBytes(),
        disk.logBytes(),
        parts.store().hasSpaceForWrites(),
        parts.replication().countShardsWithoutQuorum(),
        TimeUnit.NANOSECONDS.toSeconds(parts.indexes().getErasure().getErasureOverdueNanos()),
        parts.store().getScrubReadErrorCount(),
        encryptionReporter.get(),
        convergence.getConvergence(parts.replication().getCatchUpRate()),
        copies,
        checkpoints,
        WaitingMove.listAll(parts),
        List.copyOf(tasks.values()));
  }

  List<CheckpointReport> describeCheckpoints(LocalCopy copy) {
    PurgeLog log = copy.store().getPurgeLog();
    long nowMillis = parts.loop().getEpochMillis();
    List<CheckpointReport> reports = new ArrayList<>();
    for (PurgeCheckpoint checkpoint : log.getCheckpoints()) {
      long lag = log.getRecordCount(checkpoint.sequence());
      CheckpointReport.State liveState =
          lag > 0 ? CheckpointReport.State.LAGGING : CheckpointReport.State.CURRENT;
      long stallMillis = stallStartMillis.getOrDefault(createStall(copy, checkpoint), nowMillis);
      reports.add(
          new CheckpointReport(
              copy.database().name(),
              copy.getShardIndex(),
              parts.rpc().getLocalNodeId(),
              checkpoint.consumer(),
              copy.findConsumerNode(checkpoint.consumer()),
              checkpoint.isExpired() ? CheckpointReport.State.EXPIRED : liveState,
              checkpoint.sequence(),
              lag,
              checkpoint.isExpired() ? 0 : log.getSizeBytes(checkpoint.sequence()),
              Math.max(0, nowMillis - checkpoint.updatedEpochMillis()) / 1000,
              Math.max(0, nowMillis - stallMillis) / 1000));
    }
    return reports;
  }

  private CopyReport describeCopy(LocalCopy copy, SyncProbe.Result probeResult) {
    ShardStore.Statistics statistics = copy.store().getStatistics();
    PurgeLog log = copy.store().getPurgeLog();
    return new CopyReport(
        copy.database().name(),
        copy.getShardIndex(),
        parts.rpc().getLocalNodeId(),
        copy.status().state(),
        copy.findReason(),
        copy.status().hasLostState(),
        copy.status().hasUnacceptedLoss(),
        probeResult.isCurrent(),
        probeResult.connectedNodeIds(),
        copy.status().pendingCount(),
        statistics.documentCount(),
        statistics.registryCount(),
        log.getRecordCount(log.getFloor()),
        log.getSizeBytes(log.getFloor()),
        statistics.liveBytes(),
        describeIndexes(copy));
  }

  private List<CopyReport.Index> describeIndexes(LocalCopy copy) {
    List<CopyReport.Index> indexes = new ArrayList<>();
    copy.getIndexNames()
        .forEach(
            (indexId, name) -> {
              IndexStatus status = parts.indexes().findStatus(copy.store(), indexId);
              if (status != null) {
                indexes.add(
                    new CopyReport.Index(
                        name,
                        status.state(),
                        status.pendingChangeCount(),
                        status.documentCount(),
                        status.diskSizeBytes()));
              }
            });
    return indexes;
  }

  private void takeSample(List<LocalCopy> copies) {
    convergence.addSample(
        parts.loop().getNanos(),
        copies.stream().allMatch(copy -> copy.status().state() == CopyStatus.State.SERVING),
        copies.stream().mapToLong(copy -> copy.status().pendingCount()).sum());
    updateTasks(copies);
    updateStalls(copies);
    hasSample = true;
  }

  private void updateTasks(List<LocalCopy> copies) {
    Map<TaskKey, Long> pendingCounts = new LinkedHashMap<>();
    shardsWithTasks.clear();
    if (parts.store().isCompacting()) {
      pendingCounts.put(new TaskKey(Task.Type.DATABASE_COMPACTION, null, null, null), 0L);
    }
    for (LocalCopy copy : copies) {
      String database = copy.database().name();
      Task.Type type =
          switch (copy.status().state()) {
            case SERVING -> null;
            case CATCHING_UP -> Task.Type.CATCH_UP;
            case RESEEDING -> Task.Type.RESEED;
            case RECOVERING -> Task.Type.RECOVERY;
          };
      if (type != null) {
        pendingCounts.put(
            new TaskKey(type, database, copy.getShardIndex(), null), copy.status().pendingCount());
      }
      for (CopyReport.Index index : describeIndexes(copy)) {
        if (index.state() != IndexStatus.State.READY) {
          shardsWithTasks.add(copy.status().shard());
          pendingCounts.put(
              new TaskKey(Task.Type.SEARCH_INDEXER, database, copy.getShardIndex(), index.name()),
              index.pendingCount());
        }
      }
    }
    Map<TaskKey, Task> nextTasks = new LinkedHashMap<>();
    pendingCounts.forEach((key, count) -> nextTasks.put(key, continueTask(key, count)));
    tasks = nextTasks;
  }

  private Task continueTask(TaskKey key, long pendingCount) {
    Task previous = tasks.get(key);
    return new Task(
        key.type(),
        key.database(),
        key.shard(),
        key.index(),
        previous == null ? parts.loop().getEpochMillis() / 1000 : previous.startedEpochSeconds(),
        previous == null ? pendingCount : Math.max(previous.totalCount(), pendingCount),
        pendingCount);
  }

  private void updateStalls(List<LocalCopy> copies) {
    Map<Stall, Long> nextStartMillis = new HashMap<>();
    for (LocalCopy copy : copies) {
      PurgeLog log = copy.store().getPurgeLog();
      for (PurgeCheckpoint checkpoint : log.getCheckpoints()) {
        if (!checkpoint.isExpired() && log.getRecordCount(checkpoint.sequence()) > 0) {
          Stall stall = createStall(copy, checkpoint);
          // A stall that precedes the process started at the last advance, at the earliest.
          long startMillis =
              hasSample ? parts.loop().getEpochMillis() : checkpoint.updatedEpochMillis();
          nextStartMillis.put(stall, stallStartMillis.getOrDefault(stall, startMillis));
        }
      }
    }
    stallStartMillis = nextStartMillis;
  }

  private static Stall createStall(LocalCopy copy, PurgeCheckpoint checkpoint) {
    return new Stall(copy.status().shard(), checkpoint.consumer(), checkpoint.sequence());
  }
}
