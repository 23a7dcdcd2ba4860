package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;

/** An incarnation of a copy, or 0, and the sequences that the copy reached in it. */
public record CopyProgress(int incarnation, long updateSequence, long purgeSequence) {
  boolean isAheadOf(CopyProgress other) {
    return incarnation == other.incarnation
        ? updateSequence > other.updateSequence || purgeSequence > other.purgeSequence
        : incarnation > other.incarnation;
  }

  static void write(ByteBuf buffer, CopyProgress progress) {
    buffer.writeInt(progress.incarnation);
    buffer.writeLong(progress.updateSequence).writeLong(progress.purgeSequence);
  }

  static CopyProgress read(ByteBuf buffer) {
    return new CopyProgress(buffer.readInt(), buffer.readLong(), buffer.readLong());
  }
}
