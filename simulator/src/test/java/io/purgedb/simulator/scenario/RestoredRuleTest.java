package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.rule.RuleCoordinator;
import io.purgedb.erasure.IdState;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.selector.Selector;
import io.purgedb.transfer.RuleBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure orders keep their effect through backups, restores and deletions. */
class RestoredRuleTest extends RestoreTestBase {
  /** How a database is replaced. */
  enum Transfer {
    OLDER_BACKUP,
    OLDER_BACKUP_AFTER_DELETION,
    LATER_BACKUP_IN_NEW_CLUSTER,
    RECREATION
  }

  @ParameterizedTest
  @EnumSource
  void ordersStandUntilTheirRelease(Transfer transfer) {
    startCluster(1);
    Revision match = pushRevision("corrected", MATCH);
    pushRevision("named", "{}");
    RestoreFixture.Backup older = restores.takeBackup();
    pushRevision("corrected", "{}", match);
    List<String> orderIds = List.of(saveSelectorOrder(), saveIdOrder("named"));

    switch (transfer) {
      case OLDER_BACKUP -> restores.restoreBackup(older);
      case OLDER_BACKUP_AFTER_DELETION -> {
        restores.deleteDatabase();
        restores.restoreBackup(older);
      }
      case LATER_BACKUP_IN_NEW_CLUSTER -> {
        RestoreFixture.Backup later = restores.takeBackup();
        restores.eraseDatabase();
        restores.restoreBackup(later);
      }
      case RECREATION -> restores.recreateDatabase(restores.deleteDatabase());
    }

    assertThat(readRevisions("corrected")).doesNotContain(match);
    assertThat(readRevisions("named")).isEmpty();
    assertRefused("named", "{}");
    IntStream.range(0, 12).forEach(index -> assertRefused("new" + index, MATCH));
    orderIds.forEach(this::releaseOrder);
    assertThat(saveDocument("named", null, MATCH)).isIn(readRevisions("named"));
    orderIds.forEach(fixture::waitUntilErased);
  }

