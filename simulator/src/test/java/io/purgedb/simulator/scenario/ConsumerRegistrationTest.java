package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Purge consumers register atomically, and must reseed only if no node can continue their feed. */
class ConsumerRegistrationTest {
  @SeededTest
  void oneRegistrationOfANameSucceeds(long seed) {
    assertThat(registerConcurrently(seed, Collections.nCopies(3, "search")))
        .containsExactlyInAnyOrder(201, 412, 412);
  }

  @SeededTest
  void registrationsAboveTheLimitAreRefused(long seed) {
    List<Integer> statuses =
        registerConcurrently(seed, IntStream.range(0, 40).mapToObj(index -> "c" + index).toList());

    assertThat(statuses).containsOnly(201, 400).filteredOn(status -> status == 201).hasSize(32);
  }

  @SeededTest
  void nodeWithAStaleRegistrationAcceptsTheNewCursor(long seed) {
    ErasureFixture fixture = new ErasureFixture(seed, 1);
    fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), "search"));
    DatabaseInfo stale = fixture.getDatabase();
    fixture.callFeed(0, feed -> feed.unregisterConsumer(stale, "search"));
    String cursor = fixture.callFeed(0, feed -> feed.registerConsumer(stale, "search"));
    fixture.purgeDocuments(0, List.of("p1"));

    assertThat(fixture.callFeed(1, feed -> feed.readBatch(stale, "search", cursor, 10)).ids())
        .containsExactly("p1");
  }

  @SeededTest
  void feedDeliversTheBacklogWhileTheOnlyCopyThatHasNotMovedIsDown(long seed) {
    ErasureFixture fixture = new ErasureFixture(seed, 1, 2);
    String first =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), "search"));
    fixture.purgeDocuments(0, List.of("p1"));
    fixture.runForSeconds(5);
    String cursor =
        fixture
            .callFeed(0, feed -> feed.readBatch(fixture.getDatabase(), "search", first, 10))
            .cursor();
    fixture.callFeed(0, feed -> feed.commitCheckpoint(fixture.getDatabase(), "search", cursor));
    fixture.purgeDocuments(0, List.of("p2"));
    fixture.moveCopies(1, 3);
    // A move from a running node would wait for the consumer.
    fixture.replaceLostNode(2, 4);
    fixture.waitForEqualCopies();
    Supplier<List<String>> readIds =
        () ->
            fixture
                .callFeed(3, feed -> feed.readBatch(fixture.getDatabase(), "search", cursor, 10))
                .ids();

    fixture.getNode(0).crashProcess();
    assertThat(readIds.get()).contains("p2");
    fixture.restartNode(0);

    assertThat(readIds.get()).contains("p2");
  }

  @SeededTest
  void feedWaitsForTheOnlyCopyThatHasNotMoved(long seed) {
    ErasureFixture fixture = new ErasureFixture(seed, 1, 2);

    String first =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), "search"));
    fixture.purgeDocuments(0, List.of("p1"));
    fixture.runForSeconds(5);
    String cursor =
        fixture
            .callFeed(0, feed -> feed.readBatch(fixture.getDatabase(), "search", first, 10))
            .cursor();
    fixture.callFeed(0, feed -> feed.commitCheckpoint(fixture.getDatabase(), "search", cursor));
    // A commit of release 0.5.0 stored no cursor, so a move transfers no backlog.
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      Scenario.getCopy(fixture.getNode(nodeId))
          .store()
          .setAttribute("external/search/cursor", new byte[0]);
    }
    fixture.purgeDocuments(0, List.of("p2"));
    fixture.moveCopies(1, 3);
    // A move from a running node would wait for the consumer.
    fixture.replaceLostNode(2, 4);
    fixture.waitForEqualCopies();
    Supplier<List<String>> readIds =
        () ->
            fixture
                .callFeed(3, feed -> feed.readBatch(fixture.getDatabase(), "search", cursor, 10))
                .ids();

    fixture.getNode(0).crashProcess();
    assertThatThrownBy(readIds::get).matches(failure -> DatabaseException.hasStatus(failure, 503));
    fixture.restartNode(0);

    assertThat(readIds.get()).contains("p2");
  }

  private static List<Integer> registerConcurrently(long seed, List<String> names) {
    ErasureFixture fixture = new ErasureFixture(seed, 1);
    return fixture.callFeed(
        0,
        feed ->
            Futures.collectAll(
                names.stream()
                    .map(
                        name ->
                            feed.registerConsumer(fixture.getDatabase(), name)
                                .handle(
                                    (_, failure) ->
                                        failure == null
                                            ? 201
                                            : ((DatabaseException)
                                                    DatabaseException.unwrap(failure))
                                                .getStatus()))
                    .toList()));
  }
}
