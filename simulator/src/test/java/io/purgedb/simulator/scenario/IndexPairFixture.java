package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.feed.SegmentPeers;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.segment.IndexAudit;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.model.Verdict;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.segment.SegmentStore;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.testing.SimulatedProcess;
import io.purgedb.transport.Rpc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Two stores with their indexes, and no replication between them. A test edits each copy by itself,
 * so it decides how their states differ during a segment transfer.
 */
final class IndexPairFixture {
  static final ShardId SHARD = new ShardId(1, 0);
  static final ShardId OTHER_SHARD = new ShardId(1, 1);
  static final long TEXT_INDEX = 7;
  static final long JSON_INDEX = 8;
  static final Duration ERASURE_DEADLINE = Duration.ofSeconds(50);

  private static final StoreConfig STORE_CONFIG =
      new StoreConfig(4096, 65_536, 1_000_000, 20_000_000, 1 << 20, 4096, 1 << 20, 64 << 20, 1);

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final Peer source;
  final Peer target;

  /** The bytes of all delivered messages. */
  final StringBuilder traffic = new StringBuilder();

  private final IndexConfig config;

  /** A segment has from 4 to 128 documents, and a chunk has 256 bytes. */
  IndexPairFixture(long seed) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    network.setFilter(
        (_, _, message) -> {
          traffic.append(new String(message, ISO_8859_1));
          return true;
        });
    long intervalNanos = Duration.ofMillis(200).toNanos();
    config =
        new IndexConfig(
            ERASURE_DEADLINE.toNanos(),
            intervalNanos,
            intervalNanos,
            intervalNanos,
            1 << 20,
            8,
            2,
            1024,
            2,
            64,
            1000,
            128);
    source = new Peer(0);
    target = new Peer(1);
  }

  static List<IndexDefinition> createDefinitions(String textField) {
    return List.of(
        new IndexDefinition(
            TEXT_INDEX, "_design/a", "text", IndexDefinition.Type.TEXT, List.of(textField)),
        new IndexDefinition(
            JSON_INDEX, "_design/b", "json", IndexDefinition.Type.JSON, List.of("ward")));
  }

  static DocumentKey computeKey(String id) {
    return DocumentKey.compute(new byte[16], id.getBytes(UTF_8));
  }

  void runForSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  /** One worker. */
  final class Peer implements SegmentPeers {
    final SimulatedFileSystem indexDisk = new SimulatedFileSystem(scheduler.createRandom());
    List<IndexDefinition> definitions = createDefinitions("*");
    List<ShardId> shards = List.of(SHARD, OTHER_SHARD);
    IndexManager indexes;
    long transferredSequence;
    boolean isReceivingRecords;

    private final int nodeId;
    private final SimulatedFileSystem storeDisk = new SimulatedFileSystem(scheduler.createRandom());
    private final Map<String, DocumentKey> keysById = new TreeMap<>();
    private SimulatedProcess process;
    private Store store;
    private Rpc rpc;

    private Peer(int nodeId) {
      this.nodeId = nodeId;
      startProcess();
    }

    private void startProcess() {
      process = scheduler.createProcess("node" + nodeId);
      SimulatedEventLoop loop = process.createLoop();
      try {
        store = SegmentStore.open(loop, storeDisk, Path.of("/store"), STORE_CONFIG);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      rpc = new Rpc(loop, network.createEndpoint(nodeId, 0, loop));
      indexes = new IndexManager(loop, indexDisk, Path.of("/indexes"), config);
      indexes.enableSegmentTransfer(this);
      updateIndexes();
    }

    void updateIndexes() {
      Map<ShardStore, List<IndexDefinition>> copies = new LinkedHashMap<>();
      for (ShardId shard : shards) {
        copies.put(
            store.findShard(shard) == null ? store.createShard(shard) : store.findShard(shard),
            definitions);
      }
      indexes.setCopies(copies, _ -> true);
    }

    /** The documents survive, because they are synced first. */
    void restartAfterPowerLoss() {
      scheduler.await(store.awaitSync());
      process.crash();
      storeDisk.losePower();
      indexDisk.losePower();
      transferredSequence = 0;
      startProcess();
    }

    ShardStore getCopy() {
      return store.findShard(SHARD);
    }

    Document loadDocument(String id) {
      return scheduler.await(getCopy().load(computeKey(id), true));
    }

    void writeText(String id, String text) {
      writeJson(id, "{\"text\":\"" + text + "\"}");
    }

    void writeJson(String id, String json) {
      Document previous = loadDocument(id);
      Revision parent = previous.getWinner() == null ? null : previous.getWinner().revision();
      Content content = new Content(false, json.getBytes(UTF_8), new byte[0]);
      applyEdit(id, new Edit.Update(id.getBytes(UTF_8), parent, content));
    }

    void purgeDocument(String id) {
      applyEdit(id, new Edit.PurgeAll(id.getBytes(UTF_8)));
    }

    private void applyEdit(String id, Edit edit) {
      Document previous = loadDocument(id);
      if (EditRules.evaluate(previous, edit, 1000) instanceof Verdict.Admitted admitted) {
        storeDocument(id, previous, admitted.mutation().applyTo(previous));
      }
    }

    /** Merges the state that {@code peer} has, as a record transfer would store it. */
    void receiveDocument(Peer peer, String id) {
      Document incoming = peer.loadDocument(id);
      Document previous = loadDocument(id);
      storeDocument(id, previous, previous.merge(incoming));
      transferredSequence = getCopy().getUpdateSequence();
    }

    private void storeDocument(String id, Document previous, Document next) {
      keysById.put(id, next.key());
      if (next.computeDigest() != previous.computeDigest()) {
        getCopy().put(previous, next, id.getBytes(UTF_8));
      }
    }

    List<String> searchIds(String query) {
      SearchRequest request =
          SearchRequest.createInKeyOrder(TEXT_INDEX, Query.parse(query), null, 1000);
      List<DocumentKey> keys =
          scheduler
              .await(indexes.getQueries().search(List.of(getCopy()), request))
              .getFirst()
              .listKeys();
      return keysById.keySet().stream().filter(id -> keys.contains(keysById.get(id))).toList();
    }

    /** Compares every posting of every index with the documents, as {@code verify} does. */
    void assertIndexesMatchDocuments() {
      ShardStore copy = getCopy();
      List<Long> indexIds = new ArrayList<>(List.of(IndexManager.ID_INDEX));
      definitions.forEach(definition -> indexIds.add(definition.id()));
      for (long indexId : indexIds) {
        IndexAudit audit =
            scheduler.await(indexes.getQueries().startAudit(copy, indexId, 0, 100_000, 0));
        for (String id : keysById.keySet()) {
          int ordinal = copy.findOrdinal(keysById.get(id));
          if (ordinal >= 0) {
            scheduler.await(audit.checkDocuments(ordinal, List.of(loadDocument(id))));
          }
        }
        assertThat(audit.getDifferenceCount() + audit.getChangedCount())
            .as("differences in index %d", indexId)
            .isZero();
      }
    }

    @Override
    public Rpc getRpc() {
      return rpc;
    }

    @Override
    public ShardStore findSource(ShardId shard) {
      return store.findShard(shard);
    }

    @Override
    public long getTransferredSequence(ShardStore copy) {
      return copy.getShard().equals(SHARD) ? transferredSequence : 0;
    }

    @Override
    public boolean isReceivingRecords(ShardStore copy) {
      return isReceivingRecords;
    }

    @Override
    public List<Integer> listSourceNodeIds(ShardStore copy) {
      return List.of(1 - nodeId);
    }
  }
}
