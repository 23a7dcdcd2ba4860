package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.model.Partition;
import io.purgedb.rule.HoldScope;
import io.purgedb.rule.LegalHold;
import io.purgedb.selector.Selector;
import io.purgedb.shard.PartitionSummaryEvaluator.PartitionSummary;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The counts of a database and of its partitions omit the documents that a hold blocks. */
class BlockedCountTest {
  private static final String MATCH = "{\"patient\":1}";

  private final QueryCluster cluster = new QueryCluster(3, 1, true);

  /** The other partition needs several pages, unless the field index excludes it. */
  @ParameterizedTest
  @ValueSource(strings = {"ids", "partition", MATCH, "{\"patient\":{\"$lt\":2}}"})
  void countsOmitTheDocumentsOfEachKindOfHold(String scope) {
    cluster.write(QueryCluster.createIds("b:", 1500), "{\"patient\":2}");
    cluster.write(List.of("a:1", "a:2"), MATCH);
    byte[] hashKey = cluster.getDatabase().hashKey();

    placeHold(
        "case",
        switch (scope) {
          case "ids" -> HoldScope.createForIds(hashKey, List.of("a:1", "a:2", "a:3"));
          case "partition" -> HoldScope.createForMatches(hashKey, new Partition("a"), null);
          default -> createSelectorScope(scope);
        });

    assertCounts(1500, 0, 0, 0);
    cluster.write("a:3", MATCH);
    assertCounts(1500, 0, 0, 0);
    changeHold("case", null);
    assertCounts(1503, 0, 3, 0);
  }

  @Test
  void countsFollowEditsPurgesAndChangesOfTheHolds() {
    cluster.write(List.of("a:edited", "a:deleted", "a:purged", "a:free"), "{}");
    cluster.delete("a:deleted");
    placeHold("case", createSelectorScope(MATCH));
    assertCounts(3, 1, 3, 1);

    cluster.write("a:edited", MATCH);
    cluster.purge(List.of("a:purged"));
    assertCounts(1, 1, 1, 1);

    placeHold("ids", HoldScope.createForIds(cluster.getDatabase().hashKey(), List.of("a:deleted")));
    assertCounts(1, 0, 1, 0);

    changeHold("case", null);
    assertCounts(2, 0, 2, 0);
  }

  private void assertCounts(long live, long deleted, long partitionLive, long partitionDeleted) {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      QueryService queries = cluster.getQueries(nodeId);
      DatabaseSummary summary = cluster.await(queries.readVisibleSummary(cluster.getDatabase()));
      PartitionSummary partition =
          cluster.await(queries.readPartitionSummary(cluster.getDatabase(), new Partition("a")));
      assertThat(
              List.of(
                  summary.documentCount(),
                  summary.deletedCount(),
                  partition.documentCount(),
                  partition.deletedCount()))
          .containsExactly(live, deleted, partitionLive, partitionDeleted);
    }
  }

  private HoldScope createSelectorScope(String json) {
    return HoldScope.createForMatches(
        cluster.getDatabase().hashKey(), null, Selector.parseExact(json.getBytes(UTF_8)));
  }

  private void placeHold(String name, HoldScope scope) {
    changeHold(
        name,
        new LegalHold(name, name, "admin", "2027-01-01T00:00:00Z", true, 1, scope).formatJson());
  }

  private void changeHold(String name, String json) {
    cluster.await(
        cluster.metadata.submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(), LegalHoldRules.PROPERTY_PREFIX + name, json)));
  }
}
