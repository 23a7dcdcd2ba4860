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
record MetadataProposal(long id, long baseVersion, byte[] hashKey, MetadataCommand command) {
  static final Codec<MetadataProposal> CODEC =
      new Codec<>(MetadataProposal::write, MetadataProposal::read);

  static void write(ByteBuf buffer, MetadataProposal proposal) {
    buffer.writeLong(proposal.id).writeLong(proposal.baseVersion);
    Encoding.writeBytes(buffer, proposal.hashKey);
    MetadataCodec.writeCommand(buffer, proposal.command);
  }

  static MetadataProposal read(ByteBuf buffer) {
    return new MetadataProposal(
        buffer.readLong(),
        buffer.readLong(),
        Encoding.readBytes(buffer),
        MetadataCodec.readCommand(buffer));
  }
}
