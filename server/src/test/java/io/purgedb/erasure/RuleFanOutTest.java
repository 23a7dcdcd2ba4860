package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleTarget;
import io.purgedb.runtime.EventLoop;
import io.purgedb.testing.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The steps of an order send a large selector to few shards at a time. */
class RuleFanOutTest {
  private static final int SHARD_COUNT = 128;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("node").createLoop();
  private final DatabaseInfo database =
      new InMemoryMetadataService(3).createDatabase("patients", SHARD_COUNT);
  private final String orderId = OrderIds.generateId(loop, 0);
  private int callCount;
  private int pendingCount;
  private int maxPendingCount;

  @ParameterizedTest
  @CsvSource({"100, 128", "4000000, 4"})
  void scanAndPrepareBoundTheBytesInFlight(int selectorBytes, int expectedPendingCount) {
    ScanRequest request = new ScanRequest(orderId, " ".repeat(selectorBytes), false, 1000, null, 0);

    scheduler.await(
        DatabaseScan.runScan(loop, new CountingPreparer(), database, List.of(request))
            .thenCompose(scan -> scan.prepareOrders(List.of(orderId))));

    assertThat(callCount).isEqualTo(2 * SHARD_COUNT);
    assertThat(maxPendingCount).isEqualTo(expectedPendingCount);
  }

  @ParameterizedTest
  @CsvSource({"100, 128", "4000000, 4"})
  void releaseBoundsTheBytesInFlight(int selectorBytes, int expectedPendingCount) {
    RuleSelector selector = new RuleSelector.Hashed(" ".repeat(selectorBytes).getBytes(UTF_8));
    RuleStore store =
        new CountingStore(new Rule(RuleId.parseId(orderId), RulePhase.ENFORCED, selector));
    OrderRecord.Submission submission =
        new OrderRecord.Submission(
            orderId,
            "case 1",
            "admin",
            Receipt.Kind.SELECTOR,
            /* isLeavesOnly= */ false,
            /* isStanding= */ true,
            OrderIds.formatCreationTime(orderId),
            0L,
            null,
            /* namesDesignDocument= */ false,
            IntStream.range(0, SHARD_COUNT).boxed().toList(),
            null,
            null,
            /* isLegacy= */ false,
            SHARD_COUNT,
            null);

    scheduler.await(
        new OrderResources(loop, store, MatchListener.NONE)
            .releaseRule(database, OrderRecord.createAccepted(submission, 0, 0))
            .thenApply(_ -> true));

    assertThat(callCount).isEqualTo(SHARD_COUNT);
    assertThat(maxPendingCount).isEqualTo(expectedPendingCount);
  }

  private <T> CompletableFuture<T> countCall(T result) {
    callCount++;
    maxPendingCount = Math.max(maxPendingCount, ++pendingCount);
    return loop.delay(TimeUnit.MILLISECONDS.toNanos(10))
        .thenRun(() -> pendingCount--)
        .thenApply(_ -> result);
  }

  private final class CountingStore implements RuleStore {
    private final Rule savedRule;

    CountingStore(Rule savedRule) {
      this.savedRule = savedRule;
    }

    @Override
    public CompletableFuture<Void> applyRules(
        ShardId shard, List<RuleTarget> targets, List<Rule> rules) {
      return countCall(shard).thenRun(() -> {});
    }

    @Override
    public CompletableFuture<List<Rule>> readRules(ShardId shard, List<RuleId> ruleIds) {
      return completedFuture(List.of(savedRule));
    }

    @Override
    public CompletableFuture<Document> readTarget(ShardId shard, DocumentKey key) {
      return completedFuture(Document.createAbsent(key));
    }

    @Override
    public CompletableFuture<Void> enforceOnAllCopies(ShardId shard, List<RuleId> ruleIds) {
      return completedFuture(null);
    }
  }

  private final class CountingPreparer implements RulePreparer {
    private final Result noMatches =
        new Result(List.of(), Map.of(RuleId.parseId(orderId), 0L), Map.of());

    @Override
    public CompletableFuture<Scan> scanShard(ShardId shard, List<Candidate> candidates) {
      return countCall(
          new Scan() {
            @Override
            public Result getResult() {
              return noMatches;
            }

            @Override
            public CompletableFuture<Result> prepareRules(List<RuleId> ruleIds) {
              return countCall(noMatches);
            }
          });
    }

    @Override
    public CompletableFuture<Result> countMatches(ShardId shard, List<Candidate> candidates) {
      return completedFuture(noMatches);
    }
  }
}
