package io.purgedb.replication.chunk;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.replication.copy.ChunkProtocol;
import io.purgedb.replication.copy.ChunkProtocol.ChunkAddress;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.WorkerRouting;
import org.jspecify.annotations.Nullable;

/** The message with which a coordinator stores one chunk on a copy. */
final class ChunkStoreProtocol {
  record Request(ChunkAddress address, byte[] bytes, int fenceNumber) {}

  /**
   * @param isStored false if the chunk is fenced, or if its owner has covers that the request lacks
   * @param fenced null unless the request's fence number is below the copy's
   */
  record Response(boolean isStored, EditProtocol.@Nullable Fenced fenced) {}

  static final Method<Request, Response> STORE =
      new Method<Request, Response>(
              96,
              new Codec<>(ChunkStoreProtocol::writeRequest, ChunkStoreProtocol::readRequest),
              new Codec<>(ChunkStoreProtocol::writeResponse, ChunkStoreProtocol::readResponse))
          .withRouting(WorkerRouting.toOwner(request -> request.address().shard()));

  private ChunkStoreProtocol() {}

  private static void writeRequest(ByteBuf buffer, Request request) {
    ChunkProtocol.writeAddress(buffer, request.address());
    Encoding.writeBytes(buffer, request.bytes());
    buffer.writeInt(request.fenceNumber());
  }

  private static Request readRequest(ByteBuf buffer) {
    return new Request(
        ChunkProtocol.readAddress(buffer), Encoding.readBytes(buffer), buffer.readInt());
  }

  private static void writeResponse(ByteBuf buffer, Response response) {
    EditProtocol.Fenced fenced = response.fenced();
    buffer.writeBoolean(response.isStored()).writeBoolean(fenced != null);
    if (fenced != null) {
      EditProtocol.writeFenced(buffer, fenced);
    }
  }

  private static Response readResponse(ByteBuf buffer) {
    return new Response(
        buffer.readBoolean(), buffer.readBoolean() ? EditProtocol.readFenced(buffer) : null);
  }
}
