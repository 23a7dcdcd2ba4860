package io.purgedb.coordinator.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.ConflictScan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds matching branches that appeared after the scans of selector orders. A write with an unknown
 * outcome may be on one unreachable copy during the scan, or still in flight, and its coordinator
 * may be gone. So every copy is searched once the orders owe nothing else.
 *
 * <p>Such a branch cannot be told from a conflict of two writes that were saved after the order. It
 * is therefore not purged, and the order fails instead of becoming erased.
 */
public final class LateBranchSearch {
  /** The entry of an order, and a change token at or before the end of its scan. */
  public record ScanPosition(String entryId, String since) {}

  public static final String ERROR =
      "A matching conflict appeared after the scan, possibly from an unacknowledged write before the order. Check it with `dry_run`, and submit the order again.";

  private final QueryService queries;
  private final DatabaseInfo database;
  private final EntryMatcher matcher;
  private final Set<String> matchedEntryIds = ConcurrentHashMap.newKeySet();

  public LateBranchSearch(EventLoop loop, QueryService queries, DatabaseInfo database) {
    this.queries = queries;
    this.database = database;
    matcher =
        new EntryMatcher(new SuppressionRecords(loop, queries.getDocumentService(), database));
  }

  /**
   * Returns the ids of the entries with a late branch. Copies on {@code lostNodeIds} are skipped.
   */
  public CompletableFuture<Set<String>> findEntryIds(
      List<ScanPosition> positions, Set<Integer> lostNodeIds) {
    List<ChangeToken> tokens =
        positions.stream().map(ScanPosition::since).distinct().map(this::parseToken).toList();
    CompletableFuture<?>[] scans =
        new CompletableFuture<?>[tokens.isEmpty() ? 0 : database.placement().getFirst().size()];
    Arrays.setAll(scans, copyIndex -> scanCopies(copyIndex, tokens, lostNodeIds));
    return CompletableFuture.allOf(scans).thenApply(_ -> matchedEntryIds);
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
    return readPages(new ConflictScan.Parameters(copyIndex, sequences), shards);
  }

  private CompletableFuture<Void> readPages(ConflictScan.Parameters parameters, BitSet shards) {
    if (shards.isEmpty()) {
      return completedFuture(null);
    }
    return queries
        .readConflicts(database, shards, parameters)
        .thenCompose(
            pages -> {
              long[] sequences = parameters.startSequences().clone();
              BitSet unfinishedShards = new BitSet();
              for (ConflictScan.Page page : pages) {
                sequences[page.shard()] = page.lastSequence();
                unfinishedShards.set(page.shard(), !page.isComplete());
              }
              return testDocuments(
                      pages.stream().flatMap(page -> page.documents().stream()).toList())
                  .thenCompose(
                      _ ->
                          readPages(
                              new ConflictScan.Parameters(parameters.copyIndex(), sequences),
                              unfinishedShards));
            });
  }

  private CompletableFuture<?> testDocuments(List<Document> documents) {
    return matcher
        .records()
        .mapConcurrently(
            documents.stream().filter(each -> IncomingRevision.isSelectable(each.id())).toList(),
            this::testLeaves);
  }

  /** As in {@link SuppressionGuard}, matching siblings without any other leaf are new writes. */
  private CompletableFuture<Boolean> testLeaves(Document document) {
    boolean areSiblings =
        document.leaves().stream()
                .map(leaf -> leaf.getPath(2).stream().skip(1).toList())
                .distinct()
                .count()
            == 1;
    return matcher
        .findMatches(
            document.leaves().stream().map(leaf -> new IncomingRevision(document, leaf)).toList())
        .thenApply(
            matchesByLeaf ->
                matchedEntryIds.addAll(
                    matchesByLeaf.stream()
                        .flatMap(List::stream)
                        .distinct()
                        .filter(
                            match ->
                                !areSiblings
                                    || !matchesByLeaf.stream()
                                        .allMatch(each -> each.contains(match)))
                        .map(match -> match.entryId().formatHash())
                        .toList()));
  }
}
