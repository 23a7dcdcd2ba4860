package io.purgedb.replication.quorum;

import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.Edit;
import io.purgedb.model.EditAssumptions;
import io.purgedb.model.EditResult;
import io.purgedb.model.EditRules;
import io.purgedb.model.Mutation;
import io.purgedb.model.PurgeRules;
import io.purgedb.model.Revision;
import io.purgedb.model.UnresolvedPurges;
import io.purgedb.model.Verdict;
import io.purgedb.replication.copy.ContentStamps;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.rule.LegalHold;
import io.purgedb.rule.RuleAdmission;
import io.purgedb.rule.RuleSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare.Reservation;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.LeaseFence;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes one client edit to its verdict, on a copy of its shard.
 *
 * <p>An edit that the local state admits becomes a {@link Proposal}, which a peer accepts only if
 * its state is equal. Every other verdict, and every failed proposal, is decided on the result of a
 * quorum read. So each verdict rests on the state of two copies, and nothing is stored before it.
 *
 * <p>The proposal of a purge by revision is its first phase. Only a saved proposal starts the
 * second: after a read repair, the two holders of the result may also hold other leaves.
 */
public final class EditAdmission {
  /** What the admissions of one worker share. */
  public record Services(
      QuorumContext context,
      CopyWriter writer,
      ProposalLocks locks,
      ContentStamps stamps,
      ProposalSender sender) {
    public Services(
        QuorumContext context, CopyWriter writer, ProposalLocks locks, ContentStamps stamps) {
      this(context, writer, locks, stamps, new ProposalSender(context));
    }

    /**
     * Sends the local synced state of {@code key} to the peer of {@code link}, as a best effort.
     */
    void pushState(PeerLink link, DocumentKey key, byte[] id) {
      RuleSet rules = link.copy.rules.getRuleSet();
      writer
          .loadSynced(link.copy, key, true)
          .thenCompose(
              document ->
                  context
                      .rpc()
                      .call(
                          link.getNodeId(),
                          QuorumProtocol.MERGE,
                          new QuorumProtocol.MergeRequest(
                              link.copy.getShard(),
                              rules.removeViolations(document),
                              id,
                              List.of(link.copy.getVote()),
                              rules.getRuleDigest()),
                          QuorumProtocol.TIMEOUT_NANOS));
    }
  }

  /** {@code nextState} is the result of an admitted purge, and otherwise null. */
  private record CachedVerdict(
      long documentDigest, Verdict verdict, @Nullable Document nextState) {}

  private record Attempt(Verdict.Admitted verdict, Proposal proposal) {}

  /** The revision of a larger update is hashed on another thread. */
  private static final int MAX_INLINE_CONTENT_BYTES = 512 << 10;

  private final Services services;
  private final QuorumContext context;
  private final ReplicaSet replicaSet;
  private final ShardCopy copy;
  private final EditProtocol.Request request;
  private final long startNanos;
  private final CompletableFuture<EditProtocol.Response> response = new CompletableFuture<>();
  private boolean mayBeStored;

  private @Nullable Reservation reservation;
  private @Nullable CachedVerdict cachedVerdict;

  /** The failed proposals whose mutation a copy may have stored, oldest first. */
  private final List<Attempt> unresolvedAttempts = new ArrayList<>(0);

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
    loadAndEvaluate(EditRules.needsFullHistory(request.edit()));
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

  /**
   * An edit retains the document until its verdict, so it drops it and waits if it has no memory.
   */
  private boolean tryReserveMemory(long sizeBytes) {
    if (reservation != null || sizeBytes < ShardStore.LARGE_RECORD_BYTES) {
      return true;
    }
    EventLoop loop = context.loop();
    Reservation created =
        loop.getMemoryBudget().getShare(MemoryPool.BATCH, loop.getWorkClass()).createReservation();
    reservation = created;
    response.whenComplete((_, _) -> created.release());
    CompletableFuture<Void> grant = created.awaitResize(sizeBytes, loop);
    if (!grant.isDone()) {
      context.handleOutcome(grant, _ -> restart(), this::fail);
    }
    return grant.isDone();
  }

