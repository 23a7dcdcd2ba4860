package io.purgedb.coordinator.fanout;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ClusterSettings;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexArbiter;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.index.IndexManager;
import io.purgedb.replication.Replication;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.runtime.EventLoop;
import io.purgedb.script.ScriptQueue;
import io.purgedb.shard.AggregateEvaluator;
import io.purgedb.shard.BlockedDocuments;
import io.purgedb.shard.BlockedIdsEvaluator;
import io.purgedb.shard.ChangeNotifier;
import io.purgedb.shard.ChangesEvaluator;
import io.purgedb.shard.ErasedSelectorEvaluator;
import io.purgedb.shard.FetchEvaluator;
import io.purgedb.shard.FindEvaluator;
import io.purgedb.shard.IdScanEvaluator;
import io.purgedb.shard.IndexInfoEvaluator;
import io.purgedb.shard.PartitionSummaryEvaluator;
import io.purgedb.shard.PeerPositions;
import io.purgedb.shard.PurgeCandidatesEvaluator;
import io.purgedb.shard.PurgeLogEvaluator;
import io.purgedb.shard.RefusedWritesEvaluator;
import io.purgedb.shard.RuleMatchEvaluator;
import io.purgedb.shard.RuleScan;
import io.purgedb.shard.RuleScanProtocol;
import io.purgedb.shard.SearchEvaluator;
import io.purgedb.shard.SearchProtocol;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import io.purgedb.shard.ShardResponder;
import io.purgedb.shard.StateScan;
import io.purgedb.shard.SummaryEvaluator;
import io.purgedb.shard.UnchangedKeysEvaluator;
import io.purgedb.shard.ViewEvaluator;
import io.purgedb.shard.VisibleSummaryEvaluator;
import io.purgedb.storage.Store;
import io.purgedb.transport.Rpc;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * One worker's part in queries: it routes those of this node and answers those of any node. Create
 * it on the worker's loop or before that starts; its methods are thread-safe.
 */
public final class QueryWorker {
  /** The concurrency limits of this many coordinators bound the queue of a copy. */
  private static final int MAX_NODE_COUNT_WITHOUT_NOTICES = 3;

  private final EventLoop loop;
  private final MetadataService metadata;
  private final int localNodeId;
  private final ShardRouter router;
  private final ShardResponder responder;
  private final CompactionService compactions;
  private final IndexArbiter indexArbiter;
  private final ScriptQueue scripts;
  private final ChangeNotifier changeNotifier;

  public QueryWorker(
      EventLoop loop,
      Rpc rpc,
      Store store,
      Replication replication,
      IndexManager indexes,
      MetadataService metadata) {
    Barrier barrier = replication.getBarrier();
    ChangeCursors cursors = replication;
    this.loop = loop;
    this.metadata = metadata;
    this.localNodeId = rpc.getLocalNodeId();
    this.router =
        new ShardRouter(
            loop,
            rpc,
            nodeId -> isInLocalZone(metadata, nodeId),
            database -> refreshDatabase(metadata, database));
    rpc.enableBacklogNotices(
        () -> metadata.getCurrent().nodes().size() > MAX_NODE_COUNT_WITHOUT_NOTICES);
    this.compactions = new CompactionService(loop, rpc, store, barrier, indexes);
    this.scripts = indexes.getScripts();
    this.indexArbiter = new IndexArbiter(loop, rpc, metadata);
    this.responder = new ShardResponder(loop, rpc, store, replication, metadata);
    this.changeNotifier = new ChangeNotifier(loop, rpc, store, replication);
    responder.register(PurgeLogEvaluator.METHOD, new PurgeLogEvaluator());
    responder.register(PurgeCandidatesEvaluator.METHOD, new PurgeCandidatesEvaluator());
    responder.register(RuleMatchEvaluator.METHOD, new RuleMatchEvaluator(replication::findRules));
    responder.register(FetchEvaluator.METHOD, new FetchEvaluator());
    Barrier servingCheck =
        shards -> CompletableFuture.completedFuture(replication.selectServingShards(shards));
    responder.register(
        ErasedSelectorEvaluator.METHOD, new ErasedSelectorEvaluator(replication::findRules));
    responder.register(
        RefusedWritesEvaluator.METHOD,
        new RefusedWritesEvaluator(replication::findRules),
        servingCheck);
    RuleScan ruleScan = new RuleScan(replication::findRules, indexes);
    responder.register(RuleScanProtocol.SCAN_AFTER_BARRIER, ruleScan);
    responder.register(RuleScanProtocol.SCAN, ruleScan, servingCheck);
    PeerPositions peerPositions = new PeerPositions(loop, rpc, cursors);
    // A listing needs no barrier: a change that the copy still lacks gets a later sequence.
    responder.register(PeerPositions.METHOD, peerPositions, servingCheck);
    responder.register(
        ChangesEvaluator.METHOD, new ChangesEvaluator(indexes, cursors, peerPositions, false));
    responder.register(
        ChangesEvaluator.METHOD_WITH_BLOCKED,
        new ChangesEvaluator(indexes, cursors, peerPositions, true));
    BlockedDocuments blockedDocuments = new BlockedDocuments(indexes);
    responder.register(BlockedIdsEvaluator.METHOD, new BlockedIdsEvaluator(blockedDocuments));
    responder.register(
        PartitionSummaryEvaluator.METHOD,
        new PartitionSummaryEvaluator(indexes, cursors, blockedDocuments));
    responder.register(StateScan.METHOD, new StateScan(cursors));
    SummaryEvaluator summaries = new SummaryEvaluator(cursors);
    responder.register(SummaryEvaluator.METHOD, summaries);
    responder.register(
        VisibleSummaryEvaluator.METHOD, new VisibleSummaryEvaluator(summaries, blockedDocuments));
    responder.register(ViewEvaluator.METHOD, new ViewEvaluator(indexes));
    responder.register(IdScanEvaluator.METHOD, new IdScanEvaluator(indexes));
    responder.register(FindEvaluator.METHOD, new FindEvaluator(indexes, cursors));
    responder.register(UnchangedKeysEvaluator.METHOD, new UnchangedKeysEvaluator());
    responder.register(IndexInfoEvaluator.METHOD, new IndexInfoEvaluator(indexes));
    responder.register(AggregateEvaluator.METHOD, new AggregateEvaluator(indexes));
    responder.register(SearchProtocol.METHOD, new SearchEvaluator(indexes, replication::findCopy));
    responder.register(
        BulkThrottle.METHOD,
        (evaluation, _) ->
            CompletableFuture.completedFuture(indexes.hasBacklog(evaluation.getCopies())),
        CompletableFuture::completedFuture);
  }

