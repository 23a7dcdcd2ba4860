package io.purgedb.replication.quorum;

import io.purgedb.replication.quorum.ProposalProtocol.Outcome;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Answers one batch of proposals. The outcomes of one iteration of the loop share a message, so a
 * batch usually has two responses, and a proposal that waits for the disk delays no other.
 */
final class ProposalResponder {
  final CompletableFuture<List<Outcome>> finalResponse = new CompletableFuture<>();

  private final EventLoop loop;
  private final WorkClass workClass;
  private final int proposalCount;
  private final Consumer<List<Outcome>> sendInterim;
  private final List<Outcome> lastOutcomes;
  private List<Outcome> unsentOutcomes = new ArrayList<>();

  ProposalResponder(EventLoop loop, int proposalCount, Consumer<List<Outcome>> sendInterim) {
    this.loop = loop;
    this.workClass = loop.getWorkClass();
    this.proposalCount = proposalCount;
    this.sendInterim = sendInterim;
    lastOutcomes = new ArrayList<>(proposalCount);
  }

  void addOutcome(Outcome outcome) {
    if (!(outcome instanceof ProposalProtocol.Applied)) {
      lastOutcomes.add(outcome);
    }
    if (lastOutcomes.size() == proposalCount) {
      finalResponse.complete(lastOutcomes);
      return;
    }
    if (unsentOutcomes.isEmpty()) {
      loop.executeAfterIteration(workClass, this::sendOutcomes);
    }
    unsentOutcomes.add(outcome);
  }

  private void sendOutcomes() {
    if (!finalResponse.isDone()) {
      sendInterim.accept(unsentOutcomes);
      unsentOutcomes = new ArrayList<>();
    }
  }
}
