package io.purgedb.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * Zipfian words of one language in UTF-8. A text is the slice of whole words that a seed and a
 * minimum length select, so generating it costs a memory copy. Immutable.
 */
final class Corpus {
  static final int MAX_TEXT_BYTES = 4 << 20;

  private static final int MAX_WORD_BYTES = 32;
  private static final Map<Language, Corpus> BY_LANGUAGE = new ConcurrentHashMap<>();

  private final int sizeBytes;
  private final int separatorBytes;
  private final byte[] bytes;
  private final BitSet wordStarts = new BitSet();

  private Corpus(Language language) {
    sizeBytes = language == Language.EUROPEAN ? 48 << 20 : 8 << 20;
    String separator = language.hasSpaces() ? " " : "";
    separatorBytes = separator.length();
    byte[][] words = new byte[language.getWordCount()][];
    Arrays.setAll(words, rank -> (language.getWord(rank) + separator).getBytes(UTF_8));
    SplittableRandom random = new SplittableRandom(0);
    ByteArrayOutputStream output = new ByteArrayOutputStream(sizeBytes + MAX_WORD_BYTES);
    while (output.size() < sizeBytes) {
      output.writeBytes(words[Zipf.sampleRank(random, words.length)]);
      wordStarts.set(output.size());
    }
    bytes = output.toByteArray();
  }

  static Corpus getCorpus(Language language) {
    return BY_LANGUAGE.computeIfAbsent(language, Corpus::new);
  }

  void writeText(ByteBuf output, long seed, int minLengthBytes) {
    int start = findTextStart(seed, minLengthBytes);
    output.writeBytes(bytes, start, findWordEnd(start + minLengthBytes) - start);
  }

  /** Returns up to {@code wordCount} consecutive words of what {@link #writeText} appends. */
  String sampleExcerpt(RandomGenerator random, long seed, int minLengthBytes, int wordCount) {
    int textStart = findTextStart(seed, minLengthBytes);
    int textEnd = findWordEnd(textStart + minLengthBytes);
    int start = wordStarts.previousSetBit(random.nextInt(textStart, textEnd));
    int end = findWordEnd(start);
    for (int count = 1; count < wordCount && end < textEnd; count++) {
      end = findWordEnd(end + separatorBytes);
    }
    return new String(bytes, start, end - start, UTF_8);
  }

  private int findTextStart(long seed, int minLengthBytes) {
    return wordStarts.nextSetBit(
        Math.floorMod(seed, sizeBytes - minLengthBytes - 2 * MAX_WORD_BYTES) + 1);
  }

  /** Returns the end of the word that contains {@code offset}, or whose separator does. */
  private int findWordEnd(int offset) {
    return wordStarts.nextSetBit(offset + 1) - separatorBytes;
  }
}
