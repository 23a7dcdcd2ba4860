package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.runtime.EventLoop;
import io.purgedb.selector.Selector;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * One pass over the change feed that counts the matches of many selectors. It runs on {@code loop}.
 *
 * <p>It keeps the key of each match. Once it has many, it finishes the shards one at a time, and
 * drops the further keys of each at its end. A shard with too many is read once for each range of
 * key hashes. That range does not restrict a count's targets, so its end token covers them all.
 */
final class SharedScan {
  /** One selector's part in a scan. */
  static final class Count {
    final Selector selector;
    final String since;
    final CompletableFuture<Matches> result = new CompletableFuture<>();
    private final long maxMatchCount;
    private final Map<String, Target> targetsById = new LinkedHashMap<>();

    /** A document has another row after each update, and possibly after a change of the copy. */
    private final LongSet countedKeys = new LongOpenHashSet();

    /** The matches of the current shard and hash range that {@code countedKeys} lacks. */
    private final LongSet shardKeys = new LongOpenHashSet();

    private long matchCount;

    Count(Selector selector, String since, long maxMatchCount) {
      this.selector = selector;
      this.since = since;
      this.maxMatchCount = maxMatchCount;
    }
  }

  /** {@code keyHash} has 64 bits of the document's key. */
  record MatchedTarget(Target target, long keyHash, List<Count> counts) {}

  /**
   * The bounds on the keys of one scan.
   *
   * @param parallelKeyCount ends the scan of all shards together
   * @param shardKeyCount halves the range of key hashes that a pass over one shard counts
   */
  record KeyLimits(int parallelKeyCount, int shardKeyCount) {
    /** At most 64 MB. */
    static final KeyLimits DEFAULT = new KeyLimits(750_000, 3_140_000);
  }

  private static final int ALL_SHARDS = -1;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_FAILURE_COUNT = 30;

  private final EventLoop loop;
  private final TargetFinder finder;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final KeyLimits limits;
  private List<Count> counts;
  private int shardIndex = ALL_SHARDS;

  /** The position after the last batch that {@code counts} include. */
  private String token;

  /** The position at which each pass over the current shard starts. */
  private String shardStartToken;

  private long minKeyHash = Long.MIN_VALUE;
  private long maxKeyHash = Long.MAX_VALUE;
  private int consecutiveFailureCount;
  private int countedKeyCount;

  SharedScan(
      EventLoop loop, TargetFinder finder, List<Count> counts, String since, KeyLimits limits) {
    this.limits = limits;
    this.loop = loop;
    this.finder = finder;
    this.counts = counts;
    token = since;
    shardStartToken = since;
  }

  /** Completes normally once the result of each of {@code counts} is complete or has failed. */
  static CompletableFuture<Void> runScan(
      EventLoop loop, TargetFinder finder, List<Count> counts, String since) {
    return new SharedScan(loop, finder, counts, since, KeyLimits.DEFAULT).startScan();
  }

  CompletableFuture<Void> startScan() {
    openFeed();
    return completion;
  }

  /** Continues {@code subset} of {@code counts} in a scan of its own. */
  private CompletableFuture<Void> forkScan(List<Count> subset) {
    SharedScan scan = new SharedScan(loop, finder, subset, token, limits);
    scan.shardIndex = shardIndex;
    scan.shardStartToken = shardStartToken;
    scan.minKeyHash = minKeyHash;
    scan.maxKeyHash = maxKeyHash;
    scan.countedKeyCount = countedKeyCount;
    return scan.startScan();
  }

  private void selectNextPass() {
    if (maxKeyHash == Long.MAX_VALUE) {
      shardIndex++;
      shardStartToken = token;
      minKeyHash = Long.MIN_VALUE;
    } else {
      token = shardStartToken;
      minKeyHash = maxKeyHash + 1;
      maxKeyHash = Long.MAX_VALUE;
    }
    countedKeyCount = 0;
    counts.forEach(count -> count.shardKeys.clear());
  }

  private void openFeed() {
    List<Selector> selectors = counts.stream().map(count -> count.selector).toList();
    continueAfter(
        loop.offload(() -> SelectorUnion.combineSelectors(selectors))
            .thenCompose(union -> finder.openScan(union, token)),
        feed -> {
          if (shardIndex != ALL_SHARDS) {
            feed.restrictPassToShard(shardIndex);
          }
          readBatch(feed);
        });
  }

