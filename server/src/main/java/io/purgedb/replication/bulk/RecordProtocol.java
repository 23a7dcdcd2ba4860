package io.purgedb.replication.bulk;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.storage.RecordBatch;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.List;

/** The call from a {@link RecordReceiver} to a {@link RecordSender}. Requires feature level 7. */
public final class RecordProtocol {
  /**
   * Asks for the records of {@code keys}, of which the target has no state.
   *
   * @param ruleStateDigest that of the target's rules; a source with another one returns no record
   * @param maxBytes the response exceeds it by one record at most
   */
  public record Request(
      ShardId shard, long ruleStateDigest, int maxBytes, List<DocumentKey> keys) {}

  public static final Method<Request, RecordBatch.Prefix> FETCH_RECORDS =
      new Method<Request, RecordBatch.Prefix>(
              MethodId.FETCH_RECORDS,
              new Codec<>(RecordProtocol::writeRequest, RecordProtocol::readRequest),
              new Codec<>(RecordProtocol::writeResponse, RecordProtocol::readResponse))
          .withRouting(WorkerRouting.toOwner(Request::shard));

  private RecordProtocol() {}

  private static void writeRequest(ByteBuf buffer, Request request) {
    DocumentCodec.writeShard(buffer, request.shard);
    Encoding.writeVarLong(buffer.writeLong(request.ruleStateDigest), request.maxBytes);
    Encoding.writeList(buffer, request.keys, DocumentCodec::writeKey);
  }

  private static Request readRequest(ByteBuf buffer) {
    return new Request(
        DocumentCodec.readShard(buffer),
        buffer.readLong(),
        Encoding.readVarInt(buffer),
        Encoding.readList(buffer, DocumentCodec::readKey));
  }

  private static void writeResponse(ByteBuf buffer, RecordBatch.Prefix response) {
    Encoding.writeVarLong(buffer, response.keyCount());
    RecordBatch.writeBatch(buffer, response.batch());
  }

  private static RecordBatch.Prefix readResponse(ByteBuf buffer) {
    return new RecordBatch.Prefix(Encoding.readVarInt(buffer), RecordBatch.readBatch(buffer));
  }
}
