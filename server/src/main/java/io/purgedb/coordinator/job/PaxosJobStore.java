package io.purgedb.coordinator.job;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.DatabaseException;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import tools.jackson.databind.JavaType;

/**
 * Stores a job in two hidden documents, and needs no metadata group. It runs Disk Paxos with the
 * documents' quorums as the disk: a new owner writes its token and then reads the state, and an
 * owner writes a state and then reads the token. So either the new owner reads that state, or the
 * former one reads the new token and starts no effect.
 */
public final class PaxosJobStore<S> implements JobStore<S> {
  /** {@code sequence} counts the states of one owner. */
  record Proposal<S>(long fencingToken, long sequence, S state) {}

  /** Backups, restores and deletions do not copy the hidden documents with this prefix. */
  private static final String NAME_PREFIX = "job/";

  /** The low bits of a token are the id of its node, so no two nodes choose the same token. */
  private static final int NODE_ID_BITS = 20;

  private final MonotonicDocument<Long> highestToken;
  private final MonotonicDocument<Proposal<S>> highestProposal;
  private final S initialState;
  private final int nodeId;
  private final AtomicLong proposalCount = new AtomicLong();

  public PaxosJobStore(
      DocumentService documents,
      DatabaseInfo database,
      String name,
      Class<S> stateType,
      S initialState,
      int nodeId) {
    this.initialState = initialState;
    this.nodeId = nodeId;
    highestToken =
        new MonotonicDocument<>(
            documents,
            database,
            NAME_PREFIX + name + "/token",
            new MonotonicDocument.Format<>(
                AdminJson.MAPPER.constructType(Long.class),
                body -> AdminJson.MAPPER.readValue(body, Long.class),
                Long::max));
    JavaType proposalType =
        AdminJson.MAPPER.getTypeFactory().constructParametricType(Proposal.class, stateType);
    highestProposal =
        new MonotonicDocument<>(
            documents,
            database,
            NAME_PREFIX + name + "/state",
            new MonotonicDocument.Format<>(
                proposalType,
                body -> AdminJson.MAPPER.readValue(body, proposalType),
                BinaryOperator.maxBy(
                    Comparator.<Proposal<S>>comparingLong(Proposal::fencingToken)
                        .thenComparingLong(Proposal::sequence))));
  }

  /** The state that it reads may never have been chosen, so it proposes that state again. */
  @Override
  public CompletableFuture<Ownership<S>> acquireOwnership() {
    return highestToken
        .updateValue(token -> (((token.orElse(0L) >> NODE_ID_BITS) + 1) << NODE_ID_BITS) | nodeId)
        .thenCompose(
            token ->
                highestProposal
                    .readValue()
                    .thenApply(proposal -> proposal.map(Proposal::state).orElse(initialState))
                    .thenCompose(
                        state ->
                            saveState(state, token).thenApply(_ -> new Ownership<>(state, token))));
  }

  @Override
  public CompletableFuture<?> saveState(S state, long fencingToken) {
    Proposal<S> proposal = new Proposal<>(fencingToken, proposalCount.incrementAndGet(), state);
    return highestProposal
        .updateValue(
            current -> highestProposal.format().merger().apply(current.orElse(proposal), proposal))
        .thenCompose(_ -> highestToken.readValue())
        .thenAccept(
            token -> {
              if (!token.equals(Optional.of(fencingToken))) {
                throw DatabaseException.createConflict(
                    "The job has a newer owner than that with the token " + fencingToken + ".");
              }
            });
  }
}
