package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How {@code erase} treats files from a spreadsheet, and arguments in another locale. */
class EraseCommandTest {
  private static TestCluster cluster;
  private static TestNode node;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster = TestCluster.startCluster(clusterDirectory, 1);
    node = cluster.getNode(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void namesUnknownIdsAndErasesNothingUnlessTheyAreAllowed() throws IOException {
    createDatabase("lists");
    String file = writeIdFile("\uFEFFid\r\n\"p1\"\r\np2 \r\n");

    assertThat(node.runCommand(1, "erase", "lists", file, "--reference=r"))
        .contains("line 1: \"id\" matches no document", "1 of 3 ids are unknown");
    assertThat(listValues("/lists/_all_docs", "id")).containsExactly("p1", "p2", "p3");

    node.runCommand(0, "erase", "lists", file, "--reference=r", "--allow-unknown", "--until-saved");
    assertThat(listValues("/lists/_all_docs", "id")).containsExactly("p3");
  }

  @Test
  void orderStandsUntilItIsReleasedUnlessItIsNotStanding() throws IOException {
    createDatabase("standing");
    String file = writeIdFile("p1");
    String output = node.runCommand(0, "erase", "standing", file, "--reference=r", "--until-saved");
    String orderId = listValues("/standing/_erasures", "id").getFirst();
    assertThat(output).contains("--release " + orderId).doesNotContain("Warning");

    assertThat(
            node.runCommand(
                0, "erase", "standing", file, "--reference=r", "--until-saved", "--no-standing"))
        .contains("matched no document", "\"standing\":false");
    node.sendUntilDefinite("PUT", "/standing/p1", Map.of()).expectStatus(403);

    assertThat(node.runCommand(1, "erase", "standing", file, "--release", orderId))
        .contains("either FILE");
    assertThat(node.runCommand(0, "erase", "standing", "--release", orderId))
        .contains("\"released_by\":\"admin\"");
    node.sendUntilDefinite("PUT", "/standing/p1", Map.of()).expectStatus(201);
  }

  @Test
  void referenceIsUnchangedOrRefusedInThePosixLocale() throws IOException {
    createDatabase("locale");
    Path logFile = directory.resolve("erase.log");
    // The shell creates the bytes, so that they do not depend on the locale of this process.
    String script =
        "LC_ALL=C \"$0/bin/purgedb\" erase locale \"$1\" --url=\"$2\" --until-saved"
            + " --reference=$'Az. 3 \\xc3\\x96'";
    List<String> command =
        List.of(
            "bash",
            "-c",
            script,
            System.getProperty("purgedb.home"),
            writeIdFile("p1"),
            node.getUrl());

    int exitCode = Launcher.startProgram(logFile, command).onExit().join().exitValue();

    List<String> references = listValues("/locale/_erasures", "reference");
    if (exitCode == 0) {
      assertThat(references).containsExactly("Az. 3 Ö");
    } else {
      assertThat(Launcher.readFile(logFile)).contains("not valid in the locale's encoding");
      assertThat(references).isEmpty();
    }
  }

  @Test
  void exportsAndErasesTheMatchesOfASelectorInOnePartition() throws IOException {
    node.sendUntilDefinite("PUT", "/clinics?q=2&partitioned=true", null);
    String scan = Base64.getEncoder().encodeToString(new byte[6_000]);
    Map<String, Object> attachments = Map.of("scan", Map.of("data", scan));
    node.putDocument("/clinics/c1:a", Map.of("patient", "Zoë", "_attachments", attachments));
    node.putDocument("/clinics/c1:b", Map.of("patient", "Zoë", "rows", List.of(Map.of("n", 1))));
    node.putDocument("/clinics/c1:c", Map.of("patient", "other", "_attachments", attachments));
    node.putDocument("/clinics/c2:a", Map.of("patient", "Zoë"));
    Path selectorFile = directory.resolve("selector.json");
    Files.writeString(selectorFile, "\uFEFF{\r\n \"patient\": \"Zoë\"\r\n}\r\n\r\n");
    String selector = "--selector=" + selectorFile;

    assertThat(exportLines("--partition=c1", selector))
        .satisfiesExactly(
            line -> assertThat(line).contains("\"c1:b\"", "\"rows\":[{\"n\":1}]"),
            line -> assertThat(line).contains("\"c1:a\"", scan));
    assertThat(exportLines(selector)).hasSize(3).noneMatch(line -> line.contains("other"));
    assertThat(exportLines("--partition=c1")).hasSize(3).noneMatch(line -> line.contains("c2:"));

    assertThat(node.runCommand(0, "erase", "clinics", selector, "--dry-run"))
        .contains("3 documents match");
    assertThat(node.runCommand(1, "erase", "clinics", "--partition=c1", "--reference=r"))
        .contains("either FILE");
    node.runCommand(1, "erase", "clinics", selector, "--reference=r", "--max-matches=2");
    assertThat(listValues("/clinics/_all_docs", "id")).hasSize(4);
    node.runCommand(
        0, "erase", "clinics", "--partition=c1", selector, "--reference=r", "--until-saved");
    assertThat(listValues("/clinics/_all_docs", "id")).containsExactly("c1:c", "c2:a");
  }

  @Test
  void refusesASelectorWithARepeatedMember() throws IOException {
    createDatabase("repeated");
    Path selectorFile = directory.resolve("selector.json");
    Files.writeString(selectorFile, "{\"$or\":[{\"_id\":\"p1\"}],\"$or\":[{\"_id\":\"p2\"}]}");
    String selector = "--selector=" + selectorFile;
    Path exportFile = directory.resolve("export.jsonl");

    assertThat(node.runCommand(1, "erase", "repeated", selector, "--reference=r", "--until-saved"))
        .contains("is not a selector", "$or");
    assertThat(node.runCommand(1, "export", "repeated", exportFile.toString(), selector))
        .contains("is not a selector", "$or");
    assertThat(exportFile).doesNotExist();
    assertThat(listValues("/repeated/_all_docs", "id")).containsExactly("p1", "p2", "p3");
  }

  private List<String> exportLines(String... options) throws IOException {
    Path file = directory.resolve("export.jsonl");
    List<String> arguments =
        new ArrayList<>(List.of("export", "clinics", file.toString(), "--overwrite"));
    arguments.addAll(List.of(options));
    node.runCommand(0, arguments.toArray(String[]::new));
    return Files.readAllLines(file);
  }

  private String writeIdFile(String content) throws IOException {
    return Files.writeString(directory.resolve("ids.csv"), content).toString();
  }

  private static void createDatabase(String name) {
    node.sendUntilDefinite("PUT", "/" + name + "?q=1", null);
    List.of("p1", "p2", "p3").forEach(id -> node.putDocument("/" + name + "/" + id, Map.of()));
  }

  private static List<String> listValues(String path, String memberName) {
    return node.sendUntilDefinite("GET", path, null)
        .expectStatus(200)
        .findValuesAsString(memberName);
  }
}
