package io.purgedb.replication.quorum;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.EditRules;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.Verdict;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.ShardCopy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes one client edit to its verdict, on a copy of its shard.
 *
 * <p>An edit that the local state admits becomes a {@link Proposal}, which a peer accepts only if
 * its state is equal. Every other verdict, and every failed proposal, is decided on the result of a
 * quorum read. So each verdict rests on the state of two copies, and nothing is stored before it.
 */
public final class EditAdmission {
  /** What the admissions of one worker share. */
  public record Services(QuorumContext context, CopyWriter writer, ProposalLocks locks) {
    /**
     * Sends the local synced state of {@code key} to the peer of {@code link}, as a best effort.
     */
    void pushState(PeerLink link, DocumentKey key, byte[] id) {
      writer
          .loadSynced(link.copy, key, true)
          .thenCompose(
              document ->
                  context
                      .rpc()
                      .call(
                          link.nodeId,
                          QuorumProtocol.MERGE,
                          new QuorumProtocol.MergeRequest(link.copy.getShard(), document, id),
                          QuorumProtocol.TIMEOUT_NANOS));
    }
  }

  private final Services services;
  private final QuorumContext context;
  private final ReplicaSet replicaSet;
  private final ShardCopy copy;
  private final EditProtocol.Request request;
  private final long startNanos;
  private final CompletableFuture<EditProtocol.Response> response = new CompletableFuture<>();
  private boolean mayBeStored;
  private boolean mayHaveStoredWatermark;

  /** The latest proposed verdict whose mutation a copy may have stored. */
  private Verdict.@Nullable Admitted unresolved;

  private @Nullable Proposal unresolvedProposal;

  public EditAdmission(
      Services services, ReplicaSet replicaSet, ShardCopy copy, EditProtocol.Request request) {
    this.services = services;
    this.context = services.context();
    this.replicaSet = replicaSet;
    this.copy = copy;
    this.request = request;
    this.startNanos = context.loop().getNanos();
    this.mayBeStored = request.mayBeStored();
  }

  public CompletableFuture<EditProtocol.Response> start() {
    loadAndEvaluate(request.edit() instanceof Edit.Replicate);
    return response;
  }

  private void restart() {
    loadAndEvaluate(true);
  }

  private void loadAndEvaluate(boolean needsFullHistory) {
    context.handleOutcome(
        services.writer().loadSynced(copy, request.key(), needsFullHistory),
        this::evaluateLocally,
        this::fail);
  }

  private void evaluateLocally(Document document) {
    if (!copy.isServing()) {
      fail(
          Refusals.createCopyUnavailable(
              "The copy of shard " + request.shard() + " left service."));
    } else if (request.edit() instanceof Edit.Purge purge
        && EditRules.needsMoreHistory(document, purge)) {
      restart();
    } else if (!isAssumptionValid(document)
        || !(evaluate(document) instanceof Verdict.Admitted admitted)) {
      readQuorum(null);
    } else if (!document.hasFullHistory() && admitted.mutation().needsFullHistory(document)) {
      restart();
    } else {
      propose(document, admitted);
    }
  }

  private void propose(Document document, Verdict.Admitted admitted) {
    try {
      services.writer().checkCapacity(admitted.mutation());
    } catch (DatabaseException refusal) {
      fail(refusal);
      return;
    }
    CompletableFuture<Void> fetch =
        services.writer().fetchMissingChunks(copy, document, admitted.mutation());
    if (fetch != null) {
      context.handleOutcome(fetch, _ -> restart(), this::fail);
    } else if (services.locks().tryLock(request.key(), this::restart)) {
      Proposal proposal = new Proposal(services, replicaSet, copy, document, admitted.mutation());
      proposal.start(outcome -> handleOutcome(admitted, proposal, outcome));
    }
  }

  private void handleOutcome(
      Verdict.Admitted admitted, Proposal proposal, Proposal.Outcome outcome) {
    switch (outcome) {
      case Proposal.Saved _ -> succeed(admitted.result());
      case Proposal.Failed(DatabaseException cause, boolean isStoredSomewhere) -> {
        if (isStoredSomewhere) {
          mayBeStored = true;
          unresolved = admitted;
          unresolvedProposal = proposal;
          mayHaveStoredWatermark |=
              admitted.mutation() instanceof Mutation.AddCovers addCovers
                  && addCovers.covers().watermark() != 0;
        }
        if (Refusals.isDiskFull(cause)) {
          fail(cause);
        } else {
          readQuorum(cause);
        }
      }
    }
  }

