package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.Repository;
import io.purgedb.transfer.ApiException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup into a repository is a transaction, and claims only the purges that it has applied. */
final class RepositoryBackupTest extends RepositoryTestBase {
  @Test
  void changeBeforeARepeatedPageReachesTheBackups() throws Exception {
    node.saveDocument("updated", "first");
    node.saveDocument("purged", "first");
    runAtRequest(
        "chunk",
        2,
        () -> {
          node.saveDocument("updated", "second");
          node.purgeDocument("purged");
        });

    runBackup();
    runBackup();

    assertThat(listTexts(restoreState(2, "updated"))).containsExactly("second");
    assertThat(readManifest().backups().getLast().documentCount()).isEqualTo(1);

    node.addRule("first");
    runBackup();
    assertThat(readVersions(null)).flatMap(RepositoryTestBase::listTexts).containsExactly("second");
  }

  @Test
  void purgeBeforeARepeatedPageDestroysTheVersionOfTheSameBackup() throws Exception {
    List<String> ids = List.of("stored", "unread");
    ids.forEach(id -> node.saveDocument(id, "text"));
    runAtRequest("chunk", 2, () -> ids.forEach(node::purgeDocument));

    runBackup();

    assertThat(readVersions(null)).isEmpty();
    assertThat(readManifest().backups().getLast().documentCount()).isZero();
  }

