package io.purgedb.http.document;

import io.purgedb.http.JsonScanner;
import io.purgedb.model.DatabaseException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;

/**
 * An element of {@code _bulk_docs} that has an id but cannot be stored. With {@code
 * new_edits=false} it gets a row, because a replicator would resend a failed batch forever.
 */
record InvalidDocument(String id, @Nullable String revision, DatabaseException error) {
  /** The limit of a string that is read from a stream. A skipped string is not buffered. */
  private static final int MAX_STRING_LENGTH = 64 << 10;

  private static final JsonFactory STREAM_FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_STRING_LENGTH).build())
          .build();

  /**
   * Moves {@code scanner} past the document at {@code startOffset}. Throws status 4xx if that is
   * not a JSON object with a string {@code _id}.
   */
  static InvalidDocument skipDocument(
      JsonScanner scanner, int startOffset, DatabaseException error) {
    scanner.setOffset(startOffset);
    if (scanner.peekByte() != '{') {
      throw error;
    }
    String id = null;
    String revision = null;
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      String name = scanner.readNameIfValid();
      boolean isString = scanner.peekByte() == '"';
      if (isString && name.equals("_id")) {
        id = scanner.readString();
      } else if (isString && name.equals("_rev")) {
        revision = scanner.readString();
      } else {
        scanner.skipValueUnchecked();
      }
    }
    if (id == null) {
      throw error;
    }
    return new InvalidDocument(id, revision, error);
  }

  /**
   * Like {@link #skipDocument}, for the next {@code sizeBytes} of {@code input}, in constant
   * memory.
   */
  static InvalidDocument skipStreamedDocument(
      InputStream input, int sizeBytes, DatabaseException error) throws IOException {
    InputStream document =
        BoundedInputStream.builder()
            .setInputStream(input)
            .setMaxCount(sizeBytes)
            .setPropagateClose(false)
            .get();
    try (JsonParser parser = STREAM_FACTORY.createParser(ObjectReadContext.empty(), document)) {
      String id = null;
      String revision = null;
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      while (isObject && parser.nextName() != null) {
        boolean isString = parser.nextToken() == JsonToken.VALUE_STRING;
        if (isString && parser.currentName().equals("_id")) {
          id = parser.getString();
        } else if (isString && parser.currentName().equals("_rev")) {
          revision = parser.getString();
        } else {
          parser.skipChildren();
        }
      }
      if (id == null || parser.nextToken() != null) {
        throw error;
      }
      return new InvalidDocument(id, revision, error);
    } catch (JacksonIOException exception) {
      throw exception.getCause();
    } catch (JacksonException _) {
      throw error;
    }
  }
}
