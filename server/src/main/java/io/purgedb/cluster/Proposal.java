package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;

/**
 * A command with everything that makes its application deterministic and repeatable.
 *
 * @param id random, and the same in every retry
 * @param baseVersion a version that was committed before the first attempt
 * @param hashKey the key of the database that the command may create
 */
record Proposal(long id, long baseVersion, byte[] hashKey, MetadataCommand command) {
  static final Codec<Proposal> CODEC = new Codec<>(Proposal::write, Proposal::read);

  static void write(ByteBuf buffer, Proposal proposal) {
    buffer.writeLong(proposal.id).writeLong(proposal.baseVersion);
    Encoding.writeBytes(buffer, proposal.hashKey);
    MetadataCodec.writeCommand(buffer, proposal.command);
  }

  static Proposal read(ByteBuf buffer) {
    return new Proposal(
        buffer.readLong(),
        buffer.readLong(),
        Encoding.readBytes(buffer),
        MetadataCodec.readCommand(buffer));
  }
}
