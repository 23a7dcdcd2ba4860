package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.FaultInjector;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Selector orders, delayed writes, and devices that push edits of old revisions, under random
 * faults.
 */
class RandomSuppressionTest {
  private record Patient(
      String id, String body, Revision oldRevision, Revision leaf, boolean isErased) {}

  private final List<String> orderIds = new ArrayList<>();
  private final List<String> abandonedIds = new ArrayList<>();
  private final Map<String, Revision> laterRevisions = new TreeMap<>();
  private SuppressionFixture fixture;
  private boolean haveFaultsStopped;

  @SeededTest
  void branchIsRefusedExactlyIfItsPatientWasErased(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(scheduler, ClusterConfig.createRandom(scheduler.createRandom()), null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
    FaultInjector faults = new FaultInjector(cluster);
    faults.start();
    scheduler.schedule(
        Duration.ofSeconds(15).toNanos(),
        () -> {
          faults.stop();
          haveFaultsStopped = true;
        });

    List<Patient> patients = new ArrayList<>();
    while (!haveFaultsStopped) {
      patients.add(createPatient("p" + patients.size()));
      pushOldEdit(patients.get(fixture.random.nextInt(patients.size())));
      scheduler.runFor(Duration.ofMillis(fixture.random.nextInt(500)));
    }
    patients.forEach(this::pushOldEdit);
    assertThat(orderIds)
        .map(id -> fixture.waitForState(id, Receipt.State.ERASED).state())
        .allMatch(Receipt.State.ERASED::equals);
    cluster.network.releaseHeldMessages();
    scheduler.runFor(Duration.ofSeconds(2));
    abandonedIds.forEach(fixture::readDocument);
    laterRevisions.forEach(
        (id, revision) ->
            assertThat(fixture.readDocument(id).findLeaf(revision)).as(id).isNotNull());
  }

  private Patient createPatient(String id) {
    String body = "{\"type\":\"visit\",\"patient\":\"" + id + "\"}";
    Revision oldRevision = fixture.pushRevision(id, createContent(body));
    Content replacement =
        fixture.random.nextBoolean() ? Content.TOMBSTONE : createContent("{\"patient\":null}");
    Revision leaf = fixture.pushRevision(id, replacement, oldRevision);
    boolean isErased = fixture.random.nextInt(4) > 0;
    if (isErased) {
      boolean hasAbandonedWrite = fixture.random.nextBoolean();
      if (hasAbandonedWrite) {
        abandonWrite(id + "abandoned", body);
      }
      int previousSubmissionCount = fixture.submissionCount;
      String orderId = fixture.saveOrder(body);
      orderIds.add(orderId);
      if (hasAbandonedWrite) {
        // A release would admit the delayed creation.
        assertThat(fixture.pushRevision(id + "later", createContent(body))).isNull();
      } else if (fixture.submissionCount == previousSubmissionCount + 1) {
        fixture.callAnyNode(
            node ->
                fixture
                    .getErasures(node)
                    .releaseOrder(fixture.cluster.getDatabase(), orderId, "admin"));
        laterRevisions.put(id + "later", fixture.pushRevision(id + "later", createContent(body)));
      }
    }
    return new Patient(id, body, oldRevision, leaf, isErased);
  }

  /** The messages of a matching branch or create arrive during the order, or at any later time. */
  private void abandonWrite(String id, String body) {
    String lateBody = body.replace("}", ",\"isLate\":true}");
    Edit edit = new Edit.Update(id.getBytes(UTF_8), null, createContent(lateBody));
    if (fixture.random.nextBoolean()) {
      Revision parent = fixture.pushRevision(id, createContent(body));
      fixture.pushRevision(id, Content.TOMBSTONE, parent);
      edit = fixture.createExternalEdit(id, createContent(lateBody), parent);
    }
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode node = cluster.nodes.get(fixture.random.nextInt(cluster.config.nodeCount()));
    if (node.getQueries() == null) {
      return;
    }
    fixture.abandonWrite(node, edit, lateBody);
    abandonedIds.add(id);
    if (fixture.random.nextBoolean()) {
      cluster.scheduler.schedule(
          fixture.random.nextLong(Duration.ofSeconds(1).toNanos() >> fixture.random.nextInt(5)),
          cluster.network::releaseHeldMessages);
    }
  }

  private void pushOldEdit(Patient patient) {
    Revision branch =
        fixture.pushRevision(patient.id(), createContent(patient.body()), patient.oldRevision());
    assertThat(fixture.readDocument(patient.id()).findLeaf(patient.leaf())).isNotNull();
    assertThat(branch == null).as("the refusal for %s", patient).isEqualTo(patient.isErased());
  }
}
