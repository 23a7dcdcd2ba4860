package io.purgedb.http.document;

import io.purgedb.http.JsonScanner;
import io.purgedb.model.DatabaseException;
import org.jspecify.annotations.Nullable;

/**
 * An element of {@code _bulk_docs} that has an id but cannot be stored. With {@code
 * new_edits=false} it gets a row, because a replicator would resend a failed batch forever.
 */
record InvalidDocument(String id, @Nullable String revision, DatabaseException error) {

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
      String name = scanner.readName();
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
}