  private void evaluateLocally(Document document) {
    long sizeBytes =
        document.hasFullHistory()
            ? DocumentSizes.estimateEncodedBytes(document)
            : document.getContentSizeBytes();
    if (!tryReserveMemory(sizeBytes)) {
      return;
    }
    if (!copy.isServing()) {
      fail(
          Refusals.createCopyUnavailable(
              "The copy of shard " + request.shard() + " left service."));
    } else if (copy.holds.getVersion() < request.holdVersion()) {
      fail(
          Refusals.createCopyUnavailable(
              "The copy of shard " + request.shard() + " lacks a change of the legal holds."));
    } else if (context.rpc().getLeaseFence().isAbove(request.fenceVersion())) {
      fail(Refusals.createFenced());
    } else if (copy.rules.getAdmission().isBlocked(document)) {
      fail(Refusals.createBlocked());
    } else if (!document.hasFullHistory()
        && (UnresolvedPurges.needsFullHistory(document) || isBlocked(document))) {
      restart();
    } else if (isBlocked(document)) {
      abandonPurge(document);
    } else if (cachedVerdict == null && isExpensive(document)) {
      offloadEvaluation(document);
    } else if (!isAssumptionValid(document)
        || copy.holds.coversDocument(document)
        || !(evaluate(document) instanceof Verdict.Admitted admitted)) {
      readQuorum(null);
    } else if (!document.hasFullHistory() && admitted.mutation().needsFullHistory(document)) {
      restart();
    } else {
      Mutation mutation = addExemptions(document, admitted.mutation());
      switch (copy.rules.getAdmission().findRefusal(document, mutation)) {
        case null -> propose(document, new Verdict.Admitted(mutation, admitted.result()));
        case RuleAdmission.Blocked _ -> fail(Refusals.createBlocked());
        case RuleAdmission.Forbidden _ -> readQuorum(null);
      }
    }
  }

  private Mutation addExemptions(Document document, Mutation mutation) {
    return mutation instanceof Mutation.AddLeaf write
        ? copy.rules.getAdmission().addExemptions(document, write)
        : mutation;
  }

  private boolean isBlocked(Document document) {
    return UnresolvedPurges.blocksEdit(document, request.edit());
  }

  /** Resolves the leaves of {@code document} if every copy holds it, and then starts again. */
  private void abandonPurge(Document document) {
    context.handleOutcome(
        new CopyPolls(context, replicaSet).isSyncedOnEveryCopy(document),
        isUnanimous -> {
          if (!isUnanimous) {
            readQuorum(null);
          } else if (services.locks().tryLock(request.key(), this::restart)) {
            Mutation markers =
                new Mutation.AddCovers(document.id(), UnresolvedPurges.computeMarkers(document));
            new Proposal(
                    services,
                    replicaSet,
                    copy,
                    document,
                    request.requestId(),
                    markers,
                    markers.applyTo(document))
                .start(LeaseFence.UNCHECKED, _ -> readQuorum(null));
          }
        },
        this::fail);
  }

  private boolean isExpensive(Document document) {
    return request.edit() instanceof Edit.Update update
        ? update.getContentSizeBytes() > MAX_INLINE_CONTENT_BYTES
        : request.edit() instanceof Edit.Purge && DocumentSizes.hasLongHistory(document);
  }

  /** The state may change meanwhile, so the edit then starts again. */
  private void offloadEvaluation(Document document) {
    int revsLimit = copy.revsLimit;
    context.handleOutcome(
        context
            .loop()
            .offload(
                () -> {
                  Verdict verdict =
                      EditRules.evaluate(document, request.edit(), revsLimit, context.hasLevel7());
                  return new CachedVerdict(
                      document.computeDigest(),
                      verdict,
                      verdict instanceof Verdict.Admitted(Mutation.AddCovers covers, _)
                          ? covers.applyTo(document)
                          : null);
                }),
        verdict -> {
          cachedVerdict = verdict;
          loadAndEvaluate(EditRules.needsFullHistory(request.edit()));
        },
        this::fail);
  }

  private Document applyMutation(Document document, Mutation mutation) {
    return cachedVerdict != null
            && cachedVerdict.nextState() != null
            && cachedVerdict.documentDigest() == document.computeDigest()
        ? cachedVerdict.nextState()
        : mutation.applyTo(document);
  }

  private void propose(Document document, Verdict.Admitted admitted) {
    try {
      services.writer().checkCapacity(copy, admitted.mutation());
      // Only the admitting copy checks, so that every copy applies a purge that has started.
      services.writer().checkErasureBacklog(admitted.mutation());
    } catch (DatabaseException refusal) {
      fail(refusal);
      return;
    }
    Mutation mutation = admitted.mutation();
    Document next = applyMutation(document, mutation);
    if (request.edit() instanceof Edit.Purge purge && copy.getVote().isSoleCopy()) {
      // A sole copy is its own quorum, so it stores both phases in one commit.
      mutation = new Mutation.AddCovers(purge.id(), PurgeRules.computeSecondPhase(next, purge));
      next = mutation.applyTo(document);
    }

    CompletableFuture<Void> preparation =
        services.writer().prepareEdit(copy, document, mutation, next);
    if (preparation != null) {
      context.handleOutcome(preparation, _ -> restart(), this::fail);
    } else if (services.locks().tryLock(request.key(), this::restart)) {
      Proposal proposal =
          new Proposal(services, replicaSet, copy, document, request.requestId(), mutation, next);
      proposal.start(request.fenceVersion(), outcome -> handleOutcome(admitted, proposal, outcome));
    }
  }

