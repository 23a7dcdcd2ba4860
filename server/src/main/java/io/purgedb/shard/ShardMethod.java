package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A remote procedure that evaluates parameters {@code Q} on several shards of one database, and
 * returns one result {@code R} for all that the node can answer for.
 *
 * @param hedgeDelayNanos how long a responsive node gets before other copies are asked too
 */
public record ShardMethod<Q, R>(Method<Request<Q>, Response<R>> method, long hedgeDelayNanos) {
  /** So long that a load peak does not multiply the load. */
  private static final long DEFAULT_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  public record Request<Q>(String databaseName, long databaseId, BitSet shards, Q parameters) {}

  /**
   * A node's answer.
   *
   * @param shards the requested shards that {@code result} covers; the node declines the others
   * @param result null exactly if {@code shards} is empty
   */
  public record Response<R>(BitSet shards, @Nullable R result) {}

  public static <Q, R> ShardMethod<Q, R> create(
      int id, Codec<Q> parameterCodec, Codec<R> resultCodec) {
    Codec<Request<Q>> requestCodec =
        new Codec<>(
            (buffer, request) -> {
              Encoding.writeString(buffer, request.databaseName());
              Encoding.writeVarLong(buffer, request.databaseId());
              writeShards(buffer, request.shards());
              parameterCodec.writer().accept(buffer, request.parameters());
            },
            buffer ->
                new Request<>(
                    Encoding.readString(buffer),
                    Encoding.readVarLong(buffer),
                    readShards(buffer),
                    parameterCodec.reader().apply(buffer)));
    Codec<Response<R>> responseCodec =
        new Codec<>(
            (buffer, response) -> {
              writeShards(buffer, response.shards());
              R result = response.result();
              if (result != null) {
                resultCodec.writer().accept(buffer, result);
              }
            },
            buffer -> {
              BitSet shards = readShards(buffer);
              return new Response<>(
                  shards, shards.isEmpty() ? null : resultCodec.reader().apply(buffer));
            });
    return new ShardMethod<>(
        new Method<>(id, requestCodec, responseCodec), DEFAULT_HEDGE_DELAY_NANOS);
  }

  ShardMethod<Q, R> withHedgeDelayNanos(long delayNanos) {
    return new ShardMethod<>(method, delayNanos);
  }

  private static void writeShards(ByteBuf buffer, BitSet shards) {
    Encoding.writeLongs(buffer, shards.toLongArray());
  }

  private static BitSet readShards(ByteBuf buffer) {
    return BitSet.valueOf(Encoding.readLongs(buffer));
  }
}
