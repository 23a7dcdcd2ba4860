package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.migration.LegacyLifecycles;
import io.purgedb.model.Encoding;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replays the restores and deletions that release 0.4.0 logged. */
final class LegacyLifecycleTest {
  private final InMemoryMetadataService metadata = new InMemoryMetadataService(3);
  private final DatabaseInfo original = metadata.createDatabase("patients", 1);
  private final String originalId = Long.toString(original.id());
  private final Map<String, String> restoredProperties =
      Map.of("_restore_instance", "\"i\"", "_restore_replaced", originalId, "_security", "{}");

  @BeforeEach
  void useLevelOfEarlierReleases() {
    metadata.submit(FeatureLevelCommands.createLevelChange(metadata.getCurrent(), 5)).join();
  }

  @Test
  void replayOfAnUnfinishedRestoreEqualsItsCachedState() {
    long id = beginFrozenRestore();

    Map<String, String> cached = new HashMap<>(restoredProperties);
    cached.putAll(
        Map.of(
            "_restore_survivor",
            originalId,
            "_restore_frozen",
            "true",
            "_version/_restore_frozen",
            "5"));
    assertEqualsCachedState(id, "_restore/patients", cached);
    assertThat(RestoreRules.findReadOnlyIds(metadata.getCurrent())).containsOnly(id, original.id());
  }

  @Test
  void restoreOfAnEarlierReleaseChangesTheUuid() {
    String uuid = ServerUuid.computeUuid(metadata.getCurrent());

    metadata.submit(new MetadataCommand.FinishRestore(beginFrozenRestore())).join();

    assertThat(ServerUuid.computeUuid(metadata.getCurrent())).isNotEqualTo(uuid);
  }

  @Test
  void replayOfAFinishedRestoreEqualsItsCachedState() {
    long id = beginFrozenRestore();

    metadata.submit(new MetadataCommand.FinishRestore(id)).join();

    assertEqualsCachedState(id, "patients", restoredProperties);
    assertThat(metadata.getCurrent().getDatabase(id).lifecycle().instanceId()).isEqualTo("\"i\"");
  }

  @Test
  void replayOfADeletionEqualsItsCachedState() {
    long id = beginFrozenRestore();
    metadata.submit(new MetadataCommand.FinishRestore(id)).join();

    metadata.submit(new MetadataCommand.BeginDeletion("patients")).join();
    long retainedId = metadata.submit(new MetadataCommand.RetainRegistry(id)).join().version();
    setProperty(retainedId, "_registry_incomplete");

    assertEqualsCachedState(id, "_deleting/patients", Map.of("_restore_instance", "\"i\""));
    assertEqualsCachedState(
        retainedId,
        "_deleted/patients",
        Map.of("_restore_instance", "\"i\"", "_registry_incomplete", "true"));
    assertThat(metadata.getCurrent().getDatabase(retainedId).getState())
        .isEqualTo(new DatabaseState.Retained(true));
  }

  private long beginFrozenRestore() {
    ByteBuf buffer = Unpooled.buffer().writeByte(24);
    Encoding.writeString(buffer, "patients");
    Encoding.writeBytes(buffer.writeInt(1), original.hashKey());
    Encoding.writeStringMap(buffer.writeInt(1000), restoredProperties);
    long id =
        metadata.submit(MetadataCodec.readCommand(buffer.writeBoolean(true))).join().version();
    setProperty(id, "_restore_frozen");
    return id;
  }

  private void setProperty(long id, String name) {
    metadata
        .submit(
            new MetadataCommand.Conditional(
                0, new MetadataCommand.SetDatabaseProperty(id, name, "true")))
        .join();
  }

  private void assertEqualsCachedState(long id, String name, Map<String, String> properties) {
    DatabaseInfo replayed = metadata.getCurrent().getDatabase(id);
    assertThat(replayed.name()).isEqualTo(name);
    assertThat(replayed.lifecycle()).isEqualTo(LegacyLifecycles.parseLifecycle(name, properties));
    assertThat(replayed.properties()).isEqualTo(LegacyLifecycles.removeProperties(properties));
  }
}
