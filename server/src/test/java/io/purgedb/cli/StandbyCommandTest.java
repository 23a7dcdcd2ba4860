package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.coordinator.standby.LinkStatus;
import io.purgedb.http.backup.StandbyRoutes.StatusList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StandbyCommandTest {
  @Test
  void statusFailsUnlessEachExpectedDatabaseHasAStandby() {
    StandbyCommand.Status command = new StandbyCommand.Status();
    StatusList linked =
        new StatusList(
            List.of(
                new LinkStatus(
                    "patients",
                    LinkStatus.Role.PRIMARY,
                    LinkPhase.PRIMARY,
                    0,
                    "2027-01-01T00:00:00Z",
                    null)));

    assertThat(command.isSuccessful(new StatusList(List.of()))).isFalse();
    assertThat(command.isSuccessful(linked)).isTrue();
    command.expectedNames = List.of("patients", "_users");
    assertThat(command.isSuccessful(linked)).isFalse();
  }
}
