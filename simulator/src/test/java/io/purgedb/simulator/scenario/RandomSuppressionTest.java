package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.Revision;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.FaultInjector;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Selector orders, and devices that push edits of old revisions, under random faults. */
class RandomSuppressionTest {
  private record Patient(
      String id, String body, Revision oldRevision, Revision leaf, boolean isErased) {}

  private final List<String> orderIds = new ArrayList<>();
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
  }

  private Patient createPatient(String id) {
    String body = "{\"type\":\"visit\",\"patient\":\"" + id + "\"}";
    Revision oldRevision = fixture.pushRevision(id, createContent(body));
    Content replacement =
        fixture.random.nextBoolean() ? Content.TOMBSTONE : createContent("{\"patient\":null}");
    Revision leaf = fixture.pushRevision(id, replacement, oldRevision);
    boolean isErased = fixture.random.nextInt(4) > 0;
    if (isErased) {
      orderIds.add(fixture.saveOrder(body));
    }
    return new Patient(id, body, oldRevision, leaf, isErased);
  }

  private void pushOldEdit(Patient patient) {
    Revision branch =
        fixture.pushRevision(patient.id(), createContent(patient.body()), patient.oldRevision());
    assertThat(fixture.readDocument(patient.id()).findLeaf(patient.leaf())).isNotNull();
    assertThat(branch == null).as("the refusal for %s", patient).isEqualTo(patient.isErased());
  }
}
