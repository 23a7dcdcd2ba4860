package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.migration.LegacyPurges;
import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.RestoreMerge;
import io.purgedb.replication.quorum.RestoreInput;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.replication.quorum.UnresolvedDocument;
import io.purgedb.rule.RuleSet;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Copies covers, rules and erasure records from one database to another with the same hash key.
 * Every step is idempotent. Thread-safe.
 */
final class RegistryTransfer {
  private final StateReader reader;
  private final StateWriter writer;
  private final UserPurgeHandler userPurges;

  RegistryTransfer(StateReader reader, StateWriter writer, UserPurgeHandler userPurges) {
    this.userPurges = userPurges;
    this.reader = reader;
    this.writer = writer;
  }

  UserPurgeHandler getUserPurges() {
    return userPurges;
  }

  /** Copies into a {@code target} without documents, and returns the copied selector rules. */
  CompletableFuture<RuleSet> copyRegistry(
      List<StateReader.Source> sources, StateScan.Scope scope, DatabaseInfo target) {
    return reader
        .scanSources(
            sources,
            scope,
            (_, states) ->
                writer
                    .storeStates(target, LegacyPurges.recordCreations(states))
                    .thenApply(_ -> true))
        .thenCompose(_ -> copyRules(sources, target))
        .thenApply(rules -> new RuleSet(target.hashKey(), rules.listRules()));
  }

  /**
   * Adds the {@link DiscardedHistory} of {@code sources} to {@code target}, if {@code rules} need
   * it.
   */
  CompletableFuture<Boolean> markDiscardedHistory(
      List<StateReader.Source> sources, RuleSet rules, DatabaseInfo target) {
    if (!rules.hasSelector()) {
      return completedFuture(true);
    }
    return reader.scanSources(
        sources,
        StateScan.Scope.ALL,
        (_, states) ->
            markDiscardedLeaves(
                    StateScan.projectStates(states, StateScan.Scope.LEAF_MARKERS), target)
                .thenApply(_ -> true));
  }

  /** Stores the {@link DiscardedHistory#selectMissingLeaves} of {@code entries}. */
  CompletableFuture<?> markDiscardedLeaves(List<Document> entries, DatabaseInfo target) {
    return Futures.collectAll(
            entries.stream()
                .map(
                    entry ->
                        writer
                            .readState(target, entry.key())
                            .thenApply(
                                stored -> DiscardedHistory.selectMissingLeaves(entry, stored)))
                .toList())
        .thenCompose(
            missing ->
                writer.storeStates(target, missing.stream().flatMap(Optional::stream).toList()));
  }

  /**
   * Copies the registry of the frozen database {@code replaced} into {@code staging}, which holds
   * the backup. Without {@code dropsAmbiguous}, it stops and returns false at an ambiguous
   * revision.
   *
   * @param ruleDigest the result of the {@link #copyRegistry} that preceded the documents
   */
  CompletableFuture<Boolean> copyFinalRegistry(
      DatabaseInfo replaced, DatabaseInfo staging, long ruleDigest, boolean dropsAmbiguous) {
    List<StateReader.Source> sources = StateReader.listShards(replaced);
    return visitRules(sources, CompletableFuture::completedFuture)
        .thenCompose(
            scanned -> {
              RuleSet rules = new RuleSet(staging.hashKey(), scanned.listRules());
              return (rules.getRuleDigest() == ruleDigest
                      ? completedFuture(true)
                      : purgeViolations(staging, replaced, scanned))
                  .thenCompose(_ -> markDiscardedHistory(sources, rules, staging));
            })
        .thenCompose(_ -> copyRules(sources, staging))
        .thenCompose(
            _ ->
                reader.scanSources(
                    sources,
                    StateScan.Scope.REGISTRY_AND_HIDDEN,
                    (_, entries) -> storeFinalEntries(replaced, staging, entries, dropsAmbiguous)));
  }

