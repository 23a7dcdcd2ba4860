package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import java.util.List;

/**
 * Identifies the copy behind a response.
 *
 * @param incarnations the latest incarnation that it knows of each copy, by copy index
 */
public record Vote(int copyIndex, int[] incarnations) {
  public int getIncarnation() {
    return incarnations[copyIndex];
  }

  /**
   * Returns whether the two responses form a quorum. They do not if one copy knows that the other
   * has since taken a new incarnation, because the disk behind that response may be lost.
   */
  public boolean formsQuorumWith(Vote other) {
    return copyIndex != other.copyIndex && !voidsVote(other) && !other.voidsVote(this);
  }

  /**
   * Returns whether this copy knows that the copy behind {@code other} has since taken a new
   * incarnation.
   */
  public boolean voidsVote(Vote other) {
    return incarnations[other.copyIndex] > other.getIncarnation();
  }

  /** Returns whether this vote forms a quorum alone or with one of {@code others}. */
  public boolean completesQuorum(List<Vote> others) {
    for (Vote other : others) {
      if (formsQuorumWith(other)) {
        return true;
      }
    }
    return isSoleCopy();
  }

  public boolean isSoleCopy() {
    return incarnations.length == 1;
  }

  public static void write(ByteBuf buffer, Vote vote) {
    buffer.writeByte(vote.incarnations.length << 4 | vote.copyIndex);
    for (int incarnation : vote.incarnations) {
      Encoding.writeVarLong(buffer, incarnation);
    }
  }

  public static Vote read(ByteBuf buffer) {
    int header = buffer.readUnsignedByte();
    int[] incarnations = new int[header >>> 4];
    for (int index = 0; index < incarnations.length; index++) {
      incarnations[index] = Encoding.readVarInt(buffer);
    }
    return new Vote(header & 0xF, incarnations);
  }
}
