package io.purgedb.admin;

import io.purgedb.cluster.MetadataService;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one worker, or of all workers of a node.
 *
 * @param freeBytes the free space of the file system
 * @param logBytes the size of the log files, without indexes and snapshots
 * @param acceptsWrites false while the free space is below the reserve
 * @param shardsWithoutQuorum the shards of which this node reaches no majority of the copies
 * @param erasureOverdueSeconds how long an index has exceeded the erasure deadline, or 0
 * @param scrubReadErrorCount the failed reads of the latest background verification
 * @param encryption null without a wrapping key
 */
public record WorkerReport(
    int node,
    MetadataService.VoterState voterState,
    long freeBytes,
    long logBytes,
    boolean acceptsWrites,
    int shardsWithoutQuorum,
    long erasureOverdueSeconds,
    int scrubReadErrorCount,
    @Nullable EncryptionReport encryption,
    Convergence convergence,
    List<CopyReport> copies,
    List<CheckpointReport> checkpoints,
    List<WaitingMove> waitingMoves,
    List<Task> tasks) {

  /**
   * Background work in progress.
   *
   * @param shard null for work on a worker's whole log, as {@code database} is then
   * @param index the name of the index that is being built, or null
   * @param totalCount the highest {@code pendingCount} so far
   */
  public record Task(
      Type type,
      @Nullable String database,
      @Nullable Integer shard,
      @Nullable String index,
      long startedEpochSeconds,
      long totalCount,
      long pendingCount) {
    /** The kinds of work. */
    public enum Type {
      CATCH_UP,
      RESEED,
      RECOVERY,
      SEARCH_INDEXER,
      DATABASE_COMPACTION
    }
  }

  /** Combines the reports of one node's workers. */
  static WorkerReport combine(List<WorkerReport> parts) {
    return new WorkerReport(
        parts.getFirst().node(),
        parts.getFirst().voterState(),
        parts.stream().mapToLong(WorkerReport::freeBytes).min().orElseThrow(),
        parts.stream().mapToLong(WorkerReport::logBytes).sum(),
        parts.stream().allMatch(WorkerReport::acceptsWrites),
        parts.stream().mapToInt(WorkerReport::shardsWithoutQuorum).sum(),
        parts.stream().mapToLong(WorkerReport::erasureOverdueSeconds).max().orElseThrow(),
        parts.stream().mapToInt(WorkerReport::scrubReadErrorCount).sum(),
        parts.stream()
            .map(WorkerReport::encryption)
            .filter(Objects::nonNull)
            .reduce(EncryptionReport::combineWith)
            .orElse(null),
        Convergence.combine(parts.stream().map(WorkerReport::convergence).toList()),
        parts.stream().flatMap(part -> part.copies().stream()).toList(),
        parts.stream().flatMap(part -> part.checkpoints().stream()).toList(),
        parts.stream().flatMap(part -> part.waitingMoves().stream()).toList(),
        parts.stream().flatMap(part -> part.tasks().stream()).toList());
  }
}
