package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.testing.Scheduler;
import java.util.List;

/** Three nodes with a database of several shards, for restores and deletions. */
abstract class RestoreTestBase {
  static final String MATCH = "{\"patient\":1}";

  Scheduler scheduler;
  SimulatedCluster cluster;
  SuppressionFixture fixture;
  RestoreFixture restores;

  void startCluster(long seed) {
    startCluster(seed, 3);
  }

  void startCluster(long seed, int shardCount) {
    scheduler = new Scheduler(seed);
    Worker.Config workerConfig = ClusterConfig.createSingleShard(scheduler.createRandom()).worker();
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(3, 2, shardCount, 4, WriteRouting.LOCAL_COPY, workerConfig),
            null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
    restores = fixture.restores;
  }

  /** Uploads {@code backup}, and returns the id of its staging database. */
  long loadBackup(RestoreFixture.Backup backup, String... keepIds) {
    long id = restores.beginRestore(backup, false);
    restores.uploadRegistry(id, backup);
    restores.uploadDocuments(id, backup, keepIds);
    return id;
  }

  /** Returns null after status 403. */
  Revision pushRevision(String id, String body, Revision... ancestors) {
    return fixture.pushRevision(id, SuppressionFixture.createContent(body), ancestors);
  }

  Revision saveDocument(String id, Revision parent, String body) {
    return saveEdit(
            new Edit.Update(id.getBytes(UTF_8), parent, SuppressionFixture.createContent(body)))
        .revisions()
        .getFirst();
  }

  void purgeId(String id) {
    saveEdit(new Edit.PurgeAll(id.getBytes(UTF_8)));
  }

  EditResult saveEdit(Edit edit) {
    return fixture.callAnyNode(node -> node.getDocuments().edit(cluster.getDatabase(), edit));
  }

  /** Returns the id of a standing order once it is saved. */
  String saveOrder(ErasureService.Scope scope) {
    String orderId =
        fixture
            .callAnyNode(
                node ->
                    fixture
                        .getErasures(node)
                        .submitOrder(cluster.getDatabase(), scope, "case 18", "admin"))
            .id();
    assertThat(fixture.waitForState(orderId, Receipt.State.SAVED).error()).isNull();
    return orderId;
  }

  String saveSelectorOrder() {
    return saveOrder(new ErasureService.SelectorScope(Selector.parseExact(MATCH.getBytes(UTF_8))));
  }

  String saveIdOrder(String id) {
    return saveOrder(new ErasureService.IdScope(List.of(id)));
  }

  void releaseOrder(String orderId) {
    fixture.callAnyNode(
        node -> fixture.getErasures(node).releaseOrder(cluster.getDatabase(), orderId, "admin"));
  }

  void assertRefused(String id, String body) {
    assertThatThrownBy(() -> saveDocument(id, null, body))
        .matches(failure -> DatabaseException.hasStatus(failure, 403));
  }

  List<Revision> readRevisions(String id) {
    return fixture
        .callAnyNode(
            node -> node.getDocuments().read(cluster.getDatabase(), id.getBytes(UTF_8), false))
        .leaves()
        .stream()
        .map(Leaf::revision)
        .toList();
  }
}
