package io.purgedb.replication.quorum;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.model.UnresolvedPurges;
import io.purgedb.replication.copy.ContentStamps;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.quorum.QuorumProtocol.Detail;
import io.purgedb.replication.quorum.QuorumProtocol.MergeRequest;
import io.purgedb.replication.quorum.QuorumProtocol.ReadRequest;
import io.purgedb.replication.quorum.QuorumProtocol.ReadResponse;
import io.purgedb.replication.quorum.QuorumProtocol.StoreResponse;
import io.purgedb.rule.RuleSet;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Rpc;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves the {@link QuorumProtocol} from the local copies. A final response reflects only synced
 * state.
 */
public final class QuorumReplica {
  private final LocalCopies copies;
  private final CopyWriter writer;

  private final EditGate gate;
  private final ProposalReplica proposals;

  public QuorumReplica(
      QuorumContext context,
      LocalCopies copies,
      CopyWriter writer,
      ProposalLocks locks,
      ContentStamps stamps,
      EditGate gate) {
    this.copies = copies;
    this.writer = writer;
    this.gate = gate;
    proposals = new ProposalReplica(context, copies, writer, locks, stamps, gate);
  }

  public void registerMethods(Rpc rpc) {

    rpc.register(QuorumProtocol.READ, this::serveReadRequest);
    proposals.registerMethods(rpc);
    rpc.register(QuorumProtocol.MERGE, this::serveMergeRequest);
    rpc.register(QuorumProtocol.CHECK_SAVED, this::checkSaved);
  }

  private CompletableFuture<Boolean> checkSaved(QuorumProtocol.StateRequest request) {
    ShardCopy copy = getServingCopy(request.shard());
    checkNotPending(copy, request.key());
    int ordinal = copy.store.findOrdinal(request.key());
    return CompletableFuture.completedFuture(
        ordinal >= 0
            && copy.store.getDigest(ordinal) == request.digest()
            && copy.links.stream()
                .anyMatch(
                    link ->
                        copy.store.getUpdateSequence(ordinal) <= link.getSavedUpdateSequence()));
  }

  private CompletableFuture<ReadResponse> serveReadRequest(ReadRequest request) {
    ShardCopy copy = getServingCopy(request.shard());
    DocumentKey key = request.key();
    checkNotPending(copy, key);
    Document synced = request.acceptsPriorState() ? copy.syncedStates.get(key) : null;
    if (synced != null
        && (request.priorDigest() == ReadRequest.ANY_DIGEST
            || request.priorDigest() == synced.computeDigest())) {
      return CompletableFuture.completedFuture(
          new ReadResponse(
              copy.getVote(),
              copy.isStale(),
              synced.computeDigest(),
              copy.rules.getRuleSet().getRuleDigest(),
              request.detail() == Detail.DIGEST ? null : synced));
    }
    boolean isDigestOnly = request.detail() == Detail.DIGEST;
    long digest = isDigestOnly ? copy.store.getDigest(key) : ShardStore.UNKNOWN_DIGEST;
    if (digest != ShardStore.UNKNOWN_DIGEST) {
      return respondWithState(copy, key, digest, null);
    }
    Detail detail = request.detail();
    CompletableFuture<Document> load =
        copy.store.load(key, detail == Detail.FULL_HISTORY || detail == Detail.REPAIR);
    return Futures.isSuccessful(load)
        ? respondWithDocument(copy, load.join(), detail)
        : load.thenCompose(document -> respondWithDocument(copy, document, detail));
  }

  private CompletableFuture<ReadResponse> respondWithDocument(
      ShardCopy copy, Document document, Detail detail) {
    return respondWithState(
        copy,
        document.key(),
        document.computeDigest(),
        switch (detail) {
          case DIGEST -> null;
          case LEAVES, FULL_HISTORY -> document;
          case REPAIR -> copy.rules.getRuleSet().removeViolations(document);
        });
  }

  private static void checkNotPending(ShardCopy copy, DocumentKey key) {
    if (copy.rules.hasPendingLeaf(key)) {
      throw Refusals.createBlocked();
    }
  }

