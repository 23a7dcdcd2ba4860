package io.purgedb.coordinator.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.backup.BackupContext;
import io.purgedb.coordinator.backup.RuleBatch;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.HandoverMerge;
import io.purgedb.model.Leaf;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Applies a {@link Handover} to a database that serves. Both databases have had edits since their
 * last common state, so covers are merged as in a restore, and leaves are admitted like a
 * replicator's.
 */
record HandoverReceiver(LinkSession session) {
  /** A foreign selector would drop documents that no receipt counts, so it runs as a new order. */
  CompletableFuture<?> receiveRules(RuleBatch batch) {
    BackupContext context = session.context();
    List<Rule> withoutSelectors =
        batch.rules().stream()
            .map(
                rule ->
                    new Rule(rule.id(), rule.phase(), new RuleSelector.None())
                        .withDeferredTargets(rule.deferredTargets()))
            .toList();
    return Futures.awaitAll(
            batch.rules().stream()
                .map(
                    rule ->
                        context
                            .erasures()
                            .getLinkedOrders()
                            .repeatRule(session.database(), batch.shardIndex(), rule))
                .toList())
        .thenCompose(
            _ ->
                context
                    .writer()
                    .storeShardRules(
                        session.database(),
                        new RuleBatch(batch.shardIndex(), withoutSelectors),
                        RestoreProtocol.Mode.HANDOVER));
  }

  /** Returns the ids of the documents that remain unresolved. */
  CompletableFuture<List<String>> receiveStates(PeerProtocol.HandoverBatch batch) {
    return session
        .context()
        .metadata()
        .readFromQuorum(session.database())
        .thenCompose(
            cluster ->
                receiveStates(batch, cluster.getDatabase(session.database().id()).getHolds()));
  }

  private CompletableFuture<List<String>> receiveStates(
      PeerProtocol.HandoverBatch batch, HoldSet holds) {
    return Futures.concatenateAll(
        batch.states().stream()
            .map(
                incoming ->
                    session
                        .context()
                        .writer()
                        .readState(session.database(), incoming.key())
                        .thenCompose(
                            stored ->
                                receiveState(
                                    session.exportState(stored),
                                    incoming,
                                    batch.resolution(),
                                    holds)))
            .toList());
  }

  private CompletableFuture<List<String>> receiveState(
      Document stored, Document incoming, Resolution resolution, HoldSet holds) {
    HandoverMerge merge = HandoverMerge.mergeStates(stored, incoming);
    String id = new String(merge.id(), UTF_8);
    boolean isKept = merge.isKeepable() && resolution.keepIds().contains(id);
    boolean purgesHeldLeaf =
        holds.coversDocument(stored)
            && stored.leaves().stream()
                .anyMatch(leaf -> merge.state().findLeaf(leaf.revision()) == null);
    if (purgesHeldLeaf
        || (!merge.unresolvedLeaves().isEmpty() && !isKept && !resolution.dropsOthers())) {
      return completedFuture(List.of(id));
    }
    Document next = isKept ? merge.keepUnresolvedLeaves() : merge.state();
    return session
        .context()
        .writer()
        .storeStates(
            session.database(),
            next.equals(stored) ? List.of() : List.of(session.importState(next)),
            RestoreProtocol.Mode.HANDOVER)
        .thenCompose(
            _ -> Futures.runInSequence(merge.newLeaves(), leaf -> admitLeaf(merge.id(), leaf)))
        .thenApply(_ -> List.of());
  }

  /** A leaf that a purge, an order or a limit refuses is dropped, as a replicator's would be. */
  private CompletableFuture<?> admitLeaf(byte[] id, Leaf leaf) {
    return session
        .context()
        .indexes()
        .edit(
            session.database(),
            new Edit.Replicate(id, leaf.getPath(Integer.MAX_VALUE), leaf.content()))
        .exceptionally(
            failure -> {
              if (!DatabaseException.hasStatus(failure, 400)
                  && !DatabaseException.hasStatus(failure, 413)) {
                DatabaseException.requireStatus(failure, 403);
              }
              return null;
            });
  }
}
