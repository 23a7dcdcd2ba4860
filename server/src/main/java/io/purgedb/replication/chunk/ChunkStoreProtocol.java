package io.purgedb.replication.chunk;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.replication.copy.ChunkProtocol;
import io.purgedb.replication.copy.ChunkProtocol.ChunkAddress;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.WorkerRouting;

/** The message with which a coordinator stores one chunk on a copy. */
final class ChunkStoreProtocol {
  record Request(ChunkAddress address, byte[] bytes) {}

  /** The response is false if the owner has covers that the request lacks. */
  static final Method<Request, Boolean> STORE =
      new Method<Request, Boolean>(
              96,
              new Codec<>(ChunkStoreProtocol::writeRequest, ChunkStoreProtocol::readRequest),
              Codec.BOOLEAN)
          .withRouting(WorkerRouting.toOwner(request -> request.address().shard()));

  private ChunkStoreProtocol() {}

  private static void writeRequest(ByteBuf buffer, Request request) {
    ChunkProtocol.writeAddress(buffer, request.address());
    Encoding.writeBytes(buffer, request.bytes());
  }

  private static Request readRequest(ByteBuf buffer) {
    return new Request(ChunkProtocol.readAddress(buffer), Encoding.readBytes(buffer));
  }
}
