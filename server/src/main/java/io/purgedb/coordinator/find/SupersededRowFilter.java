package io.purgedb.coordinator.find;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.rule.HoldSet;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ErasedSelectorEvaluator;
import io.purgedb.shard.ErasedSelectorEvaluator.ShardCount;
import io.purgedb.shard.FindEvaluator.Match;
import io.purgedb.shard.RuleMatchEvaluator.Probe;
import io.purgedb.shard.ShardQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a query may still return a revision that it read earlier, and that an update has
 * superseded since. It may if the document is readable, no purge has removed that revision, and no
 * erasure order covers its content. Content cannot be tested against an order that has erased its
 * selector, so no revision qualifies once its shard has a new one. An instance serves one query.
 */
public final class SupersededRowFilter {
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /**
   * @param rows those that may be sent now, and whose current state matches
   * @param unmatchedKeys the documents whose current state does not match, so a result may omit
   *     them
   */
  record Selection(List<Match> rows, List<DocumentKey> unmatchedKeys) {}

  private final FanOut fanOut;
  private final DocumentService documents;
  private final MetadataService metadata;
  private final BiFunction<
          DatabaseInfo, List<Probe>, CompletableFuture<? extends Map<DocumentKey, ?>>>
      readRuleMatches;

  /** The counts of erased selectors by shard when the query began to retain rows. */
  private volatile @Nullable CompletableFuture<Map<Integer, Integer>> initialCounts;

  /**
   * @param readRuleMatches returns the keys of the probes that an order affects
   */
  public SupersededRowFilter(
      FanOut fanOut,
      DocumentService documents,
      MetadataService metadata,
      BiFunction<DatabaseInfo, List<Probe>, CompletableFuture<? extends Map<DocumentKey, ?>>>
          readRuleMatches) {
    this.fanOut = fanOut;
    this.documents = documents;
    this.metadata = metadata;
    this.readRuleMatches = readRuleMatches;
  }

  /**
   * Must follow the first read of retained rows, before the response can pause. Only the first call
   * has an effect. A failure is reported when a row is selected.
   */
  public CompletableFuture<Void> recordOrders(DatabaseInfo database, BitSet shards) {
    if (initialCounts != null) {
      return completedFuture(null);
    }
    CompletableFuture<Map<Integer, Integer>> counts = readErasedSelectorCounts(database, shards);
    initialCounts = counts;
    return counts.handle((_, _) -> null);
  }

  private CompletableFuture<Map<Integer, Integer>> readErasedSelectorCounts(
      DatabaseInfo database, BitSet shards) {
    return fanOut
        .run(new ShardQuery<>(database, ErasedSelectorEvaluator.METHOD, shards, _ -> true))
        .thenApply(
            answers ->
                answers.stream()
                    .flatMap(answer -> answer.result().stream())
                    .collect(Collectors.toMap(ShardCount::shardIndex, ShardCount::orderCount)));
  }

  /** Returns the {@code keys} whose shard has erased no selector since {@link #recordOrders}. */
  private CompletableFuture<Set<DocumentKey>> selectTestedKeys(
      DatabaseInfo database, List<DocumentKey> keys) {
    CompletableFuture<Map<Integer, Integer>> recorded = initialCounts;
    if (keys.isEmpty() || recorded == null) {
      return completedFuture(Set.of());
    }
    BitSet shards = new BitSet();
    keys.forEach(key -> shards.set(database.getShard(key).index()));
    return recorded.thenCombine(
        readErasedSelectorCounts(database, shards),
        (before, after) ->
            keys.stream()
                .filter(
                    key -> {
                      int shardIndex = database.getShard(key).index();
                      return Objects.equals(before.get(shardIndex), after.get(shardIndex));
                    })
                .collect(Collectors.toSet()));
  }

  /**
   * Returns whether no purge can have removed a leaf of {@code former}. {@code state} has its
   * history.
   */
  private static boolean isUnpurged(Document state, Document former) {
    return state.covers().isEmpty()
        || former.leaves().stream().map(Leaf::revision).allMatch(state::hasUnpurgedRevision);
  }

  /** Returns the keys of the {@code states} that may be sent now. */
  public CompletableFuture<Set<DocumentKey>> selectKeys(
      DatabaseInfo database, List<Document> states) {
    return selectStates(database, states, state -> state.getWinner() != null, new ArrayList<>());
  }

  /** Selects no row if a shard is unavailable, so the query fails only if it needs one of them. */
  CompletableFuture<Selection> selectRows(
      DatabaseInfo database, List<Match> rows, Predicate<Document> isMatch) {
    List<DocumentKey> unmatchedKeys = new ArrayList<>();
    return selectStates(
            database, rows.stream().map(Match::document).toList(), isMatch, unmatchedKeys)
        .exceptionally(
            failure -> {
              DatabaseException.requireStatus(failure, 503);
              return Set.of();
            })
        .thenApply(
            keys ->
                new Selection(
                    rows.stream().filter(row -> keys.contains(row.document().key())).toList(),
                    unmatchedKeys));
  }

  private CompletableFuture<Set<DocumentKey>> selectStates(
      DatabaseInfo database,
      List<Document> states,
      Predicate<Document> isMatch,
      List<DocumentKey> unmatchedKeys) {
    if (states.isEmpty()) {
      return completedFuture(Set.of());
    }
    List<Document> selected = new ArrayList<>();
    return Futures.runInSequence(
            states.stream().gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT)).toList(),
            window ->
                selectCurrentMatches(database, window, isMatch, unmatchedKeys)
                    .thenAccept(selected::addAll))
        .thenCompose(
            _ ->
                readRuleMatches.apply(
                    database, selected.stream().map(SupersededRowFilter::createProbe).toList()))
        .thenCompose(
            affected ->
                selectTestedKeys(
                    database,
                    selected.stream()
                        .map(Document::key)
                        .filter(key -> !affected.containsKey(key))
                        .toList()));
  }

  private CompletableFuture<List<Document>> selectCurrentMatches(
      DatabaseInfo database,
      List<Document> formerStates,
      Predicate<Document> isMatch,
      List<DocumentKey> unmatchedKeys) {
    return Futures.collectAll(
            formerStates.stream()
                .map(former -> documents.read(database, former.id(), true))
                .toList())
        .thenCompose(
            states ->
                fanOut.offloadTask(
                    () -> {
                      HoldSet holds = metadata.getCurrent().getCurrentState(database).getHolds();
                      List<Document> selected = new ArrayList<>();
                      for (int index = 0; index < formerStates.size(); index++) {
                        Document state = states.get(index);
                        Document former = formerStates.get(index);
                        if (!isMatch.test(holds.omitIfBlocked(state))) {
                          unmatchedKeys.add(former.key());
                        } else if (isUnpurged(state, former)) {
                          selected.add(former);
                        }
                      }
                      return selected;
                    }));
  }

  private static Probe createProbe(Document former) {
    Leaf winner = former.leaves().getFirst();
    return new Probe(
        former.key(),
        new Edit.Replicate(former.id(), List.of(winner.revision()), winner.content()),
        true);
  }
}
