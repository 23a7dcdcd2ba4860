package io.purgedb.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.LocalDate;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates patient documents as compact JSON. Only the version and the notes differ between the
 * revisions of a document. The length of the notes is log-normal.
 */
public final class DocumentGenerator {
  public static final int MIN_MEAN_BODY_BYTES = 150;
  public static final int MAX_MEAN_BODY_BYTES = 1 << 20;
  public static final int CODES_PER_DOCUMENT = 3;

  private static final int NAME_BYTES = 10;
  private static final int PLAIN_FIELD_BYTES = 112;
  private static final int CLINICAL_FIELD_BYTES = 176;
  private static final int CLINIC_COUNT = 9_000;
  private static final double LENGTH_SIGMA = 0.8;
  private static final int NAME_COUNT = 20_000;
  private static final int CODE_COUNT = 26_000;
  private static final LocalDate FIRST_BIRTH_DATE = LocalDate.of(1930, 1, 1);
  private static final int BIRTH_DATE_COUNT = 95 * 365;

  // The inputs that derive the seed of each field from that of its document. Notes use the
  // generation.
  private static final int LANGUAGE_SALT = -1;
  private static final int BIRTH_DATE_SALT = -2;
  private static final int GIVEN_NAME_SALT = -3;
  private static final int SURNAME_SALT = -10;
  private static final int CODE_SALT = -20;

  private final KeySpace keySpace;
  private final boolean isClinical;
  private final int[] notesLengths = new int[1 << 16];

  public DocumentGenerator(KeySpace keySpace) {
    this.keySpace = keySpace;
    this.isClinical = keySpace.getDataSet() == DataSet.CLINICAL;
    SplittableRandom random = new SplittableRandom(1);
    double meanLength =
        keySpace.getMeanBodyBytes() - (isClinical ? CLINICAL_FIELD_BYTES : PLAIN_FIELD_BYTES);
    for (int index = 0; index < notesLengths.length; index++) {
      double factor = Math.exp(LENGTH_SIGMA * (random.nextGaussian() - LENGTH_SIGMA / 2));
      notesLengths[index] = Math.clamp((long) (meanLength * factor), 1, Corpus.MAX_TEXT_BYTES);
    }
  }

  /** Appends the JSON object of one revision, without {@code _id} and {@code _rev}. */
  public void writeBody(ByteBuf output, DocumentId id, int generation) {
    output.writeByte('{');
    writeMembers(output, id, generation);
    output.writeByte('}');
  }

  public String formatBody(DocumentId id, int generation) {
    ByteBuf body = Unpooled.buffer();
    writeBody(body, id, generation);
    return body.toString(UTF_8);
  }

  /** Appends what {@link #writeBody} appends, without the enclosing braces. */
  public void writeMembers(ByteBuf output, DocumentId id, int generation) {
    long documentSeed = getSeed(id);
    ByteBufUtil.writeAscii(
        output,
        "\"type\":\"patient\",\"key\":\""
            + keySpace.formatUniqueTerm(id)
            + "\",\"clinic\":"
            + Math.floorMod(documentSeed, CLINIC_COUNT)
            + ",\"version\":"
            + generation
            + ",\"name\":\"");
    if (isClinical) {
      ByteBufUtil.writeUtf8(output, getName(id, GIVEN_NAME_SALT) + " " + getSurname(id));
      ByteBufUtil.writeAscii(output, "\",\"born\":\"" + getBirthDate(id) + "\",\"codes\":");
      for (int index = 0; index < CODES_PER_DOCUMENT; index++) {
        ByteBufUtil.writeAscii(output, (index == 0 ? "[\"" : ",\"") + getCode(id, index) + '"');
      }
      output.writeByte(']');
    } else {
      Corpus.getCorpus(Language.EUROPEAN).writeText(output, documentSeed, NAME_BYTES);
      output.writeByte('"');
    }
    ByteBufUtil.writeAscii(output, ",\"notes\":\"");
    Corpus.getCorpus(getLanguage(id))
        .writeText(output, mixBits(documentSeed, generation), getNotesLength(documentSeed));
    output.writeByte('"');
  }

  /** Returns the language of the notes. */
  public Language getLanguage(DocumentId id) {
    return isClinical
        ? Language.sampleClinical(createRandom(id, LANGUAGE_SALT))
        : Language.EUROPEAN;
  }

  /** Returns the hyphenated surname of a clinical document. */
  public String getSurname(DocumentId id) {
    return getName(id, SURNAME_SALT) + "-" + getName(id, SURNAME_SALT + 1);
  }

  public String getBirthDate(DocumentId id) {
    int dayCount = createRandom(id, BIRTH_DATE_SALT).nextInt(BIRTH_DATE_COUNT);
    return FIRST_BIRTH_DATE.plusDays(dayCount).toString();
  }

  public String getCode(DocumentId id, int index) {
    return sampleCode(createRandom(id, CODE_SALT + index));
  }

  /** Returns a Zipfian diagnosis code in the form of ICD-10, such as {@code E11.9}. */
  public static String sampleCode(RandomGenerator random) {
    // The multiplier is coprime to CODE_COUNT, and spreads the frequent codes over the categories.
    int code = Zipf.sampleRank(random, CODE_COUNT) * 7_919 % CODE_COUNT;
    return Character.toString('A' + code / 1000)
        + (code / 100 % 10)
        + (code / 10 % 10)
        + "."
        + (code % 10);
  }

  /** Returns up to {@code wordCount} consecutive words of the notes of a revision. */
  public String sampleExcerpt(
      RandomGenerator random, DocumentId id, int generation, int wordCount) {
    long documentSeed = getSeed(id);
    return Corpus.getCorpus(getLanguage(id))
        .sampleExcerpt(
            random, mixBits(documentSeed, generation), getNotesLength(documentSeed), wordCount);
  }

  /** Names are Zipfian among the words that are rarest in notes. */
  private String getName(DocumentId id, int salt) {
    int rank = Zipf.sampleRank(createRandom(id, salt), NAME_COUNT);
    String word = Vocabulary.getWord(Vocabulary.WORD_COUNT - 1 - rank);
    return Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }

  private int getNotesLength(long documentSeed) {
    return notesLengths[(int) (documentSeed >>> 48)];
  }

  private long getSeed(DocumentId id) {
    return mixBits(mixBits(keySpace.getPartition(), id.slot()), id.incarnation());
  }

  private RandomGenerator createRandom(DocumentId id, int salt) {
    return new SplittableRandom(mixBits(getSeed(id), salt));
  }

  private static long mixBits(long seed, int value) {
    return new SplittableRandom(seed * 0x1_0000_0001_B3L + value).nextLong();
  }
}
