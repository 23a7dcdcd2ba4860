package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.IndexManager;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.shard.DocumentLoader.Target;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Returns the next changes of each shard after a reader's position. */
public final class ChangesEvaluator
    implements ShardEvaluator<ChangesEvaluator.Parameters, List<ChangesEvaluator.ShardChanges>> {
  public record Parameters(
      List<ShardRange> ranges, boolean includesBodies, ChangeFilter filter, boolean isDescending) {}

  /**
   * What a reader requests of one shard.
   *
   * @param maxCandidateCount bounds the documents to load and test
   * @param sweep null for a scan in sequence order
   */
  public record ShardRange(
      int shard,
      ShardPosition start,
      int maxRowCount,
      int maxCandidateCount,
      @Nullable Sweep sweep) {
    static ShardRange read(ByteBuf buffer) {
      return new ShardRange(
          Encoding.readVarInt(buffer),
          ShardPosition.read(buffer),
          Encoding.readVarInt(buffer),
          Encoding.readVarInt(buffer),
          Sweep.readNullable(buffer));
    }

    static void write(ByteBuf buffer, ShardRange range) {
      Encoding.writeVarLong(buffer, range.shard);
      range.start.write(buffer);
      Encoding.writeVarLong(buffer, range.maxRowCount);
      Encoding.writeVarLong(buffer, range.maxCandidateCount);
      Sweep.writeNullable(buffer, range.sweep);
    }
  }

  /** {@code document} is at least as new as its change at {@code sequence}. */
  public record Change(long sequence, Document document, List<Revision> rejectedLeaves) {
    static Change read(ByteBuf buffer) {
      return new Change(
          buffer.readLong(),
          DocumentCodec.readKeyedDocument(buffer),
          DocumentCodec.readRevisions(buffer));
    }

    static void write(ByteBuf buffer, Change change) {
      DocumentCodec.writeKeyedDocument(buffer.writeLong(change.sequence), change.document);
      DocumentCodec.writeRevisions(buffer, change.rejectedLeaves);
    }
  }

  /**
   * The rows of one shard.
   *
   * @param changes in the sequence order of the issuer of {@code end}
   * @param pendingCount an upper bound of the rows after {@code end}; 0 exactly at the head
   * @param scannedCount the documents that were loaded and tested
   * @param isComplete whether the scan reached the head, or the sweep its end
   * @param sweep the rest of the sweep, if one was requested
   */
  public record ShardChanges(
      int shard,
      List<Change> changes,
      ShardPosition end,
      long pendingCount,
      int scannedCount,
      boolean isComplete,
      @Nullable Sweep sweep) {
    long computeSizeBytes() {
      long sizeBytes = 0;
      for (Change change : changes) {
        sizeBytes += change.document.getContentSizeBytes();
      }
      return sizeBytes;
    }

    ShardChanges withEnd(ShardPosition position) {
      return new ShardChanges(
          shard, changes, position, pendingCount, scannedCount, isComplete, sweep);
    }

    ShardChanges withPendingCount(long count) {
      return new ShardChanges(shard, changes, end, count, scannedCount, isComplete, sweep);
    }

    static ShardChanges read(ByteBuf buffer) {
      return new ShardChanges(
          Encoding.readVarInt(buffer),
          Encoding.readList(buffer, Change::read),
          ShardPosition.read(buffer),
          Encoding.readVarLong(buffer),
          Encoding.readVarInt(buffer),
          buffer.readBoolean(),
          Sweep.readNullable(buffer));
    }

    static void write(ByteBuf buffer, ShardChanges result) {
      Encoding.writeVarLong(buffer, result.shard);
      Encoding.writeList(buffer, result.changes, Change::write);
      result.end.write(buffer);
      Encoding.writeVarLong(buffer, result.pendingCount);
      Encoding.writeVarLong(buffer, result.scannedCount);
      Sweep.writeNullable(buffer.writeBoolean(result.isComplete), result.sweep);
    }
  }

  public static final ShardMethod<Parameters, List<ShardChanges>> METHOD =
      createMethod(MethodId.READ_CHANGES);

  /** Includes the documents whose reads a legal hold blocks. It needs feature level 7. */
  public static final ShardMethod<Parameters, List<ShardChanges>> METHOD_WITH_BLOCKED =
      createMethod(MethodId.READ_CHANGES_WITH_BLOCKED);

  private static ShardMethod<Parameters, List<ShardChanges>> createMethod(MethodId id) {
    return ShardMethod.create(
            id,
            new Codec<>(
                (buffer, parameters) -> {
                  Encoding.writeList(buffer, parameters.ranges(), ShardRange::write);
                  parameters.filter().write(buffer.writeBoolean(parameters.includesBodies()));
                  buffer.writeBoolean(parameters.isDescending());
                },
                buffer ->
                    new Parameters(
                        Encoding.readList(buffer, ShardRange::read),
                        buffer.readBoolean(),
                        ChangeFilter.read(buffer),
                        buffer.readBoolean())),
            Codec.createForList(ShardChanges::write, ShardChanges::read))
        .withResultSize(results -> results.stream().mapToLong(ShardChanges::computeSizeBytes).sum())
        .withAffinity(ShardMethod.CopyAffinity.WEAK);
  }

  /** For a reader with a position in one copy only, all of whose rows another copy would repeat. */
  public static final ShardMethod<Parameters, List<ShardChanges>> PINNED_METHOD =
      METHOD
          .withAffinity(ShardMethod.CopyAffinity.STRONG)
          .withHedgeDelayNanos(TimeUnit.SECONDS.toNanos(3));

  /** Bounds the purged and local keys that one request passes over, and so its event loop time. */
  private static final int MAX_HIDDEN_KEY_COUNT = 1 << 17;

  /** Loading this many documents is faster than waiting for the indexes of their partitions. */
  private static final int MAX_UNINDEXED_CHANGE_COUNT = 32;

  /** Up to this size, the pending count of a partition is exact. */
  private static final int MAX_SMALL_PARTITION_COUNT = 4096;

  /** Ordering this many ordinals takes as long as loading one document. */
  private static final int ORDINALS_PER_LOAD = 200;

  private final IndexManager indexes;
  private final ChangeCursors cursors;
  private final PeerPositions peerPositions;
  private final boolean readsBlockedDocuments;

  public ChangesEvaluator(
      IndexManager indexes,
      ChangeCursors cursors,
      PeerPositions peerPositions,
      boolean readsBlockedDocuments) {
    this.readsBlockedDocuments = readsBlockedDocuments;
    this.indexes = indexes;
    this.peerPositions = peerPositions;
    this.cursors = cursors;
  }

  @Override
  public boolean readsBlockedDocuments() {
    return readsBlockedDocuments;
  }

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public CompletableFuture<List<ShardChanges>> evaluate(
      Evaluation evaluation, Parameters parameters) {
    Partition partition = parameters.filter().partition();
    if (partition == null) {
      return scanCopies(evaluation, parameters, null);
    }
    ShardStore copy = evaluation.getCopies().getFirst();
    ShardRange range = parameters.ranges().getFirst();
    long sequence =
        ChangeScan.getStartSequence(cursors, copy, evaluation.getCopyIndex(copy), range.start());
    if (!parameters.isDescending()
        && copy.estimateChangeCount(sequence)
            <= Math.min(MAX_UNINDEXED_CHANGE_COUNT, range.maxRowCount())) {
      return scanCopies(
          evaluation, parameters, PartitionOrdinals.fromRecentChanges(copy, sequence));
    }
    return PartitionOrdinals.read(indexes, evaluation.getLoader(), copy, partition)
        .thenCompose(
            ordinals ->
                scanPartition(
                    evaluation,
                    parameters,
                    ordinals,
                    copy.estimateChangeCount(parameters.isDescending() ? 0 : sequence)));
  }

  /**
   * Orders the partition's documents by sequence. If it is a large part of the shard, testing the
   * next of the shard's {@code changeCount} changes is faster.
   */
  private CompletableFuture<List<ShardChanges>> scanPartition(
      Evaluation evaluation, Parameters parameters, PartitionOrdinals ordinals, long changeCount) {
    ShardRange range = parameters.ranges().getFirst();
    long memberCount = ordinals.countMembers();
    long candidateCount =
        Math.ceilDiv(
            (long) range.maxCandidateCount() * evaluation.getCopies().getFirst().getOrdinalCount(),
            memberCount + 1);
    if (memberCount
        <= Math.max(
            MAX_SMALL_PARTITION_COUNT, ORDINALS_PER_LOAD * Math.min(candidateCount, changeCount))) {
      return scanCopies(evaluation, parameters, ordinals);
    }
    ShardRange widened =
        new ShardRange(
            range.shard(),
            range.start(),
            range.maxRowCount(),
            (int) Math.min(candidateCount, changeCount),
            range.sweep());
    return scanCopies(
            evaluation,
            new Parameters(
                List.of(widened),
                parameters.includesBodies(),
                parameters.filter(),
                parameters.isDescending()),
            null)
        .thenApply(
            results -> {
              ShardChanges result = results.getFirst();
              return List.of(
                  result.withPendingCount(
                      result.isComplete() && (range.sweep() == null || parameters.isDescending())
                          ? 0
                          : memberCount));
            });
  }

  /** Scans the first copy in the current task, in which {@code partition} is complete. */
  private CompletableFuture<List<ShardChanges>> scanCopies(
      Evaluation evaluation, Parameters parameters, @Nullable PartitionOrdinals partition) {
    List<ShardStore> copies = evaluation.getCopies();
    Int2ObjectMap<ShardRange> ranges = new Int2ObjectOpenHashMap<>(parameters.ranges().size());
    parameters.ranges().forEach(range -> ranges.put(range.shard(), range));
    List<Target> targets = new ArrayList<>();
    List<ChangeScan> scans = new ArrayList<>(copies.size());
    ChangeFilter filter = parameters.filter();
    CompletableFuture<Void> scanned =
        evaluation.visitCopies(
            copy -> {
              int shard = copy.getShard().index();
              ChangeScan scan =
                  new ChangeScan(
                      copy,
                      evaluation.getCopyIndex(copy),
                      ranges.get(shard),
                      filter.findKeys(shard, evaluation.getDatabase().getShardCount()),
                      partition,
                      targets);
              int maxHiddenCount = MAX_HIDDEN_KEY_COUNT / copies.size() + 1;
              if (parameters.isDescending()) {
                scan.runDescending(cursors, maxHiddenCount);
              } else {
                scan.run(cursors, maxHiddenCount);
              }
              scans.add(scan);
            });
    return scanned
        .thenCompose(
            _ ->
                evaluation
                    .getLoader()
                    .mapPrefix(
                        targets,
                        filter.selector(),
                        document ->
                            new ChangeScan.Candidate(
                                parameters.filter().needsAllBodies()
                                    ? DocumentLoader.project(document, Integer.MAX_VALUE)
                                    : DocumentLoader.project(document, parameters.includesBodies()),
                                filter.findRejectedLeaves(document))))
        .thenApply(candidates -> scans.stream().map(scan -> scan.finish(candidates)).toList())
        .thenCompose(
            results ->
                parameters.isDescending() || filter.partition() != null
                    ? CompletableFuture.completedFuture(results)
                    : peerPositions.advancePositions(evaluation, results));
  }
}
