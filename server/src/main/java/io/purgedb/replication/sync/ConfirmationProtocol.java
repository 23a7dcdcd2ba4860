package io.purgedb.replication.sync;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.Vote;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** The message of {@link ChangeConfirmation}, which a {@link ConfirmationReplica} serves. */
public final class ConfirmationProtocol {
  /**
   * States of the caller's copy. They may be unsynced, so they prove nothing to the peer.
   *
   * @param changes as in {@link SyncProtocol.Page#changes}
   * @param isSolePeer whether the caller can reach no other peer
   */
  public record Request(
      ShardId shard, int generation, Vote vote, long[] changes, boolean isSolePeer) {
    static Request read(ByteBuf buffer) {
      return new Request(
          DocumentCodec.readShard(buffer),
          Encoding.readVarInt(buffer),
          Vote.read(buffer),
          Encoding.readLongs(buffer),
          buffer.readBoolean());
    }

    static void write(ByteBuf buffer, Request request) {
      DocumentCodec.writeShard(buffer, request.shard);
      Encoding.writeVarLong(buffer, request.generation);
      Vote.write(buffer, request.vote);
      Encoding.writeLongs(buffer, request.changes);
      buffer.writeBoolean(request.isSolePeer);
    }
  }

  /** Returns, for each request, the indexes of the changes that the peer has merged and synced. */
  public static final Method<List<Request>, List<BitSet>> CONFIRM =
      new Method<List<Request>, List<BitSet>>(
              MethodId.CONFIRM_CHANGES,
              Codec.createForList(Request::write, Request::read),
              Codec.createForList(
                  (buffer, indexes) -> Encoding.writeLongs(buffer, indexes.toLongArray()),
                  buffer -> BitSet.valueOf(Encoding.readLongs(buffer))))
          .withRouting(createRouting(Request::shard));

  private ConfirmationProtocol() {}

  /** Returns the routing of a method that has one result for each request. */
  static <Q, R> WorkerRouting<List<Q>, List<R>> createRouting(Function<Q, ShardId> getShard) {
    return (requests, workers) ->
        workers
            .callOwners(requests, getShard, part -> part)
            .thenApply(
                responses -> workers.orderResults(requests, getShard, responses, part -> part));
  }
}
