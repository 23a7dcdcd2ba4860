package io.purgedb.coordinator.suppression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.runtime.EventLoop;
import io.purgedb.selector.Selector;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.LateLeafScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Purges the matching leaves that were written before a selector order was saved, and that its scan
 * did not see. A write with an unknown outcome may be on one unreachable copy during the scan, so
 * every copy is searched. The search passes a barrier, which gives the copy the order's fence: it
 * accepts no further such write.
 *
 * <p>A leaf is purged by revision, so the other leaves of its document remain. If it may have
 * replaced a saved leaf, whose body no copy retains, the order fails instead.
 */
public final class LateLeafPurger {
  /**
   * One order's part in a search.
   *
   * @param selector replaces the suppression entry if {@code position} names none; null once it is
   *     purged
   * @param isRestored whether the order is known to have scanned another database
   */
  public record Search(
      String orderId, ScanPosition position, @Nullable Selector selector, boolean isRestored) {
    boolean canTestLeaves() {
      return selector != null || position.entryId() != null;
    }

    boolean precedesRestore(int gapCount) {
      return isRestored || !Objects.equals(position.gapCount(), gapCount);
    }
  }

  /** Stores that an order purges leaves of {@code documentIds}, before it does. */
  @FunctionalInterface
  public interface PurgeRecorder {
    CompletableFuture<?> recordPurges(String orderId, List<String> documentIds);
  }

  private record LateMatch(String orderId, Leaf leaf) {}

  /** {@code scanned} is the state in which one copy held the leaves of {@code edit}. */
  private record LatePurge(Document scanned, Edit.Purge edit) {}

  private record PurgePlan(List<LatePurge> purges, Map<String, List<String>> idsByOrderId) {}

  private static final String RESTORE_ERROR =
      "The database was restored before the order was erased, and has a matching document. Check it with `dry_run`, and submit the order again.";
  private static final String UNTESTED_RESTORE_ERROR =
      "The database was restored before the order was erased, and may have a matching document. Submit the order again.";
  private static final String UNDECIDED_ERROR =
      "A write from before the order may match the selector. Check it with `dry_run`, and submit the order again.";

  private static final String REPLACEMENT_ERROR =
      "An unacknowledged update from before the order has made a saved document match. Check it with `dry_run`, and submit the order again.";

  private final QueryService queries;
  private final DatabaseInfo database;
  private final SuppressionRecords records;
  private final List<Search> searches;
  private final List<Search> searchesWithoutSelector;
  private final PurgeRecorder recorder;
  private final Map<String, String> errorsByOrderId = new ConcurrentHashMap<>();

  public LateLeafPurger(
      EventLoop loop,
      QueryService queries,
      DatabaseInfo database,
      List<Search> searches,
      PurgeRecorder recorder) {
    this.queries = queries;
    this.database = database;
    this.searches = searches.stream().filter(Search::canTestLeaves).toList();
    searchesWithoutSelector = searches.stream().filter(search -> !search.canTestLeaves()).toList();
    this.recorder = recorder;
    records = new SuppressionRecords(loop, queries.getDocumentService(), database);
  }

  /**
   * Searches the copies that are not on {@code lostNodeIds}. After a restore, a match may be a
   * saved write that the order never covered, and is not purged.
   *
   * @return the errors of the orders that must fail, by order id
   */
  public CompletableFuture<Map<String, String>> purgeLeaves(Set<Integer> lostNodeIds) {
    return HistoryGap.readGaps(records)
        .thenCompose(gaps -> scanAllCopies(lostNodeIds, gaps.size()))
        .thenCompose(_ -> failSearchesWithoutSelector())
        .thenApply(_ -> errorsByOrderId);
  }

