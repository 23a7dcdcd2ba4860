package io.purgedb.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.backup.BackupContext;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.HandoverMerge;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.LeafOutcome;
import io.purgedb.model.RuleId;
import io.purgedb.replication.quorum.HandoverFacts;
import io.purgedb.replication.quorum.RestoreInput;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ShardPosition;
import io.purgedb.transfer.RuleBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Applies the rules and states of a {@link Handover} to a database that serves. */
record HandoverReceiver(LinkSession session) {
  /**
   * The merge of one document.
   *
   * @param stored in the form of this database, whereas {@code merge} has the exported one
   * @param hasDecision whether {@code merge} follows a decision of the operator
   */
  private record Result(
      Document stored,
      Document incoming,
      MergeConstraints constraints,
      HandoverMerge merge,
      boolean hasDecision) {}

  /** A foreign selector would drop documents that no receipt counts, so it runs as a new order. */
  CompletableFuture<List<RuleId>> storePhases(RuleBatch batch) {
    List<Rule> withoutSelectors =
        batch.rules().stream()
            .map(
                rule ->
                    rule.selector() instanceof RuleSelector.Hashed
                        ? new Rule(rule.id(), rule.phase(), new RuleSelector.None())
                            .withDeferredTargets(rule.deferredTargets())
                        : rule)
            .toList();
    List<RuleId> selectorIds =
        batch.rules().stream()
            .filter(rule -> rule.selector() instanceof RuleSelector.Hashed)
            .map(Rule::id)
            .toList();
    BackupContext context = session.context();
    return context
        .writer()
        .storeShardRules(
            session.database(),
            new RuleBatch(batch.shardIndex(), withoutSelectors),
            RestoreProtocol.Mode.HANDOVER)
        .thenCompose(
            _ ->
                context
                    .writer()
                    .readHandoverFacts(
                        session.database(),
                        batch.shardIndex(),
                        List.of(),
                        selectorIds,
                        ShardPosition.INITIAL))
        .thenApply(
            facts -> {
              List<RuleId> missingIds = new ArrayList<>(selectorIds);
              new RuleBatch(batch.shardIndex(), facts.rules())
                  .listSelectorRules()
                  .forEach(rule -> missingIds.remove(rule.id()));
              return missingIds;
            });
  }

  /** Includes the chunks of the unresolved leaves, whose outcome may change before their merge. */
  CompletableFuture<PeerProtocol.MissingChunks> findMissingChunks(
      HandoverProtocol.StateBatch batch) {
    return computeMerges(batch)
        .thenApply(List::getFirst)
        .thenApply(
            result ->
                PeerProtocol.MissingChunks.compareStates(
                    result.stored,
                    result.incoming.withLeaves(
                        new ArrayList<>(result.merge.listStorableLeaves()))));
  }

  /** Returns the cause of each document that remains unresolved, by its id. */
  CompletableFuture<Map<String, String>> mergeStates(HandoverProtocol.StateBatch batch) {
    return computeMerges(batch).thenCompose(this::storeResults);
  }

  private CompletableFuture<Map<String, String>> storeResults(List<Result> results) {
    BackupContext context = session.context();
    Map<String, String> causesById = new TreeMap<>();
    List<RestoreInput> inputs = new ArrayList<>();
    for (Result result : results) {
      LeafOutcome.Unresolved cause = result.merge.findCause();
      if (cause != null) {
        causesById.put(new String(result.merge.id(), UTF_8), AdminJson.formatConstant(cause));
        continue;
      }
      Document next = session.importState(endPurgedAccount(result));
      if (next.computeDigest() != result.stored.computeDigest()) {
        boolean addsCovers = !next.covers().equals(result.stored.covers());
        inputs.add(
            new RestoreInput(
                next,
                addsCovers ? result.stored : null,
                result.constraints.holds().coversDocument(result.stored)));
      }
    }
    return context
        .writer()
        .mergeInputs(session.database(), inputs, RestoreProtocol.Mode.HANDOVER)
        .thenCompose(
            _ ->
                openRecords()
                    .markDecided(
                        results.stream()
                            .filter(
                                result -> result.hasDecision && result.merge.findCause() == null)
                            .map(Result::incoming)
                            .toList()))
        .thenCompose(
            _ ->
                context.defineIndexes(
                    session.database(), results.stream().map(Result::incoming).toList()))
        .thenApply(_ -> causesById);
  }

