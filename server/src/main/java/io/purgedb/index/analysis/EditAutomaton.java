package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.index.postings.Bytes;
import java.util.Arrays;

/**
 * A bit-parallel Levenshtein automaton with swaps, for one thread. Bit {@code i} of the state for
 * {@code d} edits is set if the characters so far are within {@code d} edits of the first {@code i}
 * characters of the query's word. It keeps the state after each character of the last word, so that
 * it can compute the next word that may match.
 */
final class EditAutomaton {
  // A state has the bits for 0, 1 and 2 edits, and those that the next character reaches with 1 and
  // 2 edits if it was swapped with the previous one.
  private static final int FIRST_SWAP = 3;
  private static final int SECOND_SWAP = 4;
  private static final int STATE_LENGTH = 5;

  private static final int MAX_CHARACTER_BYTES = 4;

  /** The padded bytes of the last tested word, and then those of {@link #findSuccessor}. */
  final byte[] word;

  private final int maxEditCount;
  private final int[] codePoints;

  /** The UTF-8 bytes of each of {@link #codePoints}, and their number. */
  private final int[] encodings;

  private final int[] encodingLengths;

  /** The result of {@link #findCharacter} for each ASCII character. */
  private final long[] asciiMatches = new long[128];

  /** Is 1 for each byte that starts only characters which the query lacks. */
  private final byte[] foreignBytes = new byte[256];

  /** By the number of preceding characters of {@link #word}. */
  private final long[] states;

  private final int[] offsets;
  private final int[] characters;

  /** The leading characters of {@link #word} that a match may have. The next one is passed. */
  private int depth;

  private boolean isSuccessorWord;

  EditAutomaton(String text, int maxEditCount) {
    this.maxEditCount = maxEditCount;
    codePoints = text.codePoints().toArray();
    encodings = new int[codePoints.length];
    encodingLengths = new int[codePoints.length];
    Arrays.fill(foreignBytes, 1, 0x80, (byte) 1);
    Arrays.fill(foreignBytes, 0xC0, 0x100, (byte) 1);
    for (int index = 0; index < codePoints.length; index++) {
      byte[] encoding = Character.toString(codePoints[index]).getBytes(UTF_8);
      encodings[index] = Bytes.getInt(Arrays.copyOf(encoding, MAX_CHARACTER_BYTES), 0);
      encodingLengths[index] = encoding.length;
      foreignBytes[encoding[0] & 0xFF] = 0;
      if (codePoints[index] < asciiMatches.length) {
        asciiMatches[codePoints[index]] |= 2L << index;
      }
    }
    int depthCount = codePoints.length + maxEditCount + 2;
    word = new byte[depthCount * MAX_CHARACTER_BYTES + 2 * Bytes.PADDING];
    offsets = new int[depthCount];
    characters = new int[depthCount];
    states = new long[depthCount * STATE_LENGTH];
    states[0] = 0b1;
    states[1] = 0b11;
    states[2] = 0b111;
  }

  int getCharacterCount() {
    return codePoints.length;
  }

