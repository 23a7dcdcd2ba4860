package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the import command on the dumps of other tools. */
class DumpImportTest extends BackupTestBase {
  private static final String REVISION = "1-" + "f".repeat(32);

  @Test
  void couchbackupFileIsImportedWithoutItsPurgedDocuments() throws IOException {
    Files.writeString(Path.of(backup), "{\"docs\":" + formatArray(0, 150) + "}");
    assertThat(node.runCommand(0, "import", name, backup)).contains("Imported 150 documents");
    sendRequest(
        "POST",
        "_purge",
        IntStream.range(0, 150).boxed().collect(Collectors.toMap(index -> "p" + index, _ -> "*")),
        201);
    Files.writeString(
        Path.of(backup),
        "{\"name\":\"@cloudant/couchbackup\",\"version\":\"2.11.0\",\"mode\":\"full\"}\n"
            + formatArray(0, 500)
            + "\n"
            + formatArray(500, 2150)
            + "\n");

    assertThat(node.runCommand(0, "import", name, backup))
        .contains(
            ":2: \"p149\": forbidden", "Imported 2000 ", "150 were omitted as purged; 0 failed");
    assertThat(node.runCommand(0, "import", name, backup)).contains("2000 were already stored");
    sendRequest("GET", "p149", null, 404);
    assertThat(sendRequest("GET", "p2149", null, 200).path("_rev").asString()).isEqualTo(REVISION);
  }

  @Test
  void truncatedDumpStoresNothing() throws IOException {
    Files.writeString(Path.of(backup), "{\n  \"docs\": [\n    {\"_id\":\"p0\"}\n");
    assertThat(node.runCommand(1, "import", name, backup)).contains("Nothing was imported");
    sendRequest("GET", "p0", null, 404);
  }

  @Test
  void invalidDocumentOfADumpIsAFailure() throws IOException {
    Files.writeString(Path.of(backup), formatArray(0, 1).replace("}", ",\"_purged\":1}"));
    assertThat(node.runCommand(1, "import", name, backup))
        .contains("0 were omitted as purged; 1 failed");
  }

  private static String formatArray(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> "{\"_id\":\"p%d\",\"_rev\":\"%s\"}".formatted(index, REVISION))
        .collect(Collectors.joining(",", "[", "]"));
  }
}
