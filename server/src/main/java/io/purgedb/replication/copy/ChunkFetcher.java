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
import java.util.function.BooleanSupplier;

/** Copies the chunks that a local copy needs from its peers, one at a time. */
public final class ChunkFetcher {
  private record Fetch(
      ShardCopy copy, ChunkAddress address, MergePolicy policy, BooleanSupplier isPermitted) {
    DocumentKey getKey() {
      return Chunks.getKey(address.owner().key(), address.chunkId());
    }
  }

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
   * @param isPermitted once it is false, the remaining chunks are skipped
   * @return false if a chunk is lost: every peer lacks it, although one has a leaf that uses it
   */
  public CompletableFuture<Boolean> fetchChunks(
      ShardCopy copy,
      Document owner,
      LongList chunkIds,
      MergePolicy policy,
      BooleanSupplier isPermitted) {
    Document entry = owner.toRegistryEntry();
    // The requests carry the covers without the id, so the local record must not be lost in a
    // crash.
    CompletableFuture<Boolean> isComplete = copy.store.awaitSync(owner.key()).thenApply(_ -> true);
    for (int index = 0; index < chunkIds.size(); index++) {
      Fetch fetch =
          new Fetch(
              copy,
              new ChunkAddress(copy.getShard(), entry, chunkIds.getLong(index)),
              policy,
              isPermitted);
      isComplete =
          isComplete.thenCompose(
              hasEarlier ->
                  fetchChunkWithinRate(fetch).thenApply(isStored -> hasEarlier && isStored));
    }
    return isComplete;
  }

  public static DatabaseException createMissingError() {
    return Refusals.createCopyUnavailable("No reachable copy has the data of an attachment.");
  }

  /** The size of a chunk is known only after its fetch, so it delays the next one. */
  private CompletableFuture<Boolean> fetchChunkWithinRate(Fetch fetch) {
    return fetchChunk(fetch)
        .thenCompose(
            isStored -> {
              int permitCount =
                  (int)
                      Math.ceilDiv(
                          fetch.copy.store.getRecordSizeBytes(fetch.getKey()), BYTES_PER_PERMIT);
              return fetch.policy.acquirePermits(fetch.copy, permitCount).thenApply(_ -> isStored);
            });
  }

  private CompletableFuture<Boolean> fetchChunk(Fetch fetch) {
    ShardCopy copy = fetch.copy;
    if (copy.chunks.hasChunk(fetch.address.owner().key(), fetch.address.chunkId())
        || !fetch.isPermitted.getAsBoolean()) {
      return completedFuture(true);
    }
    DocumentKey key = fetch.getKey();
    CompletableFuture<Boolean> running = copy.chunks.fetches.get(key);
    if (running != null && !running.isDone()) {
      // It may skip the chunk.
      return running.thenCompose(isFound -> isFound ? fetchChunk(fetch) : running);
    }
    List<Integer> nodeIds =
        copy.role.getPulledLinks().stream()
            .map(link -> link.nodeId)
            .sorted(Comparator.comparing(nodeId -> !rpc.isResponsive(nodeId)))
            .toList();
    CompletableFuture<Boolean> result = askPeers(fetch, nodeIds, nodeIds.isEmpty(), false);
    copy.chunks.fetches.put(key, result);
    result.whenComplete((_, _) -> copy.chunks.fetches.remove(key, result));
    return result;
  }

  private CompletableFuture<Boolean> askPeers(
      Fetch fetch, List<Integer> nodeIds, boolean isLost, boolean hasFailure) {
    if (nodeIds.isEmpty()) {
      return isLost && !hasFailure
          ? completedFuture(false)
          : CompletableFuture.failedFuture(createMissingError());
    }
    List<Integer> rest = nodeIds.subList(1, nodeIds.size());
    return rpc.call(
            nodeIds.getFirst(), ChunkProtocol.READ, fetch.address, ChunkProtocol.TIMEOUT_NANOS)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                return askPeers(fetch, rest, isLost, true);
              }
              return response.bytes().length == 0
                  ? askPeers(fetch, rest, isLost || response.isLost(), hasFailure)
                  : storeChunk(fetch, response.bytes());
            })
        .thenCompose(next -> next);
  }

  private CompletableFuture<Boolean> storeChunk(Fetch fetch, byte[] bytes) {
    return writer
        .storeChunk(
            fetch.copy,
            fetch.address.owner(),
            fetch.address.chunkId(),
            bytes,
            fetch.policy,
            ChunkClaims.NO_CLAIM_ID,
            fetch.isPermitted)
        .thenApply(
            isStored -> {
              if (!isStored && fetch.isPermitted.getAsBoolean()) {
                throw createMissingError();
              }
              return true;
            });
  }
}
