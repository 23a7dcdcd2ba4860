package io.purgedb.replication.chunk;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.ChunkFetcher;
import io.purgedb.replication.copy.ChunkProtocol;
import io.purgedb.replication.copy.ChunkProtocol.ChunkAddress;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.HedgedCall;
import io.purgedb.transport.PeerHealth;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Stores and reads chunks for the coordinator of one worker. */
public final class ChunkClient {
  public static final String PURGE_OVERLAP_REASON =
      "A purge of the document overlapped the upload.";

  /** Keeps a slow peer's queue from filling up. It fetches what it missed with the leaf. */
  private static final int MAX_PENDING_COUNT_PER_NODE = 32;

  private static final Duration READ_HEDGE_DELAY = Duration.ofMillis(200);

  private final QuorumContext context;
  private final PeerHealth readHealth;
  private final Int2IntMap pendingCountsByNode = new Int2IntOpenHashMap();

  public ChunkClient(QuorumContext context) {
    this.context = context;
    readHealth = new PeerHealth(context.rpc(), HedgePolicy.createFixed(READ_HEDGE_DELAY));
  }

  /**
   * Sends a chunk to all copies, and completes when most have synced it. That only saves a later
   * fetch: durability comes from the leaf, which no copy stores without its chunks.
   *
   * @param owner the document as it was read before the upload
   */
  public CompletableFuture<Void> storeChunk(
      ReplicaSet replicaSet, Document owner, long chunkId, byte[] bytes) {
    return storeChunk(replicaSet, owner, chunkId, bytes, ChunkPermit.EXEMPT).thenApply(_ -> null);
  }

  /** As the other overload, but returns false if the rules of a copy prevent a majority. */
  public CompletableFuture<Boolean> storeChunk(
      ReplicaSet replicaSet, Document owner, long chunkId, byte[] bytes, ChunkPermit permit) {
    Upload upload =
        new Upload(
            replicaSet,
            new ChunkAddress(replicaSet.getShard(), owner.toRegistryEntry(), chunkId),
            bytes,
            permit,
            claimChunk(permit.claim, chunkId));
    upload.sendToCopies();
    return upload.result;
  }

  /** Returns the id of {@code claim}, or 0 if the chunk cannot be released. */
  private long claimChunk(@Nullable ChunkClaim claim, long chunkId) {
    if (claim == null) {
      return 0;
    }
    if (claim.id == 0) {
      claim.id = context.loop().getRandom().nextLong(1, Long.MAX_VALUE);
    }
    claim.chunkIds.add(chunkId);
    return claim.id;
  }