  /** A restored database may have a match that nothing can test. A deletion leaves none. */
  private CompletableFuture<Void> failSearchesWithoutSelector() {
    if (searchesWithoutSelector.isEmpty()) {
      return completedFuture(null);
    }
    return HistoryGap.followsDeletion(records.loop(), records.documents(), database)
        .thenAccept(
            followsDeletion -> {
              if (!followsDeletion) {
                searchesWithoutSelector.forEach(
                    search -> errorsByOrderId.put(search.orderId, UNTESTED_RESTORE_ERROR));
              }
            });
  }

  private CompletableFuture<Void> scanAllCopies(Set<Integer> lostNodeIds, int gapCount) {
    // A token from before a restore says nothing about the restored leaves.
    List<ChangeToken> tokens =
        searches.stream()
            .map(search -> search.precedesRestore(gapCount) ? "0" : search.position.since())
            .distinct()
            .map(this::parseToken)
            .toList();
    CompletableFuture<?>[] scans =
        new CompletableFuture<?>[tokens.isEmpty() ? 0 : database.placement().getFirst().size()];
    Arrays.setAll(scans, copyIndex -> scanCopies(copyIndex, tokens, lostNodeIds));
    return CompletableFuture.allOf(scans);
  }

  /** The token of a database that a restore has replaced is invalid. */
  private ChangeToken parseToken(String text) {
    try {
      return ChangeToken.parse(database, text);
    } catch (DatabaseException invalidToken) {
      return ChangeToken.createInitial(database);
    }
  }

  private CompletableFuture<Void> scanCopies(
      int copyIndex, List<ChangeToken> tokens, Set<Integer> lostNodeIds) {
    long[] sequences = new long[database.getShardCount()];
    Arrays.setAll(
        sequences,
        shard ->
            tokens.stream()
                .mapToLong(token -> token.getPosition(shard).getSequence(copyIndex))
                .min()
                .orElse(0));
    BitSet shards = new BitSet();
    for (int shard = 0; shard < sequences.length; shard++) {
      shards.set(shard, !lostNodeIds.contains(database.placement().get(shard).get(copyIndex)));
    }
    int fenceNumber =
        searches.stream().mapToInt(search -> search.position.resolveFenceNumber()).max().orElse(0);
    return readPages(new LateLeafScan.Parameters(copyIndex, fenceNumber, sequences), shards);
  }

  private CompletableFuture<Void> readPages(LateLeafScan.Parameters parameters, BitSet shards) {
    if (shards.isEmpty()) {
      return completedFuture(null);
    }
    return queries
        .readLateLeaves(database, shards, parameters)
        .thenCompose(
            pages -> {
              long[] sequences = parameters.startSequences().clone();
              BitSet unfinishedShards = new BitSet();
              for (LateLeafScan.Page page : pages) {
                sequences[page.shard()] = page.lastSequence();
                unfinishedShards.set(page.shard(), !page.isComplete());
              }
              return purgeMatches(
                      pages.stream().flatMap(page -> page.documents().stream()).toList())
                  .thenCompose(
                      _ ->
                          readPages(
                              new LateLeafScan.Parameters(
                                  parameters.copyIndex(), parameters.fenceNumber(), sequences),
                              unfinishedShards));
            });
  }

  CompletableFuture<?> purgeMatches(List<Document> documents) {
    List<Document> candidates =
        documents.stream().filter(each -> IncomingRevision.isSelectable(each.id())).toList();
    if (candidates.isEmpty()) {
      return completedFuture(null);
    }
    return new EntryMatcher(records)
        .findMatches(IncomingRevision.listLeaves(candidates))
        .thenCompose(
            matches ->
                HistoryGap.readGaps(records)
                    .thenCompose(
                        gaps ->
                            records.offloadTask(
                                () -> planPurges(candidates, matches.iterator(), gaps.size()))))
        .thenCompose(
            plan ->
                records.mapConcurrently(plan.purges, this::requireSavedLeaves).thenApply(_ -> plan))
        .thenCompose(
            plan ->
                records
                    .mapConcurrently(
                        plan.idsByOrderId.entrySet(),
                        entry -> recorder.recordPurges(entry.getKey(), entry.getValue()))
                    .thenCompose(
                        _ ->
                            records.mapConcurrently(
                                plan.purges,
                                purge -> records.documents().edit(database, purge.edit))));
  }

