package io.purgedb.coordinator.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.range.DocumentFetcher;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Revision;
import io.purgedb.shard.BlockedIdsEvaluator;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.DocumentLoader;
import io.purgedb.shard.ShardPosition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the changes, the purges and the blocking holds of a range of shards as one sequence of
 * {@link Event}s. It adds no state to that of the {@link PurgeFeed}, and needs feature level 7.
 */
public record EventFeed(PurgeFeed purges, QueryService queries) {
  /**
   * One response.
   *
   * @param hasRelease whether a hold was released, so that a blocked document may be readable
   * @param getEnd may be called once {@code reader} is finished
   */
  public record Batch(EventReader reader, boolean hasRelease, Supplier<End> getEnd) {}

  /** The position after a batch. */
  public record End(EventCursor cursor, boolean hasMore) {}

  /** A document of the consumer. {@code revision} is null if it has only the id. */
  public record Entry(byte[] id, @Nullable Revision revision) {}

  /** The events of the entries that differ, and the ids that belong to another range. */
  public record Comparison(EventReader reader, List<byte[]> skippedIds) {}

  /** Registers a consumer without documents, and returns the first cursor of each range. */
  public CompletableFuture<List<EventCursor>> registerConsumer(
      DatabaseInfo database, String name, int rangeCount) {
    checkLevel();
    HoldProgress holds = HoldProgress.createCurrent(database);
    return purges
        .registerConsumer(database, name)
        .thenApply(
            first ->
                IntStream.range(0, rangeCount)
                    .mapToObj(index -> new ShardRange(index, rangeCount))
                    .map(range -> createFirstCursor(database, range, first, holds))
                    .toList());
  }

  /**
   * Returns the cursor with which the range of {@code lost} continues after a comparison of all its
   * documents. It keeps the position in the changes, unless the database was replaced.
   */
  public CompletableFuture<EventCursor> reseedRange(
      DatabaseInfo database, String name, EventCursor lost) {
    checkLevel();
    return purges
        .restartRange(database, name, lost.purges(), lost.range())
        .thenApply(
            first ->
                lost.history().equals(identifyHistory(database))
                    ? new EventCursor(
                        lost.range(), lost.history(), first, lost.changes(), lost.holds())
                    : createFirstCursor(database, lost.range(), first, HoldProgress.UNKNOWN));
  }

  private EventCursor createFirstCursor(
      DatabaseInfo database, ShardRange range, String purgeCursor, HoldProgress holds) {
    return new EventCursor(
        range,
        identifyHistory(database),
        purgeCursor,
        Collections.nCopies(range.listShards(database).cardinality(), ShardPosition.INITIAL),
        holds);
  }

  /** Opens a batch with about {@code limit} each of purges, blocked ids and changes at most. */
  public CompletableFuture<Batch> openBatch(
      DatabaseInfo database, String name, EventCursor start, int limit) {
    checkCursor(database, start);
    BitSet shards = start.range().listShards(database);
    HoldProgress holds = start.holds().applyHolds(database, shards);
    EventReader reader = new EventReader(queries, database);
    return purges
        .readBatch(database, name, start.purges(), limit, start.range())
        .thenCompose(
            purged -> {
              purged.ids().forEach(id -> reader.addId(id.getBytes(UTF_8)));
              return listBlockedIds(database, holds, limit, reader)
                  .thenApply(next -> addChanges(database, start, limit, reader, purged, next));
            });
  }

  private Batch addChanges(
      DatabaseInfo database,
      EventCursor start,
      int limit,
      EventReader reader,
      PurgeFeed.Batch purged,
      HoldProgress holds) {
    BitSet shards = start.range().listShards(database);
    ChangeToken token = ChangeToken.createInitial(database);
    shards.stream()
        .forEach(
            shard -> token.setPosition(shard, start.changes().get(shard - shards.nextSetBit(0))));
    ChangeFeed changes = reader.addChanges(token, shards, limit);
    return new Batch(
        reader,
        holds.unblockedVersion() != start.holds().unblockedVersion(),
        () ->
            new End(
                new EventCursor(
                    start.range(),
                    start.history(),
                    purged.cursor(),
                    shards.stream().mapToObj(token::getPosition).toList(),
                    holds),
                purged.hasMore() || holds.holdsVersion() < 0 || changes.getPendingCount() > 0));
  }

  private CompletableFuture<HoldProgress> listBlockedIds(
      DatabaseInfo database, HoldProgress holds, int limit, EventReader reader) {
    if (holds.positions().isEmpty()) {
      return completedFuture(holds);
    }
    return queries
        .listBlockedIds(
            database,
            new BlockedIdsEvaluator.Parameters(
                holds.listHoldNames(database),
                holds.positions(),
                Math.ceilDiv(limit, holds.positions().size())))
        .thenApply(
            pages -> {
              pages.forEach(page -> page.ids().forEach(reader::addBlockedId));
              return holds.advanceTo(
                  pages.stream()
                      .map(BlockedIdsEvaluator.Page::next)
                      .filter(Objects::nonNull)
                      .toList());
            });
  }

  /**
   * Compares {@code entries} with the database. It takes the latest holds, because an earlier batch
   * may have reported a release that this node lacks.
   */
  public CompletableFuture<Comparison> openComparison(
      DatabaseInfo database, String name, EventCursor cursor, List<Entry> entries) {
    checkCursor(database, cursor);
    BitSet shards = cursor.range().listShards(database);
    List<byte[]> skippedIds = new ArrayList<>();
    List<Entry> ownEntries = new ArrayList<>();
    for (Entry entry : entries) {
      if (shards.get(database.getShard(database.computeKey(entry.id)).index())) {
        ownEntries.add(entry);
      } else {
        skippedIds.add(entry.id);
      }
    }
    return queries
        .getMetadata()
        .readLatest()
        .thenCompose(
            state -> {
              DatabaseInfo latest = state.getCurrentState(database);
              EventReader reader = new EventReader(queries, latest);
              return purges
                  .resolveCursor(latest, name, cursor.purges())
                  .thenCompose(
                      _ -> addDifferences(queries.openFetcher(latest, false), ownEntries, reader))
                  .thenApply(_ -> new Comparison(reader, skippedIds));
            });
  }

  /** Transfers no body. A blocked document is absent here, and so differs. */
  private static CompletableFuture<Void> addDifferences(
      DocumentFetcher fetcher, List<Entry> entries, EventReader reader) {
    if (entries.isEmpty()) {
      return completedFuture(null);
    }
    return fetcher
        .fetchPrefix(entries.stream().map(Entry::id))
        .thenCompose(
            documents -> {
              for (int index = 0; index < documents.size(); index++) {
                Document document = documents.get(index);
                if (!DocumentLoader.hasLiveWinner(document)
                    || !document
                        .leaves()
                        .getFirst()
                        .revision()
                        .equals(entries.get(index).revision)) {
                  reader.addId(entries.get(index).id);
                }
              }
              return addDifferences(
                  fetcher, entries.subList(documents.size(), entries.size()), reader);
            });
  }

  private void checkCursor(DatabaseInfo database, EventCursor cursor) {
    checkLevel();
    if (!cursor.history().equals(identifyHistory(database))) {
      throw PurgeFeed.createGoneError("The cursor belongs to another or a replaced database.");
    }
  }

  private void checkLevel() {
    if (!getState().hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      throw DatabaseException.createBadRequest("The event feed needs feature level 7.");
    }
  }

  private String identifyHistory(DatabaseInfo database) {
    return EventCursor.identifyHistory(database, getState().clusterId());
  }

  private ClusterMetadata getState() {
    return queries.getMetadata().getCurrent();
  }
}