  /** Each character that the query lacks takes an edit, and so does each missing one. */
  boolean mayMatchWord(long leadingBytes) {
    int foreignCount = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      foreignCount += foreignBytes[(int) (leadingBytes >>> shift) & 0xFF];
    }
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(leadingBytes) / Byte.SIZE;
    int missingCount = byteCount < Long.BYTES ? Math.max(0, codePoints.length - byteCount) : 0;
    return foreignCount + missingCount <= maxEditCount;
  }

  boolean matchesWord(byte[] bytes, int offset, int length) {
    for (depth = 0; offsets[depth] < length; depth++) {
      int position = offsets[depth];
      int character = bytes[offset + position];
      int byteCount = 1;
      if (character < 0) {
        int decoded = JsonStrings.decodeCharacter(bytes, offset + position);
        character = JsonStrings.getCodePoint(decoded);
        byteCount = JsonStrings.getEncodedLength(decoded);
      }
      // The characters are at most 4 bytes long, and a term continues with its field.
      Bytes.setInt(word, position, Bytes.getInt(bytes, offset + position));
      characters[depth] = character;
      // Truncation may have cut the last character.
      offsets[depth + 1] = Math.min(position + byteCount, length + 1);
      if ((depth == 0 && character == TermList.INTERNAL_MARKER)
          || !computeNextState(findCharacter(character))) {
        return false;
      }
    }
    passEnd();
    return isAccepting();
  }

  /** Records that the word of {@link #depth} characters is passed, but no longer one. */
  private void passEnd() {
    word[offsets[depth]] = 0;
    characters[depth] = 0;
    offsets[depth + 1] = offsets[depth] + 1;
  }

  private boolean isAccepting() {
    return (states[depth * STATE_LENGTH + maxEditCount] >>> codePoints.length & 1) != 0;
  }

  /** Returns whether a match may continue, after {@link #depth}, with a character. */
  private boolean computeNextState(long matches) {
    int state = depth * STATE_LENGTH;
    int next = state + STATE_LENGTH;
    long noEdit = states[state];
    long oneEdit = states[state + 1];
    long nextNone = noEdit << 1 & matches;
    long nextOne =
        (oneEdit << 1 & matches)
            | noEdit
            | (noEdit | nextNone) << 1
            | (states[state + FIRST_SWAP] & matches << 1);
    states[next] = nextNone;
    states[next + 1] = nextOne;
    states[next + 2] =
        (states[state + 2] << 1 & matches)
            | oneEdit
            | (oneEdit | nextOne) << 1
            | (states[state + SECOND_SWAP] & matches << 1);
    states[next + FIRST_SWAP] = noEdit << 2 & matches;
    states[next + SECOND_SWAP] = oneEdit << 2 & matches;
    return (states[next + maxEditCount] & ((2L << codePoints.length) - 1)) != 0;
  }

  /** Sets bit {@code i + 1} for each character {@code i} of the query that is {@code codePoint}. */
  private long findCharacter(int codePoint) {
    if (codePoint < asciiMatches.length) {
      return asciiMatches[codePoint];
    }
    long matches = 0;
    for (int index = 0; index < codePoints.length; index++) {
      matches |= codePoints[index] == codePoint ? 2L << index : 0;
    }
    return matches;
  }

  /**
   * Sets {@link #word} to a lower bound of the matching terms with a later word, and returns its
   * length, or -1 if there is none. It follows a test, or a call for which {@link
   * #isSuccessorWord}.
   */
  int findSuccessor() {
    while (depth >= 0) {
      if (hasEditLeft()) {
        // UTF-8 never contains the byte 0xFF.
        word[offsets[depth + 1] - 1]++;
        isSuccessorWord = false;
        return offsets[depth + 1];
      }
      if (!tryNextCharacter()) {
        depth--;
      } else if (isAccepting()) {
        isSuccessorWord = true;
        return offsets[depth + 1];
      }
    }
    return -1;
  }

  /** Returns whether any character may follow the first {@link #depth}. */
  private boolean hasEditLeft() {
    return (states[depth * STATE_LENGTH + maxEditCount - 1] & ((2L << codePoints.length) - 1)) != 0;
  }

  /** Returns whether the last tested word is the start of a matching one. */
  boolean isLivePrefix() {
    return characters[depth] == 0;
  }

  /** Returns whether the last successor is the stem of a matching word. */
  boolean isSuccessorWord() {
    return isSuccessorWord;
  }

  /** With no edit left, only a character of the query can follow. */
  private boolean tryNextCharacter() {
    int state = depth * STATE_LENGTH;
    long swaps = states[state + (maxEditCount == 1 ? FIRST_SWAP : SECOND_SWAP)];
    long indexes = (states[state + maxEditCount] | swaps >>> 2) & ~(-1L << codePoints.length);
    int selected = -1;
    for (; indexes != 0; indexes &= indexes - 1) {
      int index = Long.numberOfTrailingZeros(indexes);
      if (codePoints[index] > characters[depth]
          && (selected < 0 || codePoints[index] < codePoints[selected])) {
        selected = index;
      }
    }
    if (selected < 0) {
      return false;
    }
    computeNextState(findCharacter(codePoints[selected]));
    Bytes.setInt(word, offsets[depth], encodings[selected]);
    characters[depth] = codePoints[selected];
    offsets[depth + 1] = offsets[depth] + encodingLengths[selected];
    depth++;
    passEnd();
    return true;
  }
}
