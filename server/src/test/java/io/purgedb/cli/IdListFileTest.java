package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdListFileTest {
  private static final Set<String> KNOWN_IDS =
      Set.of("p1", "p2", "a,b", " padded", "both", "both ", "\u0001");

  @TempDir private Path directory;

  @Test
  void removesPaddingUnlessItIsPartOfAKnownId() throws IOException {
    assertThat(readIds("\uFEFF\"p1\"\r\n\r\np2\u00A0 \n padded\na,b\np1", null, false))
        .containsExactly("p1", "p2", " padded", "a,b");
    assertThatThrownBy(() -> readIds("p1\nboth \n", null, false))
        .hasMessageContaining("line 2: both");
    assertThat(readIds("both \n", null, true)).containsExactly("both ");
  }

  @Test
  void refusesABlankRowThatIsAKnownId() throws IOException {
    assertThat(readIds("p1\n \n", null, true)).containsExactly("p1");
    assertThatThrownBy(() -> readIds("p1\n\u0001\n", null, true))
        .hasMessageContaining("line 2: the row looks blank");
    assertThatThrownBy(() -> readIds("id\np1\n\u0001\n", "id", false))
        .hasMessageContaining("line 3: the row looks blank");
  }

  @Test
  void refusesAQuotedBlankRowThatIsAKnownId() throws IOException {
    assertThat(readIds("p1\n\" \"\n\"\"\n", null, false)).containsExactly("p1");
    for (boolean isVerbatim : List.of(false, true)) {
      assertThatThrownBy(() -> readIds("p1\n\"\u0001\"\n", null, isVerbatim))
          .hasMessageContaining("line 2: the row looks blank");
    }
  }

  @Test
  void retainsPaddingInsideQuotesIfItIsPartOfAKnownId() throws IOException {
    assertThat(readIds("\" padded\"\n\"p1 \"\n", null, false)).containsExactly(" padded", "p1");
    assertThatThrownBy(() -> readIds("p1\n\"both \"\n", null, false))
        .hasMessageContaining("line 2: both");
    assertThat(readIds("\"both \"\n\"both\"\n", null, false)).containsExactly("both ", "both");
  }

  @Test
  void readsTheNamedColumnWithAnyDelimiter() throws IOException {
    for (String delimiter : List.of(",", ";", "\t")) {
      String text = "Export\n\nname|ID\n\"Doe, J\"|p1 \n|\nRoe|\"p2\"\n".replace("|", delimiter);
      assertThat(readIds(text, "id", false)).containsExactly("p1", "p2");
      assertThatThrownBy(() -> readIds(text, null, false)).hasMessageContaining("--column");
    }
  }

  @Test
  void refusesAnAmbiguousTable() {
    Map.of(
            "name,id\nDoe, J,p1\n", "line 2: the row has 3 fields",
            "name,id\nDoe,\n", "line 2: the row has no id",
            "id,id\np1,p2\n", "several columns",
            "id,name\np1,\"Doe\np2,Roe\n", "close its quote",
            "p1,Doe\n", "no header")
        .forEach(
            (text, message) ->
                assertThatThrownBy(() -> readIds(text, "id", false)).hasMessageContaining(message));
  }

  @Test
  void refusesARowAboveTheHeaderOrInsideQuotes() {
    Map.of(
            "p1,North\nid,clinic\np2,South\n",
            "line 1: the row precedes the header",
            "key;clinic\np1;North\nid,clinic\np2,South\n",
            "line 1: the row precedes the header",
            "p1\nid\np2\n",
            "line 1: the row precedes the header",
            "id,clinic,date\np1,\",2026\nunknown,\",2026\n",
            "close its quote",
            "clinic,id\n\",p1\n\",p2\n",
            "close its quote",
            "id,name\np1,\"Doe\np2,Roe\"\n",
            "close its quote")
        .forEach(
            (text, message) ->
                assertThatThrownBy(() -> readIds(text, "id", false), text)
                    .hasMessageContaining(message));
  }

  @Test
  void readsAFieldOfSeveralLines() throws IOException {
    assertThat(readIds("id,address\np1,\"1 Main St\nSalem, OR\"\np2,none", "id", false))
        .containsExactly("p1", "p2");
  }

  private List<String> readIds(String text, String columnName, boolean isVerbatim)
      throws IOException {
    IdListFile file = new IdListFile(Files.writeString(directory.resolve("ids"), text));
    IdResolver resolver = new IdResolver(file, file.readEntries(columnName), isVerbatim);
    Set<String> unknownIds = new HashSet<>(resolver.listCandidateIds());
    unknownIds.removeAll(KNOWN_IDS);
    return resolver.resolveIds(unknownIds).stream().map(IdListFile.Entry::text).toList();
  }
}