  private void readBatch(ChangeFeed feed) {
    List<Count> current = counts;
    continueAfter(
        finder.readRows(
            feed,
            (id, document) ->
                new MatchedTarget(
                    Target.createForDocument(id, document),
                    document.key().low(),
                    selectCounts(current, document))),
        matches -> {
          consecutiveFailureCount = 0;
          token = new String(feed.formatToken(), UTF_8);
          matches.forEach(match -> match.counts.forEach(count -> addMatch(count, match)));
          boolean needsNextPass =
              shardIndex == ALL_SHARDS
                  ? !feed.isFinished() && countedKeyCount >= limits.parallelKeyCount
                  : feed.isFinished()
                      && (maxKeyHash < Long.MAX_VALUE
                          || shardIndex + 1 < finder.database().getShardCount());
          finishCounts(feed.isFinished() && !needsNextPass);
          if (counts.isEmpty()) {
            completion.complete(null);
          } else if (needsNextPass) {
            selectNextPass();
            openFeed();
          } else if (counts.size() < current.size()) {
            openFeed();
          } else {
            readBatch(feed);
          }
        });
  }

  private void addMatch(Count count, MatchedTarget match) {
    if (count.countedKeys.contains(match.keyHash) || count.shardKeys.contains(match.keyHash)) {
      count.targetsById.replace(match.target.id(), match.target);
      return;
    }
    boolean isTarget = count.matchCount < Matches.MAX_TARGET_COUNT;
    if (isTarget) {
      count.targetsById.put(match.target.id(), match.target);
    } else if (match.keyHash < minKeyHash || match.keyHash > maxKeyHash) {
      return;
    }
    count.matchCount++;
    countedKeyCount++;
    if (isTarget || shardIndex == ALL_SHARDS) {
      count.countedKeys.add(match.keyHash);
    } else {
      count.shardKeys.add(match.keyHash);
      if (countedKeyCount >= limits.shardKeyCount) {
        halveHashRange();
      }
    }
  }

  /** Leaves the upper half of the range to a later pass, and subtracts its matches. */
  private void halveHashRange() {
    maxKeyHash = minKeyHash + ((maxKeyHash - minKeyHash) >>> 1);
    countedKeyCount = 0;
    for (Count count : counts) {
      int previousKeyCount = count.shardKeys.size();
      count.shardKeys.removeIf((long keyHash) -> keyHash > maxKeyHash);
      count.matchCount -= previousKeyCount - count.shardKeys.size();
      countedKeyCount += count.shardKeys.size();
    }
  }

  private void finishCounts(boolean isAtEnd) {
    for (Count count : counts) {
      if (isAtEnd || count.matchCount > count.maxMatchCount) {
        count.result.complete(
            new Matches(count.matchCount, List.copyOf(count.targetsById.values()), token));
      }
    }
    counts = counts.stream().filter(count -> !count.result.isDone()).toList();
  }

  /** Returns those of {@code candidates} whose selector matches a leaf of {@code document}. */
  private static List<Count> selectCounts(List<Count> candidates, Document document) {
    Set<Count> matching = new LinkedHashSet<>();
    for (Leaf leaf : document.leaves()) {
      Map<Set<String>, JsonNode> treesByMembers = new HashMap<>();
      for (Count count : candidates) {
        if (!matching.contains(count)
            && count.selector.matches(
                treesByMembers.computeIfAbsent(
                    count.selector.getMemberNames(),
                    names -> Selector.createTree(document, leaf, names)))) {
          matching.add(count);
        }
      }
    }
    return List.copyOf(matching);
  }

  private <T> void continueAfter(CompletableFuture<T> step, Consumer<T> continuation) {
    step.thenAcceptAsync(continuation, loop)
        .exceptionallyAsync(
            failure -> {
              handleFailure(failure);
              return null;
            },
            loop);
  }

  private void handleFailure(Throwable failure) {
    if (DatabaseException.hasStatus(failure, 400) && counts.size() > 1) {
      // Bisection isolates the selector that exceeds a limit, so it fails no other order.
      int middle = counts.size() / 2;
      forkScan(counts.subList(0, middle))
          .thenCompose(_ -> forkScan(counts.subList(middle, counts.size())))
          .thenAccept(completion::complete);
    } else if (DatabaseException.hasStatus(failure, 503)
        && ++consecutiveFailureCount < MAX_FAILURE_COUNT) {
      loop.schedule(RETRY_DELAY_NANOS, this::openFeed);
    } else {
      counts.forEach(count -> count.result.completeExceptionally(failure));
      completion.complete(null);
    }
  }
}
