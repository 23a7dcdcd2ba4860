package io.purgedb.replication.quorum;

import io.purgedb.cluster.ClusterSettings;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.UnresolvedPurges;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.quorum.ForwardedRead.Request;
import io.purgedb.replication.quorum.ForwardedRead.Response;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Starts the document reads of one worker, and serves those that other nodes forward to it. */
public final class DocumentReader {
  /** A longer queue would make the node shed all point reads, the small ones too. */
  private static final int MAX_WAITING_LARGE_READ_COUNT = 256;

  private final QuorumContext context;
  private final LocalCopies copies;
  private boolean forwardsReads = true;

  public DocumentReader(QuorumContext context, LocalCopies copies) {
    this.context = context;
    this.copies = copies;
    context.rpc().register(ForwardedRead.METHOD, this::serveForwardedRead);
  }

  /** Both modes need the same two answers, each produced after the read has started. */
  public void setReadMode(ClusterSettings.ReadMode mode) {
    forwardsReads = mode == ClusterSettings.ReadMode.FORWARD;
  }

  /** Returns a state that is durable on a quorum and reflects every edit saved before the call. */
  public CompletableFuture<Document> readDocument(
      ReplicaSet replicaSet, DocumentKey key, byte[] id, boolean needsFullHistory) {
    CompletableFuture<Document> result = new CompletableFuture<>();
    readDocument(replicaSet, key, id, needsFullHistory, Callback.createForFuture(result));
    return result;
  }

  public void readDocument(
      ReplicaSet replicaSet,
      DocumentKey key,
      byte[] id,
      boolean needsFullHistory,
      Callback<Document> callback) {
    Request request = new Request(replicaSet.getShard(), key, id, needsFullHistory);
    if (forwardsReads && !replicaSet.hasLocalCopy() && replicaSet.getCopyCount() > 1) {
      long nowNanos = context.loop().getNanos();
      int[] order = replicaSet.getLocalFirstOrder(context.getForwardingHealth(), nowNanos);
      if (replicaSet.isUsable(order[0])) {
        new ForwardedRead(context, replicaSet, request, order, nowNanos, callback).start();
        return;
      }
    }
    ShardCopy copy = copies.findCopy(request.shard());
    long sizeBytes = copy == null ? 0 : copy.store.getRecordSizeBytes(key);
    readQuorum(sizeBytes, replicaSet, request, callback);
  }

  /** As {@link #readDocument}, but no interrupted purge can still remove a leaf of the result. */
  public void readResolvedDocument(
      ReplicaSet replicaSet,
      DocumentKey key,
      byte[] id,
      boolean needsFullHistory,
      Callback<Document> callback) {
    Consumer<Document> resolveState =
        document -> {
          if (UnresolvedPurges.mayHaveUnresolvedLeaf(document)) {
            ResolvedRead read =
                new ResolvedRead(
                    context, replicaSet, () -> readDocument(replicaSet, key, id, true));
            Futures.attachCallback(context.loop(), read.start(), callback);
          } else {
            callback.onSuccess(document);
          }
        };
    readDocument(
        replicaSet, key, id, needsFullHistory, Callback.create(resolveState, callback::onFailure));
  }

  private boolean isLargeReadQueueFull() {
    MemoryShare share = context.loop().getMemoryBudget().getShare(MemoryPool.BATCH, WorkClass.READ);
    return context.loop().getWorkClass() == WorkClass.READ
        && share.getStatistics().waitingCount() >= MAX_WAITING_LARGE_READ_COUNT;
  }

  private CompletableFuture<Response> serveForwardedRead(Request request) {
    ShardCopy copy = copies.getServingCopy(request.shard());
    ReplicaSet replicaSet = copies.findReplicaSet(request.shard());
    if (replicaSet == null) {
      throw copies.createRefusal(request.shard());
    }
    CompletableFuture<Response> response = new CompletableFuture<>();
    readQuorum(
        copy.store.getRecordSizeBytes(request.key()),
        replicaSet,
        request,
        Callback.create(
            document -> response.complete(new Response(copy.isStale(), document)),
            response::completeExceptionally));
    return response;
  }

  /**
   * A read retains a response of each copy until two agree, so a large one first waits for memory.
   */
  private void readQuorum(
      long sizeBytes, ReplicaSet replicaSet, Request request, Callback<Document> callback) {
    if (sizeBytes < ShardStore.LARGE_RECORD_BYTES) {
      QuorumRead.start(context, replicaSet, request, callback);
    } else if (isLargeReadQueueFull()) {
      callback.onFailure(
          Refusals.createOverloaded(
              MAX_WAITING_LARGE_READ_COUNT + " reads of large documents are waiting for memory."));
    } else {
      CompletableFuture<Document> read =
          context
              .loop()
              .runWithMemory(
                  MemoryPool.BATCH,
                  sizeBytes * replicaSet.getCopyCount(),
                  () -> QuorumRead.start(context, replicaSet, request));
      Futures.attachCallback(context.loop(), read, callback);
    }
  }
}
