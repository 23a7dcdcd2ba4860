package io.purgedb.index.analysis;

import io.purgedb.model.JsonTokenizer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Iterates over the string values of a validated JSON object that a text index selects. */
public final class StringValueCursor {
  private static final long ROOT_HASH = 0xCBF29CE484222325L;
  private static final int IS_SELECTED = 1;
  private static final int IS_OBJECT = 2;

  private final byte[] json;
  private final long[] selectedHashes;
  private final @Nullable PathMatcher matcher;

  /** Two entries for each open container: its path hash and its flags. */
  private long[] stack = new long[16];

  private int stackSize;
  private long pathHash = ROOT_HASH;
  private boolean isSelected;
  private boolean isInsideValue;
  private int position;

  /** The path hash of the last word, or 0 if a separator follows it. */
  private long lastWordHash;

  /** Whether the current value would otherwise continue an earlier one with the same path. */
  private boolean needsSeparator;

  /** {@code selectedHashes} is sorted, and holds results of {@link #computeFieldHash}. */
  StringValueCursor(
      byte[] json, boolean selectsAll, long[] selectedHashes, @Nullable PathMatcher matcher) {
    this.json = json;
    this.isSelected = selectsAll;
    this.selectedHashes = selectedHashes;
    this.matcher = matcher;
  }

  /** Returns the hash of a dotted field path. Terms store it, so it must never change. */
  public static long computeFieldHash(String path) {
    long hash = extendHash(ROOT_HASH, '.');
    for (int index = 0; index < path.length(); index = path.offsetByCodePoints(index, 1)) {
      hash = extendHash(hash, path.codePointAt(index));
    }
    return hash;
  }

  /** Skips the rest of the current value. Returns false if no selected value follows. */
  boolean advanceValue() {
    int offset = isInsideValue ? JsonTokenizer.skipString(json, position) : position;
    boolean expectsName = false;
    isInsideValue = false;
    while (!isInsideValue && offset < json.length) {
      int token = json[offset++];
      if (token == '"' && expectsName) {
        offset = enterMember(offset);
        expectsName = false;
      } else if (token == '"') {
        isInsideValue = isSelected;
        offset = isSelected ? offset : JsonTokenizer.skipString(json, offset);
      } else if (token == ',') {
        pathHash = stack[stackSize - 2];
        isSelected = (stack[stackSize - 1] & IS_SELECTED) != 0;
        expectsName = (stack[stackSize - 1] & IS_OBJECT) != 0;
        isSelected |= matcher != null && !expectsName && matcher.enterElement();
      } else if (token == '{' || token == '[') {
        if (stackSize == stack.length) {
          stack = Arrays.copyOf(stack, stackSize * 2);
        }
        expectsName = token == '{';
        stack[stackSize++] = pathHash;
        stack[stackSize++] = (isSelected ? IS_SELECTED : 0) | (expectsName ? IS_OBJECT : 0);
        if (matcher != null) {
          matcher.openContainer();
          isSelected |= !expectsName && matcher.enterElement();
        }
      } else if (token == '}' || token == ']') {
        stackSize -= 2;
        if (matcher != null) {
          matcher.closeContainer();
        }
      }
    }
    position = offset;
    needsSeparator = pathHash == lastWordHash;
    return isInsideValue;
  }

  /** Appends words of the current value until it ends, or {@code terms} has {@code termLimit}. */
  void readWords(TermList terms, int termLimit) {
    if (needsSeparator) {
      terms.addSeparator();
      needsSeparator = false;
      lastWordHash = 0;
    }
    int startCount = terms.count;
    position = WordTokenizer.tokenizeWords(json, position, pathHash, terms, termLimit);
    lastWordHash = terms.count > startCount ? pathHash : lastWordHash;
    if (json[position] == '"') {
      position++;
      isInsideValue = false;
    }
  }

  /** Returns whether the closing quote of the current value is still unread. */
  boolean isInsideValue() {
    return isInsideValue;
  }

  long getFieldHash() {
    return pathHash;
  }

  byte[] getJson() {
    return json;
  }

  int getOffset() {
    return position;
  }

  /** Adds the name at {@code nameOffset} to the path, and returns the offset after its quote. */
  private int enterMember(int nameOffset) {
    if (matcher != null) {
      long parentHash = pathHash;
      pathHash = ROOT_HASH;
      appendName(nameOffset);
      isSelected |= matcher.enterMember(pathHash);
      pathHash = parentHash;
    }
    int endOffset = appendName(nameOffset);
    isSelected = isSelected || Arrays.binarySearch(selectedHashes, pathHash) >= 0;
    return endOffset;
  }

  /** Extends {@link #pathHash} by the name at {@code nameOffset}, and returns its end offset. */
  private int appendName(int nameOffset) {
    long hash = extendHash(pathHash, '.');
    int offset = nameOffset;
    while (json[offset] != '"') {
      int decoded = JsonStrings.decodeCharacter(json, offset);
      hash = extendHash(hash, JsonStrings.getCodePoint(decoded));
      offset += JsonStrings.getEncodedLength(decoded);
    }
    pathHash = hash;
    return offset + 1;
  }

  private static long extendHash(long hash, int codePoint) {
    return Long.rotateLeft((hash ^ codePoint) * 0x9E3779B97F4A7C15L, 29);
  }
}
