package io.purgedb.replication.chunk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.ChunkFetcher;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.RoundRobin;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Erases the chunks that have long been unused, and fetches those that damage removed. */
public final class ChunkMaintenance {
  public static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkMaintenance.class);

  /** How long {@link #eraseUnusedChunks} lets running uploads and downloads finish. */
  private static final long GRACE_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int REPAIR_BATCH_COUNT = 32;

  /** One period checks this many copies besides the busy ones. */
  private static final int MAX_IDLE_COPY_COUNT = 512;

  /** A timer lets the loop serve its sockets between two steps, which a queued task does not. */
  private static final long YIELD_NANOS = 1;

  private final QuorumContext context;
  private final LocalCopies copies;
  private final ChunkFetcher fetcher;
  private final RoundRobin<ShardCopy> allCopies;

  public ChunkMaintenance(QuorumContext context, LocalCopies copies, ChunkFetcher fetcher) {
    this.context = context;
    this.copies = copies;
    this.fetcher = fetcher;
    allCopies = new RoundRobin<>(copies::getCopies);
  }

  public void checkCopies() {
    Set<ShardCopy> dueCopies = new LinkedHashSet<>(allCopies.takeElements(MAX_IDLE_COPY_COUNT));
    dueCopies.addAll(copies.activity.listBusyCopies());
    for (ShardCopy copy : dueCopies) {
      eraseExpiredChunks(copy);
      if (copy.isActive() && copy.chunks.needsRepair() && !copy.chunks.isRepairRunning) {
        copy.chunks.isRepairRunning = true;
        repairOwners(copy, copy.store.getIntegrityId(), 0);
      }
    }
  }

  /**
   * Erases the chunks that are unused both at the call and after the grace period. That period
   * starts at the last change of their owners, so an audit that starts again does not extend it.
   */
  public CompletableFuture<Void> eraseUnusedChunks(ShardCopy copy) {
    Map<DocumentKey, LongSet> idsByOwner = copy.chunks.startAudit();
    CompletableFuture<Void> last =
        copy.chunks
            .findLastPendingNanos()
            .map(changeNanos -> changeNanos + GRACE_PERIOD_NANOS - context.loop().getNanos())
            .filter(delayNanos -> delayNanos > 0)
            .map(context.loop()::delay)
            .orElseGet(() -> completedFuture(null));
    for (Map.Entry<DocumentKey, LongSet> entry : idsByOwner.entrySet()) {
      last =
          last.thenComposeAsync(
              _ -> eraseChunksIfUnused(copy, entry.getKey(), entry.getValue()::contains),
              context.loop());
    }
    return last.whenComplete((_, _) -> copy.chunks.finishAudit(idsByOwner));
  }

  static CompletableFuture<Void> eraseChunksIfUnused(
      ShardCopy copy, DocumentKey owner, LongPredicate isSelected) {
    return loadOwners(copy, owner)
        .thenAccept(
            states -> {
              CopyWriter.checkActive(copy);
              copy.chunks.eraseUnusedChunks(owner, states, isSelected);
            });
  }

  /** Loads the states of {@code key} and its colliding owners, all current at the completion. */
  private static CompletableFuture<List<Document>> loadOwners(ShardCopy copy, DocumentKey key) {
    List<DocumentKey> others = copy.chunks.listCollidingOwners(key);
    return Futures.collectAll(
            Stream.concat(Stream.of(key), others.stream())
                .map(each -> copy.store.load(each, false))
                .toList())
        .thenCompose(
            states ->
                others.equals(copy.chunks.listCollidingOwners(key))
                        && states.stream()
                            .allMatch(
                                state -> copy.store.getDigest(state.key()) == state.computeDigest())
                    ? completedFuture(states)
                    : loadOwners(copy, key));
  }

  private void eraseExpiredChunks(ShardCopy copy) {
    DocumentKey key = copy.chunks.findExpiredOwner(context.loop().getNanos());
    if (key == null || !copy.isActive()) {
      return;
    }
    context.handleOutcome(
        loadOwners(copy, key),
        states -> {
          if (copy.isActive()
              && key.equals(copy.chunks.findExpiredOwner(context.loop().getNanos()))) {
            copy.chunks.eraseUnusedChunks(key, states, _ -> true);
            context.loop().schedule(YIELD_NANOS, () -> eraseExpiredChunks(copy));
          }
        },
        _ -> {});
  }

  private void repairOwners(ShardCopy copy, long integrityId, int firstOrdinal) {
    ShardStore store = copy.store;
    if (!copy.isActive() || store.getIntegrityId() != integrityId) {
      copy.chunks.isRepairRunning = false;
      return;
    }
    int endOrdinal = Math.min(firstOrdinal + REPAIR_BATCH_COUNT, store.getOrdinalCount());
    if (firstOrdinal == endOrdinal) {
      copy.chunks.isRepairRunning = false;
      copy.chunks.markComplete(integrityId);
      return;
    }
    CompletableFuture<Void> batch = completedFuture(null);
    for (int ordinal = firstOrdinal; ordinal < endOrdinal; ordinal++) {
      if ((store.getFlags(ordinal) & (ShardStore.HAS_LEAVES | ShardStore.IS_LOCAL))
          == ShardStore.HAS_LEAVES) {
        DocumentKey key = store.getKey(ordinal);
        batch =
            batch
                .thenCompose(_ -> store.load(key, false))
                .thenCompose(owner -> repairOwner(copy, owner));
      }
    }
    context.handleOutcome(
        batch,
        _ ->
            context.loop().schedule(YIELD_NANOS, () -> repairOwners(copy, integrityId, endOrdinal)),
        _ ->
            context
                .loop()
                .schedule(PERIOD_NANOS, () -> repairOwners(copy, integrityId, firstOrdinal)));
  }

  private CompletableFuture<Void> repairOwner(ShardCopy copy, Document owner) {
    return fetcher
        .fetchChunks(
            copy,
            owner,
            copy.chunks.findMissingIds(owner.key(), Chunks.collectIds(owner)),
            MergePolicy.DEFAULT,
            () -> true)
        .thenAccept(
            isComplete -> {
              if (!isComplete) {
                LOGGER.error("An attachment in shard {} is damaged on every copy", copy.getShard());
              }
            });
  }
}
