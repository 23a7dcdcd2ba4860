package io.purgedb.cluster;

import static io.purgedb.cluster.DatabaseInfo.SECURITY_PROPERTY;
import static io.purgedb.cluster.SimulatedMetadataGroup.assertUnavailable;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.BeginDeletion;
import io.purgedb.cluster.MetadataCommand.Conditional;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.MetadataCommand.SetRevsLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Delays messages of the metadata group while later requests complete. Node 3 is no voter. */
final class DelayedCommandTest {
  private final SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(4);
  private final long databaseId =
      group.createDatabase(3, "patients").databases().get("patients").id();

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void delayedDeletionKeepsNewDatabase(boolean holdsRead, boolean erasesRegistry) {
    CompletableFuture<?> delayed =
        submitDelayed(
            erasesRegistry ? new DeleteDatabase("patients") : new BeginDeletion("patients"),
            holdsRead ? "" : "patients");
    group.submit(0, new DeleteDatabase("patients"));
    group.createDatabase(0, "patients");

    assertRefusedAfterRelease(delayed);
    assertThat(group.readLatest(0).databases()).containsOnlyKeys("patients");
  }

  @ParameterizedTest
  @CsvSource({"true, revoked", "false, revoked", "true, initial", "false, initial"})
  void delayedGrantKeepsLaterSecurityObject(boolean holdsRead, String expectedValue) {
    group.submit(0, createSecurityChange("initial"));
    CompletableFuture<?> delayed =
        submitDelayed(createSecurityChange("granted"), holdsRead ? "" : "granted");
    group.submit(0, createSecurityChange(expectedValue));

    assertRefusedAfterRelease(delayed);
    assertThat(readDatabase().properties()).containsEntry(SECURITY_PROPERTY, expectedValue);
    group.submit(3, createSecurityChange("repeated"));
    assertThat(readDatabase().properties()).containsEntry(SECURITY_PROPERTY, "repeated");
  }

  @Test
  void concurrentGrantDoesNotBlockRevocationOfAnyVersion() {
    CompletableFuture<?> delayed =
        submitDelayed(new Conditional(Conditional.ANY_VERSION, createSecurityChange("{}")), "");
    group.submit(0, createSecurityChange("granted"));

    group.network.releaseHeldMessages();
    group.scheduler.await(delayed);

    assertThat(readDatabase().properties()).containsEntry(SECURITY_PROPERTY, "{}");
  }

  @Test
  void delayedRevsLimitKeepsLaterLimit() {
    CompletableFuture<?> delayed = submitDelayed(new SetRevsLimit(databaseId, 1), "");
    group.submit(0, new SetRevsLimit(databaseId, 500));

    assertRefusedAfterRelease(delayed);
    assertThat(readDatabase().revsLimit()).isEqualTo(500);
  }

  @Test
  void concurrentEqualChangesAllSucceed() {
    List<CompletableFuture<ClusterMetadata>> changes = new ArrayList<>();
    for (MetadataService service : group.services) {
      changes.add(service.submit(createSecurityChange("equal")));
      changes.add(service.submit(new SetRevsLimit(databaseId, 7)));
    }
    changes.forEach(group.scheduler::await);

    assertThat(readDatabase().properties()).containsEntry(SECURITY_PROPERTY, "equal");
    assertThat(readDatabase().revsLimit()).isEqualTo(7);
  }

  @Test
  void indexChangeWaitsForTheLeaseOfAnIsolatedNode() {
    group.network.isolate(3);
    CompletableFuture<?> change =
        group.services[0].submit(
            new MetadataCommand.SetIndexes(databaseId, "_design/a", List.of(), Long.MAX_VALUE));
    group.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(change).isCompleted();

    change =
        group.services[0].submit(
            new MetadataCommand.SetIndexes(databaseId, "_design/b", List.of(), Long.MAX_VALUE));
    group.scheduler.runFor(MetadataService.ACCESS_LEASE);

    assertThat(change).isNotDone();
    group.scheduler.await(change);
  }

  @Test
  void responsesSentBeforeReadDoNotConfirmIt() {
    List<Integer> targetIds = new ArrayList<>();
    group.network.setFilter((sourceId, targetId, _) -> sourceId != 3 || targetIds.add(targetId));
    group.readLatest(3);
    int leaderId = targetIds.getFirst();
    group.readLatest(leaderId);
    group.network.holdMessagesUnless(
        (sourceId, targetId, _) -> targetId != leaderId || sourceId == 3 || sourceId == leaderId);
    CompletableFuture<?> earlierRead = group.services[leaderId].readLatest();
    group.scheduler.runFor(Duration.ofMillis(200));
    group.network.setFilter((sourceId, targetId, _) -> sourceId != leaderId || targetId == 3);
    CompletableFuture<?> laterRead = group.services[3].readLatest();
    group.scheduler.runFor(Duration.ofMillis(50));

    group.network.releaseHeldMessages();
    group.scheduler.runFor(Duration.ofMillis(100));

    assertThat(earlierRead).isCompleted();
    assertThat(laterRead).isNotDone();
  }

  /** Holds the messages of node 3 that contain {@code heldText}. */
  private CompletableFuture<?> submitDelayed(MetadataCommand command, String heldText) {
    group.network.holdMessagesUnless(
        (sourceId, _, message) ->
            sourceId != 3 || !new String(message, ISO_8859_1).contains(heldText));
    CompletableFuture<?> result = group.services[3].submit(command);
    group.scheduler.runFor(Duration.ofMillis(50));
    group.network.holdMessagesUnless((_, _, _) -> true);
    assertThat(result).isNotDone();
    return result;
  }

  private void assertRefusedAfterRelease(CompletableFuture<?> delayed) {
    group.network.releaseHeldMessages();
    assertUnavailable(() -> group.scheduler.await(delayed));
  }

  private MetadataCommand createSecurityChange(String value) {
    return new SetDatabaseProperty(databaseId, SECURITY_PROPERTY, value);
  }

  private DatabaseInfo readDatabase() {
    return group.readLatest(0).databases().get("patients");
  }
}
