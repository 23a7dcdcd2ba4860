package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.backup.ScannedRules;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.RuleGap;
import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import io.purgedb.model.RegistryRecords;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.selector.Selector;
import io.purgedb.transfer.RuleBatch;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rule of a partition's order stays in that partition's shard after a reshard. */
class SplitPartitionRuleTest extends RestoreTestBase {
  private static final int SHARD_COUNT = 16;
  private static final List<String> PARTITIONS = List.of("a", "b", "c", "d");

  private RestoreFixture.Backup olderBackup;
  private List<String> orderIds;

  @BeforeEach
  void saveOrdersAndReshard() {
    startCluster(1);
    String name = cluster.getDatabase().name();
    restores.eraseDatabase();
    cluster.metadata.submit(new MetadataCommand.CreateDatabase(name, 1, true)).join();
    scheduler.runFor(Duration.ofSeconds(1));
    orderIds =
        PARTITIONS.stream()
            .map(
                partition ->
                    saveOrder(
                        new ErasureService.SelectorScope(Selector.parseExact(MATCH.getBytes(UTF_8)))
                            .withPartition(new Partition(partition))))
            .toList();
    DatabaseInfo source = cluster.getDatabase();
    long id =
        fixture
            .callAnyNode(
                node ->
                    restores.getService(node).getRestores().beginReshard(source, SHARD_COUNT, "1"))
            .id();
    assertThat(restores.waitForResult(id)).isEqualTo(new DatabaseState.Serving());
    olderBackup = new RestoreFixture.Backup(cluster.getDatabase(), 0, List.of(), List.of());
  }

  @Test
  void ordersStandAndFinishAfterARestoreAndARecreation() {
    restores.restoreBackup(olderBackup);
    assertOrdersStand();
    orderIds.forEach(fixture::waitUntilErased);

    String name = restores.deleteDatabase().name();
    cluster.metadata.submit(new MetadataCommand.CreateDatabase(name, SHARD_COUNT, true)).join();
    assertOrdersStand();
  }

  @Test
  void batchKeepsAPartitionRuleThatAnotherShardHas() {
    List<Rule> rules = restores.takeBackup().rules().getFirst().rules();
    List<Document> records = rules.stream().map(RuleCodec::encodeRecord).toList();

    assertThat(RuleBatch.selectRules(1, records, Set.copyOf(rules)).rules()).hasSize(4);
  }

  @Test
  void restoreCopiesTheRulesThatABackupHasInOneChild() {
    RestoreFixture.Backup backup = restores.takeBackup();
    restores.eraseDatabase();

    restores.restoreBackup(keepFirstRules(backup, backup.states()));

    assertOrdersStand();
  }

  @Test
  void servingDatabaseRegainsItsRulesAndPurgesTheMatchesThatItAdmitted() {
    releaseOrder(orderIds.getLast());
    restoreWithGaps();
    List<String> ids = PARTITIONS.stream().map(partition -> partition + ":match").toList();
    ids.forEach(each -> saveDocument(each, null, MATCH));
    fixture.callAnyNode(
        node ->
            new LegalHoldService(
                    node.getWorkers().getFirst().getLoop(),
                    node.metadata,
                    fixture.getErasures(node))
                .placeHold(
                    cluster.getDatabase(),
                    new LegalHoldService.HoldRequest(
                        "case", "test", "admin", true, List.of("c:match"), null, null)));

    scheduler.runFor(Duration.ofSeconds(40));

    assertThat(ids)
        .filteredOn(each -> !readRevisions(each).isEmpty())
        .containsExactly("c:match", "d:match");
    for (int index = 0; index < 3; index++) {
      String newId = PARTITIONS.get(index) + ":new";
      assertRefused(newId, MATCH);
      fixture.waitForState(orderIds.get(index), Receipt.State.ERASED);
      releaseOrder(orderIds.get(index));
      assertThat(saveDocument(newId, null, MATCH)).isIn(readRevisions(newId));
    }
    fixture.waitUntilErased(orderIds.getLast());
  }

  @Test
  void repairPurgesNoWriteThatFollowsTheRelease() {
    restoreWithGaps();
    PARTITIONS.forEach(partition -> saveDocument(partition + ":earlier", null, MATCH));

    for (int index = PARTITIONS.size() - 1; index >= 0; index--) {
      releaseOrder(orderIds.get(index));
      saveDocument(PARTITIONS.get(index) + ":later", null, MATCH);
    }
    scheduler.runFor(Duration.ofSeconds(40));

    assertThat(PARTITIONS)
        .allMatch(partition -> readRevisions(partition + ":earlier").isEmpty())
        .noneMatch(partition -> readRevisions(partition + ":later").isEmpty());
  }

  @Test
  void gapThatHasClosedSinceItsScanStartsNoOrder() {
    Rule rule = restores.takeBackup().rules().getFirst().rules().getFirst();
    RuleGap outdatedGap = new RuleGap(rule, BitSet.valueOf(new long[] {2}));

    fixture.callAnyNode(
        node -> fixture.getErasures(node).repairRule(cluster.getDatabase(), outdatedGap));

    assertThat(restores.takeBackup().states().stream().filter(RegistryRecords::isReceipt))
        .hasSameSizeAs(orderIds);
  }

  @Test
  void restoreKeepsTheMatchesOfAShardThatLacksAReleasedRule() {
    orderIds.forEach(this::releaseOrder);
    restoreWithGaps();
    PARTITIONS.forEach(partition -> saveDocument(partition + ":later", null, MATCH));
    RestoreFixture.Backup backup = restores.takeBackup();
    restores.eraseDatabase();

    restores.restoreBackup(keepFirstRules(backup, backup.states()));

    assertThat(PARTITIONS).noneMatch(partition -> readRevisions(partition + ":later").isEmpty());
  }

  @Test
  void repositoryTestsAReleasedRuleOnlyInTheShardsThatHaveIt() {
    releaseOrder(orderIds.getLast());
    ScannedRules rules = new ScannedRules();

    rules.addBatch(restores.takeBackup().rules().getFirst());

    assertThat(rules.listRules(0)).hasSize(4);
    assertThat(rules.listRules(1))
        .extracting(rule -> rule.id().toString())
        .containsExactlyInAnyOrderElementsOf(orderIds.subList(0, 3));
  }

  /** Receipts that follow the registry leave the gaps open, as in release 0.5.0. */
  private void restoreWithGaps() {
    RestoreFixture.Backup backup = restores.takeBackup();
    restores.eraseDatabase();
    long id = loadBackup(keepFirstRules(backup, List.of()));
    List<Document> receipts = backup.states().stream().filter(RegistryRecords::isReceipt).toList();
    restores.sendRequest(
        id, (service, staging) -> service.uploadDocuments(staging, receipts, Set.of()));
    restores.finishRestore(id);
  }

  private static RestoreFixture.Backup keepFirstRules(
      RestoreFixture.Backup backup, List<Document> states) {
    return new RestoreFixture.Backup(
        backup.source(), backup.number(), backup.rules().subList(0, 1), states);
  }

  private void assertOrdersStand() {
    PARTITIONS.forEach(partition -> assertRefused(partition + ":new", MATCH));
  }
}
