package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the templates, A and B stand for two documents, and a vertical bar for a line break. */
class ImportFileTest {
  private static final String FIRST = "{\"_id\":\"a\",\"_rev\":\"1-a\",\"n\":1.10,\"s\":\"Zoë\"}";
  private static final String SECOND =
      "{\"_id\":\"b\",\"_rev\":\"1-b\",\"docs\":[{\"_id\":\"c\"}]}";

  private Path path;

  @BeforeEach
  void selectPath(@TempDir Path directory) {
    path = directory.resolve("input");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A|B",
        "AB",
        "[A,B]",
        "\uFEFF[\r|  A,\r|  B\r|]\r|",
        "{'docs':[A,B]}",
        "{|'new_edits': false,|'docs': [|A,|B|]|}",
        "{'docs':[|A,|B|],|'bookmark':'g1',|'warning':'no index'}",
        "{'total_rows':2,'offset':0,'rows':[|{'id':'a','key':'a','value':{'rev':'1-a'},'doc':A},|{'doc':B}|]}",
        "{'rows':[{'doc':A},{'key':'x','error':'not_found'},{'id':'y','doc':null},{'doc':B}]}",
        "{'results':[|{'seq':1,'doc':A},|{'seq':2,'doc':B}|],|'last_seq':'2','pending':0}",
        "{'seq':1,'id':'a','changes':[{'rev':'1-a'}],'doc':A}||{'seq':2,'doc':B}|{'last_seq':2}",
        "[A]|[B]|",
        "{'name':'@cloudant/couchbackup','version':'2.11.0','mode':'full'}|[A]|{'marker':'@cloudant/couchbackup:resume'}|[B]",
        "{'version':'1.2.6','db_type':'http','start_time':'t','db_info':{}}|{'docs':[A]}|{'seq':1}|{'docs':[B]}|{'seq':2}",
        "A|{'docs':[B]}",
        "A|{'docs':[|B|]}"
      })
  void readsTheDocumentsOfEachFormat(String template) throws Exception {
    Files.write(path, expandTemplate(template));
    assertThat(readDocuments()).containsExactly(FIRST, SECOND);
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(path))) {
      output.write(expandTemplate(template));
    }
    assertThat(readDocuments()).containsExactly(FIRST, SECOND);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'results':[{'glucose':5}],'patient':'p1'}",
        "{'id':1,'key':'k','value':2}",
        "{'seq':1}",
        "{|'_id':'a',|'visits':[|{'day':1}|]|}"
      })
  void keepsADocumentThatResemblesADump(String template) throws Exception {
    Files.write(path, expandTemplate(template));
    assertThat(readDocuments()).containsExactly(template.replace("|", "").replace('\'', '"'));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          [|A,|B; :3: The file ends within
          [A,; :1: Invalid JSON
          [A]|[{'_id':}]; :2: Invalid JSON
          [A,1]; :1: Expected a JSON object
          id,name|1,x; :1: Invalid JSON
          {'rows':[|{'doc':A},|{'id':'b','key':'b','value':{'rev':'1-b'}}]}; :3: This row has no `doc`
          {'id':'b','key':'b','value':{'rev':'1-b'}}; include_docs=true
          {'results':[{'id':'a','docs':[{'ok':A}]}]}; This row has no `doc`
          {'rows':[{'doc':A}],'error':'timeout'}; ends with an error
          {'error':'unauthorized','reason':'no'}; error response
          {'docs':[{'_id':'a'}],'exported':1}; unknown layout
          {'exported':1,'docs':[{'_id':'a'}]}; unknown layout
          A|{'patients':{'b':B}}; :2: This object has no `_id`
          """)
  void refusesAnInvalidDumpBeforeItsFirstDocument(String template, String expectedError)
      throws IOException {
    assertRefused(expandTemplate(template), expectedError);
  }

  @Test
  void refusesAnotherEncoding() throws IOException {
    assertRefused(("[" + FIRST + "]").getBytes(UTF_16), "not UTF-8");
    assertRefused(("[" + FIRST + "]").getBytes(ISO_8859_1), "not UTF-8");
    assertRefused(("[" + " ".repeat(1 << 17) + FIRST + "]").getBytes(ISO_8859_1), "not UTF-8");
  }

  @Test
  void limitsTheSizeOfADocumentButNotOfALine() throws Exception {
    String text = "x".repeat(ImportFile.MAX_DOCUMENT_BYTES / 8);
    Files.write(path, expandTemplate("[" + ("{'s':'" + text + "'},").repeat(9) + "A]"));
    assertThat(readDocuments().size()).isEqualTo(10);
    assertRefused(expandTemplate("[{'s':'" + text.repeat(9) + "'}]"), "exceeds");
  }

  @Test
  void readsAPipe() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    FutureTask<Path> writer = new FutureTask<>(() -> Files.write(path, expandTemplate("[A,B]")));
    Thread.ofPlatform().daemon().start(writer);
    assertThat(readDocuments()).containsExactly(FIRST, SECOND);
    writer.get();
  }

  private void assertRefused(byte[] content, String expectedError) throws IOException {
    try (ImportFile file = new ImportFile(Files.write(path, content))) {
      assertThatIOException().isThrownBy(file::detectFormat).withMessageContaining(expectedError);
    }
  }

  private List<String> readDocuments() throws IOException, InterruptedException {
    List<String> documents = new ArrayList<>();
    try (ImportFile file = new ImportFile(path)) {
      file.readDocuments(file.detectFormat(), (_, json) -> documents.add(new String(json, UTF_8)));
    }
    return documents;
  }

  private static byte[] expandTemplate(String template) {
    return template
        .replace('\'', '"')
        .replace('|', '\n')
        .replace("A", FIRST)
        .replace("B", SECOND)
        .getBytes(UTF_8);
  }
}
