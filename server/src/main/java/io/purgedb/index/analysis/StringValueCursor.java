package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.purgedb.model.JsonTokenizer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Iterates over the strings and booleans of a validated JSON object that a text index selects. */
public final class StringValueCursor {
  private static final long ROOT_HASH = 0xCBF29CE484222325L;
  private static final int IS_SELECTED = 1;
  private static final int IS_OBJECT = 2;
  private static final int FRAME_LENGTH = 3;
  private static final byte[] TRUE_WORD = "true".getBytes(US_ASCII);
  private static final byte[] FALSE_WORD = "false".getBytes(US_ASCII);

  private final byte[] json;
  private final long[] selectedHashes;
  private final @Nullable PathMatcher matcher;

  /** For each open container: the hash of its scope, its path hash and its flags. */
  private long[] stack = new long[4 * FRAME_LENGTH];

  private int stackSize;
  private long pathHash = ROOT_HASH;

  /** The hash of the scope that {@link FieldFilter} defines. */
  private long scopeHash;

  private boolean isSelected;
  private boolean isInsideValue;
  private boolean isAtBoolean;
  private int position;

  /** The field hash of the last word, or 0 if a separator follows it. */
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
    return hash & ~FieldFilter.IS_BOOLEAN;
  }

  /** Skips the rest of the current value. Returns false if no selected value follows. */
  boolean advanceValue() {
    int offset = isInsideValue ? JsonTokenizer.skipString(json, position) : position;
    boolean expectsName = false;
    isInsideValue = false;
    isAtBoolean = false;
    while (!isInsideValue && offset < json.length) {
      int token = json[offset++];
      if (token == '"' && expectsName) {
        offset = enterMember(offset);
        expectsName = false;
      } else if (token == '"') {
        isInsideValue = isSelected;
        offset = isSelected ? offset : JsonTokenizer.skipString(json, offset);
      } else if (token == ',') {
        scopeHash = stack[stackSize - 3];
        pathHash = stack[stackSize - 2];
        isSelected = (stack[stackSize - 1] & IS_SELECTED) != 0;
        expectsName = (stack[stackSize - 1] & IS_OBJECT) != 0;
        isSelected |= matcher != null && !expectsName && matcher.enterElement();
      } else if (token == '{' || token == '[') {
        if (stackSize == stack.length) {
          stack = Arrays.copyOf(stack, stackSize * 2);
        }
        expectsName = token == '{';
        stack[stackSize++] = scopeHash;
        stack[stackSize++] = pathHash;
        stack[stackSize++] = (isSelected ? IS_SELECTED : 0) | (expectsName ? IS_OBJECT : 0);
        if (matcher != null) {
          matcher.openContainer();
          isSelected |= !expectsName && matcher.enterElement();
        }
      } else if (token == '}' || token == ']') {
        stackSize -= FRAME_LENGTH;
        if (matcher != null) {
          matcher.closeContainer();
        }
      } else if ((token == 't' || token == 'f') && isSelected) {
        isAtBoolean = true;
        break;
      }
    }
    position = offset;
    needsSeparator = getFieldHash() == lastWordHash;
    return isInsideValue || isAtBoolean;
  }

  /** Appends words of the current value until it ends, or {@code terms} has {@code termLimit}. */
  void readWords(TermList terms, int termLimit) {
    if (needsSeparator) {
      terms.addSeparator();
      needsSeparator = false;
      lastWordHash = 0;
    }
    long fieldHash = getFieldHash();
    if (isAtBoolean) {
      terms.addWord(json[position - 1] == 't' ? TRUE_WORD : FALSE_WORD, fieldHash);
      lastWordHash = fieldHash;
      return;
    }
    int startCount = terms.count;
    position = WordTokenizer.tokenizeWords(json, position, fieldHash, terms, termLimit);
    lastWordHash = terms.count > startCount ? fieldHash : lastWordHash;
    if (json[position] == '"') {
      position++;
      isInsideValue = false;
    }
  }

  /** Returns whether the closing quote of the current value is still unread. */
  boolean isInsideValue() {
    return isInsideValue;
  }

  /** Returns the field hash of the current value's terms. */
  long getFieldHash() {
    return FieldFilter.combineHashes(scopeHash, pathHash)
        | (isAtBoolean ? FieldFilter.IS_BOOLEAN : 0);
  }

  /** Returns {@link #computeFieldHash} of the current path. */
  private long getPathHash() {
    return pathHash & ~FieldFilter.IS_BOOLEAN;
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
      isSelected |= matcher.enterMember(getPathHash());
      pathHash = parentHash;
    }
    int endOffset = appendName(nameOffset);
    boolean isListed = Arrays.binarySearch(selectedHashes, getPathHash()) >= 0;
    isSelected |= isListed;
    scopeHash = isListed || stackSize == FRAME_LENGTH ? pathHash : scopeHash;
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
