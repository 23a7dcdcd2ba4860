package io.purgedb.replication.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.ChunkProtocol.ChunkAddress;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Copies the chunks that a local copy needs from its peers, one at a time. */
public final class ChunkFetcher {
  /** This much of a chunk counts as one document in the rate of catch-up. */
  private static final int BYTES_PER_PERMIT = 4 << 10;

  private final Rpc rpc;
  private final CopyWriter writer;

  ChunkFetcher(Rpc rpc, CopyWriter writer) {
    this.rpc = rpc;
    this.writer = writer;
  }

  /**
   * Fails with a definite refusal if a chunk is unavailable, or if a purge follows {@code owner}.
   *
   * @param owner the local state of the document
   * @return false if a chunk is lost: every peer lacks it, although one has a leaf that uses it
   */
  public CompletableFuture<Boolean> fetchChunks(
      ShardCopy copy, Document owner, LongList chunkIds, MergePolicy policy) {
    Document entry = owner.toRegistryEntry();
    // The requests carry the covers without the id, so the local record must not be lost in a
    // crash.
    CompletableFuture<Boolean> isComplete = copy.store.awaitSync(owner.key()).thenApply(_ -> true);
    for (int index = 0; index < chunkIds.size(); index++) {
      ChunkAddress address = new ChunkAddress(copy.getShard(), entry, chunkIds.getLong(index));
      isComplete =
          isComplete.thenCompose(
              hasEarlier ->
                  fetchChunkWithinRate(copy, address, policy)
                      .thenApply(isStored -> hasEarlier && isStored));
    }
    return isComplete;
  }

  public static DatabaseException createMissingError() {
    return Refusals.createCopyUnavailable("No reachable copy has the data of an attachment.");
  }

  /** The size of a chunk is known only after its fetch, so it delays the next one. */
  private CompletableFuture<Boolean> fetchChunkWithinRate(
      ShardCopy copy, ChunkAddress address, MergePolicy policy) {
    DocumentKey key = Chunks.getKey(address.owner().key(), address.chunkId());
    return fetchChunk(copy, address, policy)
        .thenCompose(
            isStored -> {
              int permitCount =
                  (int) Math.ceilDiv(copy.store.getRecordSizeBytes(key), BYTES_PER_PERMIT);
              return policy.acquirePermits(copy, permitCount).thenApply(_ -> isStored);
            });
  }

  private CompletableFuture<Boolean> fetchChunk(
      ShardCopy copy, ChunkAddress address, MergePolicy policy) {
    if (copy.chunks.hasChunk(address.owner().key(), address.chunkId())) {
      return completedFuture(true);
    }
    DocumentKey key = Chunks.getKey(address.owner().key(), address.chunkId());
    CompletableFuture<Boolean> running = copy.chunks.fetches.get(key);
    if (running != null && !running.isDone()) {
      return running;
    }
    List<Integer> nodeIds =
        copy.role.getPulledLinks().stream()
            .map(link -> link.nodeId)
            .sorted(Comparator.comparing(nodeId -> !rpc.isResponsive(nodeId)))
            .toList();
    CompletableFuture<Boolean> fetch =
        askPeers(copy, address, policy, nodeIds, nodeIds.isEmpty(), false);
    copy.chunks.fetches.put(key, fetch);
    fetch.whenComplete((_, _) -> copy.chunks.fetches.remove(key, fetch));
    return fetch;
  }

  private CompletableFuture<Boolean> askPeers(
      ShardCopy copy,
      ChunkAddress address,
      MergePolicy policy,
      List<Integer> nodeIds,
      boolean isLost,
      boolean hasFailure) {
    if (nodeIds.isEmpty()) {
      return isLost && !hasFailure
          ? completedFuture(false)
          : CompletableFuture.failedFuture(createMissingError());
    }
    List<Integer> rest = nodeIds.subList(1, nodeIds.size());
    return rpc.call(nodeIds.getFirst(), ChunkProtocol.READ, address, ChunkProtocol.TIMEOUT_NANOS)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                return askPeers(copy, address, policy, rest, isLost, true);
              }
              return response.bytes().length == 0
                  ? askPeers(copy, address, policy, rest, isLost || response.isLost(), hasFailure)
                  : storeChunk(copy, address, response.bytes(), policy);
            })
        .thenCompose(next -> next);
  }

  private CompletableFuture<Boolean> storeChunk(
      ShardCopy copy, ChunkAddress address, byte[] bytes, MergePolicy policy) {
    return writer
        .storeChunk(copy, address.owner(), address.chunkId(), bytes, policy, () -> true)
        .thenApply(
            isStored -> {
              if (!isStored) {
                throw createMissingError();
              }
              return true;
            });
  }
}
