package io.purgedb.bench.data;

import java.util.HexFormat;

/** A revision id: a generation, starting at 1, and a 128-bit hash. */
public record RevisionId(int generation, long hashHigh, long hashLow) {
  private static final int HASH_LENGTH = 32;

  /**
   * Parses {@code <generation>-<32 hexadecimal digits>}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static RevisionId parse(CharSequence text) {
    int hashStart = text.length() - HASH_LENGTH;
    if (hashStart < 2 || text.charAt(hashStart - 1) != '-') {
      throw new IllegalArgumentException("malformed revision " + text);
    }
    int middle = hashStart + HASH_LENGTH / 2;
    return new RevisionId(
        Integer.parseInt(text, 0, hashStart - 1, 10),
        HexFormat.fromHexDigitsToLong(text, hashStart, middle),
        HexFormat.fromHexDigitsToLong(text, middle, text.length()));
  }

  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    return generation + "-" + hex.toHexDigits(hashHigh) + hex.toHexDigits(hashLow);
  }
}
