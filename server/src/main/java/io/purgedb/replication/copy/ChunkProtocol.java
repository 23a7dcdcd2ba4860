package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.concurrent.TimeUnit;

/** The messages that carry the {@link io.purgedb.model.Chunks} of attachments. */
public final class ChunkProtocol {
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Names one chunk.
   *
   * @param owner the {@link Document#toRegistryEntry} of the owner as the sender knows it. The
   *     receiver applies its covers first, so the chunk of a purged revision is not sent or stored
   */
  public record ChunkAddress(ShardId shard, Document owner, long chunkId) {}

  /**
   * The answer of one copy.
   *
   * @param bytes no bytes if the copy lacks the chunk
   * @param isLost whether the copy lacks the chunk although one of its leaves uses it
   */
  public record ReadResponse(byte[] bytes, boolean isLost) {}

  public static final Method<ChunkAddress, ReadResponse> READ =
      new Method<ChunkAddress, ReadResponse>(
              MethodId.READ_CHUNK,
              new Codec<>(ChunkProtocol::writeAddress, ChunkProtocol::readAddress),
              new Codec<>(
                  (buffer, response) -> {
                    Encoding.writeBytes(buffer, response.bytes());
                    buffer.writeBoolean(response.isLost());
                  },
                  buffer -> new ReadResponse(Encoding.readBytes(buffer), buffer.readBoolean())))
          .withRouting(WorkerRouting.toOwner(ChunkAddress::shard));

  private ChunkProtocol() {}

  public static void writeAddress(ByteBuf buffer, ChunkAddress address) {
    DocumentCodec.writeShard(buffer, address.shard());
    DocumentCodec.writeKeyedDocument(buffer, address.owner());
    buffer.writeLong(address.chunkId());
  }

  public static ChunkAddress readAddress(ByteBuf buffer) {
    return new ChunkAddress(
        DocumentCodec.readShard(buffer),
        DocumentCodec.readKeyedDocument(buffer),
        buffer.readLong());
  }
}
