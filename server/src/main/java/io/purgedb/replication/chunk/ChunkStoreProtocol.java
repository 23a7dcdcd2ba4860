package io.purgedb.replication.chunk;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.EditCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.Mutation;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.ChunkProtocol;
import io.purgedb.replication.copy.ChunkProtocol.ChunkAddress;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages with which a coordinator stores chunks on a copy, and releases them. */
final class ChunkStoreProtocol {
  /**
   * A chunk, and the evidence for the copy's rules.
   *
   * @param write the write that will use the chunk, which the copy tests; or null
   * @param testedDigest that of an earlier {@link Response} of this copy to the same write, or 0
   * @param claimId that of the write's {@link ChunkClaim}, or 0 if the chunk is never released
   */
  record Request(
      ChunkAddress address,
      byte[] bytes,
      boolean isExempt,
      Mutation.@Nullable AddLeaf write,
      long testedDigest,
      long claimId) {}

  /** Names the chunks of a failed write. */
  record Release(ShardId shard, DocumentKey owner, long claimId, List<Long> chunkIds) {}

  enum Outcome {
    STORED,
    /** The owner has covers that the request lacks, or the write has already failed. */
    PURGED,
    /** The copy has rules that the write has not passed. */
    NOT_PERMITTED
  }

  /** {@code testedDigest} identifies the rules that the write has passed, or is 0. */
  record Response(Outcome outcome, long testedDigest) {}

  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  /** Omits {@link Request#claimId}. */
  static final Method<Request, Response> STORE =
      createStoreMethod(MethodId.STORE_CHUNK, /* hasClaim= */ false);

  static final Method<Request, Response> STORE_CLAIMED =
      createStoreMethod(MethodId.STORE_CLAIMED_CHUNK, /* hasClaim= */ true);

  static final Method<Release, Boolean> RELEASE =
      new Method<Release, Boolean>(
              MethodId.RELEASE_CHUNKS,
              new Codec<>(ChunkStoreProtocol::writeRelease, ChunkStoreProtocol::readRelease),
              new Codec<>(ByteBuf::writeBoolean, ByteBuf::readBoolean))
          .withRouting(WorkerRouting.toOwner(Release::shard));

  private ChunkStoreProtocol() {}

  private static Method<Request, Response> createStoreMethod(MethodId id, boolean hasClaim) {
    return new Method<Request, Response>(
            id,
            new Codec<>(
                (buffer, request) -> writeRequest(buffer, request, hasClaim),
                buffer -> readRequest(buffer, hasClaim)),
            new Codec<>(
                (buffer, response) ->
                    buffer
                        .writeByte(OUTCOMES.indexOf(response.outcome()))
                        .writeLong(response.testedDigest()),
                buffer -> new Response(OUTCOMES.get(buffer.readByte()), buffer.readLong())))
        .withRouting(WorkerRouting.toOwner(request -> request.address().shard()));
  }

  private static void writeRequest(ByteBuf buffer, Request request, boolean hasClaim) {
    ChunkProtocol.writeAddress(buffer, request.address());
    Encoding.writeBytes(buffer, request.bytes());
    Encoding.writeNullable(
        buffer.writeBoolean(request.isExempt()), request.write(), EditCodec::writeMutation);
    buffer.writeLong(request.testedDigest());
    if (hasClaim) {
      buffer.writeLong(request.claimId());
    }
  }

  private static Request readRequest(ByteBuf buffer, boolean hasClaim) {
    return new Request(
        ChunkProtocol.readAddress(buffer),
        Encoding.readBytes(buffer),
        buffer.readBoolean(),
        (Mutation.AddLeaf) Encoding.readNullable(buffer, EditCodec::readMutation),
        buffer.readLong(),
        hasClaim ? buffer.readLong() : 0);
  }

  private static void writeRelease(ByteBuf buffer, Release release) {
    DocumentCodec.writeShard(buffer, release.shard());
    DocumentCodec.writeKey(buffer, release.owner());
    Encoding.writeList(buffer.writeLong(release.claimId()), release.chunkIds(), ByteBuf::writeLong);
  }

  private static Release readRelease(ByteBuf buffer) {
    return new Release(
        DocumentCodec.readShard(buffer),
        DocumentCodec.readKey(buffer),
        buffer.readLong(),
        Encoding.readList(buffer, ByteBuf::readLong));
  }
}
