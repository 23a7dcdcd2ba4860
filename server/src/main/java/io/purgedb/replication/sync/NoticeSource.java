package io.purgedb.replication.sync;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncedState;
import io.purgedb.replication.copy.Vote;
import io.purgedb.storage.ColdPage;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers a {@link NoticePoller} from memory, in the task that receives its request. A poll changes
 * nothing on the source, and is declined in every case that a round would treat specially.
 */
public final class NoticeSource {
  /**
   * Asks for the changes after {@code updateCursor}, of the incarnation that {@code vote} names.
   */
  record Request(
      ShardId shard, int generation, Vote vote, long ruleStateDigest, long updateCursor) {
    static Request read(ByteBuf buffer) {
      return new Request(
          DocumentCodec.readShard(buffer),
          Encoding.readVarInt(buffer),
          Vote.read(buffer),
          buffer.readLong(),
          buffer.readLong());
    }

    static void write(ByteBuf buffer, Request request) {
      DocumentCodec.writeShard(buffer, request.shard);
      Encoding.writeVarLong(buffer, request.generation);
      Vote.write(buffer, request.vote);
      buffer.writeLong(request.ruleStateDigest).writeLong(request.updateCursor);
    }
  }

  /**
   * A <em>commit notice</em>: the key and digest of each synced state after the cursor. It needs no
   * purge records, because each one is committed with a change of its key or of the rules.
   */
  record Notice(long syncedSequence, long[] changes) {
    static final Notice DECLINED = new Notice(-1, LongArrays.EMPTY_ARRAY);

    boolean isDeclined() {
      return syncedSequence < 0;
    }
  }

  static final Method<List<Request>, List<Notice>> POLL =
      new Method<List<Request>, List<Notice>>(
              MethodId.POLL_NOTICES,
              Codec.createForList(Request::write, Request::read),
              Codec.createForList(
                  (buffer, notice) ->
                      Encoding.writeLongs(buffer.writeLong(notice.syncedSequence), notice.changes),
                  buffer -> new Notice(buffer.readLong(), Encoding.readLongs(buffer))))
          .withRouting(ConfirmationProtocol.createRouting(Request::shard));

  public static final int POLL_METHOD_ID = POLL.id();

  /** The changes that one message may list and still be handled on arrival, within a quantum. */
  static final int MAX_CHANGE_COUNT = 4096;

  private NoticeSource() {}

  public static void registerMethods(Rpc rpc, LocalCopies copies) {
    rpc.register(
        POLL,
        (nodeId, requests, _) -> {
          List<Notice> notices = new ArrayList<>(requests.size());
          LongArrayList words = new LongArrayList();
          for (Request request : requests) {
            PeerLink link =
                ConfirmationReplica.findQuorumLink(
                    copies.findCopy(request.shard), nodeId, request.vote, request.generation);
            notices.add(
                link != null && canList(link, request)
                    ? createNotice(link.copy, request.updateCursor, words)
                    : Notice.DECLINED);
          }
          return CompletableFuture.completedFuture(notices);
        });
  }

  private static boolean canList(PeerLink link, Request request) {
    ShardCopy copy = link.copy;
    PurgeCheckpoint checkpoint = copy.store.getPurgeLog().findCheckpoint(link.consumer);
    return request.vote.incarnations()[copy.getCopyIndex()] == copy.getIncarnation().number()
        && copy.awaitStateSync().isDone()
        && request.ruleStateDigest == copy.rules.getRuleSet().getStateDigest()
        && request.updateCursor >= copy.store.getColdSequence()
        && checkpoint != null
        && !checkpoint.isExpired();
  }

  /** {@code words} accumulates the changes of the whole response. */
  private static Notice createNotice(ShardCopy copy, long cursor, LongArrayList words) {
    SyncedState synced = copy.unsyncedChanges.getSyncedState();
    if (cursor == synced.updateSequence()) {
      return new Notice(cursor, LongArrays.EMPTY_ARRAY);
    }
    int startIndex = words.size();
    // A copy that is far behind must not use up the limit of the others.
    return cursor < synced.updateSequence()
            && copy.store.estimateChangeCount(cursor) <= MAX_CHANGE_COUNT / 4
            && ChangeMerger.listSyncedDigests(
                        copy.store, cursor, synced, ColdPage.EMPTY, words, MAX_CHANGE_COUNT)
                    .pendingCount()
                == 0
        ? new Notice(
            synced.updateSequence(), Arrays.copyOfRange(words.elements(), startIndex, words.size()))
        : Notice.DECLINED;
  }
}
