package io.purgedb.coordinator.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.ChangesEvaluator.Change;
import io.purgedb.coordinator.query.ChangesEvaluator.ShardChanges;
import io.purgedb.coordinator.query.ChangesEvaluator.ShardRange;
import io.purgedb.coordinator.query.ShardQuery.Answer;
import io.purgedb.model.Document;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the changes of a database, in batches that each follow a new barrier. It ends at
 * its row limit, or when every shard has reached its head once. A waiting feed is a series of
 * passes, each from the last token of the one before. A caller has at most one read pending.
 */
public final class ChangeFeed {
  /**
   * The parameters of a pass.
   *
   * @param since {@code 0}, {@code now} or a token
   * @param tokenInterval every row at a multiple of this count carries a token
   */
  public record Options(String since, long limit, int tokenInterval, boolean includesBodies) {}

  /**
   * One changed document.
   *
   * @param token resumes after this row; ASCII that needs no escaping
   */
  public record Row(Document document, byte @Nullable [] token) {}

  private static final int MAX_BATCH_SIZE = 1024;
  private static final long UNKNOWN_COUNT = Long.MAX_VALUE;

  private final FanOut fanOut;
  private final DatabaseInfo database;
  private final Options options;
  private final ChangeToken token;
  private final long[] pendingCounts;
  private final BitSet unfinishedShards;
  private boolean hasStarted;
  private long rowCount;

  /** If {@code isAtHead}, the feed is finished at once. */
  ChangeFeed(
      FanOut fanOut, DatabaseInfo database, Options options, ChangeToken token, boolean isAtHead) {
    this.fanOut = fanOut;
    this.database = database;
    this.options = options;
    this.token = token;
    this.pendingCounts = new long[database.getShardCount()];
    this.unfinishedShards = isAtHead ? new BitSet() : ShardQuery.getAllShards(database);
    Arrays.fill(pendingCounts, isAtHead ? 0 : UNKNOWN_COUNT);
  }

  public boolean isFinished() {
    return unfinishedShards.isEmpty() || (hasStarted && rowCount == options.limit());
  }

  /** Returns the next rows. There may be none although the feed is not finished. */
  public CompletableFuture<List<Row>> readBatch() {
    if (isFinished()) {
      return CompletableFuture.completedFuture(List.of());
    }
    int[] rowLimits = allocateRows((int) Math.min(MAX_BATCH_SIZE, options.limit() - rowCount));
    // The first batch asks every shard, to learn its pending count.
    BitSet shards = new BitSet();
    unfinishedShards.stream()
        .filter(shard -> !hasStarted || rowLimits[shard] > 0)
        .forEach(shards::set);
    hasStarted = true;
    ShardPosition[] starts = token.copyPositions();
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                ChangesEvaluator.METHOD,
                shards,
                subset ->
                    new ChangesEvaluator.Parameters(
                        subset.stream()
                            .mapToObj(
                                shard -> new ShardRange(shard, starts[shard], rowLimits[shard]))
                            .toList(),
                        options.includesBodies()),
                shard -> starts[shard].getPreferredCopy()))
        .thenApply(this::applyAnswers);
  }

  /** Returns the token after every row that was read. */
  public byte[] formatToken() {
    return token.format();
  }

  /** Returns, once the feed is finished, an upper bound of the rows that its limit left out. */
  public long getPendingCount() {
    return Arrays.stream(pendingCounts).sum();
  }

  /**
   * Divides {@code batchSize} among the unfinished shards: first by what each is known to have, and
   * then evenly, so that a shard that keeps receiving writes can reach its head. The first shard
   * varies with the position, so that a small limit starves none.
   */
  private int[] allocateRows(int batchSize) {
    int[] shards = unfinishedShards.stream().toArray();
    int[] rowLimits = new int[database.getShardCount()];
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

  private List<Row> applyAnswers(List<Answer<List<ShardChanges>>> answers) {
    // Shards without rows advance first, so that the last row carries the final token.
    List<ShardChanges> resultsWithRows = new ArrayList<>();
    for (Answer<List<ShardChanges>> answer : answers) {
      for (ShardChanges result : answer.result()) {
        pendingCounts[result.shard()] = result.pendingCount();
        unfinishedShards.set(result.shard(), result.pendingCount() > 0);
        if (result.changes().isEmpty()) {
          token.setPosition(result.shard(), result.end());
        } else {
          resultsWithRows.add(result);
        }
      }
    }
    List<Row> rows = new ArrayList<>();
    resultsWithRows.forEach(result -> addRows(rows, result));
    return rows;
  }

  private void addRows(List<Row> rows, ShardChanges result) {
    int shard = result.shard();
    ShardPosition start = token.getPosition(shard);
    for (int index = 0; index < result.changes().size(); index++) {
      Change change = result.changes().get(index);
      boolean hasToken = ++rowCount % options.tokenInterval() == 0;
      if (index == result.changes().size() - 1) {
        token.setPosition(shard, result.end());
      } else if (hasToken) {
        token.setPosition(shard, start.advanceTo(result.end().issuer(), change.sequence()));
      }
      rows.add(new Row(change.document(), hasToken ? token.format() : null));
    }
  }
}
