package io.purgedb.replication.quorum;

import static io.purgedb.model.DocumentCodec.readKey;
import static io.purgedb.model.DocumentCodec.readShard;
import static io.purgedb.model.DocumentCodec.writeKey;
import static io.purgedb.model.DocumentCodec.writeShard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.EditCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.Mutation;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.Vote;
import io.purgedb.replication.quorum.QuorumProtocol.StoreResponse;
import io.purgedb.storage.CompressedPayload;
import io.purgedb.storage.state.PayloadCompression;
import io.purgedb.transport.Codec;
import io.purgedb.transport.LeaseFence;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
   * @param payload the record of the result, in whose only leaf the message has the content of
   *     {@code mutation}. Requires feature level 7
   */
  record ProposeRequest(
      ShardId shard,
      DocumentKey key,
      long expectedDigest,
      long ruleDigest,
      long requestId,
      Vote proposerVote,
      Mutation mutation,
      long fenceVersion,
      @Nullable CompressedPayload payload) {}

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

  /** Set in the index of an entry that has a compressed payload. */
  private static final int PAYLOAD_FLAG = 0x40;

  private ProposalProtocol() {}

  private static void writeEntry(ByteBuf buffer, Entry entry) {
    ProposeRequest request = entry.request();
    boolean hasFence = request.fenceVersion() != LeaseFence.UNCHECKED;
    CompressedPayload payload = request.payload();
    writeShard(
        buffer.writeByte(
            entry.index() | (hasFence ? FENCE_FLAG : 0) | (payload == null ? 0 : PAYLOAD_FLAG)),
        request.shard());
    writeKey(buffer, request.key());
    Encoding.writeVarLong(buffer.writeLong(request.expectedDigest()), request.ruleDigest());
    Vote.write(buffer.writeLong(request.requestId()), request.proposerVote());
    if (payload == null) {
      EditCodec.writeMutation(buffer, request.mutation());
    } else {
      EditCodec.writeMutation(
          buffer, ((Mutation.AddLeaf) request.mutation()).withContent(Content.TOMBSTONE));
      Encoding.writeBytes(buffer.writeByte(payload.flags()), payload.frame());
    }
    if (hasFence) {
      Encoding.writeVarLong(buffer, request.fenceVersion());
    }
  }

  private static Entry readEntry(ByteBuf buffer) {
    int indexAndFlags = buffer.readUnsignedByte();
    ShardId shard = readShard(buffer);
    DocumentKey key = readKey(buffer);
    long expectedDigest = buffer.readLong();
    long ruleDigest = Encoding.readVarLong(buffer);
    long requestId = buffer.readLong();
    Vote vote = Vote.read(buffer);
    Mutation mutation = EditCodec.readMutation(buffer);
    CompressedPayload payload = null;
    if ((indexAndFlags & PAYLOAD_FLAG) != 0) {
      int flags = buffer.readUnsignedByte();
      payload = PayloadCompression.decompressFrame(Encoding.readBytes(buffer), flags);
      Document result =
          DocumentCodec.readDocument(Unpooled.wrappedBuffer(payload.plainBytes()), key);
      mutation = ((Mutation.AddLeaf) mutation).withContent(result.leaves().getFirst().content());
    }
    long fenceVersion =
        (indexAndFlags & FENCE_FLAG) != 0 ? Encoding.readVarLong(buffer) : LeaseFence.UNCHECKED;
    return new Entry(
        indexAndFlags & ~(FENCE_FLAG | PAYLOAD_FLAG),
        new ProposeRequest(
            shard,
            key,
            expectedDigest,
            ruleDigest,
            requestId,
            vote,
            mutation,
            fenceVersion,
            payload));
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
