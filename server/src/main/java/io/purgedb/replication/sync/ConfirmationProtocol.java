package io.purgedb.replication.sync;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.Vote;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import java.util.BitSet;
import java.util.List;

/** The message of {@link ChangeConfirmation}, which a {@link ConfirmationReplica} serves. */
public final class ConfirmationProtocol {
  /**
   * Synced states of the caller's copy.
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
              23,
              Codec.createForList(Request::write, Request::read),
              Codec.createForList(
                  (buffer, indexes) -> Encoding.writeLongs(buffer, indexes.toLongArray()),
                  buffer -> BitSet.valueOf(Encoding.readLongs(buffer))))
          .withRouting(
              (requests, workers) ->
                  workers
                      .callOwners(requests, Request::shard, part -> part)
                      .thenApply(
                          responses ->
                              workers.orderResults(
                                  requests, Request::shard, responses, part -> part)));

  private ConfirmationProtocol() {}
}
