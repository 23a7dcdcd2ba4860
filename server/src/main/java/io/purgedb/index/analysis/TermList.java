package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * The terms of one document, in the order of their positions. Reused for each document.
 *
 * <p>Each term has {@link #KEY_LENGTH} elements in {@link #keys}. For an <em>inline</em> term they
 * are a zero-extended word of up to 16 bytes and its field hash. Any other term is a range of
 * {@link #content}: its offset above its length, {@link #EXTERNAL}, and the field hash of a word.
 */
public final class TermList {
  public static final int KEY_LENGTH = 3;
  public static final int MAX_INLINE_BYTES = 2 * Long.BYTES;

  /** UTF-8 never contains the byte 0xFF. */
  public static final long EXTERNAL = -1;

  /** The first byte of the words that no text contains, and that no query of a client matches. */
  static final char INTERNAL_MARKER = ':';

  public final ByteBuilder content = new ByteBuilder(0);
  public long[] keys = new long[0];
  public int count;

  public void clear() {
    content.size = 0;
    count = 0;
  }

  /** Makes room for {@code termCount} more terms and returns {@link #keys}. */
  long[] reserveKeys(int termCount) {
    if ((count + termCount) * KEY_LENGTH > keys.length) {
      keys = Arrays.copyOf(keys, Math.multiplyExact(count + termCount, 2 * KEY_LENGTH));
    }
    return keys;
  }

  public void addTerm(byte[] source, int offset, int length) {
    int start = content.size;
    content.append(source, offset, length);
    addExternal(start);
  }

  /** Adds the term whose bytes are in {@link #content} from {@code offset} to its end. */
  void addExternal(int offset) {
    reserveKeys(1);
    setExternal(count++, offset);
  }

  /** Adds the word of {@code length} bytes that follows the end of {@link #content}. */
  void addWord(int length, long fieldHash) {
    int offset = content.size;
    if (length > MAX_INLINE_BYTES) {
      content.size += length;
      appendSuffix(content, fieldHash);
      addExternal(offset);
      keys[KEY_LENGTH * count - 1] = fieldHash;
      return;
    }
    int keyIndex = KEY_LENGTH * count;
    reserveKeys(1)[keyIndex] = Bytes.getLeadingBytes(content.bytes, offset, length);
    keys[keyIndex + 1] =
        Bytes.getLeadingBytes(content.bytes, offset + Long.BYTES, Math.max(0, length - Long.BYTES));
    keys[keyIndex + 2] = fieldHash;
    count++;
  }

  void addWord(byte[] word, long fieldHash) {
    System.arraycopy(
        word, 0, content.reserve(word.length + MAX_INLINE_BYTES), content.size, word.length);
    addWord(word.length, fieldHash);
  }

  /** Adds a term that only takes a position, so that no phrase continues across it. */
  void addSeparator() {
    reserveKeys(1);
    setSeparator(count++);
  }

  void setSeparator(int termIndex) {
    keys[KEY_LENGTH * termIndex] = INTERNAL_MARKER;
    keys[KEY_LENGTH * termIndex + 1] = 0;
    keys[KEY_LENGTH * termIndex + 2] = 0;
  }

  /** Replaces each word that none of {@code matchers} accepts by a separator. */
  public void maskOtherWords(List<TermMatcher> matchers) {
    long[] originalKeys = Arrays.copyOf(keys, KEY_LENGTH * count);
    expandWords();
    for (int index = 0; index < count; index++) {
      boolean isKept = content.bytes[getOffset(index)] == INTERNAL_MARKER;
      for (TermMatcher matcher : matchers) {
        isKept = isKept || matcher.matchesTerm(content.bytes, getOffset(index), getLength(index));
      }
      System.arraycopy(originalKeys, KEY_LENGTH * index, keys, KEY_LENGTH * index, KEY_LENGTH);
      if (!isKept) {
        setSeparator(index);
      }
    }
  }

  /** Returns whether the term is external, or has a byte above 127. */
  boolean mayBeNonAscii(int termIndex) {
    int keyIndex = KEY_LENGTH * termIndex;
    return ((keys[keyIndex] | keys[keyIndex + 1]) & 0x8080808080808080L) != 0;
  }

  long getFieldHash(int termIndex) {
    return keys[KEY_LENGTH * termIndex + 2];
  }

  String getWord(int termIndex) {
    if (keys[KEY_LENGTH * termIndex + 1] == EXTERNAL) {
      int length = getLength(termIndex) - 1 - WordTokenizer.FIELD_HASH_BYTES;
      return new String(content.bytes, getOffset(termIndex), length, UTF_8);
    }
    int offset = content.size;
    appendWordPart(content, keys[KEY_LENGTH * termIndex]);
    appendWordPart(content, keys[KEY_LENGTH * termIndex + 1]);
    String word = new String(content.bytes, offset, content.size - offset, UTF_8);
    content.size = offset;
    return word;
  }

  /** Replaces the word of a term, and keeps its field. */
  void setWord(int termIndex, String word) {
    byte[] bytes = word.getBytes(UTF_8);
    int length = Math.min(bytes.length, WordTokenizer.MAX_WORD_BYTES);
    System.arraycopy(bytes, 0, content.reserve(length + MAX_INLINE_BYTES), content.size, length);
    int end = count;
    count = termIndex;
    addWord(length, getFieldHash(termIndex));
    count = end;
  }

  boolean isSeparator(int termIndex) {
    return keys[KEY_LENGTH * termIndex] == INTERNAL_MARKER && keys[KEY_LENGTH * termIndex + 1] == 0;
  }

  /** Makes every term external, for a reader that needs its bytes. */
  public void expandWords() {
    for (int index = 0; index < count; index++) {
      if (keys[KEY_LENGTH * index + 1] != EXTERNAL) {
        int offset = content.size;
        appendWordPart(content, keys[KEY_LENGTH * index]);
        appendWordPart(content, keys[KEY_LENGTH * index + 1]);
        appendSuffix(content, keys[KEY_LENGTH * index + 2]);
        setExternal(index, offset);
      }
    }
  }

  /** Returns the offset of an external term in {@link #content}. */
  public int getOffset(int termIndex) {
    return (int) (keys[KEY_LENGTH * termIndex] >>> 32);
  }

  /** Returns the length of an external term. */
  public int getLength(int termIndex) {
    return (int) keys[KEY_LENGTH * termIndex];
  }

  /** Appends the nonzero bytes of {@code part}. */
  public static void appendWordPart(ByteBuilder output, long part) {
    output.appendLong(part);
    output.size -= Long.numberOfLeadingZeros(part) / Byte.SIZE;
  }

  /** Appends what follows the word in a term. */
  public static void appendSuffix(ByteBuilder output, long fieldHash) {
    output.reserve(1)[output.size++] = 0;
    output.appendLong(fieldHash);
  }

  private void setExternal(int termIndex, int offset) {
    keys[KEY_LENGTH * termIndex] = (long) offset << 32 | (content.size - offset);
    keys[KEY_LENGTH * termIndex + 1] = EXTERNAL;
  }
}