  @Test
  void orderDuringABackupStandsOnceABackupHasItsReceipt() throws Exception {
    node.saveDocument("erased", "text");
    List<RuleId> orderIds = new ArrayList<>();
    runAtRequest("ALL", 1, () -> orderIds.add(node.eraseDocument("erased")));

    runBackup();
    assertThat(restoreState(1, "erased").covers().orderIds()).isEmpty();
    runBackup();

    assertThat(restoreState(2, "erased").covers().orderIds()).isEqualTo(orderIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateManifestOfAnInterruptedBackupHasNoEffect(boolean nextBackupFails) throws Exception {
    node.saveDocument("record", "first");
    runBackup();
    Map<Path, byte[]> earlierFiles = readFiles();
    node.saveDocument("record", "second");
    runBackup();
    // These are the files of a command that was killed before its manifest arrived.
    Path manifest = listObjects("manifest").getFirst();
    byte[] lateBytes = Files.readAllBytes(manifest);
    Files.delete(manifest);
    writeFiles(earlierFiles);

    if (nextBackupFails) {
      failAtRequest("ALL");
      assertThatThrownBy(this::runBackup).isInstanceOf(ApiException.class);
    } else {
      runBackup();
    }
    Files.write(manifest, lateBytes);

    new RepositoryCommand().verifyBackups(options);
    assertThat(readManifest().backups()).hasSize(nextBackupFails ? 1 : 2);
    runBackup();
    assertThat(listTexts(restoreState(1, "record"))).containsExactly("first");
    assertThat(listTexts(restoreState(2, "record"))).containsExactly("second");
    assertThat(listObjects("manifest")).hasSize(1);
  }

  @Test
  void damagedManifestOfAnUnfinishedBackupHidesNoEarlierOne() throws Exception {
    node.saveDocument("record", "first");
    runBackup();
    Map<Path, byte[]> earlierFiles = readFiles();
    runBackup();
    damageFile(listObjects("manifest").getFirst());
    assertThatThrownBy(this::readManifest).hasMessageContaining("is damaged");

    writeFiles(earlierFiles);

    assertThat(listTexts(restoreState(1, "record"))).containsExactly("first");
  }

  @Test
  void unusedObjectsAreDeletedBeforeTheScanAndAfterAFailure() throws Exception {
    node.saveDocument("record", "first");
    runBackup();
    List<Path> expectedPacks = listObjects("pack");
    Path abandoned = Files.write(location.resolve("pack-0a.partial"), new byte[1]);
    List<Boolean> existences = new ArrayList<>();
    runAtRequest(
        "ALL",
        1,
        () -> {
          existences.add(Files.exists(abandoned));
          writeFiles(Map.of(location.resolve("pack-0b"), new byte[1]));
          throw DatabaseException.createDatabaseNotFound();
        });

    assertThatThrownBy(this::runBackup).isInstanceOf(ApiException.class);

    assertThat(existences).containsExactly(false);
    assertThat(listObjects("pack")).isEqualTo(expectedPacks);
  }

  @Test
  void repositoryIsRegisteredByItsIdBeforeItsFirstScan() throws Exception {
    failAtRequest("ERASURE_RECORDS");
    assertThatThrownBy(this::runBackup).isInstanceOf(ApiException.class);

    try (Repository repository = openRepository()) {
      assertThat(node.registrations)
          .containsExactly("id=" + repository.getId() + "&time=1&location=" + location);
    }
  }

  @Test
  void anotherClusterNeedsAConfirmationAndItsPurgesAreReported() throws Exception {
    node.saveDocument("record", "text");
    runBackup();
    Document served = node.getState("record");
    node.clusterId = "drill";
    node.purgeDocument("record");
    assertThatThrownBy(this::runBackup).hasMessageContaining("--confirm-cluster drill");
    assertThat(listTexts(restoreState(1, "record"))).containsExactly("text");

    assertThat(runBackup(command -> command.confirmedClusterId = "drill")).isZero();
    node.clusterId = "production";
    node.putState(served);
    assertThat(runBackup(command -> command.confirmedClusterId = "production")).isEqualTo(1);
    assertThat(runBackup()).isEqualTo(1);
    assertThat(runBackup(command -> command.isFull = true)).isEqualTo(1);
    assertThat(runBackup(command -> command.discardsForeignPurges = true)).isZero();

    assertThat(runBackup()).isZero();
    for (int number : List.of(3, 7)) {
      assertThat(listTexts(restoreState(number, "record"))).containsExactly("text");
    }
  }

  @Test
  void firstBackupAfterAnUpgradeStoresWhatThePositionsSkip() throws Exception {
    node.saveDocument("record", "first");
    Revision conflict = node.addConflict("tree", 1);
    node.addConflict("tree", 2);
    runBackup();
    node.saveDocument("record", "second");
    node.purgeRevision("tree", conflict);
    try (Repository repository = openRepository()) {
      Manifest manifest = repository.getManifest();
      Manifest.Shard skipping =
          new Manifest.Shard(manifest.shards().getFirst().table(), 0, new long[] {1000});
      repository.commitManifest(
          new Manifest(
              repository.beginVersion(),
              1,
              manifest.sourceId(),
              0,
              manifest.preamble(),
              manifest.backups(),
              List.of(skipping),
              null));
    }

    assertThat(runBackup()).isZero();

    assertThat(listTexts(restoreState(2, "record"))).containsExactly("second");
    assertThat(readVersions(null)).flatMap(RepositoryTestBase::listTexts).doesNotContain("c1");
  }

  @Test
  void damagedPackKeepsNoOtherPurgeFromTheRepository() throws Exception {
    node.saveDocument("other", "other");
    runBackup();
    Path pack = listObjects("pack").getFirst();
    node.saveDocument("erased", "match");
    runBackup(command -> command.isFull = true);
    Files.write(pack, new byte[(int) Files.size(pack)]);
    node.purgeDocument("erased");
    node.addRule("match");

    assertThat(runBackup()).isEqualTo(1);
    assertThat(readVersions(2)).flatMap(RepositoryTestBase::listTexts).containsExactly("other");
    assertThat(runBackup()).isEqualTo(1);
    assertThat(node.registrations.getLast()).contains("time=2&");

    assertThat(runBackup(command -> command.dropsUnresolved = true)).isZero();
    assertThat(node.registrations.getLast()).contains("time=5&");
    assertThat(readManifest().backups())
        .map(Manifest.Backup::getLostCount)
        .containsExactly(1L, 0L, 0L, 0L, 0L);
  }

  @Test
  void backupReplacesAMissingPackAndADamagedTable() throws Exception {
    node.saveDocument("record", "text");
    runBackup();
    Files.delete(listObjects("pack").getFirst());
    runBackup();
    assertThat(listTexts(restoreState(2, "record"))).containsExactly("text");

    damageFile(location.resolve(readManifest().shards().getFirst().table().name()));
    assertThatThrownBy(this::runBackup).hasMessageContaining("--keep-last 1");
    assertThat(runBackup(command -> command.keptCount = 1)).isZero();
    assertThat(listTexts(restoreState(3, "record"))).containsExactly("text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ambiguousVersionStaysUntilTheOperatorDecides(boolean isKept) throws Exception {
    node.revsLimit = 2;
    node.saveDocument("tree", "ambiguous");
    Revision conflict = node.addConflict("tree", 1);
    runBackup();
    node.purgeRevision("tree", conflict);
    Revision latest = null;
    for (int index = 0; index < 80; index++) {
      latest = node.saveDocument("tree", "edit" + index);
    }
    node.addConflict("tree", 2);
    node.purgeRevision("tree", latest);

    assertThat(runBackup()).isEqualTo(1);
    assertThat(runBackup()).isEqualTo(1);
    assertThat(readVersions(1)).flatMap(RepositoryTestBase::listTexts).containsExactly("ambiguous");
    assertThat(node.registrations.getLast()).contains("time=1&");

    Path keepFile = Files.writeString(directory.resolve("keep"), isKept ? "tree\n" : "other\n");
    assertThat(
            runBackup(
                command -> {
                  command.keepPath = keepFile;
                  command.dropsUnresolved = true;
                }))
        .isZero();
    assertThat(runBackup()).isZero();
    assertThat(readVersions(1)).hasSize(isKept ? 1 : 0);
    assertThat(node.registrations.getLast()).contains("time=5&");
  }

  @ParameterizedTest
  @ValueSource(strings = {"match", "other"})
  void noOptionKeepsAnEarlierMatchOfAFormerlyRetainedTarget(String text) throws Exception {
    node.purgeDocument("held");
    node.saveDocument("held", text);
    runBackup();
    node.loseDocument("held");
    node.timeline = 78;
    node.purgeDeferredTarget("held", "match");
    Path keepFile = Files.writeString(directory.resolve("keep"), "held\n");

    runBackup(command -> command.keepPath = keepFile);

    assertThat(readVersions(1)).hasSize(text.equals("match") ? 0 : 1);
  }

  @Test
  void laterOrderSparesTheVersionOfAMissingTargetUntilItsPurge() throws Exception {
    node.saveDocument("held", "match");
    node.saveDocument("other", "match");
    runBackup();
    Document held = node.getState("held");
    node.loseDocument("held");
    node.loseDocument("other");
    RuleId orderId = node.retainMissingTarget("held");
    node.addRule("match");

    runBackup(command -> command.isFull = true);

    assertThat(readVersions(1)).map(Document::key).containsExactly(held.key());
    node.putState(held.applyCovers(Covers.createClosed(0, 1, orderId)));
    runBackup();
    assertThat(readVersions(1)).isEmpty();
  }

  @Test
  void purgeOfAUsersWinnerDeletesTheUserInEarlierBackups() throws Exception {
    node.name = DatabaseInfo.USER_DATABASE_NAME;
    node.addConflict("nurse", 1);
    Revision winner = node.addConflict("nurse", 2);
    runBackup();
    node.purgeRevision("nurse", winner);
    runBackup();

    assertThat(restoreState(1, "nurse").leaves()).singleElement().matches(Leaf::isDeleted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ruleReachesTheVersionOfALostDocument(boolean hasMarker) throws Exception {
    node.saveDocument("lost", "match");
    runBackup();
    node.loseDocument("lost");
    node.addRule("match");
    node.lossMarker = hasMarker ? 1 : null;

    runBackup();
    runBackup(command -> command.isFull = !hasMarker);

    assertThat(readVersions(null)).isEmpty();
  }

  @Test
  void verifyReadsThePreamble() throws Exception {
    runBackup();
    String name = readManifest().preamble().name();
    damageFile(location.resolve(name));

    assertThatThrownBy(() -> new RepositoryCommand().verifyBackups(options))
        .hasMessageContaining(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://127.0.0.1/bucket", "S3:http://127.0.0.1/bucket"})
  void urlIsNoDirectory(String url) {
    options.location = url;

    assertThatThrownBy(options::openStore).hasMessageContaining("s3:https://HOST");
  }

  @Test
  void keyDirectoryMustNotBeInsideTheRepositoryThroughALink() throws IOException {
    options.location = Files.createSymbolicLink(directory.resolve("link"), location) + "/new";
    options.keyDirectories = List.of(location.resolve("new/keys"));

    assertThatThrownBy(options::openStore).hasMessageContaining("outside the repository");
  }

  private void runAtRequest(String kind, int occurrence, Runnable action) {
    AtomicInteger count = new AtomicInteger();
    node.requestListener =
        actual -> {
          if (actual.equals(kind) && count.incrementAndGet() == occurrence) {
            action.run();
          }
        };
  }

  private void failAtRequest(String kind) {
    runAtRequest(
        kind,
        1,
        () -> {
          throw DatabaseException.createDatabaseNotFound();
        });
  }

  /** Returns the objects and the keys. */
  private Map<Path, byte[]> readFiles() throws IOException {
    Map<Path, byte[]> files = new HashMap<>();
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(path, Files.readAllBytes(path));
      }
    }
    return files;
  }

  private static void writeFiles(Map<Path, byte[]> files) {
    try {
      for (Map.Entry<Path, byte[]> file : files.entrySet()) {
        Files.write(file.getKey(), file.getValue());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void damageFile(Path path) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    bytes[bytes.length / 2] ^= 1;
    Files.write(path, bytes);
  }

  @Test
  void backupContinuesThroughTheNextUrlAndRefusesAnotherCluster() throws Exception {
    node.saveDocument("a", "first");
    try (MockBackupNode other = new MockBackupNode()) {
      other.saveDocument("a", "first");
      Consumer<RepositoryBackupCommand> addOther =
          command -> command.taskOptions.nodeUrls = List.of(other.createConnection().url);
      other.clusterId = "test";
      assertThatThrownBy(() -> runBackup(addOther))
          .hasMessageContaining("belongs to another cluster");
      other.clusterId = node.clusterId;
      // The mock then closes the connection without a response.
      node.requestListener =
          step -> {
            if (step.equals("ALL")) {
              throw new IllegalStateException("The node has failed.");
            }
          };

      assertThat(runBackup(addOther)).isZero();
    }

    assertThat(listTexts(restoreState(1, "a"))).containsExactly("first");
  }
}
