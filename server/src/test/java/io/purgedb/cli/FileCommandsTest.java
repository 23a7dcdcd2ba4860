package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.decodeBody;
import static io.purgedb.http.backup.BackupProtocol.encodeBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.purgedb.http.Json;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.Verdict;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.ApiException;
import io.purgedb.transfer.BlockingOperation;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that write and read files, against a mock node. */
final class FileCommandsTest {
  private static final byte[] HASH_KEY = new byte[16];

  private final ConnectionOptions connection = new ConnectionOptions();
  private final DatabaseOutputOptions options = new DatabaseOutputOptions();
  private HttpServer server;
  private volatile String nodeVersion = "unpackaged";

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    addJsonRoute("/", _ -> "{\"vendor\":{\"version\":\"" + nodeVersion + "\"}}");
    connection.url = "http://127.0.0.1:" + server.getAddress().getPort();
    connection.password = "password";
    options.database = "patients";
    options.path = directory.resolve("output");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void backupHoldsThePurgeOfEachReceiptAndNamesNoOtherOrder() throws Exception {
    writeBackupDuringOrders();

    List<Document> states = new ArrayList<>();
    try (BackupFile.Reader reader = new BackupFile.Reader(options.path, List.of())) {
      reader.readHeader();
      for (BackupFile.Frame frame = reader.readFrame(); frame != null; frame = reader.readFrame()) {
        states.addAll(frame.decodeFrame().listStates());
      }
    }
    assertThat(states.stream().filter(RegistryRecords::isReceipt).map(RegistryRecords::getOrderId))
        .isNotEmpty()
        .isEqualTo(
            states.stream()
                .flatMap(state -> state.covers().orderIds().stream())
                .map(RuleId::toString)
                .toList());
  }

  @Test
  void exportRefusesTheNameOfStandardOutput() {
    options.path = Path.of("-");

    assertThatThrownBy(() -> options.openFile().close()).hasMessageContaining("standard output");
  }

  @Test
  void keepFileMayBeEmpty() throws IOException {
    assertThat(RestoreReport.readIds(Files.writeString(options.path, "\r\n"))).isEmpty();
  }

  @Test
  void restoreIsAbortedWithoutTheResponseThatNamesIt() throws Exception {
    writeBackupDuringOrders();
    AtomicLong stagingId = new AtomicLong();
    addJsonRoute(
        "/_restores",
        query -> {
          if (query.startsWith("name=")) {
            stagingId.set(7);
            throw new DatabaseException(500, "error", "The outcome is unknown.");
          }
          return stagingId.get() == 0 ? "{}" : "{\"patients\":7}";
        });
    List<String> aborts = new CopyOnWriteArrayList<>();
    addJsonRoute("/_restores/abort", query -> String.valueOf(aborts.add(query)));
    RestoreCommand command = new RestoreCommand();
    command.upload.connection = connection;
    command.path = options.path;
    command.upload.replacesDatabase = true;

    assertThatThrownBy(command::call).isInstanceOf(ApiException.class);
    assertThat(aborts).singleElement().isEqualTo("id=7");
  }

  @Test
  void importSplitsAnOversizedReadAndDoesNotReadForStubs() throws Exception {
    addJsonRoute("/patients/_revs_limit", _ -> "1000");
    addJsonRoute("/patients/_bulk_docs", _ -> "[]");
    List<List<String>> requestedIds = new CopyOnWriteArrayList<>();
    server.createContext(
        "/patients/_bulk_get",
        exchange -> {
          List<String> ids =
              Json.parse(exchange.getRequestBody().readAllBytes()).findValuesAsString("id");
          requestedIds.add(ids);
          exchange.sendResponseHeaders(200, 0);
          try (OutputStream output = exchange.getResponseBody()) {
            byte[] padding = " ".repeat(1 << 20).getBytes(UTF_8);
            for (int index = 0; ids.size() > 1 && index < 128; index++) {
              output.write(padding);
            }
            output.write("{\"results\":[]}".getBytes(UTF_8));
          }
        });
    ImportCommand command = new ImportCommand();
    command.connection = connection;
    command.name = "patients";
    command.updatesRevisions = true;
    command.path =
        Files.writeString(
            options.path,
            """
        {"_id":"p1","_rev":"1-a"}
        {"_id":"p2","_rev":"1-a"}
        {"_id":"p3","_rev":"1-a","_attachments":{"scan":{"stub":true}}}
        """);

    assertThat(command.call()).isZero();
    assertThat(requestedIds).containsExactly(List.of("p1", "p2"), List.of("p1"), List.of("p2"));
  }

  @Test
  void exportFailsIfItsDatabaseIsReplaced() {
    AtomicLong instance = new AtomicLong();
    addJsonRoute("/patients", _ -> "{\"instance_start_time\":\"" + instance.get() + "\"}");
    addJsonRoute("/patients/_all_docs", _ -> formatRow("a", "{\"_attachments\":{}}"));
    addJsonRoute(
        "/patients/a",
        _ -> {
          instance.incrementAndGet();
          throw DatabaseException.createDatabaseNotFound();
        });

    assertThatThrownBy(this::runExport).hasMessageContaining("deleted or replaced");
    assertThat(options.path).doesNotExist();
  }

  @Test
  void exportContinuesAfterTheLastIdOfEachPage() throws Exception {
    addJsonRoute("/patients", _ -> "{\"instance_start_time\":\"1\"}");
    addJsonRoute(
        "/patients/_all_docs",
        query ->
            query.matches(".*startkey=\"[ab]\"")
                ? formatRow("b", "{\"n\":2}")
                : formatRow("a", "{\"n\":1}"));

    runExport();

    assertThat(Files.readAllLines(options.path)).containsExactly("{\"n\":1}", "{\"n\":2}");
  }

