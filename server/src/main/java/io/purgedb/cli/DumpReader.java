package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.selector.JsonTrees;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Streams the documents of a dump: a sequence of JSON objects or arrays of objects, with any line
 * breaks. It holds one document in memory. {@link DumpObjectKind} lists the objects.
 */
final class DumpReader {
  private static final String UNKNOWN_LAYOUT =
      "This object has no `_id`, and holds documents or rows in an unknown layout. Extract the"
          + " documents, or give it an `_id` as its first member to store it as one document.";

  private final Path path;
  private final ImportFile.Listener listener;
  private final BufferedReader input;
  private final JsonParser parser;
  private long lineNumber = 1;
  private long objectCharacterCount;
  private boolean isPouchDbDump;

  DumpReader(Path path, InputStream stream, ImportFile.Listener listener) {
    this.path = path;
    this.listener = listener;
    input =
        new BufferedReader(new InputStreamReader(stream, UTF_8.newDecoder())) {
          @Override
          public int read(char[] buffer, int offset, int length) throws IOException {
            if (objectCharacterCount > ImportFile.MAX_DOCUMENT_BYTES) {
              throw new IOException(
                  "An object exceeds " + ImportFile.MAX_DOCUMENT_BYTES + " bytes.");
            }
            int readCount = super.read(buffer, offset, length);
            objectCharacterCount += readCount;
            return readCount;
          }

          // The parser calls it at the end of the input, which the caller reads again.
          @Override
          public void close() {}
        };
    parser = JsonTrees.createParser(input);
  }

  /** Throws an {@link IOException} with the line number if the syntax or layout is invalid. */
  void readDocuments() throws IOException, InterruptedException {
    try {
      input.mark(1);
      if (input.read() != '\uFEFF') {
        input.reset();
      }
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.START_ARRAY)) {
          readArray(false);
        } else {
          readObject(false);
        }
      }
    } catch (CharacterCodingException error) {
      throw createError(ImportFile.ENCODING_ERROR);
    } catch (JacksonException error) {
      lineNumber = parser.currentLocation().getLineNr();
      throw createError(
          switch (error.getCause()) {
            case CharacterCodingException _ -> ImportFile.ENCODING_ERROR;
            case IOException cause -> String.valueOf(cause.getMessage());
            case null, default ->
                error instanceof UnexpectedEndOfInputException
                    ? "The file ends within a JSON value."
                    : "Invalid JSON near column " + parser.currentLocation().getColumnNr() + ".";
          });
    }
  }

  private void readArray(boolean hasRows) throws IOException, InterruptedException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      readObject(hasRows);
    }
  }

  private void readObject(boolean isRow) throws IOException, InterruptedException {
    lineNumber = parser.currentTokenLocation().getLineNr();
    objectCharacterCount = 0;
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw createError("Expected a JSON object.");
    }
    ObjectNode object = ApiClient.MAPPER.createObjectNode();
    boolean isWrapper = false;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (parser.nextToken() == JsonToken.START_ARRAY
          && !isRow
          && DumpObjectKind.ARRAY_MEMBERS.contains(name)
          && DumpObjectKind.hasOnlyWrapperMembers(object)) {
        isWrapper = true;
        readArray(!name.equals("docs"));
      } else {
        object.set(name, JsonTrees.readWithRawNumbers(parser));
      }
    }
    if (isRow) {
      processRow(object);
    } else if (!isWrapper) {
      processObject(object);
    } else if (!DumpObjectKind.hasOnlyWrapperMembers(object)) {
      throw createError(object.has("error") ? "The response ends with an error." : UNKNOWN_LAYOUT);
    }
  }

  private void processObject(JsonNode object) throws IOException, InterruptedException {
    if (isPouchDbDump && object.size() == 1 && object.has("seq")) {
      return;
    }
    switch (DumpObjectKind.classifyObject(object)) {
      case DOCUMENT -> emitDocument(object);
      case ROW -> processRow(object);
      case POUCHDB_HEADER -> isPouchDbDump = true;
      case METADATA -> {}
      case ERROR_RESPONSE -> throw createError("This object is a server's error response.");
      case WRAPPER, UNKNOWN_WRAPPER -> throw createError(UNKNOWN_LAYOUT);
    }
  }

  private void processRow(JsonNode row) throws IOException, InterruptedException {
    JsonNode document = row.path("doc");
    if (document.has("_id")) {
      emitDocument(document);
    } else if (!document.isNull() && !"not_found".equals(row.path("error").stringValue(null))) {
      throw createError(
          "This row has no `doc`. Save `_all_docs` or `_changes` with `include_docs=true&attachments=true`.");
    }
  }

  private void emitDocument(JsonNode document) throws IOException, InterruptedException {
    listener.onDocument(lineNumber, ApiClient.MAPPER.writeValueAsBytes(document));
  }

  private IOException createError(String reason) {
    return new IOException(path + ":" + lineNumber + ": " + reason);
  }
}
