package io.purgedb.index.analysis;

import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.storage.ShardStore;
import java.util.Arrays;
import java.util.List;

/**
 * Tokenizes the string values of a document's winning revision. A field path is the dotted member
 * names from the root, arrays are transparent, and a selected path includes everything below it.
 */
public final class TextAnalyzer implements Analyzer {
  /** The Java release that 0.1.0 ran on. */
  private static final int FIRST_JAVA_RELEASE = 25;

  private static final long ROOT_HASH = 0xCBF29CE484222325L;
  private static final int IS_SELECTED = 1;
  private static final int IS_OBJECT = 2;

  private final boolean selectsAll;
  private final long[] selectedHashes;

  public TextAnalyzer(List<String> fields) {
    selectsAll = fields.contains("*");
    selectedHashes = fields.stream().mapToLong(TextAnalyzer::computeFieldHash).sorted().toArray();
  }

  /** Returns the hash of a dotted field path. Terms store it, so it must never change. */
  public static long computeFieldHash(String path) {
    long hash = extendHash(ROOT_HASH, '.');
    for (int codePoint : path.codePoints().toArray()) {
      hash = extendHash(hash, codePoint);
    }
    return hash;
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    Leaf winner = document.getWinner();
    if (winner == null
        || winner.isDeleted()
        || document.isLocal()
        || Document.isDesignId(document.id())) {
      return false;
    }
    tokenizeObject(winner.content().body(), terms);
    return true;
  }

  private void tokenizeObject(byte[] json, TermList terms) {
    // Two entries for each open container: its path hash and its flags.
    long[] stack = new long[16];
    int stackSize = 0;
    long pathHash = ROOT_HASH;
    boolean isSelected = selectsAll;
    boolean expectsName = false;
    int position = 0;
    while (position < json.length) {
      int token = json[position++];
      if (token == '"' && expectsName) {
        pathHash = extendHash(pathHash, '.');
        while (json[position] != '"') {
          int decoded = JsonStrings.decodeCharacter(json, position);
          pathHash = extendHash(pathHash, JsonStrings.getCodePoint(decoded));
          position += JsonStrings.getEncodedLength(decoded);
        }
        position++;
        isSelected = isSelected || Arrays.binarySearch(selectedHashes, pathHash) >= 0;
        expectsName = false;
      } else if (token == '"') {
        position =
            isSelected
                ? WordTokenizer.tokenizeString(json, position, pathHash, terms)
                : JsonStrings.skipString(json, position);
      } else if (token == ',') {
        pathHash = stack[stackSize - 2];
        isSelected = (stack[stackSize - 1] & IS_SELECTED) != 0;
        expectsName = (stack[stackSize - 1] & IS_OBJECT) != 0;
      } else if (token == '{' || token == '[') {
        if (stackSize == stack.length) {
          stack = Arrays.copyOf(stack, stackSize * 2);
        }
        expectsName = token == '{';
        stack[stackSize++] = pathHash;
        stack[stackSize++] = (isSelected ? IS_SELECTED : 0) | (expectsName ? IS_OBJECT : 0);
      } else if (token == '}' || token == ']') {
        stackSize -= 2;
      }
    }
  }

  private static long extendHash(long hash, int codePoint) {
    return Long.rotateLeft((hash ^ codePoint) * 0x9E3779B97F4A7C15L, 29);
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return IdAnalyzer.INSTANCE.acceptsFlags(flags) && (flags & ShardStore.IS_LOCAL) == 0;
  }

  @Override
  public boolean dependsOnContent() {
    return true;
  }

  @Override
  public boolean isOrderedByTerm() {
    return false;
  }

  /** Words and their case folding follow the Unicode version of the Java release. */
  @Override
  public long getTermVersion() {
    return (long) Runtime.version().feature() - FIRST_JAVA_RELEASE;
  }

  @Override
  public int getSuffixLength() {
    return WordTokenizer.FIELD_HASH_BYTES;
  }
}