  @ParameterizedTest
  @EnumSource(names = "LATER_BACKUP_IN_NEW_CLUSTER", mode = EnumSource.Mode.EXCLUDE)
  void releasedOrderRefusesAMatchWhoseSuccessorWasDiscarded(Transfer transfer) {
    startCluster(1);
    Revision root = pushRevision("edited", "{}");
    RestoreFixture.Backup older = restores.takeBackup();
    Revision editedMatch = pushRevision("edited", MATCH, root);
    Revision correction = pushRevision("edited", "{}", editedMatch, root);
    Revision createdMatch = pushRevision("created", MATCH);
    pushRevision("created", "{}", createdMatch);
    releaseOrder(saveSelectorOrder());
    Revision admittedRoot = pushRevision("admitted", MATCH);
    Revision admitted = pushRevision("admitted", MATCH, admittedRoot);

    if (transfer == Transfer.RECREATION) {
      restores.recreateDatabase(restores.deleteDatabase());
    } else {
      if (transfer == Transfer.OLDER_BACKUP_AFTER_DELETION) {
        restores.deleteDatabase();
      }
      restores.restoreBackup(older);
    }

    assertThat(tryPushMatch("edited", editedMatch, root)).isFalse();
    assertThat(tryPushMatch("created", createdMatch)).isFalse();
    List<IdState> states =
        fixture.callAnyNode(
            node ->
                fixture.getErasures(node).readIdStates(cluster.getDatabase(), List.of("created")));
    assertThat(states).containsExactly(new IdState("created", IdState.State.UNKNOWN, false, null));
    assertThat(tryPushMatch("admitted", admitted, admittedRoot)).as("a former leaf").isTrue();
    assertThat(tryPushMatch("edited", new Revision(4, 1, 1), correction, editedMatch, root))
        .as("a child of a former leaf")
        .isTrue();
    assertThat(saveDocument("created", null, MATCH)).isIn(readRevisions("created"));
    assertThat(tryPushMatch("created", createdMatch)).as("beside an admitted match").isFalse();
    assertThat(tryPushMatch("edited", new Revision(3, 1, 1), editedMatch, root)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasedOrderAdmitsTheDiscardedRevisionsThatFollowedItsRelease(boolean isDeleted) {
    startCluster(1);
    RestoreFixture.Backup empty = restores.takeBackup();
    Revision erased = pushRevision("corrected", MATCH);
    Revision correction = pushRevision("corrected", "{}", erased);
    releaseOrder(saveSelectorOrder());
    Revision readmitted = pushRevision("corrected", MATCH, correction, erased);
    pushRevision("corrected", MATCH, readmitted, correction, erased);
    Revision created = pushRevision("created", MATCH);
    pushRevision("created", MATCH, pushRevision("created", MATCH, created), created);
    if (isDeleted) {
      restores.deleteDatabase();
    }

    restores.restoreBackup(empty);

    assertThat(tryPushMatch("created", new Revision(2, 1, 1), created)).isTrue();
    assertThat(tryPushMatch("corrected", erased)).isFalse();
    assertThat(tryPushMatch("corrected", new Revision(3, 1, 1), new Revision(2, 1, 1), erased))
        .as("an edit of the erased match")
        .isFalse();
    assertThat(tryPushMatch("corrected", readmitted, correction, erased)).isTrue();
    assertThat(tryPushMatch("corrected", new Revision(2, 2, 2), erased)).isFalse();
  }

  @Test
  void restoreFinishesTheReleaseWhoseRequestItsFileHolds() {
    startCluster(1);
    String orderId = saveSelectorOrder();
    fixture.waitForState(orderId, Receipt.State.ERASED);
    RestoreFixture.Backup standing = restores.takeBackup();
    byte[] requestId = HiddenIds.createId("erasure/open/" + orderId + "/release");
    Content release =
        SuppressionFixture.createContent("{\"released_at\":\"1970-01-01T00:00:00Z\"}");
    List<Document> states = new ArrayList<>(standing.states());
    states.add(
        new Mutation.AddLeaf(requestId, List.of(new Revision(1, 1, 1)), 0, release, 1)
            .applyTo(Document.createAbsent(standing.source().computeKey(requestId))));
    restores.eraseDatabase();

    restores.restoreBackup(
        new RestoreFixture.Backup(standing.source(), standing.number(), standing.rules(), states));
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(fixture.waitForState(orderId, Receipt.State.ERASED).releasedAt())
        .isEqualTo("1970-01-01T00:00:00Z");
    assertThat(saveDocument("visit", null, MATCH)).isIn(readRevisions("visit"));
  }

  @SeededTest
  void matchThatWasAdmittedAfterTheReleaseIsRestored(long seed) {
    startCluster(seed);
    releaseOrder(saveSelectorOrder());
    Revision admitted = saveDocument("visit", null, MATCH);

    restores.restoreBackup(restores.takeBackup());

    assertThat(readRevisions("visit")).containsExactly(admitted);
  }

  @SeededTest
  void backupFromBeforeAReleaseDoesNotUndoIt(long seed) {
    startCluster(seed);
    List<String> orderIds = List.of(saveSelectorOrder(), saveIdOrder("named"));
    RestoreFixture.Backup backup = restores.takeBackup();
    orderIds.forEach(this::releaseOrder);

    restores.restoreBackup(backup);

    assertThat(saveDocument("named", null, MATCH)).isIn(readRevisions("named"));
  }

  @SeededTest
  void ruleOfOneShardAppliesToEveryShard(long seed) {
    startCluster(seed);
    List<String> ids = IntStream.range(0, 12).mapToObj(index -> "visit" + index).toList();
    ids.forEach(id -> pushRevision(id, MATCH));
    RestoreFixture.Backup backup = restores.takeBackup();
    saveSelectorOrder();
    List<RuleBatch> rules = restores.takeBackup().rules().subList(0, 1);
    restores.eraseDatabase();

    restores.restoreBackup(
        new RestoreFixture.Backup(backup.source(), backup.number(), rules, backup.states()));

    assertThat(ids).flatMap(this::readRevisions).isEmpty();
  }

  @SeededTest
  void orderDuringARestoreRemovesEveryLoadedLeafOfAMatch(long seed) {
    startCluster(seed);
    Revision match = pushRevision("visit", MATCH);
    pushRevision("visit", "{}");
    Revision other = pushRevision("other", "{}");
    RestoreFixture.Backup backup = restores.takeBackup();
    pushRevision("visit", "{}", match);
    long id = loadBackup(backup);

    saveSelectorOrder();

    assertThat(restores.finishRestore(id)).isEqualTo(new DatabaseState.Serving());
    assertThat(readRevisions("visit")).isEmpty();
    assertThat(readRevisions("other")).containsExactly(other);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedRuleStaysBehind(boolean isDeleted) {
    startCluster(1);
    RestoreFixture.Backup backup = restores.takeBackup();
    DatabaseInfo database = cluster.getDatabase();
    RuleSelector selector =
        RuleSelector.hashSelector(Selector.parseExact(MATCH.getBytes(UTF_8)), database.hashKey());
    List<Rule> rules = List.of(new Rule(new RuleId(1, 1), RulePhase.BLOCKED, selector));
    ShardId shard = database.getShard(database.computeKey("visit".getBytes(UTF_8)));
    fixture.callAnyNode(
        node ->
            new RuleCoordinator(fixture.createCoordinator(node))
                .applyRules(shard, List.of(), rules));

    if (isDeleted) {
      purgeId("other");
      restores.recreateDatabase(restores.deleteDatabase());
    } else {
      restores.restoreBackup(backup);
    }

    assertThat(saveDocument("visit", null, MATCH)).isIn(readRevisions("visit"));
  }

  /** Returns false after status 403. */
  private boolean tryPushMatch(String id, Revision... path) {
    Edit edit =
        new Edit.Replicate(
            id.getBytes(UTF_8),
            List.of(path),
            new Content(false, MATCH.getBytes(UTF_8), new byte[0]));
    return fixture.callAnyNode(
        node ->
            node.getClientDocuments()
                .edit(cluster.getDatabase(), edit)
                .thenApply(_ -> true)
                .exceptionally(
                    failure -> {
                      DatabaseException.requireStatus(failure, 403);
                      return false;
                    }));
  }
}
