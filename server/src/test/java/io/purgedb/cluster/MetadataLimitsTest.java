package io.purgedb.cluster;

import static io.purgedb.cluster.DatabaseInfo.SECURITY_PROPERTY;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.model.DatabaseException;
import io.purgedb.testing.KnownBugs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MetadataLimitsTest {
  private final InMemoryMetadataService metadata = new InMemoryMetadataService(3);
  private final long databaseId = metadata.createDatabase("patients", 1).id();

  @Test
  void indexesOfOneDatabaseCannotFillTheMetadata() {
    long acceptedCount =
        IntStream.range(0, 100)
            .filter(index -> isAccepted(createIndexes("d" + index, 1, "i", "f".repeat(16_000))))
            .count();

    assertThat(acceptedCount).isEqualTo(16);
  }

  @Test
  void limitsIndexCountAndNameLength() {
    assertThat(isAccepted(createIndexes("first", 1, "n".repeat(16_000), "f"))).isFalse();
    assertThat(isAccepted(createIndexes("d".repeat(1000), 1, "n", "f"))).isFalse();
    assertThat(isAccepted(createIndexes("first", 256, "i", "f"))).isTrue();
    assertThat(isAccepted(createIndexes("second", 1, "i", "f"))).isFalse();
    assertThat(isAccepted(createIndexes("first", 256, "i", "other"))).isTrue();
  }

  @Test
  void restoreKeepsIndexesAboveTheLimitsOfAnEdit() {
    DatabaseInfo replaced = metadata.getCurrent().getDatabase(databaseId);
    ClusterMetadata state =
        metadata
            .submit(
                InMemoryMetadataService.createRestoreCommand(
                    replaced, RestorePhase.RECEIVING_DOCUMENTS))
            .join();
    long stagingId = RestoreRules.getStagingDatabase(state, "patients").id();
    List<IndexDefinition> indexes = createIndexes("d", 700, "i", "f").indexes();

    assertThat(isAccepted(new SetIndexes(stagingId, "_design/d", indexes, Long.MAX_VALUE)))
        .isTrue();
  }

  @Test
  void restoreFitsOnceNewDatabasesDoNot() {
    for (int index = 0; index < 130; index++) {
      metadata
          .submit(
              new SetDatabaseProperty(
                  databaseId, RepositoryProperties.PREFIX + index, "p".repeat(65_000)))
          .join();
    }
    DatabaseInfo replaced = metadata.getCurrent().getDatabase(databaseId);

    assertThat(isAccepted(new CreateDatabase("other", 1))).isFalse();
    assertThat(
            isAccepted(
                InMemoryMetadataService.createRestoreCommand(
                    replaced, RestorePhase.RECEIVING_DOCUMENTS)))
        .isTrue();
  }

  @Test
  void fullMetadataAcceptsRevocationsAndNodeChanges() {
    List<Long> ids =
        IntStream.range(0, 220)
            .mapToObj(index -> metadata.createDatabase("db" + index, 1).id())
            .toList();
    int length = 65_000;
    for (long id : ids) {
      while (length > 0
          && !isAccepted(new SetDatabaseProperty(id, SECURITY_PROPERTY, "p".repeat(length)))) {
        length /= 2;
      }
    }
    NodeInfo node = new NodeInfo(3, "", "h".repeat(100), 1, false);

    assertThat(length).isLessThan(65_000);
    assertThat(isAccepted(new CreateDatabase("other", 1))).isFalse();
    assertThat(isAccepted(new SetDatabaseProperty(databaseId, SECURITY_PROPERTY, "r".repeat(500))))
        .isTrue();
    assertThat(isAccepted(new ChangeNodes(List.of(node), List.of(), false))).isTrue();
  }

  @Test
  void logEntryOfRelease030KeepsItsOutcomeAndItsIndexesCanBeRemoved() {
    ClusterMetadata state = metadata.getCurrent();
    MetadataStateMachine machine = new MetadataStateMachine(state, () -> 1, () -> {});
    machine.apply(machine.createNewTermOperation());
    long version = machine.getState().version();
    byte[] operation =
        Codecs.encode(
            (buffer, proposal) -> MetadataProposal.write(buffer.writeByte(2), proposal),
            new MetadataProposal(1, version, new byte[16], createIndexes("d", 700, "i", "f")));

    machine.apply(operation);
    machine.apply(
        machine.encodeOperation(
            new MetadataProposal(2, version, new byte[16], createIndexes("d", 600, "i", "f"))));

    assertThat(machine.getOutcome(1)).isEqualTo(Outcome.SUCCESS);
    assertThat(machine.getState().databases().get("patients").indexes()).hasSize(600);
  }

  @Test
  void expectedFailureBytesWrittenPerCreationAreIndependentOfTheDatabaseCount() {
    SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(3);

    IntStream.range(0, 50).forEach(index -> group.createDatabase(0, "a" + index));
    long firstBatchBytes = group.disks[0].getWrittenBytes();
    IntStream.range(0, 50).forEach(index -> group.createDatabase(0, "b" + index));
    long secondBatchBytes = group.disks[0].getWrittenBytes() - firstBatchBytes;

    KnownBugs.expectFailure(
        "K16", () -> assertThat(secondBatchBytes).isLessThan(2 * firstBatchBytes));
  }

  /** The sources have as many bytes as a view of 1 KB in each of 10,000 databases. */
  @Test
  void expectedFailureEqualViewsOfManyDatabasesFit() {
    List<IndexDefinition> views =
        List.of(
            new IndexDefinition(
                0, "", "view", IndexDefinition.Type.VIEW, List.of("f".repeat(100_000))));
    List<Long> ids =
        IntStream.range(0, 100)
            .mapToObj(index -> metadata.createDatabase("db" + index, 1).id())
            .toList();

    long acceptedCount =
        ids.stream()
            .filter(id -> isAccepted(new SetIndexes(id, "_design/d", views, Long.MAX_VALUE)))
            .count();

    assertThat(acceptedCount).isGreaterThan(80);
    KnownBugs.expectFailure("J25", () -> assertThat(acceptedCount).isEqualTo(ids.size()));
  }

  private SetIndexes createIndexes(String designName, int count, String namePrefix, String field) {
    return new SetIndexes(
        databaseId,
        "_design/" + designName,
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    new IndexDefinition(
                        0, "", namePrefix + index, IndexDefinition.Type.TEXT, List.of(field)))
            .toList(),
        Long.MAX_VALUE);
  }

  private boolean isAccepted(MetadataCommand command) {
    Throwable failure = metadata.submit(command).handle((_, error) -> error).join();
    assertThat(failure == null || DatabaseException.hasStatus(failure, 413)).isTrue();
    return failure == null;
  }
}