  /** The vote is taken with the state, so that it names every incarnation that missed the state. */
  private CompletableFuture<ReadResponse> respondWithState(
      ShardCopy copy, DocumentKey key, long digest, @Nullable Document document) {
    if (!copy.isServing()) {
      throw copies.createRefusal(copy.getShard());
    }
    checkNotPending(copy, key);
    long ruleDigest = copy.rules.getRuleSet().getRuleDigest();
    return respondAfterSync(
        copy, key, new ReadResponse(copy.getVote(), copy.isStale(), digest, ruleDigest, document));
  }

  private CompletableFuture<StoreResponse> serveMergeRequest(MergeRequest request) {
    ShardCopy copy = getServingCopy(request.shard());
    // A lost disk may have held an unsaved write that no erasure order can find.
    if (request.sources().stream().anyMatch(copy.getVote()::voidsVote)) {
      return CompletableFuture.completedFuture(createResponse(copy, false));
    }
    if (request.isSecondPhase()) {
      return mergeSecondPhase(copy, request)
          .thenCompose(
              isStored ->
                  respondAfterSync(
                      copy,
                      request.document().key(),
                      createResponse(copy, isStored && copy.isServing())));
    }
    Document incoming = request.document();
    RuleSet rules = copy.rules.getRuleSet();
    if (!incoming.leaves().isEmpty()) {
      writer.checkBacklog();
      if (request.ruleDigest() != rules.getRuleDigest()) {
        throw Refusals.createRuleMismatch();
      }
    }
    return writer
        .merge(copy, incoming, request.id(), MergePolicy.USING_RESERVE)
        .thenCompose(
            previous -> {
              checkNotPending(copy, incoming.key());
              // A rule that arrived during the merge may have dropped a leaf.
              boolean isStored =
                  copy.isServing()
                      && request.ruleDigest() == rules.getRuleDigest()
                      && previous.canAcknowledge(incoming);
              return respondAfterSync(copy, incoming.key(), createResponse(copy, isStored));
            });
  }

  private CompletableFuture<Boolean> mergeSecondPhase(ShardCopy copy, MergeRequest request) {
    return writer
        .loadSynced(copy, request.document().key(), true)
        .thenCompose(current -> storeSecondPhase(copy, current, request));
  }

  /**
   * Refuses the second phase of a purge that may have been abandoned. If another copy stored it, it
   * arrives by anti-entropy.
   */
  private CompletableFuture<Boolean> storeSecondPhase(
      ShardCopy copy, Document current, MergeRequest request) {
    Document entry = request.document();
    checkNotPending(copy, entry.key());
    if (request.isUnanimousPurge() && entry.isSecondPhaseOf(current)) {
      return writer.mergeUnanimousPurge(copy, entry, request.id()).thenApply(_ -> true);
    }
    Document next = current.merge(entry);
    boolean isAccepted =
        copy.isServing()
            && !UnresolvedPurges.mayBeAbandoned(current, next, request.expectedCovers());
    if (isAccepted) {
      CompletableFuture<Void> allocation = writer.allocateMissingSpace(current, next);
      if (allocation != null) {
        return allocation.thenCompose(_ -> mergeSecondPhase(copy, request));
      }
      writer.putEdit(copy, current, next, request.id());
    }
    return CompletableFuture.completedFuture(isAccepted);
  }

  private StoreResponse createResponse(ShardCopy copy, boolean isStored) {
    return new StoreResponse(copy.getVote(), copy.isStale(), isStored, 0, 0);
  }

  private <R> CompletableFuture<R> respondAfterSync(ShardCopy copy, DocumentKey key, R response) {
    return writer.unwitnessedPurges.awaitWitnessedSync(copy, key).thenApply(_ -> response);
  }

  private ShardCopy getServingCopy(ShardId shard) {
    gate.checkNotDeleting(shard.databaseId());
    return copies.getServingCopy(shard);
  }
}