  /**
   * Fails with status 503 unless a quorum has the scanned leaves with their fence numbers. Until it
   * does, a client can save the same revision as a new write.
   */
  private CompletableFuture<Void> requireSavedLeaves(LatePurge purge) {
    return records
        .documents()
        .read(database, purge.edit.id(), false)
        .thenAccept(
            saved -> {
              for (Revision revision : purge.edit.revisions()) {
                Leaf savedLeaf = saved.findLeaf(revision);
                Leaf scannedLeaf = Objects.requireNonNull(purge.scanned.findLeaf(revision));
                if (savedLeaf == null
                    || savedLeaf.fences().getLatestNumber()
                        > scannedLeaf.fences().getLatestNumber()) {
                  throw DatabaseException.createUnavailable("The copies disagree on a late leaf.");
                }
              }
            });
  }

  private PurgePlan planPurges(
      List<Document> documents, Iterator<List<EntryMatcher.Match>> matchesByLeaf, int gapCount) {
    PurgePlan plan = new PurgePlan(new ArrayList<>(), new TreeMap<>());
    for (Document document : documents) {
      List<LateMatch> matches = new ArrayList<>();
      for (Leaf leaf : document.leaves()) {
        List<String> entryIds =
            matchesByLeaf.next().stream().map(match -> match.entryId().formatHash()).toList();
        for (Search search : searches) {
          if (leaf.fences().getLatestNumber() >= search.position.resolveFenceNumber()
              || !matchesLeaf(search, document, leaf, entryIds)) {
            continue;
          }
          if (search.precedesRestore(gapCount)) {
            errorsByOrderId.put(search.orderId, RESTORE_ERROR);
          } else {
            matches.add(new LateMatch(search.orderId, leaf));
          }
        }
      }
      List<Leaf> retained = new ArrayList<>(document.leaves());
      matches.forEach(match -> retained.remove(match.leaf));
      Set<Revision> revisions = new LinkedHashSet<>();
      for (LateMatch match : matches) {
        if (mayReplaceSavedLeaf(document, match.leaf, retained)) {
          errorsByOrderId.put(match.orderId, REPLACEMENT_ERROR);
        } else {
          revisions.add(match.leaf.revision());
          plan.idsByOrderId
              .computeIfAbsent(match.orderId, _ -> new ArrayList<>())
              .add(new String(document.id(), UTF_8));
        }
      }
      if (!revisions.isEmpty()) {
        plan.purges.add(
            new LatePurge(document, new Edit.Purge(document.id(), List.copyOf(revisions))));
      }
    }
    return plan;
  }

  /** The first edit of a document replaces nothing, even if it brings a history. */
  private static boolean mayReplaceSavedLeaf(Document document, Leaf leaf, List<Leaf> retained) {
    return document.version() > 1
        && leaf.getAncestorCount() > 0
        && retained.stream().noneMatch(other -> other.contains(leaf.getAncestor(1)));
  }

  /** Returns false, and fails the order, if its selector cannot decide. */
  private boolean matchesLeaf(
      Search search, Document document, Leaf leaf, List<String> matchedEntryIds) {
    Selector selector = search.selector;
    if (selector == null) {
      return matchedEntryIds.contains(search.position.entryId());
    }
    try {
      boolean isMatch = selector.matches(document, leaf);
      // The conflicts of a saved leaf may have changed since the order's scan.
      if (!isMatch || !selector.getMemberNames().contains("_conflicts")) {
        return isMatch;
      }
    } catch (DatabaseException failure) {
      DatabaseException.requireStatus(failure, 400);
    }
    errorsByOrderId.put(search.orderId, UNDECIDED_ERROR);
    return false;
  }
}