  private void handleOutcome(
      Verdict.Admitted admitted, Proposal proposal, Proposal.Outcome outcome) {
    switch (outcome) {
      case Proposal.Saved _ when request.edit() instanceof Edit.Purge purge ->
          runSecondPhase(purge, proposal, admitted);
      case Proposal.Saved _ -> succeed(admitted.result());
      case Proposal.Failed(DatabaseException cause, boolean isStoredSomewhere) -> {
        if (isStoredSomewhere) {
          mayBeStored = true;
          unresolvedAttempts.add(new Attempt(admitted, proposal));
        }
        if (Refusals.isDiskFull(cause)) {
          fail(cause);
        } else {
          readQuorum(cause);
        }
      }
    }
  }

  /** If the copies refuse it, as after a concurrent purge, the first phase is repeated. */
  private void runSecondPhase(Edit.Purge purge, Proposal firstPhase, Verdict.Admitted admitted) {
    EditResult result = admitted.result();
    Document confirmed = firstPhase.getNextState();
    Covers covers = PurgeRules.computeSecondPhase(confirmed, purge);
    if (covers.equals(confirmed.covers())) {
      succeed(result);
      return;
    }
    mayBeStored = true;
    Document entry = confirmed.applyCovers(covers).toRegistryEntry();
    context.handleOutcome(
        ReadRepair.storeOnQuorum(
            context,
            replicaSet,
            new QuorumProtocol.MergeRequest(
                request.shard(),
                entry,
                purge.id(),
                firstPhase.isUnanimous(),
                UnresolvedPurges.computeExpectedCovers(confirmed),
                0,
                List.of())),
        _ -> succeed(result),
        error -> {
          if (Refusals.isDefinite(error)) {
            unresolvedAttempts.add(new Attempt(admitted, firstPhase));
            readQuorum(error);
          } else {
            fail(error);
          }
        });
  }

  /** {@code proposalFailure} is null if the local state did not admit the edit. */
  private void readQuorum(@Nullable DatabaseException proposalFailure) {
    context.handleOutcome(
        QuorumRead.start(
            context,
            replicaSet,
            new ForwardedRead.Request(request.shard(), request.key(), request.edit().id(), true)),
        document -> {
          if (!isBlocked(document)) {
            checkEarlierAttempts(document, proposalFailure);
          } else if (copy.links.stream()
              .allMatch(link -> context.rpc().isReachable(link.getNodeId()))) {
            mergeAndRetry(document, Refusals.createUnresolvedPurge());
          } else {
            fail(Refusals.createUnresolvedPurge());
          }
        },
        this::fail);
  }

  /** Succeeds if the quorum's {@code document} holds a revision that this request stored. */
  private void checkEarlierAttempts(
      Document document, @Nullable DatabaseException proposalFailure) {
    Revision revision =
        mayBeStored && request.edit() instanceof Edit.Update update
            ? EditRules.findStoredRevision(document, update, request.assumption())
            : null;
    if (revision == null) {
      evaluateOnQuorum(document, proposalFailure);
      return;
    }
    boolean hasMatch =
        unresolvedAttempts.stream()
            .anyMatch(
                each ->
                    each.proposal().hasMatch()
                        && each.verdict().result().revisions().contains(revision));
    context.handleOutcome(
        hasMatch
            ? CompletableFuture.completedFuture(true)
            : new CopyPolls(context, replicaSet).isAppliedOnAnyCopy(request.requestId(), revision),
        isOwn -> {
          if (isOwn) {
            succeed(new EditResult(List.of(revision), List.of()));
          } else {
            evaluateOnQuorum(document, proposalFailure);
          }
        },
        this::fail);
  }

