package io.purgedb.coordinator.rule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.fanout.ShardRouter;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.PrepareReplica;
import io.purgedb.replication.sync.PrepareReplica.CopyState;
import io.purgedb.rule.Rule;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.RuleScanProtocol;
import io.purgedb.shard.RuleScanProtocol.Cursor;
import io.purgedb.shard.ShardQuery;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs Scan and Prepare by calls to the copies, which keep no state for either. Its futures
 * complete on the loop of {@code worker}.
 */
public final class ShardRulePreparer implements RulePreparer {
  private static final long STEP_TIMEOUT_NANOS = 2 * SyncProtocol.TIMEOUT_NANOS;

  /** A failed call is repeated before the caller has to repeat the whole scan. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final WorkerParts worker;
  private final ShardRouter router;

  public ShardRulePreparer(WorkerParts worker) {
    this.worker = worker;
    router = new ShardRouter(worker.loop(), worker.rpc(), _ -> false, database -> database);
  }

  @Override
  public CompletableFuture<Scan> scanShard(ShardId shard, List<Candidate> candidates) {
    return new CopyScan(shard, candidates, false).runFirstPass();
  }

  @Override
  public CompletableFuture<Result> countMatches(ShardId shard, List<Candidate> candidates) {
    return new CopyScan(shard, candidates, true).runFirstPass().thenApply(Scan::getResult);
  }

  private <T> CompletableFuture<T> callWithRetries(
      Supplier<CompletableFuture<T>> call, int attemptCount) {
    return completedFuture(call)
        .thenCompose(Supplier::get)
        .exceptionallyComposeAsync(
            failure ->
                attemptCount > 1 && DatabaseException.hasStatus(failure, 503)
                    ? worker
                        .loop()
                        .delay(RETRY_DELAY_NANOS)
                        .thenCompose(_ -> callWithRetries(call, attemptCount - 1))
                    : CompletableFuture.failedFuture(failure),
            worker.loop());
  }

  private final class CopyScan implements Scan {
    private final ShardId shard;
    private final MatchTable matches;
    private final boolean isDryRun;

    /** The end of the latest complete pass. */
    private Cursor passEnd = Cursor.START;

    private Result firstResult;
    private CompletableFuture<?> lastPreparation = completedFuture(null);

    CopyScan(ShardId shard, List<Candidate> candidates, boolean isDryRun) {
      this.shard = shard;
      this.isDryRun = isDryRun;
      matches = new MatchTable(candidates, isDryRun);
      firstResult = matches.createResult(List.of());
    }

    CompletableFuture<Scan> runFirstPass() {
      return completedFuture(null)
          .thenComposeAsync(_ -> runPass(), worker.loop())
          .thenApply(
              _ -> {
                firstResult = matches.createResult(matches.listRuleIds());
                return this;
              });
    }

    @Override
    public Result getResult() {
      return firstResult;
    }

    @Override
    public synchronized CompletableFuture<Result> prepareRules(List<RuleId> ruleIds) {
      List<Rule> rules = ruleIds.stream().map(matches::getRule).toList();
      CompletableFuture<Result> result =
          lastPreparation
              .handle((_, _) -> shard)
              .thenComposeAsync(
                  _ -> new Preparation(this, getDatabase()).prepareRules(rules), worker.loop())
              .thenApply(_ -> matches.createResult(ruleIds));
      lastPreparation = result;
      return result;
    }

    /** Tests the keys that changed since the previous pass started. */
    CompletableFuture<Void> runPass() {
      CompletableFuture<Void> completion = new CompletableFuture<>();
      readPages(passEnd.startNextPass(), completion);
      return completion;
    }

    private void readPages(Cursor cursor, CompletableFuture<Void> completion) {
      RuleScanProtocol.Request request =
          new RuleScanProtocol.Request(matches.listOpenRules(), cursor, isDryRun);
      callWithRetries(() -> readPage(request), cursor.equals(Cursor.START) ? 1 : MAX_ATTEMPT_COUNT)
          .thenAcceptAsync(
              page -> {
                matches.applyPage(cursor.nextOrdinal(), page);
                if (page.cursor().isFinished() || matches.listOpenRules().isEmpty()) {
                  passEnd = page.cursor();
                  completion.complete(null);
                } else {
                  readPages(page.cursor(), completion);
                }
              },
              worker.loop())
          .exceptionallyAsync(
              failure -> {
                completion.completeExceptionally(failure);
                return null;
              },
              worker.loop());
    }

