package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Rpc;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Serves the {@link ConfirmationProtocol}: it fetches the states that a local copy lacks. */
public final class ConfirmationReplica {
  private final LocalCopies copies;
  private final CopyWriter writer;
  private final DocumentPuller puller;

  public ConfirmationReplica(QuorumContext context, LocalCopies copies, CopyWriter writer) {
    this.copies = copies;
    this.writer = writer;
    puller = new DocumentPuller(context, writer);
  }

  public void registerMethods(Rpc rpc) {
    rpc.register(
        ConfirmationProtocol.CONFIRM,
        (nodeId, requests, _) ->
            Futures.collectAll(
                requests.stream().map(request -> confirmChanges(nodeId, request)).toList()));
  }

  private CompletableFuture<BitSet> confirmChanges(
      int nodeId, ConfirmationProtocol.Request request) {
    PeerLink link = findQuorumLink(nodeId, request);
    if (link == null) {
      return completedFuture(new BitSet());
    }
    long integrityId = link.copy.store.getIntegrityId();
    return DigestComparison.findMissingChanges(writer, link.copy, request.changes())
        .thenCompose(missingIndexes -> mergeChanges(link, request, missingIndexes))
        .thenCompose(mergedIndexes -> link.copy.store.awaitSync().thenApply(_ -> mergedIndexes))
        .exceptionally(failure -> replaceRefusal(failure, new BitSet()))
        .thenApply(
            syncedIndexes ->
                link.equals(findQuorumLink(nodeId, request))
                        && link.copy.store.getIntegrityId() == integrityId
                    ? syncedIndexes
                    : new BitSet());
  }

  /** Returns the link to the caller, or null unless the two copies form a quorum. */
  private @Nullable PeerLink findQuorumLink(int nodeId, ConfirmationProtocol.Request request) {
    ShardCopy copy = copies.findCopy(request.shard());
    return copy != null && copy.isServing() && copy.getVote().formsQuorumWith(request.vote())
        ? copy.role.findPullingLink(nodeId, request.vote().copyIndex(), request.generation())
        : null;
  }

  /** Completes with the indexes of the changes that the copy then holds. */
  private CompletableFuture<BitSet> mergeChanges(
      PeerLink link, ConfirmationProtocol.Request request, BitSet missingIndexes) {
    BitSet allIndexes = new BitSet();
    allIndexes.set(0, request.changes().length / SyncProtocol.WORDS_PER_CHANGE);
    BitSet storedIndexes = (BitSet) allIndexes.clone();
    storedIndexes.andNot(missingIndexes);
    if (writer.isOverloaded()) {
      return completedFuture(storedIndexes);
    }
    return puller
        .pullDocuments(
            link,
            DigestComparison.listKeys(request.changes(), missingIndexes),
            request.isSolePeer() ? MergePolicy.USING_RESERVE : MergePolicy.DEFAULT)
        .thenApply(isComplete -> isComplete ? allIndexes : storedIndexes)
        .exceptionally(failure -> replaceRefusal(failure, storedIndexes));
  }

  /**
   * Returns {@code value} if {@code failure} is a {@link DatabaseException}, and rethrows others.
   */
  static <T> T replaceRefusal(Throwable failure, T value) {
    if (DatabaseException.unwrap(failure) instanceof DatabaseException) {
      return value;
    }
    throw new CompletionException(failure);
  }
}
