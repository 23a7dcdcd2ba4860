package io.purgedb.cli;

import static io.purgedb.cli.ApiClient.MAPPER;

import io.purgedb.transfer.ApiException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamWriteFeature;

/** Copies {@code _all_docs}, page by page, into a JSON Lines file. */
@Command(
    name = "export",
    description = "Write the winning revision of each document as JSON Lines.")
final class ExportCommand implements Callable<Integer> {
  private record Row(String id, byte[] json, boolean hasAttachments) {}

  private static final int MAX_PAGE_ROW_COUNT = 10_000;
  private static final int MAX_PAGE_BYTES = 32 << 20;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Mixin DatabaseOutputOptions options = new DatabaseOutputOptions();

  private final Progress progress = new Progress("Documents exported");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient();
        OutputFile file = options.openFile()) {
      String instance = readInstance(client);
      for (List<Row> rows = readPage(client, "");
          !rows.isEmpty();
          rows = readPage(client, rows.getLast().id())) {
        for (Row row : rows) {
          writeDocument(client, row, file.getStream());
        }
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
    return Retries.callWithRetries(
            () -> client.getJson("/" + ApiClient.encodeComponent(options.database)))
        .required("instance_start_time")
        .asString();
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

  private void writeDocument(ApiClient client, Row row, OutputStream output)
      throws IOException, InterruptedException {
    if (!row.hasAttachments()) {
      output.write(row.json());
    } else {
      // A row has only the stubs of attachments.
      try (InputStream body =
              openStream(client, ApiClient.encodeComponent(row.id()) + "?attachments=true");
          JsonParser fullParser = MAPPER.createParser(body)) {
        fullParser.nextToken();
        copyDocument(fullParser, output);
      } catch (ApiException error) {
        if (error.getStatus() == 404) {
          return;
        }
        throw new IOException(
            "line " + (progress.getCount() + 1) + ": " + error.getMessage(), error);
      }
    }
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
    String resource = "/" + ApiClient.encodeComponent(options.database) + "/" + suffix;
    return Retries.callWithRetries(
        () -> client.openStream("GET", resource, HttpRequest.BodyPublishers.noBody()));
  }
}