    /** The first page prefers copy 0, which the placement spreads over the nodes. */
    private CompletableFuture<RuleScanProtocol.Page> readPage(RuleScanProtocol.Request request) {
      DatabaseInfo database = getDatabase();
      boolean isFirstPage = request.cursor().equals(Cursor.START);
      int copyIndex = isFirstPage ? 0 : request.cursor().copyIndex();
      BitSet shards = new BitSet();
      shards.set(shard.index());
      return router
          .route(
              new ShardQuery<>(
                  database,
                  isFirstPage || isDryRun
                      ? RuleScanProtocol.SCAN_AFTER_BARRIER
                      : RuleScanProtocol.SCAN,
                  shards,
                  _ -> request,
                  _ -> copyIndex))
          .thenApply(answers -> answers.getFirst().result());
    }

    private DatabaseInfo getDatabase() {
      return worker.metadata().getCurrent().databases().values().stream()
          .filter(database -> database.id() == shard.databaseId())
          .findFirst()
          .orElseThrow(DatabaseException::createDatabaseNotFound);
    }
  }

  /** One Prepare, on the copy of {@code scan} and one peer, in one placement. */
  private final class Preparation {
    private final CopyScan scan;
    private final int copyIndex;
    private final List<Integer> nodeIds;

    /** The latest state of each copy that has run a step. */
    private final CopyState[] states;

    private int peerIndex = PrepareReplica.NO_PEER;

    Preparation(CopyScan scan, DatabaseInfo database) {
      this.scan = scan;
      copyIndex = scan.passEnd.copyIndex();
      nodeIds = database.placement().get(scan.shard.index());
      states = new CopyState[nodeIds.size()];
    }

    /** The first two steps have no effect, and shorten the time for which the rules are BLOCKED. */
    CompletableFuture<Void> prepareRules(List<Rule> rules) {
      return selectPeer()
          .thenCompose(_ -> scan.runPass())
          .thenCompose(
              _ ->
                  CompletableFuture.allOf(
                      runStep(copyIndex, rules, PrepareReplica.NO_PEER),
                      runPeerStep(rules, PrepareReplica.NO_PEER)))
          .thenCompose(_ -> listViolations());
    }

    /** Selects the peer that is first current with the scanned copy. */
    private CompletableFuture<Void> selectPeer() {
      CompletableFuture<Integer> firstIndex = new CompletableFuture<>();
      Futures.awaitAll(
              IntStream.range(0, nodeIds.size())
                  .filter(index -> index != copyIndex)
                  .mapToObj(
                      index -> exchangeChanges(index).thenRun(() -> firstIndex.complete(index)))
                  .toList())
          .handle(
              (_, failure) ->
                  failure == null
                      ? firstIndex.complete(PrepareReplica.NO_PEER)
                      : firstIndex.completeExceptionally(failure));
      return firstIndex.thenAccept(index -> peerIndex = index);
    }

    private CompletableFuture<Void> exchangeChanges(int index) {
      return CompletableFuture.allOf(
          runStep(index, List.of(), copyIndex), runStep(copyIndex, List.of(), index));
    }

    /**
     * A leaf that the copy drops or makes pending after its pull may have superseded a saved one,
     * which the copy then lacks and the pass has not tested. So the steps repeat after a refetch.
     */
    private CompletableFuture<Void> listViolations() {
      return runStep(copyIndex, List.of(), peerIndex)
          .thenCompose(
              pulled ->
                  scan.runPass()
                      .thenCompose(_ -> runPeerStep(List.of(), copyIndex))
                      .thenCompose(_ -> runStep(copyIndex, List.of(), PrepareReplica.NO_PEER))
                      .thenCompose(
                          last ->
                              last.hasRefetchSince(pulled)
                                  ? listViolations()
                                  : completedFuture(null)));
    }

    private CompletableFuture<?> runPeerStep(List<Rule> rules, int sourceIndex) {
      return peerIndex == PrepareReplica.NO_PEER
          ? completedFuture(null)
          : runStep(peerIndex, rules, sourceIndex);
    }

    private CompletableFuture<CopyState> runStep(int index, List<Rule> rules, int sourceIndex) {
      PrepareReplica.Step step = new PrepareReplica.Step(scan.shard, rules, sourceIndex);
      return callWithRetries(
              () ->
                  worker.call(
                      nodeIds.get(index), PrepareReplica.RUN_STEP, step, STEP_TIMEOUT_NANOS),
              MAX_ATTEMPT_COUNT)
          .thenApply(
              state -> {
                checkContinuity(index, state);
                states[index] = state;
                return state;
              });
    }

    /** Throws status 503 if the copy {@code index} may have lost the effect of an earlier step. */
    private void checkContinuity(int index, CopyState state) {
      if ((index == copyIndex && state.continuityId() != scan.passEnd.continuityId())
          || state.copyIndex() != index
          || (states[index] != null && !state.isSameCopyAs(states[index]))) {
        throw DatabaseException.createUnavailable(
            "Copy " + index + " of shard " + scan.shard + " recovered or moved during Prepare.");
      }
    }
  }
}
