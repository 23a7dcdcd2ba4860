package io.purgedb.replication.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.RestorePhase;
import org.junit.jupiter.api.Test;

/** A node whose metadata is older than an operation confirms no step of it. */
class EditGateTest {
  private final InMemoryMetadataService metadata = new InMemoryMetadataService(3);
  private final DatabaseInfo survivor = metadata.createDatabase("patients", 1);
  private final EditGate gate = new EditGate(null);

  @Test
  void freezeOfAnAbortedRestoreConfirmsNeitherTheNextRestoreNorADeletion() {
    beginFrozenRestore();
    gate.applyMetadata(metadata.getCurrent());
    metadata.submit(new MetadataCommand.DeleteDatabase("_restore/patients")).join();
    long stagingId = beginFrozenRestore();

    assertThat(gate.awaitFrozen(survivor.id())).isCompletedExceptionally();
    assertThat(gate.awaitFrozen(stagingId)).isCompletedExceptionally();

    gate.applyMetadata(metadata.getCurrent());
    assertThat(gate.awaitFrozen(stagingId)).isCompleted();
    gate.applyMetadata(metadata.submit(new MetadataCommand.BeginDeletion("patients")).join());
    assertThat(gate.awaitFrozen(survivor.id())).isCompleted();
  }

  @Test
  void unknownStagingDatabaseIsNotPublished() {
    gate.applyMetadata(metadata.getCurrent());
    long stagingId = beginFrozenRestore();
    metadata.submit(new MetadataCommand.FinishRestore(stagingId)).join();

    assertThatThrownBy(() -> gate.checkPublished(stagingId))
        .hasMessageContaining("not yet applied");
    gate.applyMetadata(metadata.getCurrent());
    gate.checkPublished(stagingId);
  }

  @Test
  void delayedStatesOfARestoreAreRefused() {
    long stagingId = beginFrozenRestore();
    gate.applyMetadata(metadata.getCurrent());

    gate.checkAcceptsStates(stagingId, false);
    assertThatThrownBy(() -> gate.checkAcceptsStates(stagingId, true))
        .hasMessageContaining("No restore");
    gate.applyMetadata(metadata.submit(new MetadataCommand.FinishRestore(stagingId)).join());
    assertThatThrownBy(() -> gate.checkAcceptsStates(stagingId, false))
        .hasMessageContaining("No restore");
  }

  private long beginFrozenRestore() {
    return metadata.beginRestore(survivor, RestorePhase.COMPLETING).id();
  }
}
