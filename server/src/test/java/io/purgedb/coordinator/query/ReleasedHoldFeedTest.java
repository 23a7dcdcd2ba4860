package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.FeatureLevelCommands;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.model.Partition;
import io.purgedb.rule.HoldScope;
import io.purgedb.rule.LegalHold;
import io.purgedb.shard.ChangeFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every reader gets the changes that a feed omitted while a hold blocked their reads. */
class ReleasedHoldFeedTest {
  private final QueryCluster cluster = new QueryCluster(3, 1, true);
  private final Executor loop = cluster.scheduler.createProcess("client").createLoop();

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "a")
  void aTokenFromTheTimeOfTheHoldYieldsTheOmittedChange(String partition) {
    cluster.write(List.of("a:held", "a:free"), "{}");
    placeHold(HoldScope.createForIds(cluster.getDatabase().hashKey(), List.of("a:held")), true);
    ChangeFeed during = openFeed(partition, "0");
    assertThat(readPass(during)).containsExactly("a:free");

    changeHold(null);

    ChangeFeed after = openFeed(partition, getToken(during));
    assertThat(readPass(after)).contains("a:held");
    assertThat(readPass(openFeed(partition, getToken(after)))).isEmpty();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "a")
  void anOpenFeedYieldsTheOmittedChangeOnce(String partition) {
    placeHold(createPartitionScope("a"), true);
    cluster.write("a:held", "{}");
    List<String> ids = followFeed(openFeed(partition, "0"));
    assertThat(ids).isEmpty();

    changeHold(null);
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(ids).containsExactly("a:held");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnrelatedReleaseRepeatsNoRow(boolean blocksReads) {
    cluster.write("a:free", "{}");
    placeHold(createPartitionScope(blocksReads ? "b" : "a"), blocksReads);
    ChangeFeed feed = openFeed("a", "0");
    List<String> ids = followFeed(feed);

    changeHold(null);
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(ids).containsExactly("a:free");
    assertThat(readPass(openFeed("a", getToken(feed)))).isEmpty();
  }

  @Test
  void aReaderThatWasAwayGetsTheChangeThatASubscriptionOmitted() {
    // At this level a release voids no token.
    cluster.await(
        cluster.metadata.submit(
            FeatureLevelCommands.createLevelChange(cluster.metadata.getCurrent(), 5)));
    followFeed(openFeed("b", "0"));
    cluster.write("a:free", "{}");
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    ChangeFeed before = openFeed("a", "0");
    readPass(before);
    placeHold(createPartitionScope("a"), true);
    cluster.write("a:held", "{}");
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    changeHold(null);

    ChangeFeed after = openFeed("a", getToken(before));
    after.skipPassIfCurrent();

    assertThat(followFeed(after)).containsExactly("a:held");
  }

  private HoldScope createPartitionScope(String name) {
    return HoldScope.createForMatches(cluster.getDatabase().hashKey(), new Partition(name), null);
  }

  private void placeHold(HoldScope scope, boolean blocksReads) {
    changeHold(
        new LegalHold("case", "case", "admin", "2027-01-01T00:00:00Z", blocksReads, 1, scope)
            .formatJson());
  }

  private void changeHold(String json) {
    cluster.await(
        cluster.metadata.submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(), LegalHoldRules.PROPERTY_PREFIX + "case", json)));
  }

  private ChangeFeed openFeed(String partition, String since) {
    ChangeFilter filter =
        ChangeFilter.NONE.withPartition(partition == null ? null : new Partition(partition));
    return cluster.await(
        cluster
            .getQueries(1)
            .openChanges(
                cluster.getDatabase(),
                new ChangeFeed.Options(since, Long.MAX_VALUE, 1, false, filter)));
  }

  private List<String> readPass(ChangeFeed feed) {
    List<String> ids = new ArrayList<>();
    while (!feed.isFinished()) {
      cluster.await(feed.readBatch()).forEach(row -> ids.add(QueryCluster.getId(row.document())));
    }
    return ids;
  }

  /** Returns the ids of the first three seconds, in a list to which later ones are added. */
  private List<String> followFeed(ChangeFeed feed) {
    List<String> ids = new ArrayList<>();
    readRows(feed, ids);
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    return ids;
  }

  private void readRows(ChangeFeed feed, List<String> ids) {
    (feed.isFinished() ? feed.awaitChanges().thenApplyAsync(feed::resume, loop) : feed.readBatch())
        .thenAccept(rows -> rows.forEach(row -> ids.add(QueryCluster.getId(row.document()))))
        .thenRunAsync(() -> readRows(feed, ids), loop);
  }

  private static String getToken(ChangeFeed feed) {
    return new String(feed.formatToken(), US_ASCII);
  }
}
