package io.purgedb.erasure;

import io.purgedb.admin.WorkerParts;
import io.purgedb.index.IndexManager;
import io.purgedb.model.ShardId;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Combines the plans of all orders that wait for the indexes of one database on one worker. */
final class IndexRewrite {
  private final PacedRewrite rewrite;
  private Map<ShardId, IntSet> ordinalsByShard = new HashMap<>();
  private boolean includesAllDocuments;

  IndexRewrite(WorkerParts parts, long databaseId) {
    rewrite =
        new PacedRewrite(
            parts.loop(),
            () -> parts.indexes().getErasure().computeSizeBytes(databaseId),
            () -> startRun(parts.indexes(), databaseId));
  }

  CompletableFuture<Void> requestRun(ShardId shard, ErasurePlanner.Plan plan) {
    if (plan.indexOrdinals() == null) {
      includesAllDocuments = true;
    } else {
      ordinalsByShard
          .computeIfAbsent(shard, _ -> new IntOpenHashSet())
          .addAll(plan.indexOrdinals());
    }
    return rewrite.requestRun().thenRun(plan.indexRewriteListener());
  }

  boolean isIdle() {
    return rewrite.isIdle();
  }

  private CompletableFuture<Void> startRun(IndexManager indexes, long databaseId) {
    Map<ShardId, IntSet> ordinals = includesAllDocuments ? null : ordinalsByShard;
    ordinalsByShard = new HashMap<>();
    includesAllDocuments = false;
    return ordinals == null
        ? indexes.getErasure().compact(databaseId)
        : indexes.getErasure().eraseFormerStates(databaseId, ordinals);
  }
}