  /** Lets each of the node's {@code workers} accept requests for the shards of all. */
  static void connectWorkers(List<QueryWorker> workers) {
    List<ShardResponder> responders = workers.stream().map(worker -> worker.responder).toList();
    responders.forEach(responder -> responder.setResponders(responders));
  }

  private static DatabaseInfo refreshDatabase(MetadataService metadata, DatabaseInfo database) {
    DatabaseInfo current = metadata.getCurrent().databases().get(database.name());
    return current != null && current.id() == database.id() ? current : database;
  }

  private boolean isInLocalZone(MetadataService metadata, int nodeId) {
    Map<Integer, NodeInfo> nodes = metadata.getCurrent().nodes();
    NodeInfo local = nodes.get(localNodeId);
    NodeInfo other = nodes.get(nodeId);
    return local != null && other != null && local.sharesZoneWith(other);
  }

  /** Only the nodes that send backlog notices measure their queries. */
  public void applyLoad(ClusterLoad load) {
    ClusterMetadata state = metadata.getCurrent();
    boolean routesByLoad =
        state.nodes().size() > MAX_NODE_COUNT_WITHOUT_NOTICES
            && ClusterSettings.read(state).queryRouting() == ClusterSettings.QueryRouting.LOAD;
    router.setLoad(routesByLoad ? load : ClusterLoad.UNKNOWN);
  }

  public EventLoop getLoop() {
    return loop;
  }

  public ScriptQueue getScripts() {
    return scripts;
  }

  public IndexArbiter getIndexArbiter() {
    return indexArbiter;
  }

  public int getLocalNodeId() {
    return localNodeId;
  }

  <Q, R> CompletableFuture<List<Answer<R>>> route(
      ShardQuery<Q, R> query, QueryContext context, AnswerMemory memory) {
    return CompletableFuture.completedFuture(query)
        .thenComposeAsync(_ -> router.route(query, context, memory), loop::executeHandoff);
  }

  /** See {@link ChangeNotifier#awaitChange}. */
  public CompletableFuture<?> awaitChange(
      DatabaseInfo database, BitSet shards, IntFunction<ShardPosition> heads) {
    return runOnLoop(() -> changeNotifier.awaitChange(database, shards, heads));
  }

  public CompletableFuture<Boolean> callCompactors(
      DatabaseInfo database, BitSet shards, boolean startsCompaction) {
    return runOnLoop(() -> compactions.callCopies(database, shards, startsCompaction));
  }

  private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.supplyAsync(task, loop).thenCompose(Function.identity());
  }
}
