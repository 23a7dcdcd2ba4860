package io.purgedb.replication.copy;

import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;

/**
 * A period in which a copy's disk provably lost nothing.
 *
 * @param number 1 for a copy that started empty with its shard, and higher after each recovery
 * @param baseUpdateSequence the copy's latest update sequence when the incarnation began
 * @param basePurgeSequence the copy's latest purge sequence when the incarnation began
 */
public record Incarnation(int number, long baseUpdateSequence, long basePurgeSequence) {
  static final Incarnation FIRST = new Incarnation(1, 0, 0);

  static void write(ByteBuf buffer, Incarnation incarnation) {
    writeVarLong(buffer, incarnation.number);
    writeVarLong(buffer, incarnation.baseUpdateSequence);
    writeVarLong(buffer, incarnation.basePurgeSequence);
  }

  static Incarnation read(ByteBuf buffer) {
    return new Incarnation(readVarInt(buffer), readVarLong(buffer), readVarLong(buffer));
  }
}
