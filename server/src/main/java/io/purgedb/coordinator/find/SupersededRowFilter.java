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
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.rule.HoldSet;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.FindEvaluator.Match;
import io.purgedb.shard.RuleMatchEvaluator.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Decides whether a query may still return a revision that it read earlier, and that an update has
 * superseded since. It may if the document is readable, no purge has removed that revision, and no
 * erasure order covers its content.
 *
 * @param readRuleMatches returns the keys of the probes that an order affects
 */
public record SupersededRowFilter(
    FanOut fanOut,
    DocumentService documents,
    MetadataService metadata,
    BiFunction<DatabaseInfo, List<Probe>, CompletableFuture<? extends Map<DocumentKey, ?>>>
        readRuleMatches) {
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /**
   * @param rows those that may be sent now, and whose current state matches
   * @param unmatchedKeys the documents whose current state does not match, so a result may omit
   *     them
   */
  record Selection(List<Match> rows, List<DocumentKey> unmatchedKeys) {}

  /** Returns whether no purge can have removed {@code revision}. {@code state} has its history. */
  public static boolean isUnpurged(Document state, Revision revision) {
    return state.covers().isEmpty() || state.findDescendant(revision) != null;
  }

  /** Selects no row below feature level 6, where no shard tests content against its orders. */
  CompletableFuture<Selection> selectRows(
      DatabaseInfo database, List<Match> rows, Predicate<Document> isMatch) {
    if (rows.isEmpty() || !metadata.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      return completedFuture(new Selection(List.of(), List.of()));
    }
    List<Match> selected = new ArrayList<>();
    List<DocumentKey> unmatchedKeys = new ArrayList<>();
    return Futures.runInSequence(
            rows.stream().gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT)).toList(),
            window ->
                selectCurrentMatches(database, window, isMatch)
                    .thenAccept(
                        selection -> {
                          selected.addAll(selection.rows());
                          unmatchedKeys.addAll(selection.unmatchedKeys());
                        }))
        .thenCompose(
            _ ->
                readRuleMatches.apply(
                    database, selected.stream().map(SupersededRowFilter::createProbe).toList()))
        .thenApply(
            affected ->
                selected.stream()
                    .filter(row -> !affected.containsKey(row.document().key()))
                    .toList())
        .exceptionally(
            failure -> {
              // The query fails only if it needs one of these rows.
              DatabaseException.requireStatus(failure, 503);
              return List.of();
            })
        .thenApply(permitted -> new Selection(permitted, unmatchedKeys));
  }

  private CompletableFuture<Selection> selectCurrentMatches(
      DatabaseInfo database, List<Match> rows, Predicate<Document> isMatch) {
    return Futures.collectAll(
            rows.stream().map(row -> documents.read(database, row.document().id(), true)).toList())
        .thenCompose(
            states ->
                fanOut.offloadTask(
                    () -> {
                      HoldSet holds = metadata.getCurrent().getCurrentState(database).getHolds();
                      List<Match> selected = new ArrayList<>();
                      List<DocumentKey> unmatchedKeys = new ArrayList<>();
                      for (int index = 0; index < rows.size(); index++) {
                        Document state = states.get(index);
                        if (!isMatch.test(holds.omitIfBlocked(state))) {
                          unmatchedKeys.add(rows.get(index).document().key());
                        } else if (isUnpurged(
                            state, rows.get(index).document().leaves().getFirst().revision())) {
                          selected.add(rows.get(index));
                        }
                      }
                      return new Selection(selected, unmatchedKeys);
                    }));
  }

  private static Probe createProbe(Match row) {
    Leaf winner = row.document().leaves().getFirst();
    return new Probe(
        row.document().key(),
        new Edit.Replicate(row.document().id(), List.of(winner.revision()), winner.content()),
        true);
  }
}