  /** A purge during the restore follows every creation in the backup, so a conflict is decided. */
  private CompletableFuture<Boolean> storeFinalEntries(
      DatabaseInfo replaced, DatabaseInfo staging, List<Document> entries, boolean dropsAmbiguous) {
    List<RestoreInput> inputs =
        entries.stream().map(entry -> new RestoreInput(entry, null, false)).toList();
    RestoreProtocol.Mode mode =
        dropsAmbiguous ? RestoreProtocol.Mode.STORE_ALL : RestoreProtocol.Mode.STORE_UNAMBIGUOUS;
    return endPurgedAccounts(staging, entries)
        .thenCompose(_ -> writer.storeInputs(staging, replaced, inputs, mode))
        .thenApply(
            unresolved ->
                dropsAmbiguous
                    || unresolved.stream()
                        .noneMatch(each -> each.cause() == UnresolvedDocument.Cause.AMBIGUOUS));
  }

  /**
   * Applies the {@link UserPurgeHandler}. Call it after the merge of a backup's documents, and
   * before that of registry entries, so that a repetition still sees the purged leaves.
   */
  CompletableFuture<?> endPurgedAccounts(DatabaseInfo staging, List<Document> states) {
    if (!staging.getPublicName().equals(DatabaseInfo.USER_DATABASE_NAME)) {
      return completedFuture(null);
    }
    return Futures.awaitAll(
        states.stream()
            .map(
                state ->
                    writer
                        .readState(staging, state.key())
                        .thenCompose(stored -> endPurgedAccount(staging, stored, state)))
            .toList());
  }

  private CompletableFuture<List<UnresolvedDocument>> endPurgedAccount(
      DatabaseInfo staging, Document stored, Document incoming) {
    boolean isEntry = incoming.leaves().isEmpty();
    Document user = isEntry ? stored : incoming;
    if (user.leaves().size() < 2) {
      return completedFuture(List.of());
    }
    Document merged = isEntry ? RestoreMerge.mergeStates(stored, incoming).state() : stored;
    Document ended = userPurges.applyPurges(user, merged, staging.revsLimit());
    return writer.storeStates(staging, ended.equals(merged) ? List.of() : List.of(ended));
  }

  private CompletableFuture<?> purgeViolations(
      DatabaseInfo staging, DatabaseInfo replaced, ScannedRules scanned) {
    return Futures.runInSequence(
        StateReader.listShards(staging).stream()
            .collect(
                Collectors.groupingBy(
                    shard ->
                        scanned.listRules(
                            shard.shardIndex()
                                * replaced.getShardCount()
                                / staging.getShardCount()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .entrySet()
            .stream()
            .toList(),
        group ->
            purgeViolations(
                staging, group.getValue(), new RuleSet(staging.hashKey(), group.getKey())));
  }

  private CompletableFuture<Boolean> purgeViolations(
      DatabaseInfo staging, List<StateReader.Source> shards, RuleSet rules) {
    return reader.scanSources(
        shards,
        StateScan.Scope.ALL,
        (_, states) -> {
          List<Document> purged =
              states.stream()
                  .filter(
                      state ->
                          state.leaves().stream()
                              .anyMatch(
                                  leaf -> !rules.findViolatedRules(state.id(), leaf).isEmpty()))
                  .map(state -> RestoreMerge.suppressLeaves(state, _ -> true))
                  .toList();
          return writer.storeStates(staging, purged).thenApply(_ -> true);
        });
  }

  private CompletableFuture<ScannedRules> copyRules(
      List<StateReader.Source> sources, DatabaseInfo target) {
    return visitRules(
            sources,
            batch ->
                batch.rules().isEmpty()
                    ? completedFuture(null)
                    : writer.storeShardRules(target, batch, RestoreProtocol.Mode.STORE_ALL))
        .thenCompose(
            rules ->
                rules.listRules().isEmpty()
                    ? completedFuture(rules)
                    : new RuleGaps(reader, writer).fillGaps(target).thenApply(_ -> rules));
  }

  private CompletableFuture<ScannedRules> visitRules(
      List<StateReader.Source> sources, Function<RuleBatch, CompletableFuture<?>> visitor) {
    ScannedRules rules = new ScannedRules();
    return reader
        .scanSources(
            sources,
            StateScan.Scope.RULES,
            (shardIndex, records) -> {
              RuleBatch batch = rules.selectRules(shardIndex, records);
              return visitor.apply(batch).thenRun(() -> rules.addBatch(batch)).thenApply(_ -> true);
            })
        .thenApply(_ -> rules);
  }
}
