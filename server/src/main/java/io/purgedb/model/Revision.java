package io.purgedb.model;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A revision identifier, written {@code <generation>-<32 lowercase hexadecimal digits>}. */
public record Revision(int generation, long hashHigh, long hashLow)
    implements Comparable<Revision> {
  /** The highest generation that a client may name, and that an edit may create. */
  public static final int MAX_GENERATION = 999_999_999;

  private static final int HASH_DIGIT_COUNT = 32;
  private static final HexFormat HEX = HexFormat.of();

  /** Parses {@code text}, or throws a {@link DatabaseException} with status 400. */
  public static Revision parse(String text) {
    int separatorIndex = text.indexOf('-');
    try {
      int generation = Integer.parseInt(text, 0, Math.max(separatorIndex, 0), 10);
      // Integer.parseInt also accepts a sign, leading zeros and the digits of other scripts.
      if (!text.startsWith(generation + "-")) {
        throw createFormatError();
      }
      return parse(generation, text.substring(separatorIndex + 1));
    } catch (NumberFormatException exception) {
      throw createFormatError();
    }
  }

  /** Parses {@code hash}, or throws a {@link DatabaseException} with status 400. */
  public static Revision parse(int generation, String hash) {
    if (generation < 1 || generation > MAX_GENERATION || hash.length() != HASH_DIGIT_COUNT) {
      throw createFormatError();
    }
    for (int index = 0; index < HASH_DIGIT_COUNT; index++) {
      if (!HexFormat.isHexDigit(hash.charAt(index))) {
        throw createFormatError();
      }
    }
    return new Revision(
        generation,
        HexFormat.fromHexDigitsToLong(hash, 0, 16),
        HexFormat.fromHexDigitsToLong(hash, 16, HASH_DIGIT_COUNT));
  }

  /**
   * Derives the revision of an edit, so that a retry yields the same revision and a re-created id
   * yields a new one. {@code counter} is nonzero only for a root whose first hash is covered.
   */
  static Revision compute(
      DocumentKey key, int epoch, @Nullable Revision parent, Content content, int counter) {
    Revision base = parent != null ? parent : new Revision(0, key.high(), key.low());
    ByteBuffer header = ByteBuffer.allocate(33);
    header.putInt(epoch).putInt(counter).putInt(base.generation);
    header.putLong(base.hashHigh).putLong(base.hashLow);
    header.put((byte) (content.isDeleted() ? 1 : 0)).putInt(content.body().length);
    MessageDigest sha256 = Hashing.getSha256();
    sha256.update(header.array());
    sha256.update(content.body());
    sha256.update(content.attachments());
    ByteBuffer hash = Hashing.finishSha256();
    return new Revision(Math.addExact(base.generation, 1), hash.getLong(), hash.getLong());
  }

  /** Folds this revision into {@code hash}. */
  public long mixInto(long hash) {
    return Hashing.mix(hash, this);
  }

  /** Returns the index of this revision in {@code path}, whose generations descend by 1, or -1. */
  int findIndex(List<Revision> path) {
    int index = path.getFirst().generation - generation;
    return index >= 0 && index < path.size() && equals(path.get(index)) ? index : -1;
  }

  Revision withGeneration(int newGeneration) {
    return new Revision(newGeneration, hashHigh, hashLow);
  }

  public String formatHash() {
    return HEX.toHexDigits(hashHigh) + HEX.toHexDigits(hashLow);
  }

  /** Orders by generation and then by hash, as CouchDB does when it picks a winner. */
  @Override
  public int compareTo(Revision other) {
    int order = Integer.compare(generation, other.generation);
    if (order == 0) {
      order = Long.compareUnsigned(hashHigh, other.hashHigh);
    }
    return order != 0 ? order : Long.compareUnsigned(hashLow, other.hashLow);
  }

  @Override
  public String toString() {
    return appendTo(new StringBuilder()).toString();
  }

  /** Appends the text form, and returns {@code text}. */
  public StringBuilder appendTo(StringBuilder text) {
    return text.append(generation)
        .append('-')
        .append(HEX.toHexDigits(hashHigh))
        .append(HEX.toHexDigits(hashLow));
  }

  private static DatabaseException createFormatError() {
    return DatabaseException.createBadRequest(
        "Invalid rev format: expected a generation, a hyphen and 32 hexadecimal digits.");
  }
}
