package io.purgedb.coordinator.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ConsumerMirrors;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.feed.FeedProtocol.Page;
import io.purgedb.coordinator.feed.FeedProtocol.Position;
import io.purgedb.coordinator.feed.FeedProtocol.Status;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Method;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the id of every purge that is saved after a consumer's registration, at least once. A
 * request fails with status 404 for an unknown consumer, and with 410 instead of skipping a purge.
 */
public final class PurgeFeed {
  /** Purged ids, and the cursor after them. There may be no id although {@code hasMore} is true. */
  public record Batch(List<String> ids, String cursor, boolean hasMore) {}

  /** The part of a {@link Batch} from one shard. */
  record ShardBatch(List<String> ids, ShardCursor end, boolean hasMore) {}

  /** One message's destination. */
  private record Destination(int nodeId, int workerIndex) {}

  private static final Pattern CONSUMER_NAME = Pattern.compile("[a-z0-9][a-z0-9_-]{0,63}");

  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_SHARD_READ_COUNT = 1000;

  private final List<WorkerParts> workers;
  private final MetadataService metadata;

  /** {@code workers} are some or all of those of this node, in order. */
  public PurgeFeed(List<WorkerParts> workers) {
    this.workers = workers;
    this.metadata = workers.getFirst().metadata();
  }

  /** Reads from the leader, because a change of the consumers does not wait for the leases. */
  public CompletableFuture<List<String>> listConsumers(DatabaseInfo database) {
    return metadata
        .readLatest()
        .thenApply(latest -> Registration.listAll(latest.getCurrentState(database)))
        .thenApply(registrations -> registrations.stream().map(Registration::name).toList());
  }

  /**
   * Returns the first cursor once the checkpoints are durable. Fails with status 412 if {@code
   * name} is in use.
   */
  public CompletableFuture<String> registerConsumer(DatabaseInfo database, String name) {
    if (!CONSUMER_NAME.matcher(name).matches()) {
      throw DatabaseException.createBadRequest("A consumer name must match " + CONSUMER_NAME + ".");
    }
    EventLoop loop = workers.getFirst().loop();
    return CompletableFuture.supplyAsync(
            () -> new Registration(name, loop.getRandom().nextLong()), loop)
        .thenCompose(
            registration ->
                setConsumer(database, registration, true)
                    .thenCompose(
                        next ->
                            new MirrorRecorder(metadata, database)
                                .recordMirror(registration)
                                .thenApply(_ -> next))
                    .thenCompose(
                        next ->
                            createFirstCursor(
                                next.getCurrentState(database), registration, ShardRange.ALL)));
  }

