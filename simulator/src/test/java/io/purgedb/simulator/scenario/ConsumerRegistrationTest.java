package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Concurrent registrations of purge consumers have the results of consecutive ones. */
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
