package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.http.Json;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.JsonTrees;
import io.purgedb.transfer.ApiException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * Stores an {@link ImportFile} through {@code _bulk_docs}, one batch at a time and in file order.
 */
@Command(
    name = "import",
    description = "Store the documents of a JSON Lines file, or of a CouchDB or PouchDB dump.",
    footer = "A document with _rev is stored under that revision, unless it was purged.")
final class ImportCommand implements Callable<Integer> {
  private static final int MAX_BATCH_COUNT = 2000;
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final int MAX_RESPONSE_BYTES = 2 * ImportFile.MAX_DOCUMENT_BYTES;
  private static final int MAX_ERROR_COUNT = 100;
  private static final List<Integer> INVALID_DOCUMENT_STATUSES = List.of(400, 403, 413);

  /** The refusal of purged data. Other {@code forbidden} rows can nest their own error name. */
  private static final Pattern PURGED_ERROR =
      Pattern.compile("forbidden: (?![a-z_]+: ).*(purged|[Ee]rasure order).*");

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Parameters(index = "0", paramLabel = "DATABASE", description = "An existing database.")
  String name = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "JSON in UTF-8, plain or gzip.")
  Path path = Path.of("");

  @Option(names = "--update", description = "Treat _rev as the revision that the line replaces.")
  boolean updatesRevisions;

  private final Progress progress = new Progress("Documents imported");
  private final Map<String, ImportLine> batch = new LinkedHashMap<>();
  private int batchBytes;
  private boolean batchKeepsRevisions;
  private long unchangedCount;
  private long purgedCount;
  private long errorCount;
  private boolean isStopped;
  private ImportFile.Format format = ImportFile.Format.JSON_LINES;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient();
        ImportFile file = new ImportFile(path)) {
      Retries.callWithRetries(() -> client.getJson(getPath("_revs_limit")));
      try {
        format = file.detectFormat();
      } catch (IOException error) {
        throw new IOException("Nothing was imported: " + error.getMessage(), error);
      }
      file.readDocuments(format, (number, bytes) -> addLine(client, number, bytes));
      flushBatch(client);
    }
    if (format == ImportFile.Format.JSON_LINES) {
      errorCount += purgedCount;
      System.out.printf(
          "Imported %d documents; %d were already stored; %d lines failed.%n",
          progress.getCount(), unchangedCount, errorCount);
    } else {
      System.out.printf(
          "Imported %d documents; %d were already stored; %d were omitted as purged; %d failed.%n",
          progress.getCount(), unchangedCount, purgedCount, errorCount);
    }
    return errorCount == 0 ? 0 : PurgeDbCommand.FAILURE_EXIT_CODE;
  }

  private void addLine(ApiClient client, long number, byte[] bytes)
      throws IOException, InterruptedException {
    if (errorCount >= MAX_ERROR_COUNT) {
      if (!isStopped) {
        printMessage(number, "Stopped before this line, after " + errorCount + " errors.");
      }
      isStopped = true;
      return;
    }
    if (bytes.length > ImportFile.MAX_DOCUMENT_BYTES) {
      reportError(number, "The line exceeds " + ImportFile.MAX_DOCUMENT_BYTES + " bytes.");
      return;
    }
    ImportLine line;
    try {
      line = ImportLine.parseLine(number, bytes);
    } catch (DatabaseException error) {
      reportError(number, error.getReason());
      return;
    }
    if (line == null) {
      return;
    }
    boolean keepsRevision = line.revision() != null && !updatesRevisions;
    // Rows name their line by its id, so a batch holds an id only once.
    if (batch.size() == MAX_BATCH_COUNT
        || batchBytes + line.json().length > MAX_BATCH_BYTES
        || keepsRevision != batchKeepsRevisions
        || batch.containsKey(line.id())) {
      flushBatch(client);
    }
    batch.put(line.id(), line);
    batchBytes += line.json().length;
    batchKeepsRevisions = keepsRevision;
  }

  private void flushBatch(ApiClient client) throws IOException, InterruptedException {
    storeLines(client, List.copyOf(batch.values()));
    batch.clear();
    batchBytes = 0;
  }

  /** One invalid document fails a whole request without an effect, so a bisection finds it. */
  private void storeLines(ApiClient client, List<ImportLine> lines)
      throws IOException, InterruptedException {
    if (lines.isEmpty()) {
      return;
    }
    try {
      List<ImportLine> changed = updatesRevisions ? selectChangedLines(client, lines) : lines;
      if (!changed.isEmpty()) {
        sendLines(client, changed);
      }
      unchangedCount += lines.size() - changed.size();
      return;
    } catch (IOException failure) {
      if (!(failure instanceof ApiException error)
          || !INVALID_DOCUMENT_STATUSES.contains(error.getStatus())) {
        throw new IOException(
            "%s:%d: This and later lines may not be stored: %s"
                .formatted(path, lines.getFirst().number(), failure.getMessage()),
            failure);
      }
      if (lines.size() == 1) {
        reportRefusal(
            lines.getFirst(), String.valueOf(error.getMessage()).replace("docs[0]: ", ""));
        return;
      }
    }
    storeLines(client, lines.subList(0, lines.size() / 2));
    storeLines(client, lines.subList(lines.size() / 2, lines.size()));
  }

  private void sendLines(ApiClient client, List<ImportLine> lines)
      throws IOException, InterruptedException {
    // The server ignores a revision that it has, which would hide an edit of the line.
    Map<String, String> errorsById = new HashMap<>();
    List<ImportLine> existing = new ArrayList<>();
    if (batchKeepsRevisions) {
      Map<String, List<String>> revisions = new HashMap<>();
      lines.forEach(
          line -> revisions.put(line.id(), List.of(Objects.requireNonNull(line.revision()))));
      JsonNode missing = postJson(client, "_revs_diff", Json.serialize(revisions));
      // A purged revision is not missing either, and its write is refused below.
      lines.stream().filter(line -> !missing.has(line.id())).forEach(existing::add);
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.writeBytes(("{\"new_edits\":" + !batchKeepsRevisions + ",\"docs\":[").getBytes(UTF_8));
    for (int index = 0; index < lines.size(); index++) {
      body.writeBytes(lines.get(index).json());
      body.writeBytes((index + 1 < lines.size() ? "," : "]}").getBytes(UTF_8));
    }
    for (JsonNode row : postJson(client, "_bulk_docs", body.toByteArray())) {
      String id = row.path("id").asString();
      if (row.path("error").asString("").equals("conflict")) {
        existing.add(Objects.requireNonNull(batch.get(id)));
      } else if (row.has("error")) {
        errorsById.put(id, row.path("error").asString() + ": " + row.path("reason").asString());
      }
    }
    existing.removeIf(line -> errorsById.containsKey(line.id()));
    int matchCount = compareWithStored(client, existing, errorsById);
    unchangedCount += matchCount;
    progress.addCount(lines.size() - matchCount - errorsById.size());
    for (ImportLine line : lines) {
      String error = errorsById.get(line.id());
      if (error != null) {
        reportRefusal(line, error);
      }
    }
  }

  /**
   * Returns how many of {@code lines} equal their stored document, and adds an error for the
   * others.
   */
  private int compareWithStored(
      ApiClient client, List<ImportLine> lines, Map<String, String> errorsById)
      throws IOException, InterruptedException {
    Set<String> matchingIds = new HashSet<>();
    readStoredDocuments(
        client,
        lines,
        (line, stored) -> {
          if (stored.has("_rev") && line.hasContentOf(stored)) {
            matchingIds.add(line.id());
          } else if (!batchKeepsRevisions) {
            errorsById.put(
                line.id(),
                "conflict: To replace a document, give its current `_rev` and use --update.");
          } else if (stored.isObject()) {
            errorsById.put(
                line.id(),
                "conflict: This `_rev` is stored with other content. To replace it, use --update.");
          } else {
            errorsById.put(line.id(), "conflict: A newer revision has replaced this `_rev`.");
          }
        });
    return matchingIds.size();
  }

  /** Omits each line that would replace the winning revision by the same content. */
  private List<ImportLine> selectChangedLines(ApiClient client, List<ImportLine> lines)
      throws IOException, InterruptedException {
    Set<String> unchangedIds = new HashSet<>();
    readStoredDocuments(
        client,
        lines.stream()
            .filter(line -> line.revision() != null && !line.hasAttachmentStub())
            .toList(),
        (line, stored) -> {
          if (stored.has("_rev")
              && stored.path("_rev").asString().equals(line.revision())
              && line.hasContentOf(stored)
              && line.hasBodyOf(stored)) {
            unchangedIds.add(line.id());
          }
        });
    return lines.stream().filter(line -> !unchangedIds.contains(line.id())).toList();
  }

  /**
   * Passes each line and its stored document to {@code consumer}: a missing node if there is none,
   * and an empty object if it is larger than any line. Bisects {@code lines} to bound a response.
   */
  private void readStoredDocuments(
      ApiClient client, List<ImportLine> lines, BiConsumer<ImportLine, JsonNode> consumer)
      throws IOException, InterruptedException {
    if (lines.isEmpty()) {
      return;
    }
    List<Map<String, String>> requests =
        lines.stream()
            .map(
                line ->
                    batchKeepsRevisions
                        ? Map.of("id", line.id(), "rev", Objects.requireNonNull(line.revision()))
                        : Map.of("id", line.id()))
            .toList();
    byte[] body = Json.serialize(Map.of("docs", requests));
    byte[] response =
        Retries.callWithRetries(
            () -> {
              try (InputStream stream =
                  client.openStream(
                      "POST",
                      getPath("_bulk_get?attachments=true"),
                      BodyPublishers.ofByteArray(body))) {
                byte[] bytes = stream.readNBytes(MAX_RESPONSE_BYTES);
                return bytes.length < MAX_RESPONSE_BYTES ? bytes : new byte[0];
              }
            });
    if (response.length > 0) {
      JsonNode results = parseResponse("_bulk_get", response).path("results");
      for (int index = 0; index < lines.size(); index++) {
        consumer.accept(lines.get(index), results.path(index).at("/docs/0/ok"));
      }
    } else if (lines.size() == 1) {
      consumer.accept(lines.getFirst(), ApiClient.MAPPER.createObjectNode());
    } else {
      readStoredDocuments(client, lines.subList(0, lines.size() / 2), consumer);
      readStoredDocuments(client, lines.subList(lines.size() / 2, lines.size()), consumer);
    }
  }

  private JsonNode postJson(ApiClient client, String endpoint, byte[] body)
      throws IOException, InterruptedException {
    return parseResponse(
        endpoint, Retries.callWithRetries(() -> client.sendBytes("POST", getPath(endpoint), body)));
  }

  private static JsonNode parseResponse(String endpoint, byte[] response) throws IOException {
    try {
      return JsonTrees.parseWithRawNumbers(response);
    } catch (JacksonException error) {
      throw new IOException(
          "the response of " + endpoint + " is unreadable: " + error.getOriginalMessage(), error);
    }
  }

  private String getPath(String endpoint) {
    return "/" + ApiClient.encodeComponent(name) + "/" + endpoint;
  }

  private void reportRefusal(ImportLine line, String error) {
    // One line of a dump can hold many documents.
    String reason =
        format == ImportFile.Format.DUMP ? StringNode.valueOf(line.id()) + ": " + error : error;
    if (PURGED_ERROR.matcher(error).matches()) {
      purgedCount++;
      printMessage(line.number(), reason);
    } else {
      reportError(line.number(), reason);
    }
  }

  private void reportError(long lineNumber, String reason) {
    errorCount++;
    printMessage(lineNumber, reason);
  }

  private void printMessage(long lineNumber, String reason) {
    System.err.println(path + ":" + lineNumber + ": " + reason);
  }
}
