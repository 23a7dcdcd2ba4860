package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells what one worker owes to a saved order, and starts the work that would otherwise wait.
 *
 * <p>It needs no ids. After a barrier a copy holds every saved purge, so the order's records are at
 * or below its purge sequence of that moment. An audit lives in memory and starts again after a
 * restart, which also covers a restored disk.
 */
final class ErasureAuditor {
  /**
   * The part of an order that concerns one worker of one node.
   *
   * @param heldShards the affected shards that the placement assigns to the node
   * @param otherShards the affected shards that the node may have held earlier
   * @param generationSum changes with the placement, and thereby starts a new audit
   * @param includesSuperseded whether all superseded revisions must leave the files, because a
   *     selector is tested on leaves only
   */
  record Request(
      String orderId,
      long databaseId,
      List<Integer> heldShards,
      List<Integer> otherShards,
      long generationSum,
      boolean includesSuperseded) {}

  record Report(List<Obligation> owed, boolean retainsOverwrittenData) {}

  /** A copy that has applied the order's purges, through at most {@code purgeSequence}. */
  private record AppliedCopy(ShardStore store, long integrityId, long purgeSequence) {}

  private static final class Audit {
    final Map<Integer, AppliedCopy> appliedCopies = new TreeMap<>();
    boolean areIndexesErased;

    /** Whether the indexes and the unused chunks are erased, so that only the log is left. */
    boolean isReadyForRewrite;

    boolean isLogRewritten;
    boolean isAdvancing;
    long lastRequestNanos;
  }

  /** The running erasure pass over the indexes of a database, and the one that follows it. */
  private static final class IndexPasses {
    CompletableFuture<Void> last = completedFuture(null);
    boolean hasLastStarted = true;
  }

  static final Method<Request, Report> AUDIT =
      AdminJson.createMethod(104, Request.class, Report.class);

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final WorkerParts parts;
  private final Map<Request, Audit> audits = new HashMap<>();
  private final Map<Long, IndexPasses> passesByDatabase = new HashMap<>();
  private boolean isRewriteRunning;

  ErasureAuditor(WorkerParts parts) {
    this.parts = parts;
  }

  Report auditOrder(Request request) {
    long nowNanos = parts.loop().getNanos();
    audits
        .values()
        .removeIf(each -> nowNanos - each.lastRequestNanos > IDLE_TIMEOUT_NANOS || !isValid(each));
    Audit audit = audits.computeIfAbsent(request, _ -> new Audit());
    audit.lastRequestNanos = nowNanos;
    if (!audit.isAdvancing && !audit.isReadyForRewrite) {
      audit.isAdvancing = true;
      applyPurges(request, audit)
          .thenCompose(_ -> eraseIndexes(request, audit))
          .thenCompose(_ -> eraseChunks(request, audit))
          .whenComplete((_, _) -> audit.isAdvancing = false);
    }
    boolean awaitsRewrite =
        audit.isLogRewritten
            ? !isRewriteRunning && parts.store().isRewriting()
            : request.includesSuperseded() || parts.store().isRewriting();
    if (request.includesSuperseded() && audit.isReadyForRewrite && !audit.isLogRewritten) {
      startRewrite();
    }
    List<Obligation> owed = new ArrayList<>();
    for (int shard : request.heldShards()) {
      AppliedCopy copy = audit.appliedCopies.get(shard);
      if (copy == null) {
        owed.add(createObligation(Obligation.Task.APPLY_PURGES, null, shard));
      } else {
        owed.addAll(listObligations(copy, audit.areIndexesErased, awaitsRewrite));
      }
    }

    for (int shard : request.otherShards()) {
      if (awaitsRewrite || !audit.areIndexesErased) {
        owed.add(createObligation(Obligation.Task.ERASE_FORMER_COPY, null, shard));
      }
    }
    return new Report(Obligation.mergeShards(owed), parts.store().retainsOverwrittenData());
  }

  private boolean isValid(Audit audit) {
    return audit.appliedCopies.values().stream()
        .allMatch(
            copy ->
                copy.store.equals(parts.store().findShard(copy.store.getShard()))
                    && copy.store.getIntegrityId() == copy.integrityId);
  }

  private CompletableFuture<Void> applyPurges(Request request, Audit audit) {
    List<ShardId> shards =
        request.heldShards().stream()
            .filter(shard -> !audit.appliedCopies.containsKey(shard))
            .map(shard -> new ShardId(request.databaseId(), shard))
            .toList();
    return parts
        .replication()
        .getBarrier()
        .await(shards)
        .thenAccept(
            passedShards -> {
              for (ShardId shard : passedShards) {
                ShardStore copy = parts.store().findShard(shard);
                if (copy != null && !parts.replication().hasDeferredChunkErasure(shard)) {
                  audit.appliedCopies.put(
                      shard.index(),
                      new AppliedCopy(
                          copy, copy.getIntegrityId(), copy.getPurgeLog().getSequence()));
                }
              }
            });
  }

