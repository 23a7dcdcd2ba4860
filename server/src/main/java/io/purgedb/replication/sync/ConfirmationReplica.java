package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.copy.Vote;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Serves the {@link ConfirmationProtocol}: it fetches the states that a local copy lacks. */
public final class ConfirmationReplica {
  private final EventLoop loop;
  private final LocalCopies copies;
  private final CopyWriter writer;
  private final DocumentPuller puller;

  public ConfirmationReplica(QuorumContext context, LocalCopies copies, CopyWriter writer) {
    this.loop = context.loop();
    this.copies = copies;
    this.writer = writer;
    puller = new DocumentPuller(context, writer);
  }

  public void registerMethods(Rpc rpc) {
    rpc.register(
        ConfirmationProtocol.CONFIRM,
        (nodeId, requests, _) -> {
          List<CompletableFuture<BitSet>> results = new ArrayList<>(requests.size());
          requests.forEach(request -> results.add(confirmChanges(nodeId, request)));
          return Futures.collectAll(results);
        });
  }

  private CompletableFuture<BitSet> confirmChanges(
      int nodeId, ConfirmationProtocol.Request request) {
    PeerLink link = findQuorumLink(nodeId, request);
    if (link == null) {
      return completedFuture(new BitSet());
    }
    long integrityId = link.copy.store.getIntegrityId();
    return findMissingChanges(link.copy, request.changes())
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

  private @Nullable PeerLink findQuorumLink(int nodeId, ConfirmationProtocol.Request request) {
    return findQuorumLink(
        copies.findCopy(request.shard()), nodeId, request.vote(), request.generation());
  }

  /** Returns the link of {@code copy} to the caller, or null unless the two form a quorum. */
  static @Nullable PeerLink findQuorumLink(
      @Nullable ShardCopy copy, int nodeId, Vote vote, int generation) {
    return copy != null && copy.isServing() && copy.getVote().formsQuorumWith(vote)
        ? copy.role.findPullingLink(nodeId, vote.copyIndex(), generation)
        : null;
  }

  /** Compares again after the queued writes, which usually include the missing proposals. */
  private CompletableFuture<BitSet> findMissingChanges(ShardCopy copy, long[] changes) {
    return DigestComparison.findMissingChanges(writer, copy, changes)
        .thenCompose(
            indexes ->
                indexes.isEmpty()
                    ? completedFuture(indexes)
                    : completedFuture(copy)
                        .thenComposeAsync(
                            _ -> DigestComparison.findMissingChanges(writer, copy, changes),
                            task ->
                                loop.execute(
                                    WorkClass.WRITE, () -> loop.runAs(WorkClass.QUERY, task))));
  }

  /** Completes with the indexes of the changes that the copy then holds. */
  private CompletableFuture<BitSet> mergeChanges(
      PeerLink link, ConfirmationProtocol.Request request, BitSet missingIndexes) {
    BitSet allIndexes = new BitSet();
    allIndexes.set(0, request.changes().length / SyncProtocol.WORDS_PER_CHANGE);
    if (missingIndexes.isEmpty()) {
      return completedFuture(allIndexes);
    }
    BitSet storedIndexes = (BitSet) allIndexes.clone();
    storedIndexes.andNot(missingIndexes);
    if (writer.isOverloaded()) {
      return completedFuture(storedIndexes);
    }
    boolean[] hasUnstoredLeaf = {false};
    return puller
        .withMergeListener(
            (previous, fetched) ->
                hasUnstoredLeaf[0] |=
                    keepsOwnContent(previous, fetched) || previous.stemsLeafOf(fetched))
        .pullDocuments(
            link,
            DigestComparison.listKeys(request.changes(), missingIndexes),
            request.isSolePeer() ? MergePolicy.USING_RESERVE : MergePolicy.DEFAULT)
        .thenApply(isComplete -> isComplete && !hasUnstoredLeaf[0] ? allIndexes : storedIndexes)
        .exceptionally(failure -> replaceRefusal(failure, storedIndexes));
  }

  private static boolean keepsOwnContent(Document own, Document fetched) {
    return fetched.leaves().stream()
        .anyMatch(leaf -> own.getContentStamp(leaf.revision()) > leaf.contentStamp());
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
