package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Routing;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardSplit;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.selector.Selector;
import io.purgedb.transfer.RuleBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore copies a selector to further shards only where that drops no valid document. */
class PartialRuleTest extends RestoreTestBase {
  private static final List<String> IDS =
      IntStream.range(0, 12).mapToObj(index -> "visit" + index).toList();

  @BeforeEach
  void createDatabase() {
    startCluster(1);
    String name = cluster.getDatabase().name();
    restores.eraseDatabase();
    cluster.metadata.createDatabase(name, 4);
    scheduler.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesOfAShardThatWasReleasedWithoutTheSelectorAreRestored(boolean hasConcurrentOrder) {
    String orderId = saveSelectorOrder();
    releaseOrder(orderId);
    RestoreFixture.Backup complete = restores.takeBackup();
    // An interrupted order has reached only the first shard, and was then released.
    List<RuleBatch> rules = new ArrayList<>(complete.rules().subList(0, 1));
    Rule release = new Rule(RuleId.parseId(orderId), RulePhase.RELEASED, new RuleSelector.None());
    IntStream.range(1, 4).forEach(index -> rules.add(new RuleBatch(index, List.of(release))));
    restores.eraseDatabase();
    restores.restoreBackup(
        new RestoreFixture.Backup(complete.source(), complete.number(), rules, complete.states()));
    IDS.forEach(id -> saveDocument(id, null, MATCH));
    RestoreFixture.Backup backup = restores.takeBackup();
    assertThat(backup.rules()).flatMap(RuleBatch::listSelectorRules).hasSize(1);

    long id = loadBackup(backup);
    if (hasConcurrentOrder) {
      saveOrder(
          new ErasureService.SelectorScope(Selector.parseExact("{\"patient\":2}".getBytes(UTF_8))));
    }
    assertThat(restores.finishRestore(id)).isEqualTo(new DatabaseState.Serving());

    assertThat(IDS).flatMap(this::readRevisions).hasSameSizeAs(IDS);
  }

  @Test
  void releaseThatAFileHoldsForOneShardReachesTheShardsWithAnEarlierState() {
    String orderId = saveSelectorOrder();
    RestoreFixture.Backup backup = restores.takeBackup();
    releaseOrder(orderId);
    RestoreFixture.Backup later = restores.takeBackup();
    restores.eraseDatabase();

    long id = restores.beginRestore(backup, true);
    restores.uploadRegistry(
        id,
        new RestoreFixture.Backup(
            later.source(), later.number(), later.rules().subList(0, 1), later.states()),
        backup);
    assertThat(restores.finishRestore(id)).isEqualTo(new DatabaseState.Serving());

    assertThat(restores.takeBackup().rules())
        .flatMap(RuleBatch::rules)
        .map(Rule::phase)
        .hasSize(4)
        .containsOnly(RulePhase.RELEASED);
  }

  @Test
  void splitOfAFilesOnlyBatchGivesEveryHeldTargetToItsShard() {
    IDS.forEach(id -> saveDocument(id, null, MATCH));
    fixture.callAnyNode(
        node ->
            new LegalHoldService(
                    node.getWorkers().getFirst().getLoop(),
                    node.metadata,
                    fixture.getErasures(node))
                .placeHold(
                    cluster.getDatabase(),
                    new LegalHoldService.HoldRequest(
                        "case", "test", "admin", true, IDS, null, null)));
    saveSelectorOrder();
    byte[] hashKey = cluster.getDatabase().hashKey();

    List<RuleBatch> batches =
        restores.takeBackup().rules().getFirst().splitFileBatch(new ShardSplit(hashKey, 4, 16));

    for (String id : IDS) {
      DocumentKey key = Routing.computeKey(hashKey, 16, id.getBytes(UTF_8));
      assertThat(batches)
          .filteredOn(batch -> batch.shardIndex() == key.getShardIndex(16))
          .flatMap(RuleBatch::rules)
          .flatMap(rule -> rule.deferredTargets().keys())
          .contains(key);
    }
  }
}
