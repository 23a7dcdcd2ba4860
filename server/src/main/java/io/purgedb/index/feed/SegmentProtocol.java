package io.purgedb.index.feed;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.index.segment.SegmentExport.Chunk;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The calls of a segment transfer, which require feature level 7. The target opens an export,
 * selects its documents page by page, and reads the segment chunk by chunk. Any failure ends it.
 */
public final class SegmentProtocol {
  /** Of each call, and of an export that gets no further one. */
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A source with other versions refuses. */
  public record OpenRequest(ShardId shard, long indexId, long termVersion, int segmentVersion) {}

  /** A state that the target holds, at its own {@code ordinal}. */
  public record DocumentState(DocumentKey key, long digest, int ordinal) {}

  public record SelectRequest(ShardId shard, long exportId, List<DocumentState> states) {}

  /** The number of the states that the source has indexed, and the indexes of the excluded ones. */
  public record SelectResponse(int indexedCount, BitSet excludedIndexes) {}

  /** {@code chunkIndex} counts from 0, and {@code emptySection} is the target's. */
  public record ReadRequest(ShardId shard, long exportId, int chunkIndex, Section emptySection) {}

  /** Returns the id of the export. */
  public static final Method<OpenRequest, Long> OPEN_EXPORT =
      new Method<OpenRequest, Long>(
              MethodId.OPEN_SEGMENT_EXPORT,
              new Codec<>(
                  (buffer, request) -> {
                    DocumentCodec.writeShard(buffer, request.shard);
                    buffer
                        .writeLong(request.indexId)
                        .writeLong(request.termVersion)
                        .writeInt(request.segmentVersion);
                  },
                  buffer ->
                      new OpenRequest(
                          DocumentCodec.readShard(buffer),
                          buffer.readLong(),
                          buffer.readLong(),
                          buffer.readInt())),
              Codec.LONG)
          .withRouting(WorkerRouting.toOwner(OpenRequest::shard));

  public static final Method<SelectRequest, SelectResponse> SELECT_DOCUMENTS =
      new Method<SelectRequest, SelectResponse>(
              MethodId.SELECT_EXPORTED_DOCUMENTS,
              new Codec<>(SegmentProtocol::writeSelectRequest, SegmentProtocol::readSelectRequest),
              new Codec<>(
                  (buffer, response) ->
                      Encoding.writeBytes(
                          buffer.writeInt(response.indexedCount),
                          response.excludedIndexes.toByteArray()),
                  buffer ->
                      new SelectResponse(
                          buffer.readInt(), BitSet.valueOf(Encoding.readBytes(buffer)))))
          .withRouting(WorkerRouting.toOwner(SelectRequest::shard));

  public static final Method<ReadRequest, Chunk> READ_CHUNK =
      new Method<ReadRequest, Chunk>(
              MethodId.READ_EXPORTED_SEGMENT,
              new Codec<>(SegmentProtocol::writeReadRequest, SegmentProtocol::readReadRequest),
              new Codec<>(
                  (buffer, chunk) -> {
                    Encoding.writeBytes(buffer, chunk.bytes());
                    buffer.writeBoolean(chunk.isLast());
                  },
                  buffer -> new Chunk(Encoding.readBytes(buffer), buffer.readBoolean())))
          .withRouting(WorkerRouting.toOwner(ReadRequest::shard));

  private SegmentProtocol() {}

  private static void writeSelectRequest(ByteBuf buffer, SelectRequest request) {
    DocumentCodec.writeShard(buffer, request.shard);
    Encoding.writeList(
        buffer.writeLong(request.exportId),
        request.states,
        (target, state) -> {
          DocumentCodec.writeKey(target, state.key);
          target.writeLong(state.digest).writeInt(state.ordinal);
        });
  }

  private static SelectRequest readSelectRequest(ByteBuf buffer) {
    return new SelectRequest(
        DocumentCodec.readShard(buffer),
        buffer.readLong(),
        Encoding.readList(
            buffer,
            source ->
                new DocumentState(
                    DocumentCodec.readKey(source), source.readLong(), source.readInt())));
  }

  private static void writeReadRequest(ByteBuf buffer, ReadRequest request) {
    Section section = request.emptySection;
    DocumentCodec.writeShard(buffer, request.shard);
    buffer.writeLong(request.exportId).writeInt(request.chunkIndex);
    buffer
        .writeLong(section.buildId())
        .writeLong(section.updateSequence())
        .writeLong(section.purgeSequence());
  }

  private static ReadRequest readReadRequest(ByteBuf buffer) {
    ShardId shard = DocumentCodec.readShard(buffer);
    return new ReadRequest(
        shard,
        buffer.readLong(),
        buffer.readInt(),
        new Section(shard.index(), 0, 0, buffer.readLong(), buffer.readLong(), buffer.readLong()));
  }
}
