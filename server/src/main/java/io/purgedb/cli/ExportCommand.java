package io.purgedb.cli;

import io.purgedb.selector.JsonTrees;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/** Streams {@code _all_docs} into a JSON Lines file. */
@Command(
    name = "export",
    description = "Write the winning revision of each document as JSON Lines.")
final class ExportCommand implements Callable<Integer> {
  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder().streamReadConstraints(JsonTrees.UNLIMITED_LENGTHS).build());

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Mixin DatabaseOutputOptions options = new DatabaseOutputOptions();

  private final Progress progress = new Progress("Documents exported");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient();
        OutputFile file = options.openFile();
        InputStream rows = openStream(client, "_all_docs?include_docs=true");
        JsonParser parser = MAPPER.createParser(rows)) {
      String id = "";
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.VALUE_STRING) && "id".equals(parser.currentName())) {
          id = parser.getString();
        } else if (parser.hasToken(JsonToken.START_OBJECT) && "doc".equals(parser.currentName())) {
          writeDocument(client, parser, id, file.getStream());
        }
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

  private void writeDocument(ApiClient client, JsonParser parser, String id, OutputStream output)
      throws IOException, InterruptedException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    if (!copyDocument(parser, line)) {
      line.writeTo(output);
    } else {
      // A row has only the stubs of attachments.
      try (InputStream body =
              openStream(client, ApiClient.encodeComponent(id) + "?attachments=true");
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
