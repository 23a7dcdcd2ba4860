package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.Revision;
import io.purgedb.model.RulePhase;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.Repository;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup destroys versions only for its own source, and by the operator's decisions. */
final class RepositoryDecisionTest extends RepositoryTestBase {
  @Test
  void keptVersionSurvivesTheDecisionForAnotherDocument() throws Exception {
    node.revsLimit = 2;
    node.saveDocument("first", "first");
    node.saveDocument("second", "second");
    runBackup();
    purgeLaterRevision("first");
    assertThat(runBackup()).isEqualTo(1);
    assertThat(keepDocument("first")).isZero();
    purgeLaterRevision("second");
    assertThat(runBackup()).isEqualTo(1);

    assertThat(keepDocument("other")).isZero();

    assertThat(readVersions(1)).flatMap(RepositoryTestBase::listTexts).containsExactly("first");
    node.purgeDocument("first");
    assertThat(runBackup(command -> command.dropsUnresolved = true)).isZero();
    assertThat(readVersions(1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({", 0", "ENFORCED, 0", "RELEASED, 1"})
  void onlyAStandingOrderDecidesAVersionOfAnotherTimeline(RulePhase phase, int expectedCount)
      throws Exception {
    node.saveDocument("record", "text");
    runBackup();
    node.loseDocument("record");
    node.timeline = 78;
    var orderId = node.eraseDocument("record");
    if (phase != null) {
      node.addIdRule(orderId, phase);
    }

    assertThat(runBackup(command -> command.isFull = true)).isEqualTo(expectedCount);
    assertThat(keepDocument("record")).isZero();

    assertThat(readVersions(1)).hasSize(expectedCount);
  }

  @Test
  void formerPrimaryIsRefusedAfterABackupOfItsSuccessor() throws Exception {
    selectCluster("east", 0);
    runBackup();
    selectCluster("west", 1);
    assertThat(runBackup()).isZero();

    selectCluster("east", 0);
    assertThatThrownBy(this::runBackup).hasMessageContaining("--confirm-cluster east");
    selectCluster("east", 2);
    assertThat(runBackup()).isZero();
  }

  @Test
  void promotedStandbyIsAcceptedAfterTheRemovalOfItsLink() throws Exception {
    selectCluster("east", 2);
    runBackup();
    node.clusterId = "west";
    node.linkTerm = null;

    node.formerLinkTerm = 1L;
    assertThatThrownBy(this::runBackup).hasMessageContaining("--confirm-cluster west");
    node.formerLinkTerm = 3L;
    assertThat(runBackup()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void unresolvedBackupDoesNotAdoptTheTimeOfAFormerPrimary(boolean isListed, long expectedSecond)
      throws Exception {
    node.revsLimit = 2;
    node.saveDocument("a", "first");
    selectCluster("east", 0);
    runBackup();
    selectCluster("west", 1);
    if (isListed) {
      node.repositoryEntries =
          "{\"location\":\"%s\",\"purged_through\":\"1970-01-01T00:00:01Z\"}"
              .formatted(options.formatAbsoluteLocation());
    }
    purgeLaterRevision("a");

    assertThat(runBackup()).isEqualTo(1);

    try (Repository repository = openRepository()) {
      assertThat(repository.getManifest().status().purgedThrough()).isEqualTo(expectedSecond);
    }
  }

  @Test
  void unresolvedBackupKeepsTheTimeThatARestoreHasLowered() throws Exception {
    node.revsLimit = 2;
    node.saveDocument("a", "first");
    runBackup();
    node.repositoryEntries =
        "{\"location\":\"%s\",\"purged_through\":\"1970-01-01T00:00:00Z\"}"
            .formatted(options.formatAbsoluteLocation());
    purgeLaterRevision("a");

    assertThat(runBackup()).isEqualTo(1);

    try (Repository repository = openRepository()) {
      assertThat(repository.getManifest().status().purgedThrough()).isZero();
    }
  }

  @Test
  void entryOfAnEarlierReleaseIdentifiesNoRestoredCopy() throws Exception {
    runBackup();
    try (Repository repository = openRepository()) {
      Manifest manifest = repository.getManifest();
      repository.commitManifest(
          new Manifest(
              repository.beginVersion(),
              1,
              manifest.sourceId(),
              0,
              manifest.preamble(),
              manifest.backups(),
              manifest.shards(),
              null));
    }
    node.clusterId = "other";
    node.repositoryEntries =
        "{\"location\":\"%s\",\"purged_through\":\"1970-01-01T00:00:01Z\"}"
            .formatted(options.formatAbsoluteLocation());

    node.isRestored = true;
    assertThatThrownBy(this::runBackup).hasMessageContaining("--confirm-cluster other");
    node.isRestored = false;
    assertThat(runBackup()).isZero();
  }

  /** Purges a revision whose history no longer names the first one. */
  private void purgeLaterRevision(String id) {
    Revision latest = null;
    for (int index = 0; index < 80; index++) {
      latest = node.saveDocument(id, "edit" + index);
    }
    node.addConflict(id, 2);
    node.purgeRevision(id, latest);
  }

  private int keepDocument(String id) throws Exception {
    Path keepFile = Files.writeString(directory.resolve("keep"), id + "\n");
    return runBackup(
        command -> {
          command.keepPath = keepFile;
          command.dropsUnresolved = true;
        });
  }

  private void selectCluster(String clusterId, long linkTerm) {
    node.clusterId = clusterId;
    node.linkTerm = linkTerm;
  }
}
