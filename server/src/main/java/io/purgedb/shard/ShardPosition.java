package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.storage.Sequences;
import java.util.Arrays;

/**
 * A reader's position in the changes of one shard.
 *
 * @param issuer the index of the copy that answered last
 * @param sequences for each copy index, the sequence through which the reader has seen that copy's
 *     changes, from whichever copy; a missing element is 0
 */
public record ShardPosition(int issuer, long[] sequences) {
  public static final ShardPosition INITIAL = new ShardPosition(0, new long[0]);

  static ShardPosition read(ByteBuf buffer) {
    return new ShardPosition(buffer.readByte(), Encoding.readLongs(buffer));
  }

  void write(ByteBuf buffer) {
    Encoding.writeLongs(buffer.writeByte(issuer), sequences);
  }

  public long getSequence(int copyIndex) {
    return copyIndex < sequences.length ? sequences[copyIndex] : 0;
  }

  public long getIssuerSequence() {
    return getSequence(issuer);
  }

  /** Returns whether the reader has seen the changes of the issuer of {@code other} through it. */
  public boolean includes(ShardPosition other) {
    return includesChange(other.issuer, other.getIssuerSequence());
  }

  /** Returns false across incarnations, because only the copy knows which of them it has lost. */
  public boolean includesChange(int copyIndex, long sequence) {
    long own = getSequence(copyIndex);
    return own >= sequence && Sequences.getIncarnation(own) == Sequences.getIncarnation(sequence);
  }

  /** Returns the copy that can resume without repeating a row. */
  public int getPreferredCopy() {
    return sequences.length == 0 ? ShardQuery.ANY_COPY : issuer;
  }

  /** Returns the position after the changes of copy {@code copyIndex} through {@code sequence}. */
  public ShardPosition advanceTo(int copyIndex, long sequence) {
    long[] next = Arrays.copyOf(sequences, Math.max(sequences.length, copyIndex + 1));
    next[copyIndex] = sequence;
    return new ShardPosition(copyIndex, next);
  }

  /** As {@link #advanceTo}, but keeps the issuer. */
  ShardPosition withSequence(int copyIndex, long sequence) {
    return new ShardPosition(issuer, advanceTo(copyIndex, sequence).sequences);
  }

  /**
   * Returns the position after every change of copy {@code copyIndex}. The reader has then also
   * seen what that copy had applied of its peers, which is {@code peerCursors} of the same moment.
   */
  public ShardPosition advanceToHead(int copyIndex, long[] peerCursors) {
    long[] next = new long[peerCursors.length];
    for (int index = 0; index < next.length; index++) {
      next[index] =
          index == copyIndex
              ? peerCursors[index]
              : Math.max(peerCursors[index], getSequence(index));
    }
    return new ShardPosition(copyIndex, next);
  }
}
