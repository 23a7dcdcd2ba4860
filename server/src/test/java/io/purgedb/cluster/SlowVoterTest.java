package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.purgedb.testing.KnownBugs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter whose incoming messages are delayed does not stop the metadata group. */
final class SlowVoterTest {
  /** The runs of one seed elect the same leader, so one of them delays it. */
  @ParameterizedTest
  @ValueSource(ints = {100, 500, 900, 1100, 1600, 2000, 2900})
  void otherNodesChangeMetadata(int delayMillis) {
    List<String> failures = new ArrayList<>();
    for (long seed = 0; seed < Long.getLong("metadata.seeds", 2); seed++) {
      for (int slowId : List.of(0, 1, 2)) {
        SimulatedMetadataGroup group = new SimulatedMetadataGroup(seed, 3);
        group.startAllNodes();
        group.createDatabase(0, "first");
        group.network.delayMessagesUnless(
            (_, targetId, _) -> targetId != slowId, Duration.ofMillis(delayMillis));
        group.scheduler.runFor(Duration.ofSeconds(10));

        for (int index = 0; index < 6; index++) {
          int nodeId = (slowId + 1 + index % 2) % 3;
          String name = "db" + index;
          Throwable failure = createAndDeleteDatabase(group, nodeId, name);
          if (failure != null) {
            failures.add("seed %d, slowId %d, %s: %s".formatted(seed, slowId, name, failure));
          }
        }
      }
    }

    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {450, 600})
  void everyNodeChangesMetadataOverSlowLinks(int delayMillis) {
    List<String> failures = new ArrayList<>();
    for (long seed = 0; seed < Long.getLong("metadata.seeds", 2); seed++) {
      failures.addAll(changeMetadataOverSlowLinks(seed, delayMillis));
    }

    assertThat(failures).isEmpty();
  }

  @Test
  void electionOverSlowLinksFailsNoMetadataChange() {
    List<String> failures = new ArrayList<>();
    for (long seed = 0; seed < 20; seed++) {
      failures.addAll(changeMetadataOverSlowLinks(seed, 800));
    }

    KnownBugs.expectFailure("N202", () -> assertThat(failures).isEmpty());
  }

  /** Returns the failures. */
  private static List<String> changeMetadataOverSlowLinks(long seed, int delayMillis) {
    List<String> failures = new ArrayList<>();
    SimulatedMetadataGroup group = new SimulatedMetadataGroup(seed, 3);
    group.startAllNodes();
    group.createDatabase(0, "first");
    group.network.delayMessagesUnless((_, _, _) -> false, Duration.ofMillis(delayMillis));
    group.scheduler.runFor(Duration.ofSeconds(10));

    for (int index = 0; index < 6; index++) {
      Throwable failure = createAndDeleteDatabase(group, index % 3, "db" + index);
      if (failure != null) {
        failures.add("seed %d, db%d: %s".formatted(seed, index, failure));
      }
    }
    return failures;
  }

  /** Returns the failure, or null. */
  private static Throwable createAndDeleteDatabase(
      SimulatedMetadataGroup group, int nodeId, String name) {
    return catchThrowable(
        () -> {
          group.createDatabase(nodeId, name);
          group.submit(nodeId, new MetadataCommand.DeleteDatabase(name));
        });
  }
}
