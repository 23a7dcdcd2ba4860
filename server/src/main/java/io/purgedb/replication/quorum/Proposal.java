package io.purgedb.replication.quorum;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Mutation;
import io.purgedb.replication.copy.ContentStamps;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.Vote;
import io.purgedb.replication.quorum.ProposalProtocol.ProposeRequest;
import io.purgedb.replication.quorum.QuorumProtocol.StoreResponse;
import io.purgedb.storage.CompressedPayload;
import io.purgedb.transport.PeerHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A compare-and-set of one mutation on the copies of a shard. The peers apply it if their state
 * equals the local one; the local copy applies it after the first of them did. It holds the key's
 * lock until then, which is one round trip and no sync.
 */
final class Proposal implements PeerHealth.Watcher {
  sealed interface Outcome {}

  /** Two copies have synced the mutation. */
  record Saved() implements Outcome {}

  record Failed(DatabaseException cause, boolean mayBeStored) implements Outcome {}

  private static final Saved SAVED = new Saved();

  private final EditAdmission.Services services;
  private final QuorumContext context;
  private final ReplicaSet replicaSet;
  private final ShardCopy copy;
  private final DocumentKey key;
  private final Document previous;
  private final long previousDigest;
  private final long testedRuleDigest;
  private final long testedStateDigest;
  private final long requestId;
  private final Mutation mutation;
  private final long stamp;
  private final Document nextState;
  private final Vote localVote;
  private final List<Vote> acknowledgements = new ArrayList<>(2);
  private Consumer<Outcome> onOutcome = _ -> {};
  private @Nullable DatabaseException cause;
  private @Nullable CompressedPayload payload;

  /** One bit for each copy index whose final response, or local sync, is outstanding. */
  private int pendingCopies;

  /** One bit for each peer that has applied the mutation. */
  private int matchingCopies;

  /** One bit for each peer that refused because it had fetched the result, and needs no repair. */
  private int currentCopies;

  private Runnable releaseSpace = () -> {};
  private int diskFullCount;
  private boolean isLocked = true;
  private boolean mayBeStored;
  private boolean hasMismatch;
  private boolean isFinished;

  /** The peers that refused because of a stale state, which the saved state repairs. */
  private final List<PeerLink> stalePeers = new ArrayList<>(0);

  private boolean isSaved;

  Proposal(
      EditAdmission.Services services,
      ReplicaSet replicaSet,
      ShardCopy copy,
      Document previous,
      long requestId,
      Mutation mutation,
      Document nextState) {
    this.services = services;
    this.context = services.context();
    this.replicaSet = replicaSet;
    this.copy = copy;
    this.key = previous.key();
    this.previous = previous;
    this.previousDigest = previous.computeDigest();
    this.testedRuleDigest = copy.rules.getRuleSet().getRuleDigest();
    this.testedStateDigest = copy.rules.getRuleSet().getStateDigest();
    this.requestId = requestId;
    this.mutation = mutation;
    this.stamp = ContentStamps.getStamp(mutation);
    this.nextState = nextState;
    this.localVote = copy.getVote();
  }

  /** The caller has locked the key, and has tested the mutation against the rules in this task. */
  void start(long fenceVersion, Consumer<Outcome> outcomeConsumer) {
    onOutcome = outcomeConsumer;
    releaseSpace = services.writer().reserveSpace(nextState);
    if (stamp != 0) {
      services.stamps().startProposal(key, stamp);
    }
    if (localVote.isSoleCopy()) {
      applyLocally(localVote);
      return;
    }
    for (PeerLink link : copy.links) {
      // A peer that is only slow still gets the proposal, or it would need a repair later.
      if (context.rpc().isReachable(link.getNodeId())) {
        pendingCopies |= 1 << link.peerIndex;
      } else {
        cause = Refusals.createUnresponsive(link.getNodeId());
      }
    }

    payload = compressResult();
    ProposeRequest request =
        new ProposeRequest(
            copy.getShard(),
            key,
            previousDigest,
            testedRuleDigest,
            requestId,
            localVote,
            mutation,
            fenceVersion,
            payload);
    for (PeerLink link : copy.links) {
      if (isPending(link.peerIndex)) {
        services
            .sender()
            .sendProposal(link.getNodeId(), request, outcome -> receiveOutcome(link, outcome));
      }
    }
    failIfStalled();
    context.getQuorumHealth().watch(this, context.loop().getNanos());
  }

  /** Compresses the result for all copies, if the message can omit the content in exchange. */
  @SuppressWarnings("ReferenceEquality") // A new leaf has the mutation's own content.
  private @Nullable CompressedPayload compressResult() {
    return context.hasLevel7()
            && mutation instanceof Mutation.AddLeaf write
            && nextState.leaves().size() == 1
            && nextState.leaves().getFirst().content() == write.content()
        ? copy.store.compressDocument(nextState)
        : null;
  }

  /** Returns whether a peer has applied the mutation, even after the outcome was reported. */
  boolean hasMatch() {
    return matchingCopies != 0;
  }

  /** Returns whether every peer has applied the mutation. */
  boolean isUnanimous() {
    return Integer.bitCount(matchingCopies) == replicaSet.getCopyCount() - 1;
  }

