package io.purgedb.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Generates patient documents as compact JSON. The text is a slice of one pre-encoded corpus of
 * Zipfian words, so generating a body costs a memory copy. The length of the notes is log-normal
 * and the same in every revision of a document.
 */
public final class DocumentGenerator {
  public static final int MIN_MEAN_BODY_BYTES = 150;
  public static final int MAX_MEAN_BODY_BYTES = 1 << 20;

  private static final int CORPUS_BYTES = 48 << 20;
  private static final int MAX_NOTES_BYTES = 4 << 20;
  private static final int MAX_WORD_BYTES = 32;
  private static final int NAME_BYTES = 10;
  private static final int FIXED_FIELD_BYTES = 112;
  private static final int CLINIC_COUNT = 9_000;
  private static final double LENGTH_SIGMA = 0.8;
  private static final byte[] CORPUS = generateCorpus();

  private final KeySpace keySpace;
  private final int[] notesLengths = new int[1 << 16];

  public DocumentGenerator(KeySpace keySpace) {
    this.keySpace = keySpace;
    SplittableRandom random = new SplittableRandom(1);
    double meanLength = keySpace.getMeanBodyBytes() - FIXED_FIELD_BYTES;
    for (int index = 0; index < notesLengths.length; index++) {
      double factor = Math.exp(LENGTH_SIGMA * (random.nextGaussian() - LENGTH_SIGMA / 2));
      notesLengths[index] = Math.clamp((long) (meanLength * factor), 1, MAX_NOTES_BYTES);
    }
  }

  /** Appends the JSON object of one revision, without {@code _id} and {@code _rev}. */
  public void writeBody(ByteBuf output, DocumentId id, int generation) {
    output.writeByte('{');
    writeMembers(output, id, generation);
    output.writeByte('}');
  }

  /** Appends what {@link #writeBody} appends, without the enclosing braces. */
  public void writeMembers(ByteBuf output, DocumentId id, int generation) {
    long documentSeed = mixBits(mixBits(keySpace.getPartition(), id.slot()), id.incarnation());
    ByteBufUtil.writeAscii(
        output,
        "\"type\":\"patient\",\"key\":\""
            + keySpace.formatUniqueTerm(id)
            + "\",\"clinic\":"
            + Math.floorMod(documentSeed, CLINIC_COUNT)
            + ",\"version\":"
            + generation
            + ",\"name\":\"");
    writeText(output, documentSeed, NAME_BYTES);
    ByteBufUtil.writeAscii(output, "\",\"notes\":\"");
    writeText(output, mixBits(documentSeed, generation), notesLengths[(int) (documentSeed >>> 48)]);
    output.writeByte('"');
  }

  /** Returns whether a string value of the revision contains {@code word} as a whole word. */
  public boolean containsWord(DocumentId id, int generation, String word) {
    ByteBuf body = Unpooled.buffer();
    writeBody(body, id, generation);
    return body.toString(UTF_8).replace('"', ' ').contains(" " + word + " ");
  }

  /** Appends whole words that total at least {@code minLengthBytes}. */
  private static void writeText(ByteBuf output, long seed, int minLengthBytes) {
    int offset = Math.floorMod(seed, CORPUS_BYTES - minLengthBytes - 2 * MAX_WORD_BYTES);
    int start = findSpace(offset) + 1;
    output.writeBytes(CORPUS, start, findSpace(start + minLengthBytes) - start);
  }

  private static int findSpace(int fromOffset) {
    int offset = fromOffset;
    while (CORPUS[offset] != ' ') {
      offset++;
    }
    return offset;
  }

  private static long mixBits(long seed, int value) {
    return new SplittableRandom(seed * 0x1_0000_0001_B3L + value).nextLong();
  }

  private static byte[] generateCorpus() {
    byte[][] words = new byte[Vocabulary.WORD_COUNT][];
    Arrays.setAll(words, rank -> (Vocabulary.getWord(rank) + " ").getBytes(UTF_8));
    SplittableRandom random = new SplittableRandom(0);
    ByteArrayOutputStream corpus = new ByteArrayOutputStream(CORPUS_BYTES + MAX_WORD_BYTES);
    while (corpus.size() < CORPUS_BYTES) {
      corpus.writeBytes(words[Zipf.sampleRank(random, words.length)]);
    }
    return corpus.toByteArray();
  }
}
