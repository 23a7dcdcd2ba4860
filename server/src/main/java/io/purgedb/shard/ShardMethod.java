package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.scheduler.TenantIds;
import io.purgedb.shard.ShardQuery.Answer;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * A remote procedure that evaluates parameters {@code Q} on several shards of one database. Any
 * worker of a node accepts it, and returns one result {@code R} for each worker that owns a shard.
 *
 * @param hedgeDelayNanos the longest time that a responsive node gets before other copies are asked
 * @param estimateResultBytes the heap size of a result, or 0 if it is not estimated
 */
public record ShardMethod<Q, R>(
    Method<Request<Q>, Response<R>> method,
    long hedgeDelayNanos,
    CopyAffinity affinity,
    ToLongFunction<R> estimateResultBytes) {
  /** What it costs if a copy other than the preferred one answers. */
  public enum CopyAffinity {
    /** Nothing, so a late call is hedged. */
    NONE,
    /** Repeated rows, so only a node that is persistently slow is avoided. */
    WEAK,
    /** A restart of the request, so latency is ignored. */
    STRONG
  }

  /** So long that a load peak does not multiply the load. */
  private static final long DEFAULT_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The tenant id and one flag share a varint with the shard count, which is at most 1,024. */
  private static final int TENANT_ID_SHIFT = 14;

  private static final int FIRST_CHOICE_FLAG = 1 << 13;

  /**
   * {@code queryShardCount} counts the shards of the query's messages to all nodes. The answering
   * node must know the legal holds of at least {@code holdVersion}. {@code tenantId} is one of
   * {@link TenantIds}, and must be {@link TenantIds#ALL} below feature level 7.
   *
   * @param isFirstChoice whether the caller has tried no other copy, so that this one should
   *     decline rather than make it wait. It must be false below feature level 7
   */
  public record Request<Q>(
      String databaseName,
      long databaseId,
      long holdVersion,
      BitSet shards,
      int queryShardCount,
      long tenantId,
      boolean isFirstChoice,
      Q parameters) {
    public Request(DatabaseInfo database, BitSet shards, int queryShardCount, Q parameters) {
      this(
          database.name(),
          database.id(),
          database.getHolds().getVersion(),
          shards,
          queryShardCount,
          TenantIds.ALL,
          false,
          parameters);
    }
  }

  /**
   * A node's answers, for disjoint shards. It declines the requested shards that neither member
   * has.
   *
   * @param deferredShards those whose answers did not fit, and that the caller must request again
   */
  public record Response<R>(List<Answer<R>> answers, BitSet deferredShards) {
    public Response(List<Answer<R>> answers) {
      this(answers, new BitSet());
    }
  }

  public static <Q, R> ShardMethod<Q, R> create(
      MethodId id, Codec<Q> parameterCodec, Codec<R> resultCodec) {
    Codec<Request<Q>> requestCodec =
        new Codec<>(
            (buffer, request) -> {
              Encoding.writeString(buffer, request.databaseName());
              Encoding.writeVarLong(buffer, request.databaseId());
              Encoding.writeVarLong(buffer, request.holdVersion());
              writeShards(buffer, request.shards());
              Encoding.writeVarLong(
                  buffer,
                  request.tenantId() << TENANT_ID_SHIFT
                      | (request.isFirstChoice() ? FIRST_CHOICE_FLAG : 0)
                      | request.queryShardCount());
              parameterCodec.writer().accept(buffer, request.parameters());
            },
            buffer -> readRequest(buffer, parameterCodec));
    Codec<Response<R>> responseCodec =
        new Codec<>(
            (buffer, response) -> {
              Encoding.writeList(
                  buffer,
                  response.answers(),
                  (output, answer) -> {
                    writeShards(output, answer.shards());
                    resultCodec.writer().accept(output, answer.result());
                  });
              writeShards(buffer, response.deferredShards());
            },
            buffer ->
                new Response<>(
                    Encoding.readList(
                        buffer,
                        input ->
                            new Answer<>(readShards(input), resultCodec.reader().apply(input))),
                    readShards(buffer)));
    return new ShardMethod<>(
        new Method<>(id, requestCodec, responseCodec)
            .asSheddable()
            .asCancellable()
            .withRouting(WorkerRouting.toAnyWorker()),
        DEFAULT_HEDGE_DELAY_NANOS,
        CopyAffinity.NONE,
        _ -> 0);
  }

  ShardMethod<Q, R> withHedgeDelayNanos(long delayNanos) {
    return new ShardMethod<>(method, delayNanos, affinity, estimateResultBytes);
  }

  ShardMethod<Q, R> withResultSize(ToLongFunction<R> estimateBytes) {
    return new ShardMethod<>(method, hedgeDelayNanos, affinity, estimateBytes);
  }

  /** The calls that satisfy {@code isContinuation} are not shed, and precede new queries. */
  ShardMethod<Q, R> withContinuations(Predicate<Q> isContinuation) {
    return new ShardMethod<>(
        method.asSheddableIf(request -> !isContinuation.test(request.parameters())),
        hedgeDelayNanos,
        affinity,
        estimateResultBytes);
  }

  boolean isContinuation(Request<Q> request) {
    return !method.isSheddable().test(request);
  }

  public ShardMethod<Q, R> withAffinity(CopyAffinity newAffinity) {
    return new ShardMethod<>(method, hedgeDelayNanos, newAffinity, estimateResultBytes);
  }

  private static <Q> Request<Q> readRequest(ByteBuf buffer, Codec<Q> parameterCodec) {
    String databaseName = Encoding.readString(buffer);
    long databaseId = Encoding.readVarLong(buffer);
    long holdVersion = Encoding.readVarLong(buffer);
    BitSet shards = readShards(buffer);
    long packedFields = Encoding.readVarLong(buffer);
    return new Request<>(
        databaseName,
        databaseId,
        holdVersion,
        shards,
        (int) (packedFields & (FIRST_CHOICE_FLAG - 1)),
        packedFields >>> TENANT_ID_SHIFT,
        (packedFields & FIRST_CHOICE_FLAG) != 0,
        parameterCodec.reader().apply(buffer));
  }

  private static void writeShards(ByteBuf buffer, BitSet shards) {
    Encoding.writeLongs(buffer, shards.toLongArray());
  }

  private static BitSet readShards(ByteBuf buffer) {
    return BitSet.valueOf(Encoding.readLongs(buffer));
  }
}
