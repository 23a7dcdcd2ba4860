package io.purgedb.script;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A JavaScript function. Each call takes a JSON array of arguments.
 *
 * @param databaseId keeps equal functions of different databases from sharing any object
 * @param modules a JSON object, in which {@code require} resolves paths
 */
public record Script(long databaseId, Kind kind, String source, String modules) {
  /** Selects the result of a call. */
  public enum Kind {
    /** One line for the JSON of each emitted key, and one for that of its value. */
    MAP,
    /** The JSON of the returned value. */
    REDUCE,
    /** {@code true} if the returned value is truthy, and otherwise nothing. */
    FILTER,
    /** Nothing. The function refuses a document by throwing. */
    VALIDATION
  }

  /** The functions of one kind in one database. */
  public record Use(long databaseId, Kind kind) {
    /** Leaves processes to the other uses while one runs into its time limit. */
    public static final int MAX_RUNNING_COUNT = 2;
  }

  public static final String NO_MODULES = "{}";

  public Use getUse() {
    return new Use(databaseId, kind);
  }

  /** Returns the JSON array of {@code values}, each of which is JSON. */
  public static byte[] joinArguments(List<byte[]> values) {
    ByteBuffer array =
        ByteBuffer.allocate(
            1 + Math.max(1, values.size()) + values.stream().mapToInt(value -> value.length).sum());
    array.put((byte) '[');
    for (byte[] value : values) {
      (array.position() > 1 ? array.put((byte) ',') : array).put(value);
    }
    return array.put((byte) ']').array();
  }
}