  /**
   * Returns a first cursor for {@code range} in place of {@code lostCursor}. The first range that
   * asks replaces the registration, and the others join the new one until its reseed has ended.
   */
  public CompletableFuture<String> restartRange(
      DatabaseInfo database, String name, String lostCursor, ShardRange range) {
    long lostToken = FeedCursor.parseToken(lostCursor);
    return joinOrRegister(database, name, lostToken, range)
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 412);
              return joinOrRegister(database, name, lostToken, range);
            });
  }

  private CompletableFuture<String> joinOrRegister(
      DatabaseInfo database, String name, long lostToken, ShardRange range) {
    return metadata
        .readLatest()
        .thenCompose(
            latest -> {
              DatabaseInfo current = latest.getCurrentState(database);
              Registration registration = Registration.findByName(current, name);
              if (registration == null) {
                return registerConsumer(current, name);
              }
              // A first cursor skips purges, which is safe only while receipts name the consumer.
              if (registration.token() == lostToken
                  || new MirrorRecorder(metadata, current).isConsistent(registration)) {
                return replaceRegistration(current, registration);
              }
              return createFirstCursor(current, registration, range)
                  .exceptionallyCompose(
                      failure -> {
                        DatabaseException.requireStatus(failure, 410);
                        return replaceRegistration(current, registration);
                      });
            });
  }

  private CompletableFuture<String> replaceRegistration(
      DatabaseInfo database, Registration registration) {
    return removeRegistration(database, registration)
        .thenCompose(_ -> registerConsumer(database, registration.name()));
  }

  private CompletableFuture<?> removeRegistration(
      DatabaseInfo database, Registration registration) {
    return new MirrorRecorder(metadata, database)
        .recordMirror(registration)
        .thenCompose(_ -> setConsumer(database, registration, false));
  }

  /**
   * Removes the consumer's checkpoints, which releases the purge records that they retain. Later
   * receipts name the consumer until it commits under a new registration.
   */
  public CompletableFuture<?> unregisterConsumer(DatabaseInfo database, String name) {
    return readRegistration(database, name)
        .thenCompose(registration -> removeRegistration(database, registration));
  }

  /** Removes any registration, and records that the consumer holds no documents. */
  public CompletableFuture<?> confirmDestruction(DatabaseInfo database, String name) {
    MirrorRecorder mirrors = new MirrorRecorder(metadata, database);
    return metadata
        .readLatest()
        .thenCompose(
            latest -> {
              Registration registration =
                  Registration.findByName(latest.getCurrentState(database), name);
              if (registration == null && !mirrors.hasMirror(name)) {
                throw createUnregisteredError();
              }
              return registration == null
                  ? completedFuture(latest)
                  : setConsumer(database, registration, false);
            })
        .thenCompose(_ -> mirrors.removeMirror(name));
  }

  /** See {@link ConsumerMirrors#listDetachedNames}. */
  public List<String> listDetachedConsumers(DatabaseInfo database) {
    return ConsumerMirrors.listDetachedNames(metadata.getCurrent().getCurrentState(database));
  }

  /** Returns at most {@code limit} ids, or one for each shard if that is more. */
  public CompletableFuture<Batch> readBatch(
      DatabaseInfo database, String name, String cursorText, int limit) {
    return readBatch(database, name, cursorText, limit, ShardRange.ALL);
  }

  /** As the other overload. It neither reads nor advances the shards outside {@code range}. */
  public CompletableFuture<Batch> readBatch(
      DatabaseInfo database, String name, String cursorText, int limit, ShardRange range) {
    BitSet shards = range.listShards(database);
    int maxCount = Math.max(1, limit / Math.max(1, shards.cardinality()));
    return resolveCursor(database, name, cursorText)
        .thenCompose(cursor -> readBatch(database, cursor, maxCount, shards));
  }

  /**
   * Where the copies that issued {@code cursor} have moved or are down, it continues from the
   * committed one.
   */
  private CompletableFuture<Batch> readBatch(
      DatabaseInfo database, FeedCursor cursor, int maxCount, BitSet shards) {
    BatchRead read = new BatchRead(database, cursor, maxCount);
    return read.runRound(shards.stream().boxed().toList(), 0)
        .exceptionallyCompose(
            failure ->
                (DatabaseException.hasStatus(failure, 410)
                            || DatabaseException.hasStatus(failure, 503))
                        && !read.replacements.equals(cursor.shards())
                    ? readBatch(
                        database,
                        new FeedCursor(cursor.registration(), read.replacements),
                        maxCount,
                        shards)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Reads one shard for a consumer, and commits the result if there was no id to deliver. */
  CompletableFuture<?> advanceIdleConsumer(
      DatabaseInfo database, Registration registration, int shard, CommittedCursor committed) {
    return readShard(database, registration, shard, committed.cursor())
        .thenCompose(
            batch -> {
              if (!batch.ids().isEmpty()) {
                return completedFuture(null);
              }
              CommittedCursor next =
                  new CommittedCursor(committed.committedSequences(), batch.end());
              return batch.hasMore()
                  ? advanceIdleConsumer(database, registration, shard, next).thenRun(() -> {})
                  : commitShard(database, registration, shard, next);
            });
  }

  CompletableFuture<ShardBatch> readShard(
      DatabaseInfo database, Registration registration, int shard, ShardCursor cursor) {
    BatchRead read =
        new BatchRead(
            database,
            new FeedCursor(registration, Collections.nCopies(database.getShardCount(), cursor)),
            MAX_SHARD_READ_COUNT);
    return read.runRound(List.of(shard), 0)
        .thenApply(batch -> new ShardBatch(batch.ids(), read.ends.get(shard), batch.hasMore()));
  }

  /** Stores {@code committed} on the copies that answer. Never fails. */
  CompletableFuture<Void> commitShard(
      DatabaseInfo database, Registration registration, int shard, CommittedCursor committed) {
    List<Position> positions = listPositions(shard, committed.cursor(), committed);
    return callCopies(database, registration, FeedProtocol.COMMIT, positions, 0).thenRun(() -> {});
  }

  private static List<Position> listPositions(
      int shard, ShardCursor cursor, @Nullable CommittedCursor committed) {
    return IntStream.range(0, cursor.sequences().size())
        .mapToObj(index -> new Position(shard, index, cursor.sequences().get(index), committed))
        .toList();
  }

  /**
   * Completes once the checkpoint of each shard is durable on a majority of its copies. The first
   * commit of a registration ends a reseed.
   */
  public CompletableFuture<?> commitCheckpoint(
      DatabaseInfo database, String name, String cursorText) {
    return commitCheckpoint(database, name, cursorText, ShardRange.ALL, true);
  }

  /** As the other overload, for the shards of {@code range}. */
  public CompletableFuture<?> commitCheckpoint(
      DatabaseInfo database, String name, String cursorText, ShardRange range, boolean endsReseed) {
    return resolveCursor(database, name, cursorText)
        .thenCompose(
            cursor ->
                (endsReseed
                        ? new MirrorRecorder(metadata, database)
                            .markConsistent(cursor.registration())
                        : completedFuture(null))
                    .thenCompose(_ -> commitCursor(database, cursor, range)));
  }

  static DatabaseException createGoneError(String reason) {
    return new DatabaseException(410, "gone", reason + " Reseed the consumer.");
  }

  /** Starts at the oldest retained records, because a later one may not be saved yet. */
  private CompletableFuture<String> createFirstCursor(
      DatabaseInfo database, Registration registration, ShardRange range) {
    FeedCursor origin =
        new FeedCursor(
            registration,
            database.placement().stream()
                .map(
                    nodeIds ->
                        ShardCursor.createComplete(
                            Collections.nCopies(nodeIds.size(), 0L),
                            Collections.nCopies(nodeIds.size(), 0)))
                .toList());
    return commitCursor(database, origin, range)
        .thenApply(
            pages -> {
              Map<Integer, List<Page>> pagesByShard = new TreeMap<>();
              pages.forEach(
                  (position, page) ->
                      pagesByShard
                          .computeIfAbsent(position.shard(), _ -> new ArrayList<>())
                          .add(page));
              List<ShardCursor> shards = new ArrayList<>(origin.shards());
              pagesByShard.forEach(
                  (shard, shardPages) -> shards.set(shard, createFirstPosition(shardPages)));
              return new FeedCursor(registration, shards);
            })
        .thenCompose(
            first -> storeFirstCursor(database, first, range).handle((_, _) -> first.formatText()));
  }

  /** A move continues from the stored cursor, and the origin precedes any discarded record. */
  private CompletableFuture<?> storeFirstCursor(
      DatabaseInfo database, FeedCursor first, ShardRange range) {
    return first.shards().stream().anyMatch(shard -> Collections.max(shard.sequences()) > 0)
        ? commitCursor(database, first, range)
        : completedFuture(null);
  }

  /** {@code pages} are the answers of one shard's copies to the first commit, by copy index. */
  private static ShardCursor createFirstPosition(List<Page> pages) {
    List<Integer> incarnations = Collections.nCopies(pages.size(), 0);
    for (Page page : pages) {
      incarnations = ShardCursor.mergeIncarnations(incarnations, page);
    }
    return ShardCursor.createComplete(pages.stream().map(Page::sequence).toList(), incarnations);
  }

  private CompletableFuture<Map<Position, Page>> commitCursor(
      DatabaseInfo database, FeedCursor cursor, ShardRange range) {
    List<Position> positions = new ArrayList<>();
    for (int shard : range.listShards(database).stream().toArray()) {
      ShardCursor position = cursor.shards().get(shard);
      boolean isStored = position.requiredCopies() == 0;
      positions.addAll(
          listPositions(
              shard,
              position,
              isStored ? new CommittedCursor(position.sequences(), position) : null));
    }
    return callCopies(database, cursor.registration(), FeedProtocol.COMMIT, positions, 0)
        .thenCompose(
            pages -> {
              pages.keySet().stream()
                  .collect(
                      Collectors.groupingBy(
                          Position::shard,
                          TreeMap::new,
                          Collectors.mapping(
                              position -> Objects.requireNonNull(pages.get(position)).status(),
                              Collectors.toList())))
                  .forEach(PurgeFeed::requireMajority);
              // A copy that was cut off expires a consumer that it could not hear from.
              List<Position> expired =
                  positions.stream()
                      .filter(
                          position ->
                              Objects.requireNonNull(pages.get(position)).status()
                                  == Status.EXPIRED)
                      .toList();
              return callCopies(database, cursor.registration(), FeedProtocol.RENEW, expired, 0)
                  .thenApply(_ -> pages);
            });
  }

  private static void requireMajority(int shard, List<Status> statuses) {
    if (2 * Collections.frequency(statuses, Status.EXPIRED) > statuses.size()) {
      throw createGoneError("The checkpoint of shard " + shard + " expired.");
    }
    if (2 * Collections.frequency(statuses, Status.OK) <= statuses.size()) {
      throw createUnavailableError(shard);
    }
  }

  private static DatabaseException createUnregisteredError() {
    return DatabaseException.createNotFound("The consumer is not registered.");
  }

  private static DatabaseException createUnavailableError(int shard) {
    return DatabaseException.createUnavailable("Too few copies of shard " + shard + " can answer.");
  }

  private CompletableFuture<ClusterMetadata> setConsumer(
      DatabaseInfo database, Registration registration, boolean isRegistered) {
    return metadata.submit(
        new MetadataCommand.SetConsumer(
            database.id(), registration.name(), registration.token(), isRegistered));
  }

  /** Only the latest metadata can refuse a cursor, because the cached registration may be stale. */
  CompletableFuture<FeedCursor> resolveCursor(DatabaseInfo database, String name, String text) {
    Function<Registration, FeedCursor> parseCursor =
        registration -> FeedCursor.parse(database, registration, text);
    Registration cached = Registration.findByName(database, name);
    return cached == null
        ? readRegistration(database, name).thenApply(parseCursor)
        : completedFuture(cached)
            .thenApply(parseCursor)
            .exceptionallyCompose(
                failure -> {
                  DatabaseException.requireStatus(failure, 410);
                  return readRegistration(database, name).thenApply(parseCursor);
                });
  }

  private CompletableFuture<Registration> readRegistration(DatabaseInfo database, String name) {
    return metadata
        .readLatest()
        .thenApply(
            latest -> {
              Registration registration =
                  Registration.findByName(latest.getCurrentState(database), name);
              if (registration == null) {
                throw createUnregisteredError();
              }
              return registration;
            });
  }

  /** Returns a page for each of {@code positions}, in their order. Never fails. */
  private CompletableFuture<Map<Position, Page>> callCopies(
      DatabaseInfo database,
      Registration registration,
      Method<FeedProtocol.Request, FeedProtocol.Response> method,
      List<Position> positions,
      int maxCount) {
    Map<Position, Page> pages = new LinkedHashMap<>();
    Map<Destination, List<Position>> messages = new LinkedHashMap<>();
    for (Position position : positions) {
      pages.put(position, Page.UNAVAILABLE);
      Destination destination =
          new Destination(
              database.placement().get(position.shard()).get(position.copyIndex()),
              new ShardId(database.id(), position.shard()).getWorkerIndex(workers.size()));
      messages.computeIfAbsent(destination, _ -> new ArrayList<>()).add(position);
    }
    long timeoutNanos =
        method.equals(FeedProtocol.READ) ? READ_TIMEOUT_NANOS : COMMIT_TIMEOUT_NANOS;
    List<CompletableFuture<List<Page>>> calls = new ArrayList<>();
    messages.forEach(
        (destination, part) ->
            calls.add(
                workers
                    .get(destination.workerIndex)
                    .call(
                        destination.nodeId,
                        method,
                        new FeedProtocol.Request(database.id(), registration, part, maxCount),
                        timeoutNanos)
                    .thenApply(FeedProtocol.Response::pages)
                    .exceptionally(_ -> Collections.nCopies(part.size(), Page.UNAVAILABLE))));
    return Futures.collectAll(calls)
        .thenApply(
            results -> {
              Iterator<Page> answers = results.stream().flatMap(List::stream).iterator();
              messages
                  .values()
                  .forEach(part -> part.forEach(position -> pages.put(position, answers.next())));
              return pages;
            });
  }

  /** One read. Each round asks the next candidate copy of the shards that have no answer yet. */
  private final class BatchRead {
    private final DatabaseInfo database;
    private final FeedCursor start;
    private final int maxCount;
    private final List<ShardCursor> ends;

    /** The shards of {@code start}, each advanced by the committed cursors that were seen. */
    private final List<ShardCursor> replacements;

    /** For each shard, one bit for each copy index that can never answer this cursor. */
    private final int[] goneCopies;

    private final int[] expiredCounts;

    private final Set<String> ids = new LinkedHashSet<>();
    private boolean hasMore;

    /** A shard with a purge whose id can only be on a copy that did not answer, or -1. */
    private int blockedShard = -1;

    BatchRead(DatabaseInfo database, FeedCursor start, int maxCount) {
      this.database = database;
      this.start = start;
      this.maxCount = maxCount;
      this.ends = new ArrayList<>(start.shards());
      this.replacements = new ArrayList<>(start.shards());
      this.goneCopies = new int[ends.size()];
      this.expiredCounts = new int[ends.size()];
    }

    private CompletableFuture<Batch> runRound(List<Integer> shards, int roundIndex) {
      if (shards.isEmpty()) {
        if (blockedShard >= 0 && !hasMore && ids.isEmpty()) {
          throw createUnavailableError(blockedShard);
        }
        return completedFuture(
            new Batch(
                List.copyOf(ids),
                new FeedCursor(start.registration(), ends).formatText(),
                hasMore || blockedShard >= 0));
      }
      List<Position> positions = new ArrayList<>();
      for (int shard : shards) {
        ShardCursor cursor = ends.get(shard);
        int copyCount = cursor.sequences().size();
        if (roundIndex == copyCount) {
          throw 2 * expiredCounts[shard] > copyCount
                  || Integer.bitCount(goneCopies[shard]) == copyCount
              ? createTruncatedError(shard)
              : createUnavailableError(shard);
        }
        int copyIndex = cursor.listCandidates().get(roundIndex);
        positions.add(new Position(shard, copyIndex, cursor.sequences().get(copyIndex), null));
      }
      return callCopies(database, start.registration(), FeedProtocol.READ, positions, maxCount)
          .thenCompose(
              pages -> {
                List<Integer> openShards = new ArrayList<>();
                pages.forEach(
                    (position, page) -> {
                      if (!acceptPage(position, page)) {
                        openShards.add(position.shard());
                      }
                    });
                return runRound(openShards, roundIndex + 1);
              });
    }

    /** Returns whether the shard has its answer. */
    private boolean acceptPage(Position position, Page page) {
      int shard = position.shard();
      ShardCursor cursor = ends.get(shard);
      CommittedCursor committed = page.committed();
      if (committed != null) {
        replacements.set(shard, committed.advanceCursor(replacements.get(shard)));
      }
      if (page.status() == Status.GONE || page.status() == Status.EXPIRED) {
        expiredCounts[shard] += page.status() == Status.EXPIRED ? 1 : 0;
        goneCopies[shard] |= 1 << position.copyIndex();
        if (cursor.dependsOn(goneCopies[shard])) {
          throw createTruncatedError(shard);
        }
      }
      if (page.status() != Status.OK) {
        return false;
      }
      if (cursor.mayHaveLostId(position.copyIndex(), page)) {
        throw createGoneError(
            "A copy of shard " + shard + " may have lost the only record of a purged id.");
      }
      ShardCursor next = cursor.advancePast(position.copyIndex(), page);
      ends.set(shard, next);
      ids.addAll(page.ids());
      hasMore |=
          !page.isAtHead()
              || (next.requiredCopies() != 0 && next.requiredCopies() != cursor.requiredCopies());
      if (next.requiredCopies() != 0) {
        blockedShard = shard;
      }
      return true;
    }

    private static DatabaseException createTruncatedError(int shard) {
      return createGoneError(
          "The checkpoint of shard "
              + shard
              + " expired, or records after the cursor were discarded.");
    }
  }
}
