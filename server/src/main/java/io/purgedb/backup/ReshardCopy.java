package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.erasure.ReshardedOrders;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardSplit;
import io.purgedb.model.Timelines;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.ShardPosition;
import io.purgedb.transfer.ChunkTransfer;
import io.purgedb.transfer.RuleBatch;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Streams a serving database into a staging one with more shards. Its positions are in memory, so a
 * new owner of the job starts again.
 */
final class ReshardCopy implements ChangeStream.Target, ReshardedOrders.CopyWriter {
  /** The last pass, during which edits are refused, takes about as long as the one before it. */
  private static final long MAX_PASS_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_PASS_COUNT = 20;

  private final BackupContext context;
  private final DatabaseInfo source;
  private final DatabaseInfo staging;
  private final ShardSplit split;
  private final List<ShardPosition> positions;

  ReshardCopy(BackupContext context, DatabaseInfo staging) {
    this.context = context;
    this.staging = staging;
    source =
        Objects.requireNonNull(
            RestoreRules.findReplacedDatabase(context.metadata().getCurrent(), staging));
    split = new ShardSplit(source.hashKey(), source.getShardCount(), staging.getShardCount());
    positions =
        new CopyOnWriteArrayList<>(
            Collections.nCopies(source.getShardCount(), ShardPosition.INITIAL));
  }

  /** Completes once few changes remain. */
  CompletableFuture<Void> copyDatabase() {
    return context
        .openLegacySuppression(source)
        .hasEntries()
        .thenComposeAsync(
            hasEntries -> {
              if (hasEntries) {
                throw DatabaseException.createConflict(
                    "The database has selector orders of release 0.4.0 or earlier, whose records depend on its shard count.");
              }
              return runPasses(MAX_PASS_COUNT);
            },
            context.loop());
  }

  /** Call it once the staging database has frozen the source. */
  CompletableFuture<Void> copyLastChanges() {
    return StepRetries.callWithRetries(
            context.loop(),
            () ->
                context
                    .freezes()
                    .freezeMembers(staging.id())
                    .thenCompose(_ -> context.reader().saveChangesOfAllCopies(source)))
        .thenCompose(_ -> runPass())
        .thenCompose(
            _ ->
                StepRetries.callWithRetries(
                    context.loop(), () -> context.erasures().convertOrders(source, staging, this)))
        .thenCompose(
            _ -> {
              int revsLimit = context.metadata().getCurrent().getCurrentState(source).revsLimit();
              return context
                  .metadata()
                  .submit(new MetadataCommand.SetRevsLimit(staging.id(), revsLimit));
            })
        .thenRun(() -> {});
  }

  private CompletableFuture<Void> runPasses(int remainingCount) {
    EventLoop loop = context.loop();
    long startNanos = loop.getNanos();
    return runPass()
        .thenComposeAsync(
            _ ->
                remainingCount > 1 && loop.getNanos() - startNanos > MAX_PASS_NANOS
                    ? runPasses(remainingCount - 1)
                    : completedFuture(null),
            loop);
  }

  private CompletableFuture<Void> runPass() {
    return completedFuture(new ChangeStream(context, source, this))
        .thenComposeAsync(
            stream ->
                StepRetries.callWithRetries(
                    context.loop(), () -> stream.runPass(List.copyOf(positions))),
            task -> context.loop().execute(WorkClass.BULK, task));
  }

  @Override
  public CompletableFuture<?> storeStates(List<Document> states) {
    return new ChunkTransfer(
            (owner, chunkId) -> context.readChunk(source, owner, chunkId), new SplitTarget())
        .copyStates(states);
  }

  private CompletableFuture<?> storeConvertedStates(List<Document> states) {
    return context
        .writer()
        .storeStates(staging, states, RestoreProtocol.Mode.STREAM)
        .thenCompose(_ -> context.defineIndexes(staging, states));
  }

  @Override
  public CompletableFuture<?> storeRules(RuleBatch batch) {
    return Futures.awaitAll(
        batch.splitBatch(split).stream()
            .map(
                converted ->
                    context
                        .writer()
                        .storeShardRules(staging, converted, RestoreProtocol.Mode.STREAM))
            .toList());
  }

  @Override
  public CompletableFuture<?> storeRules(int shardIndex, List<Rule> rules) {
    return storeRules(
        new RuleBatch(shardIndex, rules.stream().map(RuleBatch::erasePlainSelector).toList()));
  }

  @Override
  public CompletableFuture<Document> readState(DocumentKey key) {
    return context.writer().readState(source, key);
  }

  @Override
  public CompletableFuture<?> storeChange(DocumentKey key, UnaryOperator<Document> change) {
    long timeline = source.computeTimeline(context.metadata().getCurrent().clusterId());
    return readState(key)
        .thenCompose(
            state -> storeStates(List.of(Timelines.exportState(change.apply(state), timeline))));
  }

  @Override
  public CompletableFuture<?> finishShard(int shardIndex, ShardPosition position) {
    return completedFuture(positions.set(shardIndex, position));
  }

  /** A chunk's hash depends on the key of its owner, which the split changes. */
  private final class SplitTarget implements ChunkTransfer.Target {
    @Override
    public CompletableFuture<?> storeStates(List<Document> states) {
      return storeConvertedStates(split.convertStates(states));
    }

    @Override
    public CompletableFuture<ChunkTransfer.Upload> beginUpload(Document owner) {
      Document converted = split.convertState(owner).getFirst();
      Map<Long, Chunks.Hash> hashesByFormerId = new ConcurrentHashMap<>();
      return completedFuture(
          new ChunkTransfer.Upload(
              List.copyOf(Chunks.collectIds(owner)),
              (chunkId, bytes) -> {
                hashesByFormerId.put(chunkId, Chunks.computeHash(converted.key(), bytes));
                return context.writer().storeChunk(staging, converted.key(), bytes);
              },
              () ->
                  storeConvertedStates(
                      List.of(ShardSplit.replaceChunkHashes(converted, hashesByFormerId)))));
    }
  }
}