  /** Asks each copy once to erase the chunks of a failed write. Otherwise they expire. */
  public CompletableFuture<Void> releaseChunks(
      ReplicaSet replicaSet, DocumentKey owner, ChunkClaim claim) {
    ChunkStoreProtocol.Release release =
        new ChunkStoreProtocol.Release(
            replicaSet.getShard(), owner, claim.id, List.copyOf(claim.chunkIds));
    for (int copyIndex = 0; claim.id != 0 && copyIndex < replicaSet.getCopyCount(); copyIndex++) {
      context
          .rpc()
          .call(
              replicaSet.getNodeId(copyIndex),
              ChunkStoreProtocol.RELEASE,
              release,
              ChunkProtocol.TIMEOUT_NANOS);
    }
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Reads a chunk from any copy whose bytes pass {@code isExpected}. That copy may not know of a
   * purge: check the owner afterwards.
   */
  public CompletableFuture<byte[]> readChunk(
      ReplicaSet replicaSet, DocumentKey owner, long chunkId, Predicate<byte[]> isExpected) {

    ChunkAddress address =
        new ChunkAddress(replicaSet.getShard(), Document.createAbsent(owner), chunkId);
    List<Integer> nodeIds =
        Arrays.stream(replicaSet.getLocalFirstOrder(context.loop().getNanos()))
            .mapToObj(replicaSet::getNodeId)
            .toList();
    return HedgedCall.callNodes(
        context.rpc(),
        readHealth,
        nodeIds,
        1,
        nodeId ->
            context
                .rpc()
                .call(nodeId, ChunkProtocol.READ, address, ChunkProtocol.TIMEOUT_NANOS)
                .handle(
                    (response, failure) -> {
                      if (failure != null
                          && !(DatabaseException.unwrap(failure) instanceof DatabaseException)) {
                        throw new CompletionException(failure);
                      }
                      if (failure != null
                          || response.bytes().length == 0
                          || !isExpected.test(response.bytes())) {
                        throw DatabaseException.createUnavailable(
                            ChunkFetcher.createMissingError().getReason());
                      }
                      return response.bytes();
                    }));
  }

  /** The attempts to store one chunk. */
  private final class Upload {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private final ReplicaSet replicaSet;
    private final ChunkAddress address;
    private final byte[] bytes;
    private final ChunkPermit permit;
    private final long claimId;
    private final long startNanos = context.loop().getNanos();
    private DatabaseException lastError =
        Refusals.createCopyUnavailable("The copies are overloaded.");

    // One bit for each copy index.
    private int pendingCopies;
    private int storedCopies;
    private int purgedCopies;
    private int refusingCopies;

    private boolean isRetryScheduled;

    Upload(
        ReplicaSet replicaSet,
        ChunkAddress address,
        byte[] bytes,
        ChunkPermit permit,
        long claimId) {
      this.replicaSet = replicaSet;
      this.address = address;
      this.bytes = bytes;
      this.permit = permit;
      this.claimId = claimId;
    }

    void sendToCopies() {
      isRetryScheduled = false;
      for (int copyIndex = 0;
          copyIndex < replicaSet.getCopyCount() && !result.isDone();
          copyIndex++) {
        int nodeId = replicaSet.getNodeId(copyIndex);
        if (((pendingCopies | storedCopies | purgedCopies | refusingCopies) & 1 << copyIndex)
            != 0) {
          continue;
        }
        if (!replicaSet.isResponsive(copyIndex)) {
          lastError = Refusals.createUnresponsive(nodeId);
        } else if (pendingCountsByNode.get(nodeId) < MAX_PENDING_COUNT_PER_NODE) {
          sendToCopy(1 << copyIndex, nodeId);
        }
      }
      checkProgress();
    }

    private void sendToCopy(int copyBit, int nodeId) {
      pendingCopies |= copyBit;
      pendingCountsByNode.mergeInt(nodeId, 1, Integer::sum);
      long testedDigest = permit.testedDigestsByNodeId.get(nodeId);
      ChunkStoreProtocol.Request request =
          new ChunkStoreProtocol.Request(
              address,
              bytes,
              permit.isExempt,
              testedDigest == 0 ? permit.write : null,
              testedDigest,
              claimId);
      context.handleOutcome(
          context
              .rpc()
              .call(
                  nodeId,
                  claimId == 0 ? ChunkStoreProtocol.STORE : ChunkStoreProtocol.STORE_CLAIMED,
                  request,
                  ChunkProtocol.TIMEOUT_NANOS),
          response -> {
            finishCall(copyBit, nodeId);
            receiveResponse(copyBit, nodeId, response);
            checkProgress();
          },
          error -> {
            lastError = error;
            if (error.getStatus() == 409) {
              result.completeExceptionally(error);
            }
            finishCall(copyBit, nodeId);
            checkProgress();
          });
    }

    private void receiveResponse(int copyBit, int nodeId, ChunkStoreProtocol.Response response) {
      boolean hasPassedTest = response.testedDigest() != 0;
      switch (response.outcome()) {
        case STORED -> {
          storedCopies |= copyBit;
          if (hasPassedTest) {
            permit.testedDigestsByNodeId.put(nodeId, response.testedDigest());
          }
        }
        case PURGED -> purgedCopies |= copyBit;
        case NOT_PERMITTED -> {
          if (hasPassedTest && !result.isDone()) {
            // The rules have changed since the test.
            permit.testedDigestsByNodeId.remove(nodeId);
            sendToCopy(copyBit, nodeId);
          } else {
            refusingCopies |= copyBit;
          }
        }
      }
    }

    private void finishCall(int copyBit, int nodeId) {
      pendingCopies &= ~copyBit;
      pendingCountsByNode.mergeInt(nodeId, -1, Integer::sum);
    }

    private void checkProgress() {
      int minorityCount = replicaSet.getCopyCount() / 2;
      if (Integer.bitCount(storedCopies) > minorityCount) {
        result.complete(true);
      } else if (purgedCopies != 0) {
        result.completeExceptionally(DatabaseException.createUnavailable(PURGE_OVERLAP_REASON));
      } else if (refusingCopies != 0
          && Integer.bitCount(storedCopies | pendingCopies) <= minorityCount) {
        result.complete(false);
      } else if (!isRetryScheduled
          && !result.isDone()
          && Integer.bitCount(storedCopies | pendingCopies) <= minorityCount) {
        isRetryScheduled = true;
        context.retryPolicy().retry(replicaSet, startNanos, lastError, result, this::sendToCopies);
      }
    }
  }
}
