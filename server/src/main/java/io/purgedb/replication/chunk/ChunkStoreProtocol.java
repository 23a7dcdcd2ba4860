package io.purgedb.replication.chunk;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.EditCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.Mutation;
import io.purgedb.replication.copy.ChunkProtocol;
import io.purgedb.replication.copy.ChunkProtocol.ChunkAddress;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The message with which a coordinator stores one chunk on a copy. */
final class ChunkStoreProtocol {
  /**
   * A chunk, and the evidence for the copy's rules.
   *
   * @param write the write that will use the chunk, which the copy tests; or null
   * @param testedDigest that of an earlier {@link Response} of this copy to the same write, or 0
   */
  record Request(
      ChunkAddress address,
      byte[] bytes,
      boolean isExempt,
      Mutation.@Nullable AddLeaf write,
      long testedDigest) {}

  enum Outcome {
    STORED,
    /** The owner has covers that the request lacks. */
    PURGED,
    /** The copy has rules that the write has not passed. */
    NOT_PERMITTED
  }

  /** {@code testedDigest} identifies the rules that the write has passed, or is 0. */
  record Response(Outcome outcome, long testedDigest) {}

  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  static final Method<Request, Response> STORE =
      new Method<Request, Response>(
              96,
              new Codec<>(ChunkStoreProtocol::writeRequest, ChunkStoreProtocol::readRequest),
              new Codec<>(
                  (buffer, response) ->
                      buffer
                          .writeByte(OUTCOMES.indexOf(response.outcome()))
                          .writeLong(response.testedDigest()),
                  buffer -> new Response(OUTCOMES.get(buffer.readByte()), buffer.readLong())))
          .withRouting(WorkerRouting.toOwner(request -> request.address().shard()));

  private ChunkStoreProtocol() {}

  private static void writeRequest(ByteBuf buffer, Request request) {
    ChunkProtocol.writeAddress(buffer, request.address());
    Encoding.writeBytes(buffer, request.bytes());
    Encoding.writeNullable(
        buffer.writeBoolean(request.isExempt()), request.write(), EditCodec::writeMutation);
    buffer.writeLong(request.testedDigest());
  }

  private static Request readRequest(ByteBuf buffer) {
    return new Request(
        ChunkProtocol.readAddress(buffer),
        Encoding.readBytes(buffer),
        buffer.readBoolean(),
        (Mutation.AddLeaf) Encoding.readNullable(buffer, EditCodec::readMutation),
        buffer.readLong());
  }
}
