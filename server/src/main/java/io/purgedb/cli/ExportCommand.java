package io.purgedb.cli;

import static io.purgedb.cli.ApiClient.MAPPER;

import io.purgedb.selector.JsonTrees;
import io.purgedb.transfer.ApiException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.RawValue;

/**
 * Copies {@code _all_docs}, page by page, or the result of a {@code _find} into a JSON Lines file.
 */
@Command(
    name = "export",
    description = "Write the winning revision of each document as JSON Lines.")
final class ExportCommand implements Callable<Integer> {
  private record Row(String id, byte[] json, boolean hasAttachments) {}

  private record Match(String id, String revision) {}

  private static final int MAX_PAGE_ROW_COUNT = 10_000;
  private static final int MAX_PAGE_BYTES = 32 << 20;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Mixin DatabaseOutputOptions options = new DatabaseOutputOptions();

  @Mixin ScopeOptions scope = new ScopeOptions();

  private final Progress progress = new Progress("Documents exported");

  @Override
  public Integer call() throws IOException, InterruptedException {
    RawValue selector = scope.readSelector();
    try (ApiClient client = connection.createClient();
        OutputFile file = options.openFile()) {
      String instance = readInstance(client);
      if (selector == null) {
        writeAllDocuments(client, file.getStream());
      } else {
        writeMatches(client, selector, selector, file.getStream());
      }
      if (!readInstance(client).equals(instance)) {
        throw new IOException(options.database + " was deleted or replaced during the export");
      }
      file.commitFile();
    } catch (JacksonException failure) {
      throw new IOException(
          "the export failed at line " + (progress.getCount() + 1) + ": the response was cut off",
          failure);
    }
    System.out.printf("Exported %d documents to %s.%n", progress.getCount(), options.path);
    return 0;
  }

  private String readInstance(ApiClient client) throws IOException, InterruptedException {
    return Retries.callWithRetries(() -> client.getJson(scope.getPath(options.database)))
        .required("instance_start_time")
        .asString();
  }

  private void writeAllDocuments(ApiClient client, OutputStream output)
      throws IOException, InterruptedException {
    for (List<Row> rows = readPage(client, "");
        !rows.isEmpty();
        rows = readPage(client, rows.getLast().id())) {
      for (Row row : rows) {
        if (row.hasAttachments()) {
          tryWriteWithAttachments(client, row.id(), "", output);
        } else {
          output.write(row.json());
          finishLine(output);
        }
      }
    }
  }

  /**
   * Writes the matches of {@code query}, which is {@code selector} or a part of its matches. Pages
   * could omit a document whose indexed values change, so this reads one response. The attachments
   * follow its end, because the node closes a response that stays unread.
   */
  private void writeMatches(ApiClient client, RawValue selector, Object query, OutputStream output)
      throws IOException, InterruptedException {
    byte[] request =
        MAPPER.writeValueAsBytes(Map.of("selector", query, "limit", Integer.MAX_VALUE));
    String path = scope.getPath(options.database) + "/_find";
    List<Match> matchesWithAttachments = new ArrayList<>();
    try (InputStream body =
            Retries.callWithRetries(
                () -> client.openStream("POST", path, BodyPublishers.ofByteArray(request)));
        JsonParser parser = MAPPER.createParser(body)) {
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.START_OBJECT)
            && parser.streamReadContext().getParent().inArray()) {
          ByteArrayOutputStream line = new ByteArrayOutputStream();
          if (copyDocument(parser, line)) {
            JsonNode document = JsonTrees.parseWithRawNumbers(line.toByteArray());
            matchesWithAttachments.add(
                new Match(document.path("_id").asString(), document.path("_rev").asString()));
          } else {
            line.writeTo(output);
            finishLine(output);
          }
        }
      }
    }
    for (Match match : matchesWithAttachments) {
      // A newer revision may belong to another person, so the selector tests it again.
      if (!tryWriteWithAttachments(client, match.id(), "&rev=" + match.revision(), output)) {
        List<Object> conditions = List.of(selector, Map.of("_id", match.id()));
        writeMatches(client, selector, Map.of("$and", conditions), output);
      }
    }
  }

  /**
   * Returns the next rows after {@code lastId}. They are buffered, because the node closes a
   * response that stays unread while attachments are fetched.
   */
  private List<Row> readPage(ApiClient client, String lastId)
      throws IOException, InterruptedException {
    String startKey = ApiClient.encodeComponent(MAPPER.writeValueAsString(lastId));
    List<Row> rows = new ArrayList<>();
    try (InputStream body =
            openStream(
                client,
                "_all_docs?include_docs=true&limit="
                    + MAX_PAGE_ROW_COUNT
                    + "&startkey="
                    + startKey);
        JsonParser parser = MAPPER.createParser(body)) {
      String id = "";
      long sizeBytes = 0;
      while (sizeBytes < MAX_PAGE_BYTES && parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.VALUE_STRING) && "id".equals(parser.currentName())) {
          id = parser.getString();
        } else if (parser.hasToken(JsonToken.START_OBJECT) && "doc".equals(parser.currentName())) {
          ByteArrayOutputStream line = new ByteArrayOutputStream();
          boolean hasAttachments = copyDocument(parser, line);
          if (!id.equals(lastId)) {
            rows.add(new Row(id, line.toByteArray(), hasAttachments));
            sizeBytes += line.size();
          }
        }
      }
    }
    return rows;
  }

  /** A row has only the stubs of attachments. Returns false if the revision no longer exists. */
  private boolean tryWriteWithAttachments(
      ApiClient client, String id, String parameters, OutputStream output)
      throws IOException, InterruptedException {
    try (InputStream body =
            openStream(client, ApiClient.encodeComponent(id) + "?attachments=true" + parameters);
        JsonParser parser = MAPPER.createParser(body)) {
      parser.nextToken();
      copyDocument(parser, output);
    } catch (ApiException error) {
      if (error.getStatus() == 404) {
        return false;
      }
      throw new IOException("line " + (progress.getCount() + 1) + ": " + error.getMessage(), error);
    }
    finishLine(output);
    return true;
  }

  private void finishLine(OutputStream output) throws IOException {
    output.write('\n');
    progress.addCount(1);
  }

  /** Copies the current object, and its numbers as text. Returns whether it has attachments. */
  private static boolean copyDocument(JsonParser parser, OutputStream output) {
    boolean hasAttachments = false;
    try (JsonGenerator generator =
        MAPPER
            .writer()
            .withoutFeatures(
                StreamWriteFeature.AUTO_CLOSE_TARGET, StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .createGenerator(output)) {
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        hasAttachments |=
            depth == 1
                && token == JsonToken.PROPERTY_NAME
                && "_attachments".equals(parser.currentName());
        if (token.isNumeric()) {
          generator.writeNumber(parser.getString());
        } else {
          generator.copyCurrentEvent(parser);
        }
      } while (depth > 0 && parser.nextToken() != null);
    }
    return hasAttachments;
  }

  private InputStream openStream(ApiClient client, String suffix)
      throws IOException, InterruptedException {
    String resource = scope.getPath(options.database) + "/" + suffix;
    return Retries.callWithRetries(
        () -> client.openStream("GET", resource, BodyPublishers.noBody()));
  }
}