  @Test
  void fileThatAppearsDuringACommandIsNotReplaced() throws IOException {
    try (OutputFile file = options.openFile()) {
      Files.writeString(options.path, "newer");
      assertThatThrownBy(file::commitFile).hasMessageContaining("--overwrite");
    }
    assertThat(options.path).hasContent("newer");
  }

  @Test
  void checkAndRenameNeedTheLockOfTheFile() throws IOException {
    Path lockPath = Path.of(options.path + ".purgedb-lock");
    try (OutputFile file = options.openFile()) {
      try (FileChannel lockFile =
              FileChannel.open(Files.createFile(lockPath), StandardOpenOption.WRITE);
          FileLock _ = lockFile.lock()) {
        // Another process would wait for the lock instead.
        assertThatThrownBy(file::commitFile).isInstanceOf(OverlappingFileLockException.class);
        assertThat(options.path).doesNotExist();
      }
      file.commitFile();
    }
    assertThat(options.path).exists();
    assertThat(lockPath).doesNotExist();
  }

  @Test
  void backupNamesTheVersionOfAnotherRelease() {
    nodeVersion = "0.3.0";
    assertThatThrownBy(this::writeBackupDuringOrders).hasMessageContaining("version 0.3.0");
    assertThat(options.path).doesNotExist();
  }

  @Test
  void frameHoldsADocumentWithLongHistories() throws IOException {
    try (OutputFile file = options.openFile()) {
      BackupFile.Writer writer = new BackupFile.Writer(file.getStream());
      writer.writeFrame(BackupFile.FrameType.BACKUP_HEADER, new byte[0]);
      writer.writeFrame(BackupFile.FrameType.STATES, new byte[65 << 20]);
      writer.writeFrame(BackupFile.FrameType.END, new byte[0]);
      file.commitFile();
    }
    assertThat(BackupFile.verifyFile(options.path, List.of()).type())
        .isEqualTo(BackupFile.FrameType.BACKUP_HEADER);
  }

  @Test
  void responseMayExceedTheTokenLimitOfARequest() throws Exception {
    addJsonRoute("/_cluster/status", _ -> "[" + "0,".repeat(2_000_000) + "0]");
    try (ApiClient client = connection.createClient()) {
      assertThat(client.getJson("/_cluster/status").size()).isEqualTo(2_000_001);
    }
  }

  @Test
  void retryTimeoutStartsAtTheFirstFailure() {
    AtomicLong attemptCount = new AtomicLong();
    BlockingOperation<Void> operation =
        () -> {
          throw new IOException("attempt " + attemptCount.incrementAndGet());
        };
    assertThatThrownBy(
            () ->
                Retries.callWithRetries(
                    operation, _ -> true, () -> TimeUnit.MINUTES.toNanos(2 * attemptCount.get())))
        .hasMessage("attempt 2");
  }

  /**
   * An order completes within each page: after the read of its target, and before that of its
   * receipt.
   */
  private void writeBackupDuringOrders() throws Exception {
    List<Document> states = new CopyOnWriteArrayList<>();
    addRoute(
        "/patients/_backup",
        (_, _) ->
            encodeBody(
                BackupProtocol.HEADER,
                new BackupProtocol.Header(1, "patients", Instant.EPOCH, HASH_KEY, 1, 1, Map.of())));
    addJsonRoute("/patients/_backup/number", _ -> "{\"number\":1}");
    addRoute(
        "/patients/_backup/states",
        (_, body) -> {
          StateScan.Scope scope = decodeBody(StateScan.Request.CODEC, body).scope();
          RuleId orderId = new RuleId(0, states.size());
          String id = orderId.toString();
          states.add(
              createState(
                  new Edit.Update(
                      HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + id),
                      null,
                      MockBackupNode.createReceipt(orderId, true))));
          List<Document> page =
              scope == StateScan.Scope.RULES ? List.of() : StateScan.projectStates(states, scope);
          states.add(
              createState(new Edit.PurgeAll(id.getBytes(UTF_8), 0))
                  .applyCovers(Covers.createClosed(0, 0, orderId)));
          return encodeBody(
              StateScan.Page.CODEC,
              new StateScan.Page(
                  new StateScan.Cursor(0, 0, 1, 1, 0, 0, 0, ShardPosition.INITIAL), page));
        });
    BackupCommand command = new BackupCommand();
    command.connection = connection;
    command.options = options;
    assertThat(command.call()).isZero();
  }

  private void runExport() throws Exception {
    ExportCommand command = new ExportCommand();
    command.connection = connection;
    command.options = options;
    assertThat(command.call()).isZero();
  }

  private static String formatRow(String id, String document) {
    return "{\"rows\":[{\"id\":\"%s\",\"doc\":%s}]}".formatted(id, document);
  }

  private static Document createState(Edit edit) {
    Document absent = Document.createAbsent(DocumentKey.compute(HASH_KEY, edit.id()));
    return ((Verdict.Admitted) EditRules.evaluate(absent, edit, 1)).mutation().applyTo(absent);
  }

  private void addJsonRoute(String path, UnaryOperator<String> handler) {
    addRoute(path, (query, _) -> handler.apply(query).getBytes(UTF_8));
  }

  /** {@code handler} maps the query and the body of a request to the body of its response. */
  private void addRoute(String path, BiFunction<String, byte[], byte[]> handler) {
    server.createContext(
        path,
        exchange -> {
          try {
            byte[] body =
                handler.apply(
                    exchange.getRequestURI().getQuery(), exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          } catch (DatabaseException error) {
            exchange.sendResponseHeaders(error.getStatus(), -1);
          } finally {
            exchange.close();
          }
        });
  }
}