  private void evaluateOnQuorum(Document document, @Nullable DatabaseException proposalFailure) {
    Verdict verdict = evaluate(document);
    if (verdict instanceof Verdict.Admitted && copy.holds.coversDocument(document)) {
      fail(LegalHold.createRefusal("The document", copy.holds.findHoldNames(document)));
    } else if (findRuleRefusal(document, verdict) instanceof RuleAdmission.Forbidden forbidden) {
      confirmRefusal(forbidden);
    } else if (verdict instanceof Verdict.Refused(DatabaseException error)) {
      fail(mayBeStored ? Refusals.createUnknownOutcome(error.getReason()) : error);
    } else if (!isAssumptionValid(document)) {
      requestResend(document);
    } else if (verdict instanceof Verdict.Unchanged(EditResult result)) {
      succeed(result);
    } else {
      mergeAndRetry(
          document, proposalFailure != null ? proposalFailure : Refusals.createMismatch());
    }
  }

  /** A write to the target of a standing order is forbidden, whichever revision it names. */
  private RuleAdmission.@Nullable Refusal findRuleRefusal(Document document, Verdict verdict) {
    RuleAdmission admission = copy.rules.getAdmission();
    if (verdict instanceof Verdict.Admitted admitted) {
      return admission.findRefusal(document, addExemptions(document, admitted.mutation()));
    }
    boolean isWrite =
        request.edit() instanceof Edit.Update || request.edit() instanceof Edit.Replicate;
    return isWrite && verdict instanceof Verdict.Refused
        ? admission.findStandingOrder(document)
        : null;
  }

  /** This copy may have missed a saved release. The coordinator then tries another copy. */
  private void confirmRefusal(RuleAdmission.Forbidden forbidden) {
    // A release would store a repeated update, but no replicated revision that a purge covers.
    if (request.edit() instanceof Edit.Update update) {
      copy.rules
          .getRefusedWrites()
          .recordRefusal(forbidden.ruleId(), request.key(), update, context.loop().getNanos());
    }
    context.handleOutcome(
        copy.isServing()
            ? new CopyPolls(context, replicaSet).isRuleCurrent(copy, forbidden.ruleId())
            : CompletableFuture.completedFuture(false),
        isCurrent -> {
          if (!isCurrent) {
            fail(Refusals.createRuleMismatch());
          } else {
            fail(
                mayBeStored
                    ? Refusals.createUnknownOutcome(forbidden.reason())
                    : forbidden.createError());
          }
        },
        this::fail);
  }

  private void mergeAndRetry(Document document, DatabaseException cause) {
    context.handleOutcome(
        services.writer().merge(copy, document, request.edit().id()),
        _ -> {
          // The peers may agree without a change that only this copy holds, and would refuse again.
          if (copy.store.getDigest(request.key()) != document.computeDigest()
              || isBlocked(document)) {
            copy.links.forEach(
                link -> services.pushState(link, request.key(), request.edit().id()));
          }
          context.retryPolicy().retry(replicaSet, startNanos, cause, response, this::restart);
        },
        this::fail);
  }

  /** A write that may have been stored and then removed must not be stored again. */
  private void requestResend(Document document) {
    if (mayBeStored && !EditAssumptions.needsEpoch(request.edit())) {
      fail(Refusals.createUnknownOutcome("The revision may have been stored and removed since."));
    } else {
      response.complete(
          new EditProtocol.Resend(EditAssumptions.computeAssumption(document, request.edit())));
    }
  }

  private Verdict evaluate(Document document) {
    Verdict verdict =
        cachedVerdict != null && cachedVerdict.documentDigest() == document.computeDigest()
            ? cachedVerdict.verdict()
            : EditRules.evaluate(document, request.edit(), copy.revsLimit, context.hasLevel7());
    return verdict instanceof Verdict.Admitted(Mutation.AddLeaf write, EditResult result)
        ? new Verdict.Admitted(write.withContentStamp(createContentStamp()), result)
        : verdict;
  }

  private long createContentStamp() {
    return request.edit() instanceof Edit.Replicate
        ? services.stamps().createStamp(request.key())
        : 0;
  }

  private boolean isAssumptionValid(Document document) {
    return EditAssumptions.isAssumptionValid(document, request.edit(), request.assumption());
  }

  private void succeed(EditResult result) {
    response.complete(
        new EditProtocol.Saved(
            unresolvedAttempts.isEmpty() ? result : addEarlierPurgedLeaves(result)));
  }

  /** Only a peer's match shows that a proposal's leaves were current and that it removed them. */
  private EditResult addEarlierPurgedLeaves(EditResult result) {
    Set<Revision> revisions = new LinkedHashSet<>(result.revisions());
    for (Attempt attempt : unresolvedAttempts) {
      if (attempt.verdict().mutation() instanceof Mutation.AddCovers
          && attempt.proposal().hasMatch()) {
        revisions.addAll(attempt.verdict().result().revisions());
      }
    }
    return new EditResult(List.copyOf(revisions), result.remaining());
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
