package io.purgedb.coordinator.changes;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.UnblockedVersions;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.ChangesEvaluator;
import io.purgedb.shard.ChangesEvaluator.Change;
import io.purgedb.shard.ChangesEvaluator.ShardChanges;
import io.purgedb.shard.ChangesEvaluator.ShardRange;
import io.purgedb.shard.FeedToken;
import io.purgedb.shard.PartitionToken;
import io.purgedb.shard.ShardMethod;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.Sweep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of a database, in batches that each follow a new barrier. A pass ends at the
 * row limit, or when every shard has reached its head once or completed a {@link Sweep}. A waiting
 * feed is a series of passes: {@link #awaitChanges}, {@link #resume}, {@link #readBatch}. A caller
 * has at most one read or wait pending.
 */
public final class ChangeFeed {
  /**
   * The parameters of a pass.
   *
   * @param since {@code 0}, {@code now} or a token
   * @param tokenInterval every row at a multiple of this count carries a token
   * @param isDescending lists the latest changes of each shard first; {@code since} must be 0
   */
  public record Options(
      String since,
      long limit,
      int tokenInterval,
      boolean includesBodies,
      ChangeFilter filter,
      boolean isDescending) {
    public Options(
        String since, long limit, int tokenInterval, boolean includesBodies, ChangeFilter filter) {
      this(since, limit, tokenInterval, includesBodies, filter, false);
    }

    public Options(String since, long limit, int tokenInterval, boolean includesBodies) {
      this(since, limit, tokenInterval, includesBodies, ChangeFilter.NONE);
    }
  }

  /**
   * One changed document.
   *
   * @param token resumes after this row; ASCII that needs no escaping
   * @param rejectedLeaves the leaves that the filter tested and did not accept
   */
  public record Row(Document document, byte @Nullable [] token, List<Revision> rejectedLeaves) {}

  /**
   * The end of a wait.
   *
   * @param shards those that have changes after the feed's position
   * @param version the {@link ChangeWatcher} version through which the other shards have none
   * @param changes the rows of a complete pass, or null if the feed must read them
   */
  public record Wakeup(
      DatabaseInfo database, BitSet shards, long version, @Nullable ShardChanges changes) {
    /** Makes a feed read {@code shards} without a wait. */
    public Wakeup(DatabaseInfo database, BitSet shards) {
      this(database, shards, 0, null);
    }
  }

  /** A filter that runs on the coordinator. */
  public interface RowFilter {
    /** Returns the accepted ones of {@code rows}, in order. */
    CompletableFuture<List<Row>> selectRows(List<Row> rows);
  }

  private static final int MAX_BATCH_SIZE = 1024;
  private static final int MAX_CANDIDATE_COUNT = 4096;
  private static final long UNKNOWN_COUNT = Long.MAX_VALUE;

  private final FanOut fanOut;
  private final ChangeWatcher watcher;
  private final Options options;
  private FeedToken token;

  /** The {@link UnblockedVersions version} to which {@link #token} is bound. */
  private long unblockedVersion;

  /** The shard at index 0 of the arrays. */
  private final int firstShard;

  private final long[] pendingCounts;
  private final BitSet unfinishedShards;
  private final BitSet filteredShards;
  private DatabaseInfo database;

  /** The sweeps in progress, by shard. */
  private final Map<Integer, Sweep> sweeps = new HashMap<>();

  /** For each shard, the documents that this pass may still scan in sequence order. */
  private final long[] scanBudgets;

  /** The documents that a copy may load for each row. It grows while a selector rejects some. */
  private int candidatesPerRow = 1;

  private boolean hasStarted;
  private long rowCount;

  /** The {@link ChangeWatcher} version whose changes the feed has seen at the end of its pass. */
  private long seenVersion;

  /** Whether the feed has read nothing since {@link #skipPassIfCurrent}. */
  private boolean hasSkippedPass;

  private @Nullable RowFilter rowFilter;
  private boolean includesBlocked;

  /** The token of the row at the limit, if the row filter has accepted further ones. */
  private byte @Nullable [] limitToken;

  /** If {@code isAtHead}, the feed is finished at once. */
  public ChangeFeed(
      FanOut fanOut,
      ChangeWatcher watcher,
      DatabaseInfo database,
      Options options,
      FeedToken token,
      boolean isAtHead) {
    this.watcher = watcher;
    this.fanOut = fanOut;
    this.database = database;
    this.options = options;
    this.token = token;
    unblockedVersion = UnblockedVersions.getVersion(database, options.filter().partition());
    this.firstShard = token.getFirstShard();
    this.pendingCounts = new long[token.copyPositions().length];
    this.scanBudgets = new long[pendingCounts.length];
    this.filteredShards = options.filter().getShards(database);
    this.unfinishedShards = new BitSet();
    if (!isAtHead) {
      seenVersion = watcher.getVersion();
      startPass(filteredShards);
    }
  }

  /**
   * Completes, after a finished pass, once some shard may have further rows. Cancel the future to
   * stop waiting. It fails with status 404 if the database is deleted, or 503 if it is unreadable.
   */
  public CompletableFuture<Wakeup> awaitChanges() {
    Partition partition = options.filter().partition();
    CompletableFuture<Wakeup> wait =
        partition == null
            ? watcher.awaitDatabaseChanges(
                database,
                new DatabaseSubscription.Waiter(token.copyPositions(), filteredShards, seenVersion))
            : watcher.awaitPartitionChanges(database, firstShard, createReader(partition));
    // The subscription wakes only the feeds that waited when it noticed the release.
    DatabaseInfo current = watcher.findCurrentDatabase(database);
    if (current != null && hasReleasedHold(current)) {
      wait.complete(new Wakeup(current, filteredShards));
    }
    return wait;
  }

  private boolean hasReleasedHold(DatabaseInfo current) {
    return UnblockedVersions.getVersion(current, options.filter().partition()) > unblockedVersion;
  }

  /** The feed may have omitted a change at any earlier position, while a hold blocked its reads. */
  private void restartFeed() {
    Partition partition = options.filter().partition();
    unblockedVersion = UnblockedVersions.getVersion(database, partition);
    token =
        partition == null
            ? ChangeToken.createInitial(database)
            : new PartitionToken(database, partition, ShardPosition.INITIAL);
    sweeps.clear();
    startPass(filteredShards);
  }

  /**
   * Starts the next pass, and returns the rows that {@code wakeup} has. The row limit covers all
   * passes.
   */
  public List<Row> resume(Wakeup wakeup) {
    database = wakeup.database();
    seenVersion = Math.max(seenVersion, wakeup.version());
    if (hasReleasedHold(database)) {
      restartFeed();
      return List.of();
    }
    startPass(wakeup.shards());
    return wakeup.changes() == null ? List.of() : applyResults(List.of(wakeup.changes()));
  }

  /**
   * Omits the first pass of a partition feed that is about to wait, if the node knows of no row for
   * it. Such a feed must call {@link #startSkippedPass} before it ends.
   */
  public void skipPassIfCurrent() {
    Partition partition = options.filter().partition();
    if (partition == null || isFinished()) {
      return;
    }
    long passVersion = seenVersion;
    seenVersion = 0;
    hasSkippedPass = watcher.isCurrent(database, firstShard, createReader(partition));
    if (hasSkippedPass) {
      unfinishedShards.clear();
    } else {
      seenVersion = passVersion;
    }
  }

  /** Call it before the first read, on a feed with bodies and with a token for every row. */
  public ChangeFeed setRowFilter(RowFilter filter) {
    rowFilter = filter;
    return this;
  }

  /** Lets the feed return the documents whose reads a legal hold blocks. Needs feature level 7. */
  public ChangeFeed includeBlockedDocuments() {
    includesBlocked = true;
    return this;
  }

  public boolean hasSkippedPass() {
    return hasSkippedPass;
  }

  /** Starts a pass and returns true if no barrier has followed the opening of the feed. */
  public boolean startSkippedPass() {
    if (!hasSkippedPass) {
      return false;
    }
    startPass(filteredShards);
    return true;
  }

  /** A subscription does not apply a filter, so a filtered feed takes none of its rows. */
  private ShardSubscription.Reader createReader(Partition partition) {
    boolean isFiltered =
        rowFilter != null || options.filter().keys() != null || options.filter().selector() != null;
    return new ShardSubscription.Reader(
        partition,
        token.getPosition(firstShard),
        seenVersion,
        options.includesBodies() && !isFiltered,
        isFiltered ? 0 : options.limit() - rowCount);
  }

  private void startPass(BitSet shards) {
    unfinishedShards.or(shards);
    shards.stream().forEach(shard -> pendingCounts[shard - firstShard] = UNKNOWN_COUNT);
    hasSkippedPass = false;
    candidatesPerRow = 1;
    hasStarted = false;
  }

  public long getRowCount() {
    return rowCount;
  }

  public boolean isFinished() {
    return unfinishedShards.isEmpty() || (hasStarted && rowCount == options.limit());
  }

  /** Returns the next rows. There may be none although the feed is not finished. */
  public CompletableFuture<List<Row>> readBatch() {
    if (isFinished()) {
      return CompletableFuture.completedFuture(List.of());
    }
    int neededCount = (int) Math.min(MAX_BATCH_SIZE, options.limit() - rowCount);
    if (rowFilter == null) {
      return readRows(neededCount);
    }
    long startCount = rowCount;
    int batchSize = Math.min(MAX_BATCH_SIZE, neededCount * candidatesPerRow);
    CompletableFuture<List<Row>> candidates =
        readRows(batchSize).thenCompose(rowFilter::selectRows);
    return candidates.thenApply(accepted -> limitRows(accepted, startCount));
  }

  private List<Row> limitRows(List<Row> accepted, long startCount) {
    candidatesPerRow = Math.min(MAX_BATCH_SIZE, 2 * candidatesPerRow);
    List<Row> rows =
        accepted.subList(0, (int) Math.min(accepted.size(), options.limit() - startCount));
    rowCount = startCount + rows.size();
    if (rows.size() < accepted.size()) {
      limitToken = rows.getLast().token();
      pendingCounts[0] += accepted.size() - rows.size();
    }
    return rows;
  }

  private CompletableFuture<List<Row>> readRows(int batchSize) {
    int[] rowLimits = allocateRows(batchSize);
    // The first batch asks every shard, to learn its pending count.
    BitSet shards = new BitSet();
    unfinishedShards.stream()
        .filter(shard -> !hasStarted || rowLimits[shard - firstShard] > 0)
        .forEach(shards::set);
    hasStarted = true;
    ShardPosition[] starts = token.copyPositions();
    Map<Integer, Sweep> startSweeps = Map.copyOf(sweeps);
    int candidateFactor = rowFilter == null ? candidatesPerRow : 1;
    if (options.filter().selector() != null
        && 2L * candidateFactor * Math.max(Arrays.stream(rowLimits).sum(), 1)
            <= MAX_CANDIDATE_COUNT) {
      candidatesPerRow *= 2;
    }
    int shardCount = database.getShardCount();
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                selectMethod(starts[0]),
                shards,
                subset ->
                    new ChangesEvaluator.Parameters(
                        subset.stream()
                            .mapToObj(
                                shard ->
                                    new ShardRange(
                                        shard,
                                        starts[shard - firstShard],
                                        rowLimits[shard - firstShard],
                                        rowLimits[shard - firstShard] * candidateFactor,
                                        startSweeps.get(shard)))
                            .toList(),
                        options.includesBodies(),
                        options.filter().restrictTo(subset, shardCount),
                        options.isDescending()),
                shard -> selectCopy(starts[shard - firstShard])))
        .thenApply(
            answers ->
                applyResults(
                    answers.stream().flatMap(answer -> answer.result().stream()).toList()));
  }

  /** The first sync of a partition gets positions in the other copies only with its last page. */
  private ShardMethod<ChangesEvaluator.Parameters, List<ShardChanges>> selectMethod(
      ShardPosition start) {
    if (includesBlocked) {
      return ChangesEvaluator.METHOD_WITH_BLOCKED;
    }
    return options.filter().partition() != null
            && Arrays.stream(start.sequences()).filter(sequence -> sequence != 0).count() == 1
        ? ChangesEvaluator.PINNED_METHOD
        : ChangesEvaluator.METHOD;
  }

  private int selectCopy(ShardPosition start) {
    int issuer = start.getPreferredCopy();
    return issuer == ShardQuery.ANY_COPY && options.filter().partition() != null
        ? ShardSubscription.PREFERRED_COPY
        : issuer;
  }

  /** Returns the token after every row that was read. */
  public byte[] formatToken() {
    return limitToken != null ? limitToken : token.format();
  }

  /** Returns, once the feed is finished, an upper bound of the rows after its token. */
  public long getPendingCount() {
    return Arrays.stream(pendingCounts).sum();
  }

  /**
   * Divides {@code batchSize} among the unfinished shards: first by what each is known to have, and
   * then evenly, so that a shard that keeps receiving writes can reach its head. The first shard
   * varies with the position, so that a small limit starves none.
   */
  private int[] allocateRows(int batchSize) {
    int[] shards = unfinishedShards.stream().map(shard -> shard - firstShard).toArray();
    int[] rowLimits = new int[pendingCounts.length];
    int offset = (int) (((token.getCounterSum() * 0x9E3779B97F4A7C15L) >>> 33) % shards.length);
    int remainingCount = batchSize;
    for (int pass = 0; pass < 2; pass++) {
      for (int index = 0; index < shards.length; index++) {
        int shard = shards[(offset + index) % shards.length];
        int share = Math.ceilDiv(remainingCount, shards.length - index);
        int count = pass == 0 ? (int) Math.min(share, pendingCounts[shard]) : share;
        rowLimits[shard] += count;
        remainingCount -= count;
      }
    }
    return rowLimits;
  }

  private List<Row> applyResults(List<ShardChanges> results) {
    // Shards without rows advance first, so that the last row carries the final token.
    List<ShardChanges> resultsWithRows = new ArrayList<>();
    for (ShardChanges result : results) {
      updateProgress(result);
      if (!result.changes().isEmpty()) {
        resultsWithRows.add(result);
      } else if (options.filter().selector() == null) {
        token.skipToPosition(result.shard(), result.end());
      } else {
        token.setPosition(result.shard(), result.end());
      }
    }
    List<Row> rows = new ArrayList<>();
    resultsWithRows.forEach(result -> addRows(rows, result));
    return rows;
  }

  /** A shard whose backlog doubles during the pass may never reach its head, so it is swept. */
  private void updateProgress(ShardChanges result) {
    int shard = result.shard();
    int index = shard - firstShard;
    scanBudgets[index] =
        pendingCounts[index] == UNKNOWN_COUNT
            ? 2 * result.pendingCount() + MAX_BATCH_SIZE
            : scanBudgets[index] - result.scannedCount();
    pendingCounts[index] = result.pendingCount();
    unfinishedShards.set(shard, !result.isComplete());
    if (result.isComplete()) {
      sweeps.remove(shard);
    } else if (scanBudgets[index] < 0 || options.isDescending()) {
      sweeps.put(shard, Objects.requireNonNullElse(result.sweep(), Sweep.UNSTARTED));
    }
  }

  private void addRows(List<Row> rows, ShardChanges result) {
    int shard = result.shard();
    ShardPosition start = token.getPosition(shard);
    for (int index = 0; index < result.changes().size(); index++) {
      Change change = result.changes().get(index);
      boolean hasToken = ++rowCount % options.tokenInterval() == 0;
      boolean isLast = index == result.changes().size() - 1;
      if (options.isDescending()) {
        // The row may have any sequence on the other copies.
        long sequence = isLast ? result.end().getIssuerSequence() : change.sequence();
        token.setPosition(shard, ShardPosition.INITIAL.advanceTo(result.end().issuer(), sequence));
      } else if (isLast) {
        token.setPosition(shard, result.end());
      } else if (hasToken) {
        token.setPosition(shard, start.advanceTo(result.end().issuer(), change.sequence()));
      }
      rows.add(
          new Row(change.document(), hasToken ? token.format() : null, change.rejectedLeaves()));
    }
  }
}