  /** {@code proposalFailure} is null if the local state did not admit the edit. */
  private void readQuorum(@Nullable DatabaseException proposalFailure) {
    context.handleOutcome(
        QuorumRead.start(
            context,
            replicaSet,
            request.key(),
            request.edit().id(),
            true,
            context.loop().getNanos()),
        document -> evaluateOnQuorum(document, proposalFailure),
        this::fail);
  }

  private void evaluateOnQuorum(Document document, @Nullable DatabaseException proposalFailure) {
    EditResult stored = mayBeStored ? findStoredResult(document) : null;
    if (stored != null) {
      succeed(stored);
      return;
    }
    Verdict verdict = evaluate(document);
    if (verdict instanceof Verdict.Refused(DatabaseException error)) {
      fail(mayBeStored ? Refusals.createUnknownOutcome(error.getReason()) : error);
    } else if (!isAssumptionValid(document)) {
      requestResend(document);
    } else if (verdict instanceof Verdict.Unchanged(EditResult result)) {
      succeed(result);
    } else {
      DatabaseException cause =
          proposalFailure != null ? proposalFailure : Refusals.createMismatch();
      context.handleOutcome(
          services.writer().merge(copy, document, request.edit().id()),
          _ -> {
            // The peers may agree without a change that only this copy holds, and would refuse
            // again.
            if (copy.store.getDigest(request.key()) != document.computeDigest()) {
              copy.links.forEach(
                  link -> services.pushState(link, request.key(), request.edit().id()));
            }
            context.retryPolicy().retry(replicaSet, startNanos, cause, response, this::restart);
          },
          this::fail);
    }
  }

  /** A create that may have been stored and then removed must not create the document again. */
  private void requestResend(Document document) {
    if (mayBeStored && request.edit() instanceof Edit.Update) {
      fail(Refusals.createUnknownOutcome("The document was deleted or purged."));
    } else {
      response.complete(new EditProtocol.Resend(document.computeAssumedDigest(request.edit())));
    }
  }

  /** Returns the result of an earlier attempt that the quorum's {@code document} reflects. */
  private @Nullable EditResult findStoredResult(Document document) {
    if (unresolved != null
        && unresolved.mutation() instanceof Mutation.AddCovers addCovers
        && document.covers().merge(addCovers.covers()).equals(document.covers())) {
      // The proposal may rest on a stale state, and the covers may be those of an earlier purge.
      List<Revision> remaining = document.leaves().stream().map(Leaf::revision).toList();
      boolean needsCurrentEpoch =
          request.edit() instanceof Edit.PurgeAll purge
              && purge.epoch() == Edit.PurgeAll.CURRENT_EPOCH
              && (!remaining.isEmpty()
                  || document.covers().watermark() != addCovers.covers().watermark());
      // Only a peer's match shows that the proposal's leaves were current and that it removed them.
      List<Revision> purged =
          unresolvedProposal != null && unresolvedProposal.hasMatch()
              ? unresolved.result().revisions()
              : List.of();
      return needsCurrentEpoch ? null : new EditResult(purged, remaining);
    }
    Revision revision =
        request.edit() instanceof Edit.Update update
            ? EditRules.findStoredRevision(document, update, request.removalDigest())
            : null;
    return revision != null ? new EditResult(List.of(revision), List.of()) : null;
  }

  private Verdict evaluate(Document document) {
    return EditRules.evaluate(document, request.edit(), copy.revsLimit);
  }

  /** The other edits name their revisions or their epoch, so running them late is harmless. */
  private boolean isAssumptionValid(Document document) {
    Edit edit = request.edit();
    boolean hasAssumption =
        (edit instanceof Edit.PurgeAll purge && purge.epoch() == Edit.PurgeAll.CURRENT_EPOCH)
            || (edit instanceof Edit.Update update && update.parent() == null);
    return !hasAssumption || document.computeAssumedDigest(edit) == request.removalDigest();
  }

  private void succeed(EditResult result) {
    if (mayHaveStoredWatermark && !result.remaining().isEmpty()) {
      fail(Refusals.createUnresolvedPurge());
    } else {
      response.complete(new EditProtocol.Saved(result));
    }
  }

  /** A 4xx status or a definite refusal promises that nothing was stored. */
  private void fail(DatabaseException error) {
    boolean promisesNoStore = error.getStatus() < 500 || Refusals.isDefinite(error);
    response.completeExceptionally(
        mayBeStored && promisesNoStore
            ? DatabaseException.createUnavailable(
                "The outcome of the request is unknown. " + error.getReason())
            : error);
  }
}
