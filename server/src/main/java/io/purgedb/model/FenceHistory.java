package io.purgedb.model;

import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * The fence numbers of the edits that stored a leaf and its ancestors. A fence number is a logical
 * timestamp that each selector order of formats 1 to 4 raised, so it tells whether an edit preceded
 * such an order.
 *
 * @param runs two words for each run of generations with one number, newest first: the number, and
 *     the run's first generation. Earlier generations have the number 0
 */
public record FenceHistory(int[] runs) {
  public static final FenceHistory EMPTY = new FenceHistory(new int[0]);

  /** The number of every edit in format 5 or later, which follows all orders that had one. */
  private static final int FINAL_NUMBER = Integer.MAX_VALUE;

  static final FenceHistory AFTER_UPGRADE = new FenceHistory(new int[] {FINAL_NUMBER, 1});

  /** Returns the number of the leaf itself. */
  public int getLatestNumber() {
    return runs.length == 0 ? 0 : runs[0];
  }

  /** Returns whether format 4 or an earlier one stored the leaf itself. */
  boolean precedesUpgrade() {
    return getLatestNumber() != FINAL_NUMBER;
  }

  /** Returns a lower bound of the number of the revision with {@code generation}. */
  public int getNumber(int generation) {
    int offset = findRunOffset(generation);
    return offset == runs.length ? 0 : runs[offset];
  }

  /** Returns the history of a branch whose revisions from {@code generation} on are new. */
  FenceHistory createBranch(int generation) {
    int offset = findRunOffset(generation - 1);
    if (getNumber(generation - 1) == FINAL_NUMBER) {
      return offset == 0 ? this : new FenceHistory(Arrays.copyOfRange(runs, offset, runs.length));
    }
    int[] extended = new int[runs.length - offset + 2];
    extended[0] = FINAL_NUMBER;
    extended[1] = generation;
    System.arraycopy(runs, offset, extended, 2, extended.length - 2);
    return new FenceHistory(extended);
  }

  /** Returns this history with the number 0 for every generation below {@code generation}. */
  FenceHistory dropGenerationsBelow(int generation) {
    int offset = findRunOffset(generation);
    if (offset == runs.length) {
      return this;
    }
    int[] retained = Arrays.copyOf(runs, offset + 2);
    retained[offset + 1] = generation;
    return new FenceHistory(retained);
  }

  /** Selects the later of two histories of one revision, which two edits have stored. */
  FenceHistory merge(FenceHistory other) {
    return Arrays.compare(runs, other.runs) >= 0 ? this : other;
  }

  /** Data files hold digests, so an empty history leaves {@code hash} unchanged. */
  long mixInto(long hash) {
    long result = hash;
    for (int offset = 0; offset < runs.length; offset += 2) {
      result = Hashing.mix(result, (long) runs[offset] << Integer.SIZE | runs[offset + 1]);
    }
    return result;
  }

  void write(ByteBuf buffer) {
    buffer.writeByte(runs.length / 2);
    for (int word : runs) {
      writeVarLong(buffer, word);
    }
  }

  static FenceHistory read(ByteBuf buffer) {
    int[] runs = new int[2 * buffer.readUnsignedByte()];
    Arrays.setAll(runs, _ -> readVarInt(buffer));
    return new FenceHistory(runs);
  }

  /** Returns the offset of the run that has {@code generation}, or the length of {@code runs}. */
  private int findRunOffset(int generation) {
    int offset = 0;
    while (offset < runs.length && runs[offset + 1] > generation) {
      offset += 2;
    }
    return offset;
  }
}
