package io.purgedb.replication.quorum;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.Mutation;
import io.purgedb.replication.copy.ContentStamps;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.quorum.ProposalProtocol.ProposeRequest;
import io.purgedb.replication.quorum.QuorumProtocol.StoreResponse;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Applies the proposals of peers to the local copies. */
final class ProposalReplica {
  private final QuorumContext context;
  private final LocalCopies copies;
  private final CopyWriter writer;
  private final ProposalLocks locks;
  private final ContentStamps stamps;
  private final EditGate gate;
  private final AppliedRequests appliedRequests = new AppliedRequests();

  /** The unfinished loads of the states that received proposals expect. */
  private final Map<DocumentKey, List<CompletableFuture<Document>>> pendingLoads = new HashMap<>();

  ProposalReplica(
      QuorumContext context,
      LocalCopies copies,
      CopyWriter writer,
      ProposalLocks locks,
      ContentStamps stamps,
      EditGate gate) {
    this.context = context;
    this.copies = copies;
    this.writer = writer;
    this.locks = locks;
    this.stamps = stamps;
    this.gate = gate;
  }

  void registerMethods(Rpc rpc) {
    rpc.register(
        ProposalProtocol.PROPOSE,
        (_, entries, sendInterim) -> {
          ProposalResponder responder =
              new ProposalResponder(context.loop(), entries.size(), sendInterim);
          entries.forEach(entry -> serveProposal(entry, responder));
          return responder.finalResponse;
        });
    rpc.register(
        QuorumProtocol.QUERY_APPLIED,
        query -> CompletableFuture.completedFuture(appliedRequests.containsTag(query.tag())));
    rpc.register(QuorumProtocol.WITHDRAW, this::refuseWaitingProposals);
  }

  private void serveProposal(ProposalProtocol.Entry entry, ProposalResponder responder) {
    try {
      gate.checkNotDeleting(entry.request().shard().databaseId());
      if (context.rpc().getLeaseFence().isAbove(entry.request().fenceVersion())) {
        throw Refusals.createFenced();
      }
      ShardCopy copy = copies.getServingCopy(entry.request().shard());
      new ReceivedProposal(copy, entry.index(), entry.request(), responder).loadState();
    } catch (DatabaseException error) {
      responder.addOutcome(new ProposalProtocol.Failed(entry.index(), error));
    }
  }

  private CompletableFuture<Document> loadUnlessWithdrawn(
      ShardCopy copy, DocumentKey key, boolean needsFullHistory) {
    CompletableFuture<Document> load = writer.loadSynced(copy, key, needsFullHistory);
    if (!load.isDone()) {
      List<CompletableFuture<Document>> loads =
          pendingLoads.computeIfAbsent(key, _ -> new ArrayList<>(1));
      loads.add(load);
      load.whenComplete(
          (_, _) -> {
            loads.removeIf(CompletableFuture::isDone);
            if (loads.isEmpty()) {
              pendingLoads.remove(key, loads);
            }
          });
    }
    return load;
  }

  /** Returns whether a proposal was waiting. */
  private CompletableFuture<Boolean> refuseWaitingProposals(DocumentKey key) {
    List<CompletableFuture<Document>> loads =
        List.copyOf(pendingLoads.getOrDefault(key, List.of()));
    loads.forEach(load -> load.completeExceptionally(Refusals.createMismatch()));
    return CompletableFuture.completedFuture(!loads.isEmpty());
  }

  /** One proposal. As a callback, it receives the synced state of its key. */
  private final class ReceivedProposal implements Callback<Document> {
    private final ShardCopy copy;
    private final int index;
    private final ProposeRequest request;
    private final ProposalResponder responder;
    private boolean needsFullHistory;

    /** The result of the mutation on the expected state, if another thread has computed it. */
    private @Nullable Document knownResult;

    ReceivedProposal(
        ShardCopy copy, int index, ProposeRequest request, ProposalResponder responder) {
      this.copy = copy;
      this.index = index;
      this.request = request;
      this.responder = responder;
    }

    void loadState() {
      try {
        gate.checkNotDeleting(request.shard().databaseId());
        writer.checkCapacity(copy, request.mutation());
        long digest = copy.store.getDigest(request.key());
        if (digest != request.expectedDigest() && digest != ShardStore.UNKNOWN_DIGEST) {
          responder.addOutcome(createAnswer(false, 0));
        } else {
          Futures.attachCallback(
              context.loop(), loadUnlessWithdrawn(copy, request.key(), needsFullHistory), this);
        }
      } catch (DatabaseException error) {
        onFailure(error);
      }
    }

    @Override
    public void onSuccess(Document document) {
      try {
        evaluateProposal(document);
      } catch (DatabaseException error) {
        onFailure(error);
      }
    }

    @Override
    public void onFailure(DatabaseException error) {
      responder.addOutcome(new ProposalProtocol.Failed(index, error));
    }

    private void evaluateProposal(Document document) {
      Mutation mutation = request.mutation();
      if (!isAcceptable(document)) {
        responder.addOutcome(createAnswer(false, stamps.getPromisedStamp(request.key())));
      } else if (!document.hasFullHistory() && mutation.needsFullHistory(document)) {
        needsFullHistory = true;
        loadState();
      } else if (knownResult == null
          && mutation instanceof Mutation.AddCovers
          && document.hasFullHistory()
          && DocumentSizes.hasLongHistory(document)) {
        context.handleOutcome(
            context.loop().offload(() -> mutation.applyTo(document)),
            result -> {
              knownResult = result;
              needsFullHistory = true;
              loadState();
            },
            this::onFailure);
      } else {
        storeResult(document, knownResult != null ? knownResult : mutation.applyTo(document));
      }
    }

    /** A copy with its own proposal in flight refuses, so that only one of the two wins. */
    private boolean isAcceptable(Document document) {
      Mutation mutation = request.mutation();
      return copy.isServing()
          && !locks.isLocked(request.key())
          && stamps.acceptsStamp(
              copy, request.key(), ContentStamps.getStamp(mutation), request.proposerVote())
          && document.computeDigest() == request.expectedDigest()
          && copy.rules.permitsProposal(document, mutation, request.ruleDigest());
    }

    private void storeResult(Document document, Document next) {
      Mutation mutation = request.mutation();
      CompletableFuture<Void> preparation = writer.prepareEdit(copy, document, mutation, next);
      if (preparation != null) {
        context.handleOutcome(preparation, _ -> loadState(), this::onFailure);
        return;
      }
      stamps.reserveStamp(ContentStamps.getStamp(mutation));
      copy.store.suggestPayload(request.payload());
      writer.putEdit(copy, document, next, mutation.id());
      if (mutation instanceof Mutation.AddLeaf write) {
        appliedRequests.addTag(
            AppliedRequests.computeTag(request.requestId(), write.path().getFirst()));
      }
      ProposalProtocol.Answered answer = createAnswer(true, 0);
      responder.addOutcome(new ProposalProtocol.Applied(index, answer.response().vote()));
      context.handleOutcome(
          writer.unwitnessedPurges.awaitWitnessedSync(copy, request.key()),
          _ -> responder.addOutcome(answer),
          this::onFailure);
    }

    private ProposalProtocol.Answered createAnswer(boolean isStored, long promisedStamp) {
      long digest = isStored ? 0 : copy.store.getDigest(request.key());
      return new ProposalProtocol.Answered(
          index,
          new StoreResponse(copy.getVote(), copy.isStale(), isStored, promisedStamp, digest));
    }
  }
}
