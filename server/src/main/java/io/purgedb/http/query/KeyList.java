package io.purgedb.http.query;

import io.purgedb.http.Json;
import io.purgedb.http.JsonScanner;
import io.purgedb.http.Parameters;
import io.purgedb.model.DatabaseException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The JSON text of each element of the parameter {@code keys}. It holds no object for an element,
 * because the garbage collector would trace millions of them for the duration of the response.
 */
final class KeyList extends AbstractList<byte[]> implements RandomAccess {
  private final byte[] json;
  private final IntArrayList offsets = new IntArrayList();

  private KeyList(JsonScanner scanner) {
    json = scanner.getBytes();
    for (boolean hasNext = scanner.beginArray(); hasNext; hasNext = scanner.continueArray()) {
      offsets.add(scanner.getOffset());
      scanner.skipValue();
    }
  }

  /** Returns null if {@code keys} is absent or null. */
  static @Nullable List<byte[]> findKeys(Parameters parameters) {
    String text = parameters.findString("keys");
    if (text == null) {
      return null;
    }
    byte[] json = text.getBytes(StandardCharsets.UTF_8);
    try {
      Json.validateText(json);
    } catch (DatabaseException _) {
      throw Parameters.createError("keys", "a JSON value");
    }
    JsonScanner scanner = new JsonScanner(json);
    return switch (scanner.peekByte()) {
      case 'n' -> null;
      case '[' -> new KeyList(scanner);
      default -> throw DatabaseException.createBadRequest("`keys` member must be an array.");
    };
  }

  /** No document has the empty id, so a key that is not a string is not found. */
  static byte[] decodeId(byte[] key) {
    return (key[0] == '"' ? new JsonScanner(key).readString() : "")
        .getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public byte[] get(int index) {
    JsonScanner scanner = new JsonScanner(json);
    scanner.setOffset(offsets.getInt(index));
    return scanner.readRawValue();
  }

  @Override
  public int size() {
    return offsets.size();
  }
}
