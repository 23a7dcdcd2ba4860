package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ChunkProtocol;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.replication.copy.Incarnation;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;

/** Anti-entropy transfers a chunk only for a leaf that uses it. */
class ChunkSyncTest extends AttachmentTestBase {
  private static final int MAX_RATE = 5;

  /** Occurs in every chunk of the attachment "scan". */
  private static final Pattern CHUNK_TEXT = Pattern.compile("can:\\d+>");

  @SeededTest
  void pageOmitsAChunkWhoseErasureIsUnsynced(long seed) {
    DocumentKey chunkKey = saveAttachment(seed);
    second.disk.setCacheMissRate(0);
    second.getProcess().setMaxOffloadDelay(Duration.ofSeconds(2));
    first.call(
        () -> first.getClientDocuments().edit(cluster.getDatabase(), new Edit.PurgeAll(ID, 0)));
    SimulatedCopy source = Scenario.getCopy(second);
    scheduler.runUntil(() -> source.store().getDigest(chunkKey) == Document.ABSENT_DIGEST);
    second.getProcess().setMaxOffloadDelay(Duration.ofDays(1000));
    SyncProtocol.Position position =
        new SyncProtocol.Position(
            source.getShard(),
            Scenario.getCopy(third).status().copyIndex(),
            0,
            new Incarnation(1, 0, 0),
            1,
            0,
            0,
            source.store().getPurgeLog().getSequence(),
            0,
            PeerLink.NO_RESEED,
            false);
    SyncProtocol.PullResponse response =
        callSecond(
            SyncProtocol.PULL, new SyncProtocol.PullRequest(List.of(position), 100, 100, true, 0));
    assertThat(((SyncProtocol.Page) response.results().getFirst()).changes())
        .isNotEmpty()
        .doesNotContain(chunkKey.low());
  }

  @SeededTest
  void fetchDoesNotReturnAChunkAsADocument(long seed) {
    Document entry = Document.createAbsent(saveAttachment(seed));
    List<Document> documents =
        callSecond(
            SyncProtocol.FETCH,
            new SyncProtocol.FetchRequest(Scenario.getCopy(second).getShard(), 0, List.of(entry)));
    assertThat(documents).singleElement().matches(document -> document.leaves().isEmpty());
  }

  @SeededTest
  void restartErasesAChunkWithoutAnOwner(long seed) {
    saveAttachment(seed);
    DocumentKey key = new DocumentKey(1, 2);
    ShardStore store = Scenario.getCopy(second).store();
    scheduler.await(
        second.call(
            () -> {
              store.put(
                  Document.createAbsent(key),
                  Chunks.createDocument(key, createBytes("orphan")),
                  new byte[0]);
              return store.awaitSync();
            }));
    assertThat(hasBytes(second, "orphan")).isTrue();
    second.crashProcess();
    second.start();
    assertErased(List.of(second), List.of("orphan"));
    assertEveryCopyHasItsAttachments();
  }

  @SeededTest
  void catchUpOfChunksKeepsTheRateLimit(long seed) {
    startCluster(
        seed,
        generator -> {
          Worker.Config worker = ClusterConfig.createSingleShard(generator).worker();
          ReplicationConfig replication =
              new ReplicationConfig(
                  Duration.ofSeconds(2),
                  Duration.ofMillis(200),
                  1,
                  MAX_RATE,
                  worker.replication().expiry());
          return new ClusterConfig(
              3,
              1,
              1,
              4,
              WriteRouting.LOCAL_COPY,
              new Worker.Config(worker.store(), replication, worker.index()));
        });
    cluster.network.isolate(third.id);
    for (int index = 0; index < 20; index++) {
      saveEdit(
          first,
          new Edit.Update(
              ("patient" + index).getBytes(UTF_8),
              null,
              createContent(createData("front"), createData("side"))));
    }
    LongAdder chunkCount = new LongAdder();
    cluster.network.setFilter(
        (_, _, message) -> {
          chunkCount.add(Scenario.getMethodId(message) == ChunkProtocol.READ.id() ? 1 : 0);
          return true;
        });
    cluster.network.heal();
    long startNanos = scheduler.getNanos();
    awaitEqualCopies();
    assertThat(chunkCount.sum() * 1e9 / (scheduler.getNanos() - startNanos))
        .isBetween(1.0, 1.1 * MAX_RATE);
  }

  @SeededTest
  void rebuiltCopyHasItsChunksWhenItServes(long seed) {
    saveAttachment(seed);
    assertThirdIsRebuiltWithItsChunks();
  }

  @SeededTest
  void rebuiltCopyTakesTheChunksThatItsSourceHasLost(long seed) {
    DocumentKey chunkKey = saveAttachment(seed);
    Document owner = readOwner(first);
    cluster.network.setFilter(RuleSyncFixture.rejectCalls(ChunkProtocol.READ, second, null));
    for (Path path : second.disk.listAllFiles()) {
      CHUNK_TEXT
          .matcher(second.disk.readPlaintext(path))
          .results()
          .forEach(match -> second.disk.flipBit(path, match.start()));
    }
    for (long chunkId : Chunks.collectIds(owner)) {
      assertThat(getStatus(loadOnSecond(Chunks.getKey(owner.key(), chunkId)))).isEqualTo(503);
    }
    scheduler.runFor(Duration.ofSeconds(3));
    second.crashProcess();
    second.start();
    scheduler.runUntil(second::hasRecovered);
    assertThat(Scenario.getCopy(second).store().getDigest(chunkKey)).isZero();

    cluster.network.delayMessagesUnless(
        RuleSyncFixture.rejectCalls(SyncProtocol.FETCH, third, first), Duration.ofSeconds(2));
    assertThirdIsRebuiltWithItsChunks();
  }

  private CompletableFuture<Document> loadOnSecond(DocumentKey key) {
    return second.call(() -> Scenario.getCopy(second).store().load(key, true));
  }

  private void assertThirdIsRebuiltWithItsChunks() {
    Document owner = readOwner(first);
    third.eraseDisk();
    third.start();
    scheduler.runUntil(third::hasRecovered);
    assertThat(ChunkTable.lacksChunk(Scenario.getCopy(third).store(), owner)).isFalse();
  }

  /** Returns the key of the first chunk. */
  private DocumentKey saveAttachment(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    saveEdit(first, new Edit.Update(ID, null, createContent(createData("scan"))));
    awaitEqualCopies();
    scheduler.runFor(Duration.ofSeconds(3));
    Document owner = readOwner(first);
    return Chunks.getKey(owner.key(), Chunks.collectIds(owner).iterator().nextLong());
  }

  private <Q, R> R callSecond(Method<Q, R> method, Q request) {
    Rpc rpc = Scenario.getCopy(third).worker().getReplication().getContext().rpc();
    return scheduler.await(
        third.call(() -> rpc.call(second.id, method, request, SyncProtocol.TIMEOUT_NANOS)));
  }
}