  private CompletableFuture<Void> eraseIndexes(Request request, Audit audit) {
    boolean hasFormerCopy =
        request.otherShards().stream()
            .anyMatch(
                shard -> parts.store().findShard(new ShardId(request.databaseId(), shard)) != null);
    if (audit.areIndexesErased
        || hasFormerCopy
        || audit.appliedCopies.size() < request.heldShards().size()) {
      return completedFuture(null);
    }
    return requestIndexPass(request.databaseId()).thenRun(() -> audit.areIndexesErased = true);
  }

  private CompletableFuture<Void> eraseChunks(Request request, Audit audit) {
    if (!audit.areIndexesErased) {
      return completedFuture(null);
    }
    List<CompletableFuture<Void>> erasures = new ArrayList<>();
    if (request.includesSuperseded()) {
      audit
          .appliedCopies
          .values()
          .forEach(
              copy -> erasures.add(parts.replication().eraseUnusedChunks(copy.store.getShard())));
    }
    return Futures.collectAll(erasures).thenRun(() -> audit.isReadyForRewrite = true);
  }

  /**
   * Rewrites the log, unless a rewrite is running. The result counts for every audit that is ready,
   * so a series of rewrites delays no order for longer than two of them.
   */
  private void startRewrite() {
    if (isRewriteRunning) {
      return;
    }
    isRewriteRunning = true;
    List<Audit> readyAudits =
        audits.values().stream().filter(audit -> audit.isReadyForRewrite).toList();
    parts
        .store()
        .compact()
        .thenRun(() -> readyAudits.forEach(audit -> audit.isLogRewritten = true))
        .whenComplete((_, _) -> isRewriteRunning = false);
  }

  /** Returns a pass that starts after the call. All orders that wait for the next pass share it. */
  private CompletableFuture<Void> requestIndexPass(long databaseId) {
    passesByDatabase.values().removeIf(each -> each.last.isDone());
    IndexPasses passes = passesByDatabase.computeIfAbsent(databaseId, _ -> new IndexPasses());
    if (passes.hasLastStarted) {
      passes.hasLastStarted = false;
      passes.last =
          passes
              .last
              .exceptionally(_ -> null)
              .thenCompose(
                  _ -> {
                    passes.hasLastStarted = true;
                    return parts.indexes().compact(databaseId);
                  });
    }
    return passes.last;
  }

  private List<Obligation> listObligations(
      AppliedCopy copy, boolean areIndexesErased, boolean awaitsRewrite) {
    int shard = copy.store.getShard().index();
    PurgeLog log = copy.store.getPurgeLog();
    long laterRecordCount = log.getRecordCount(copy.purgeSequence);
    List<Obligation> owed = new ArrayList<>();
    for (PurgeCheckpoint checkpoint : log.getCheckpoints()) {
      String consumer = checkpoint.consumer();
      if (!areIndexesErased && consumer.startsWith(PurgeCheckpoint.INDEX_PREFIX)) {
        owed.add(createObligation(Obligation.Task.ERASE_INDEX, consumer, shard));
      } else if (!checkpoint.isExpired()
          && log.getRecordCount(checkpoint.sequence()) > laterRecordCount) {
        owed.add(
            consumer.equals(PurgeCheckpoint.ERASER)
                ? createObligation(Obligation.Task.ERASE_BODIES, null, shard)
                : createObligation(Obligation.Task.AWAIT_CONSUMER, consumer, shard));
      }
    }
    if (owed.isEmpty() && !areIndexesErased) {
      owed.add(createObligation(Obligation.Task.ERASE_INDEX, null, shard));
    }
    if (owed.isEmpty() && log.holdsIdsThrough(copy.purgeSequence)) {
      owed.add(createObligation(Obligation.Task.ERASE_PURGE_RECORDS, null, shard));
    }
    // A rewrite removes what the eraser cannot reach: an earlier copy of the shard, damaged
    // records, or superseded revisions.
    if (owed.isEmpty() && awaitsRewrite) {
      owed.add(createObligation(Obligation.Task.ERASE_BODIES, null, shard));
    }
    return owed;
  }

  private Obligation createObligation(Obligation.Task task, @Nullable String consumer, int shard) {
    return new Obligation(parts.rpc().getLocalNodeId(), task, consumer, List.of(shard));
  }
}
