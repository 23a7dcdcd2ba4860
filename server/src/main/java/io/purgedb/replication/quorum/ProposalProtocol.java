package io.purgedb.replication.quorum;

import static io.purgedb.model.DocumentCodec.readKey;
import static io.purgedb.model.DocumentCodec.readShard;
import static io.purgedb.model.DocumentCodec.writeKey;
import static io.purgedb.model.DocumentCodec.writeShard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.EditCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.Mutation;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.Vote;
import io.purgedb.replication.quorum.QuorumProtocol.StoreResponse;
import io.purgedb.transport.Codec;
import io.purgedb.transport.LeaseFence;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import java.util.List;

/**
 * The call that carries a batch of proposals to one peer. Its interim responses have the outcomes
 * that are new, and its final response has the last outcome of every proposal.
 */
final class ProposalProtocol {
  /**
   * Asks a copy to apply {@code mutation} if its state has {@code expectedDigest}.
   *
   * @param ruleDigest identifies the rules against which the proposer tested {@code mutation}
   * @param fenceVersion see {@link EditProtocol.Request}
   */
  record ProposeRequest(
      ShardId shard,
      DocumentKey key,
      long expectedDigest,
      long ruleDigest,
      long requestId,
      Vote proposerVote,
      Mutation mutation,
      long fenceVersion) {}

  /** {@code index} identifies {@code request} in its batch, which a relay may split. */
  record Entry(int index, ProposeRequest request) {}

  /** What a peer did with the proposal at {@link #index} of the batch. */
  sealed interface Outcome {
    int index();
  }

  /** The peer has applied the mutation, and has yet to sync it. */
  record Applied(int index, Vote vote) implements Outcome {}

  /** The peer has synced the mutation, or refused it. */
  record Answered(int index, StoreResponse response) implements Outcome {}

  record Failed(int index, DatabaseException error) implements Outcome {}

  static final Method<List<Entry>, List<Outcome>> PROPOSE =
      new Method<List<Entry>, List<Outcome>>(
              MethodId.PROPOSE_EDITS,
              new Codec<>(
                  (buffer, entries) ->
                      Encoding.writeList(buffer, entries, ProposalProtocol::writeEntry),
                  buffer -> Encoding.readList(buffer, ProposalProtocol::readEntry)),
              new Codec<>(
                  (buffer, outcomes) ->
                      Encoding.writeList(buffer, outcomes, ProposalProtocol::writeOutcome),
                  buffer -> Encoding.readList(buffer, ProposalProtocol::readOutcome)))
          .withRouting(
              (entries, workers) ->
                  workers
                      .callOwners(entries, entry -> entry.request().shard(), part -> part)
                      .thenApply(parts -> parts.values().stream().flatMap(List::stream).toList()));

  private static final int APPLIED_TAG = 0;
  private static final int ANSWERED_TAG = 1;
  private static final int FAILED_TAG = 2;

  /** Set in the index of an entry that ends with a fence version. */
  private static final int FENCE_FLAG = 0x80;

  private ProposalProtocol() {}

  private static void writeEntry(ByteBuf buffer, Entry entry) {
    ProposeRequest request = entry.request();
    boolean hasFence = request.fenceVersion() != LeaseFence.UNCHECKED;
    writeShard(buffer.writeByte(entry.index() | (hasFence ? FENCE_FLAG : 0)), request.shard());
    writeKey(buffer, request.key());
    Encoding.writeVarLong(buffer.writeLong(request.expectedDigest()), request.ruleDigest());
    Vote.write(buffer.writeLong(request.requestId()), request.proposerVote());
    EditCodec.writeMutation(buffer, request.mutation());
    if (hasFence) {
      Encoding.writeVarLong(buffer, request.fenceVersion());
    }
  }

  private static Entry readEntry(ByteBuf buffer) {
    int indexAndFlag = buffer.readUnsignedByte();
    return new Entry(
        indexAndFlag & ~FENCE_FLAG,
        new ProposeRequest(
            readShard(buffer),
            readKey(buffer),
            buffer.readLong(),
            Encoding.readVarLong(buffer),
            buffer.readLong(),
            Vote.read(buffer),
            EditCodec.readMutation(buffer),
            (indexAndFlag & FENCE_FLAG) != 0
                ? Encoding.readVarLong(buffer)
                : LeaseFence.UNCHECKED));
  }

  private static void writeOutcome(ByteBuf buffer, Outcome outcome) {
    buffer.writeByte(outcome.index());
    switch (outcome) {
      case Applied(_, Vote vote) -> Vote.write(buffer.writeByte(APPLIED_TAG), vote);
      case Answered(_, StoreResponse response) ->
          QuorumProtocol.STORE_RESPONSE.writer().accept(buffer.writeByte(ANSWERED_TAG), response);
      case Failed(_, DatabaseException error) -> {
        Encoding.writeString(
            buffer.writeByte(FAILED_TAG).writeShort(error.getStatus()), error.getError());
        Encoding.writeString(buffer, error.getReason());
      }
    }
  }

  private static Outcome readOutcome(ByteBuf buffer) {
    int index = buffer.readUnsignedByte();
    int tag = buffer.readByte();
    return switch (tag) {
      case APPLIED_TAG -> new Applied(index, Vote.read(buffer));
      case ANSWERED_TAG ->
          new Answered(index, QuorumProtocol.STORE_RESPONSE.reader().apply(buffer));
      case FAILED_TAG ->
          new Failed(
              index,
              new DatabaseException(
                  buffer.readShort(), Encoding.readString(buffer), Encoding.readString(buffer)));
      default -> throw new IllegalArgumentException("unknown outcome tag " + tag);
    };
  }
}
