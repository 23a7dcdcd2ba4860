package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Starts a cluster on the files that release 0.4.0 wrote for the script {@code create-files}. */
class UpgradeTest {
  private static final Path INPUT_DIRECTORY =
      Path.of("src/test/upgrade-from-0.4.0").toAbsolutePath();

  private TestCluster cluster;
  private TestNode node;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (FileSystem zip =
            FileSystems.newFileSystem(INPUT_DIRECTORY.resolve("data-directories.zip"));
        Stream<Path> paths = Files.walk(zip.getPath(""))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = directory.resolve(file.toString());
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
    cluster = TestCluster.startCluster(directory, new ClusterOptions(3, 1, 1024, Map.of(), true));
    node = cluster.getNode(0);
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void entryRefusesOnlyMatchingBranchesOfRevisionsThatWereSupersededBeforeItsOrder() {
    for (String path : List.of("/branches/corrected", "/branches/tombstoned")) {
      pushLeaf(path, "ca", "p1", 403);
      pushLeaf(path, "dca", "p1", 403);
      pushLeaf(path, "e", "p1", 403);
      pushLeaf(path, "cba", "p1", 201);
      pushLeaf(path, "dba", "p1", 201);
      pushLeaf(path, "fa", "other", 201);
      pushLeaf(path, "ca", "p1", 403);
    }
    pushLeaf("/branches/between_orders", "ca", "p2", 403);
    pushLeaf("/branches/edited_before_upgrade", "ca", "p1", 201);
    pushLeaf("/branches/edited_after_upgrade", "ba", "other", 201);
    pushLeaf("/branches/edited_after_upgrade", "ca", "p1", 201);
    pushLeaf("/branches/new", "a", "other", 201);
    pushLeaf("/branches/new", "b", "p1", 201);

    // A later child admits no branch once the first child is purged.
    pushLeaf("/branches/stemmed", "ca", "other", 201);
    node.sendUntilDefinite(
            "POST", "/branches/_purge", Map.of("stemmed", List.of("2-" + "b".repeat(32))))
        .expectStatus(201);
    pushLeaf("/branches/stemmed", "da", "p1", 403);
  }

  @Test
  void restorePurgesTheMatchesOfAnOlderBackup() {
    restoreBackup(INPUT_DIRECTORY.resolve("before-order.backup"));

    assertThat(listIds()).containsExactly("edited_after_upgrade", "edited_before_upgrade");
    pushLeaf("/branches/corrected", "ca", "p1", 403);
    pushLeaf("/branches/between_orders", "a", "p2", 403);
    pushLeaf("/branches/between_orders", "b", "other", 201);
  }

  @Test
  void restoreKeepsTheEntriesAndTheMatchesOfNewerBackups(@TempDir Path directory) {
    Path currentBackup = directory.resolve("current.backup");
    node.runCommand(0, "backup", "branches", currentBackup.toString());
    List<String> expectedIds = listIds();

    for (Path backup : List.of(currentBackup, INPUT_DIRECTORY.resolve("after-order.backup"))) {
      restoreBackup(backup);

      assertThat(listIds()).contains("later_match").isEqualTo(expectedIds);
      pushLeaf("/branches/corrected", "ca", "p1", 403);
      pushLeaf("/branches/edited_before_upgrade", "ca", "p1", 201);
      pushLeaf("/branches/new", "a", "p1", 201);
    }
  }

  @Test
  void entryCoversTheHistoryThatARestoreOrDeletionDiscarded() {
    pushLeaf("/restored/visit", "ba", "p1", 403);
    pushLeaf("/restored/visit", "da", "other", 201);

    node.sendUntilDefinite("PUT", "/deleted", null).expectStatus(201);
    pushLeaf("/deleted/visit", "ba", "p1", 403);
    pushLeaf("/deleted/new", "ba", "p1", 201);

    pushLeaf("/branches/new", "ba", "p1", 201);
    node.sendUntilDefinite("DELETE", "/branches", null).expectStatus(200);
    node.sendUntilDefinite("PUT", "/branches", null).expectStatus(201);
    pushLeaf("/branches/corrected", "a", "p1", 403);
    pushLeaf("/branches/new", "ba", "p1", 201);
  }

  @Test
  void userWithAResolvedConflictLogsInOnceItIsUnlocked() {
    Object credentials = Map.of("name", "ann", "password", "password");
    assertThat(node.runCommand(0, "users", "list-locked"))
        .contains("ann\t2-" + "c".repeat(32) + "\tambiguous");
    assertThat(node.runCommand(1, "users", "unlock", "ann", "bob")).contains("[bob]");
    node.sendUntilDefinite("POST", "/_session", credentials).expectStatus(401);

    node.runCommand(0, "users", "unlock", "ann");

    node.sendUntilDefinite("POST", "/_session", credentials).expectStatus(200);
    assertThat(node.runCommand(0, "users", "list-locked")).doesNotContain("ann");
  }

  private void restoreBackup(Path backup) {
    node.runCommand(0, "restore", backup.toString(), "--replace");
  }

  private List<String> listIds() {
    return node.sendUntilDefinite("GET", "/branches/_all_docs", null)
        .expectStatus(200)
        .findValuesAsString("id");
  }

  /** Replicates a revision whose history repeats each of {@code digits} as a hash, newest first. */
  private void pushLeaf(String path, String digits, String patient, int expectedStatus) {
    List<String> hashes =
        digits.chars().mapToObj(digit -> Character.toString(digit).repeat(32)).toList();
    Object body =
        Map.of("patient", patient, "_revisions", Map.of("start", hashes.size(), "ids", hashes));
    node.sendUntilDefinite("PUT", path + "?new_edits=false", body).expectStatus(expectedStatus);
  }
}