  /** Neither database's purge of a user's winning leaf may reactivate a password of the other. */
  private Document endPurgedAccount(Result result) {
    DatabaseInfo database = session.database();
    Document next = result.merge.state();
    if (!result.constraints.isUnchanged()
        && database.getPublicName().equals(DatabaseInfo.USER_DATABASE_NAME)) {
      for (Document side : List.of(result.stored, result.incoming)) {
        next =
            result.merge.applyToSurvivors(
                next,
                side,
                (before, after) ->
                    session
                        .context()
                        .getUserPurges()
                        .applyPurges(before, after, database.revsLimit()));
      }
    }
    return next;
  }

  private CompletableFuture<List<Result>> computeMerges(HandoverProtocol.StateBatch batch) {
    BackupContext context = session.context();
    DatabaseInfo database = session.database();
    return Futures.collectAll(
            batch.states().stream()
                .map(state -> context.writer().readState(database, state.key()))
                .toList())
        .thenCompose(
            storedStates ->
                readFacts(batch, storedStates)
                    .thenCombine(
                        context.metadata().readFromQuorum(database),
                        (facts, cluster) ->
                            computeMerges(
                                batch,
                                storedStates,
                                facts,
                                cluster.getDatabase(database.id()).getHolds())))
        .thenCompose(
            results ->
                Futures.collectAll(
                    results.stream()
                        .map(result -> applyDecision(result, batch.resolution()))
                        .toList()));
  }

  /** A decision applies once, because clients may have edited or erased what it kept. */
  private CompletableFuture<Result> applyDecision(Result result, Resolution resolution) {
    if (result.merge.findCause() == null) {
      return completedFuture(result);
    }
    Document stored = session.exportState(result.stored);
    byte[] id = result.merge.id();
    return openRecords()
        .isDecided(result.incoming)
        .thenApply(
            isDecided ->
                new Result(
                    result.stored,
                    result.incoming,
                    result.constraints,
                    isDecided
                        ? new HandoverMerge(stored, id, List.of())
                        : HandoverMerge.mergeStates(
                            stored,
                            result.incoming,
                            result.constraints,
                            resolution.getDecision(new String(id, UTF_8))),
                    !isDecided));
  }

  private StandbyRecords openRecords() {
    return session.openRecords(session.getLink().term());
  }

  private CompletableFuture<HandoverFacts> readFacts(
      HandoverProtocol.StateBatch batch, List<Document> storedStates) {
    int shardIndex = batch.unsentRules().shardIndex();
    List<RuleId> ruleIds =
        Stream.concat(
                batch.unsentRules().rules().stream().map(Rule::id),
                Stream.concat(batch.states().stream(), storedStates.stream())
                    .flatMap(state -> state.covers().orderIds().stream()))
            .distinct()
            .toList();
    return openRecords()
        .readPromotion()
        .thenCompose(
            promotion ->
                session
                    .context()
                    .writer()
                    .readHandoverFacts(
                        session.database(),
                        shardIndex,
                        batch.states(),
                        ruleIds,
                        promotion.heads().get(shardIndex)));
  }

  private List<Result> computeMerges(
      HandoverProtocol.StateBatch batch,
      List<Document> storedStates,
      HandoverFacts facts,
      HoldSet holds) {
    RuleSet rules = new RuleSet(session.database().hashKey(), facts.rules());
    batch.unsentRules().rules().forEach(rules::mergeRule);
    List<Result> results = new ArrayList<>();
    for (Document stored : storedStates) {
      Document incoming = batch.states().get(results.size());
      byte[] id = (stored.leaves().isEmpty() ? incoming : stored).id();
      // A promotion changes the erasure records before the database serves.
      boolean isUnchanged = facts.isUnchanged(stored) && !HiddenIds.isHidden(id);
      MergeConstraints constraints =
          new MergeConstraints(isUnchanged, rules, holds, batch.holdNames());
      HandoverMerge merge =
          HandoverMerge.mergeStates(
              session.exportState(stored),
              incoming,
              constraints,
              new HandoverMerge.Decision(false, false));
      results.add(new Result(stored, incoming, constraints, merge, false));
    }
    return results;
  }
}
