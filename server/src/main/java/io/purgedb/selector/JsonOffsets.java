package io.purgedb.selector;

import io.purgedb.model.JsonTokenizer;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/** Finds the byte offsets of the values in validated JSON. A member name counts as a value. */
public final class JsonOffsets {
  private final byte[] json;

  /** Without these, a descent would scan the same bytes once for each level of nesting. */
  private final Int2IntMap largeValueEnds = new Int2IntOpenHashMap(0);

  public JsonOffsets(byte[] json) {
    this.json = json;
  }

  /** Returns the start of the first value from {@code offset}, or -1 at the container's end. */
  public int findNextStart(int offset) {
    int start = skipSeparators(offset);
    return isClosingBracket(json[start]) ? -1 : start;
  }

  /** Returns the offset after the value at {@code start}. */
  public int findEnd(int start) {
    if (!largeValueEnds.isEmpty() && largeValueEnds.containsKey(start)) {
      return largeValueEnds.get(start);
    }
    int end = start + 1;
    if (isContainer(start)) {
      for (end = skipSeparators(end); !isClosingBracket(json[end]); ) {
        end = skipSeparators(findEnd(end));
      }
      end++;
    } else if (json[start] == '"') {
      end = JsonTokenizer.skipString(json, end);
    } else {
      while (!isSeparator(json[end]) && !isClosingBracket(json[end])) {
        end++;
      }
    }
    if (end - start > LazyJson.MAX_TREE_BYTES) {
      largeValueEnds.put(start, end);
    }
    return end;
  }

  boolean isContainer(int start) {
    return json[start] == '[' || json[start] == '{';
  }

  private int skipSeparators(int start) {
    int offset = start;
    while (isSeparator(json[offset])) {
      offset++;
    }
    return offset;
  }

  private static boolean isSeparator(byte value) {
    return value <= ' ' || value == ',' || value == ':';
  }

  private static boolean isClosingBracket(byte value) {
    return value == ']' || value == '}';
  }
}
