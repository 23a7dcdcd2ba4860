package io.purgedb.coordinator.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.rule.HoldSet;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.DocumentLoader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events of one response in parts of bounded size: the current states of some ids, and
 * then some changes. Each part follows a new barrier, so a later event of an id is never older. A
 * caller has at most one read pending.
 */
public final class EventReader {
  private static final int MAX_KEY_COUNT = 2048;

  private final QueryService queries;
  private final DatabaseInfo database;
  private final Deque<byte[]> remainingIds = new ArrayDeque<>();
  private List<Event> pendingEvents = new ArrayList<>();
  private @Nullable ChangeFeed changes;

  /** The ids of {@link #keyChanges} that had no row yet. */
  private final Map<DocumentKey, byte[]> missingIds = new LinkedHashMap<>();

  private @Nullable ChangeFeed keyChanges;

  EventReader(QueryService queries, DatabaseInfo database) {
    this.queries = queries;
    this.database = database;
  }

  void addBlockedId(byte[] id) {
    pendingEvents.add(new Event(Event.Type.BLOCK, id, null));
  }

  void addId(byte[] id) {
    if (!Document.isDesignId(id)) {
      remainingIds.add(id);
    }
  }

  /** Returns the pass, which advances {@code token}. */
  ChangeFeed addChanges(ChangeToken token, BitSet shards, int limit) {
    ChangeFeed feed = openFeed(null, token, shards, limit);
    changes = feed;
    return feed;
  }

  /** The holds are tested here, and need the bodies of all leaves. */
  private ChangeFeed openFeed(
      @Nullable List<DocumentKey> keys, ChangeToken token, BitSet shards, long limit) {
    ChangeFeed.Options options =
        new ChangeFeed.Options(
            "0", limit, Integer.MAX_VALUE, true, new ChangeFilter(keys, null, true));
    return queries.openShardChanges(database, options, token, shards).includeBlockedDocuments();
  }

  public boolean isFinished() {
    return pendingEvents.isEmpty()
        && remainingIds.isEmpty()
        && keyChanges == null
        && (changes == null || changes.isFinished());
  }

  /** Returns the next events. There may be none although the reader is not finished. */
  public CompletableFuture<List<Event>> readEvents() {
    if (!pendingEvents.isEmpty()) {
      List<Event> events = pendingEvents;
      pendingEvents = List.of();
      return completedFuture(events);
    }
    if (keyChanges != null || !remainingIds.isEmpty()) {
      return readStates(keyChanges != null ? keyChanges : openKeyChanges());
    }
    return changes == null
        ? completedFuture(List.of())
        : changes.readBatch().thenApply(this::convertRows);
  }

  private ChangeFeed openKeyChanges() {
    while (missingIds.size() < MAX_KEY_COUNT && !remainingIds.isEmpty()) {
      byte[] id = remainingIds.remove();
      missingIds.put(database.computeKey(id), id);
    }
    ChangeFilter filter = ChangeFilter.createForKeys(List.copyOf(missingIds.keySet()));
    return openFeed(
        filter.keys(),
        ChangeToken.createInitial(database),
        filter.getShards(database),
        Long.MAX_VALUE);
  }

  private CompletableFuture<List<Event>> readStates(ChangeFeed feed) {
    keyChanges = feed;
    return feed.readBatch()
        .thenApply(
            rows -> {
              rows.forEach(row -> missingIds.remove(row.document().key()));
              List<Event> events = convertRows(rows);
              if (feed.isFinished()) {
                missingIds
                    .values()
                    .forEach(id -> events.add(new Event(Event.Type.REMOVE, id, null)));
                missingIds.clear();
                keyChanges = null;
              }
              return events;
            });
  }

  /** Applies the holds that the cursor will name, and those that were saved since. */
  private List<Event> convertRows(List<ChangeFeed.Row> rows) {
    HoldSet latestHolds = queries.getMetadata().getCurrent().getCurrentState(database).getHolds();
    HoldSet holds = database.getHolds();
    List<Event> events = new ArrayList<>(rows.size());
    for (ChangeFeed.Row row : rows) {
      Document document = row.document();
      if (Document.isDesignId(document.id())) {
        continue;
      }
      if (!holds.findBlockingHoldNames(document).isEmpty()
          || (latestHolds.getVersion() != holds.getVersion()
              && !latestHolds.findBlockingHoldNames(document).isEmpty())) {
        events.add(new Event(Event.Type.BLOCK, document.id(), null));
      } else if (DocumentLoader.hasLiveWinner(document)) {
        events.add(new Event(Event.Type.PUT, document.id(), document));
      } else {
        events.add(new Event(Event.Type.REMOVE, document.id(), null));
      }
    }
    return events;
  }
}
