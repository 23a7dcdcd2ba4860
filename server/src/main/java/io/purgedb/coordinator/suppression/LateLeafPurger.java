package io.purgedb.coordinator.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.runtime.EventLoop;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Purges the matching leaves that were written before a selector order was saved, and that its scan
 * did not see. A write with an unknown outcome may be on one unreachable copy during the scan, so
 * every copy is searched. The search passes a barrier, which gives the copy the order's fence: it
 * accepts no further such write.
 *
 * <p>A leaf is purged by revision, so the other leaves of its document remain.
 */
public final class LateLeafPurger {
  public static final String ERROR =
      "The database was restored before the order was erased, and has a matching document. Check it with `dry_run`, and submit the order again.";

  private final QueryService queries;
  private final DatabaseInfo database;
  private final SuppressionRecords records;
  private final List<ScanPosition> positions;
  private final Map<String, List<ScanPosition>> positionsByEntryId;
  private final Set<ScanPosition> failedPositions = ConcurrentHashMap.newKeySet();

  public LateLeafPurger(
      EventLoop loop, QueryService queries, DatabaseInfo database, List<ScanPosition> positions) {
    this.queries = queries;
    this.database = database;
    this.positions = positions;
    records = new SuppressionRecords(loop, queries.getDocumentService(), database);
    positionsByEntryId = positions.stream().collect(Collectors.groupingBy(ScanPosition::entryId));
  }

  /**
   * Searches the copies that are not on {@code lostNodeIds}. A restored database starts without a
   * fence, so a match of an order from before the restore may be a later write, and is not purged.
   *
   * @return the positions with such a match
   */
  public CompletableFuture<Set<ScanPosition>> purgeLeaves(Set<Integer> lostNodeIds) {
    return HistoryGap.readGaps(records)
        .thenCompose(gaps -> scanAllCopies(lostNodeIds, gaps.size()));
  }

  private CompletableFuture<Set<ScanPosition>> scanAllCopies(
      Set<Integer> lostNodeIds, int gapCount) {
    // A token from before a restore says nothing about the restored leaves.
    List<ChangeToken> tokens =
        positions.stream()
            .map(position -> Objects.equals(position.gapCount(), gapCount) ? position.since() : "0")
            .distinct()
            .map(this::parseToken)
            .toList();
    CompletableFuture<?>[] scans =
        new CompletableFuture<?>[tokens.isEmpty() ? 0 : database.placement().getFirst().size()];
    Arrays.setAll(scans, copyIndex -> scanCopies(copyIndex, tokens, lostNodeIds));
    return CompletableFuture.allOf(scans).thenApply(_ -> failedPositions);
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
    int fenceNumber = positions.stream().mapToInt(ScanPosition::resolveFenceNumber).max().orElse(0);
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

  private CompletableFuture<?> purgeMatches(List<Document> documents) {
    List<Document> candidates =
        documents.stream().filter(each -> IncomingRevision.isSelectable(each.id())).toList();
    if (candidates.isEmpty()) {
      return completedFuture(null);
    }
    return new EntryMatcher(records)
        .findMatches(
            candidates.stream()
                .flatMap(
                    each -> each.leaves().stream().map(leaf -> new IncomingRevision(each, leaf)))
                .toList())
        .thenCombine(
            HistoryGap.readGaps(records),
            (matches, gaps) -> planPurges(candidates, matches.iterator(), gaps.size()))
        .thenCompose(
            purges ->
                records.mapConcurrently(
                    purges, purge -> records.documents().edit(database, purge)));
  }

  private List<Edit> planPurges(
      List<Document> documents, Iterator<List<EntryMatcher.Match>> matchesByLeaf, int gapCount) {
    List<Edit> purges = new ArrayList<>();
    for (Document document : documents) {
      Set<Revision> revisions = new LinkedHashSet<>();
      for (Leaf leaf : document.leaves()) {
        for (ScanPosition position : findLaterPositions(leaf, matchesByLeaf.next())) {
          if (Objects.equals(position.gapCount(), gapCount)) {
            revisions.add(leaf.revision());
          } else {
            failedPositions.add(position);
          }
        }
      }
      if (!revisions.isEmpty()) {
        purges.add(new Edit.Purge(document.id(), List.copyOf(revisions)));
      }
    }
    return purges;
  }

  /**
   * Returns the positions of the orders of {@code matches} that followed the write of {@code leaf}.
   */
  private List<ScanPosition> findLaterPositions(Leaf leaf, List<EntryMatcher.Match> matches) {
    return matches.stream()
        .flatMap(
            match ->
                positionsByEntryId.getOrDefault(match.entryId().formatHash(), List.of()).stream())
        .filter(position -> leaf.fences().getLatestNumber() < position.resolveFenceNumber())
        .toList();
  }
}