  /** Returns the state of each copy immediately after it applied the mutation. */
  Document getNextState() {
    return nextState;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public void onHedgeDelay() {
    withdrawIfContended();
    failIfStalled();
    context.getQuorumHealth().watch(this, context.loop().getNanos());
  }

  /**
   * Two copies that refused each other's proposal both wait for the third, whose disk may be slow.
   * After its refusal they can retry, and neither outcome is unknown.
   */
  private void withdrawIfContended() {
    if (!isLocked || stalePeers.isEmpty()) {
      return;
    }
    for (PeerLink link : copy.links) {
      if (isPending(link.peerIndex)) {
        context
            .rpc()
            .call(link.getNodeId(), QuorumProtocol.WITHDRAW, key, QuorumProtocol.TIMEOUT_NANOS);
      }
    }
  }

  private void receiveOutcome(PeerLink link, ProposalProtocol.Outcome outcome) {
    switch (outcome) {
      case ProposalProtocol.Applied applied -> receiveMatch(applied.vote());
      case ProposalProtocol.Answered answered -> receiveAnswer(link, answered.response());
      case ProposalProtocol.Failed failed -> receiveError(link, failed.error());
    }
  }

  private void receiveAnswer(PeerLink link, StoreResponse response) {
    if (response.isStored()) {
      receiveMatch(response.vote());
      acknowledge(response.vote());
    } else {
      hasMismatch = true;
      services.stamps().recordPeerPromise(response.promisedStamp());
      if (!response.isStale()) {
        stalePeers.add(link);
        currentCopies |= response.digest() == nextState.computeDigest() ? 1 << link.peerIndex : 0;
        repairStalePeers();
      }
    }
    finishCall(link.peerIndex);
  }

  private void receiveError(PeerLink link, DatabaseException error) {
    mayBeStored |= !Refusals.isDefinite(error);
    // One full peer does not decide the outcome: the other may only need a repair.
    if (!Refusals.isDiskFull(error) || ++diskFullCount == copy.links.size()) {
      cause = error;
    }
    finishCall(link.peerIndex);
  }

  private void receiveMatch(Vote peerVote) {
    mayBeStored = true;
    if (localVote.formsQuorumWith(peerVote)) {
      matchingCopies |= 1 << peerVote.copyIndex();
      if (isLocked) {
        applyLocally(peerVote);
      }
    }
  }

  private void applyLocally(Vote peerVote) {
    unlock();
    if (!copy.isServing()
        || copy.getIncarnation().number() != localVote.getIncarnation()
        || !services.stamps().acceptsStamp(copy, key, stamp, peerVote)
        || !isStillPermitted()) {
      services.stamps().retainPromise(stamp);
      return;
    }
    Document next = getNextState();
    long currentDigest = copy.store.getDigest(key);
    if (currentDigest == previousDigest
        && copy.chunks.findMissingIds(previous, mutation).isEmpty()) {
      copy.store.suggestPayload(payload);
      services.writer().putEdit(copy, previous, next, mutation.id());
    } else if (currentDigest != next.computeDigest() || copy.rules.getRuleSet().hasBlockedRule()) {
      // While a rule is BLOCKED, a revision that arrived by a repair is no acknowledgement.
      services.stamps().retainPromise(stamp);
      return;
    }
    mayBeStored = true;
    int localIndex = copy.getCopyIndex();
    // The vote of this moment names a peer's new incarnation whose snapshot lacks the mutation.
    Vote vote = copy.getVote();
    pendingCopies |= 1 << localIndex;
    context.handleOutcome(
        services.writer().unwitnessedPurges.awaitWitnessedSync(copy, key),
        _ -> {
          acknowledge(vote);
          finishCall(localIndex);
        },
        _ -> finishCall(localIndex));
  }

  private boolean isStillPermitted() {
    return copy.rules.getRuleSet().getStateDigest() == testedStateDigest
        || copy.rules.permitsProposal(previous, mutation, testedRuleDigest);
  }

  private void acknowledge(Vote vote) {
    if (!isFinished && vote.completesQuorum(acknowledgements)) {
      isSaved = true;
      repairStalePeers();
      finish(SAVED);
    }
    acknowledgements.add(vote);
  }

  /** Without this, a peer that missed one edit of a hot document would refuse all later ones. */
  private void repairStalePeers() {
    if (!isSaved) {
      return;
    }
    stalePeers.removeIf(link -> (currentCopies & 1 << link.peerIndex) != 0);
    stalePeers.forEach(link -> services.pushState(link, key, mutation.id()));
    stalePeers.clear();
  }

  private void finishCall(int copyIndex) {
    pendingCopies &= ~(1 << copyIndex);
    failIfStalled();
  }

  private void failIfStalled() {
    if (isFinished) {
      return;
    }
    // Giving up on a slow peer helps only if the other one refused and a repair can win it over.
    // If a current copy refused, it may have a competing edit, and both edits could be saved.
    for (int copyIndex = 0; copyIndex < replicaSet.getCopyCount(); copyIndex++) {
      int nodeId = replicaSet.getNodeId(copyIndex);
      if (isPending(copyIndex)
          && ((hasMismatch && stalePeers.isEmpty())
              ? context.rpc().isResponsive(nodeId)
              : context.rpc().isReachable(nodeId))) {
        return;
      }
    }
    mayBeStored |= pendingCopies != 0;
    if (mayBeStored) {
      services.stamps().retainPromise(stamp);
    }
    finish(new Failed(cause != null ? cause : Refusals.createMismatch(), mayBeStored));
  }

  private boolean isPending(int copyIndex) {
    return (pendingCopies & 1 << copyIndex) != 0;
  }

  private void finish(Outcome outcome) {
    isFinished = true;
    unlock();
    onOutcome.accept(outcome);
  }

  private void unlock() {
    if (isLocked) {
      isLocked = false;
      releaseSpace.run();
      if (stamp != 0) {
        services.stamps().finishProposal(key, stamp);
      }
      services.locks().unlock(key);
    }
  }
}
