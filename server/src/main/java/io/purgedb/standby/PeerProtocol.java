package io.purgedb.standby;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ConsumerMirrors;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.erasure.LinkedOrders;
import io.purgedb.erasure.SavedOrder;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.FeatureLevels;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.transport.Codec;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The messages between two clusters, with those of the {@link HandoverProtocol}. Each is a {@link
 * Header} and a request, and is idempotent. The method ids 14 and 15 belong to the handover of
 * release 0.5.0.
 */
final class PeerProtocol {
  /** {@code term} is that of the sender. */
  record Header(int methodId, String linkId, long term) {}

  record Creation(String name, int shardCount, byte[] hashKey) {}

  /**
   * The settings of the primary in its metadata version {@code version}.
   *
   * @param lossRecords see {@link LegalHoldRules#exportLossRecords}
   * @param consumerMirrors see {@link ConsumerMirrors}; null below feature level 7
   */
  record Settings(
      long version,
      int revsLimit,
      Map<String, String> properties,
      Map<String, String> lossRecords,
      @Nullable Map<String, String> consumerMirrors) {
    static Settings selectFrom(ClusterMetadata cluster, DatabaseInfo database) {
      return new Settings(
          cluster.version(),
          database.revsLimit(),
          selectProperties(database),
          LegalHoldRules.exportLossRecords(cluster, database),
          cluster.hasFeatureLevel(FeatureLevels.LEVEL_7)
              ? ConsumerMirrors.selectProperties(database)
              : null);
    }

    static Map<String, String> selectProperties(DatabaseInfo database) {
      Map<String, String> properties = new TreeMap<>(database.properties());
      properties.keySet().removeIf(name -> !LinkRules.isMirrored(name));
      return properties;
    }
  }

  /** {@code removalDigest} is that of the receiver's state of the chunks' owner. */
  record MissingChunks(long removalDigest, long[] chunkIds) {
    static MissingChunks compareStates(Document stored, Document next) {
      LongSet ids = Chunks.collectIds(next);
      ids.removeAll(Chunks.collectIds(stored));
      return new MissingChunks(stored.computeRemovalDigest(), ids.toLongArray());
    }
  }

  record Chunk(DocumentKey owner, long removalDigest, byte[] bytes) {}

  record SavedOrders(List<SavedOrder> orders) {}

  record ErasedOrders(List<LinkedOrders.ErasedOrder> orders) {}

  /** The error with which a database answers its former primary after a forced promotion. */
  static final String PROMOTED_ERROR = "standby_promoted";

  /** The error with which a standby answers a message that only a serving database accepts. */
  static final String STANDBY_ERROR = "peer_is_standby";

  /** The reason with which a cluster answers a message of a link that it does not have. */
  static final String UNKNOWN_LINK_REASON = "The peer cluster has removed its side of the link.";

  static final Codec<Header> HEADER = AdminJson.createCodec(Header.class);

  static final PeerMethod<Creation, Boolean> CREATE =
      PeerMethod.createForJson(1, Creation.class, Boolean.class);

  /** Fails with status 503 until no node has a file of the standby. */
  static final PeerMethod<Boolean, Boolean> DROP =
      new PeerMethod<>(2, Codec.BOOLEAN, Codec.BOOLEAN);

  static final PeerMethod<Settings, Checkpoint> BEGIN_PASS =
      PeerMethod.createForJson(3, Settings.class, Checkpoint.class);

  static final PeerMethod<List<Document>, Boolean> STORE_STATES =
      new PeerMethod<>(4, StateScan.DOCUMENTS, Codec.BOOLEAN);

  static final PeerMethod<RuleBatch, Boolean> STORE_RULES =
      new PeerMethod<>(5, RuleBatch.PEER_CODEC, Codec.BOOLEAN);

  static final PeerMethod<Checkpoint, Boolean> STORE_CHECKPOINT =
      PeerMethod.createForJson(6, Checkpoint.class, Boolean.class);

  static final PeerMethod<Boolean, Checkpoint> READ_CHECKPOINT =
      PeerMethod.createForJson(7, Boolean.class, Checkpoint.class);

  static final PeerMethod<Document, MissingChunks> FIND_MISSING_CHUNKS =
      new PeerMethod<>(
          8,
          new Codec<>(DocumentCodec::writeKeyedDocument, DocumentCodec::readKeyedDocument),
          AdminJson.createCodec(MissingChunks.class));

  static final PeerMethod<Chunk, Boolean> STORE_CHUNK =
      new PeerMethod<>(
          9,
          new Codec<>(
              (buffer, chunk) -> {
                DocumentCodec.writeKey(buffer, chunk.owner());
                Encoding.writeBytes(buffer.writeLong(chunk.removalDigest()), chunk.bytes());
              },
              buffer ->
                  new Chunk(
                      DocumentCodec.readKey(buffer),
                      buffer.readLong(),
                      Encoding.readBytes(buffer))),
          Codec.BOOLEAN);

  /** Takes orders that were saved before the start of a complete pass. */
  static final PeerMethod<SavedOrders, Boolean> MARK_RECEIVED =
      PeerMethod.createForJson(16, SavedOrders.class, Boolean.class);

  static final PeerMethod<SavedOrders, ErasedOrders> AUDIT_ORDERS =
      PeerMethod.createForJson(10, SavedOrders.class, ErasedOrders.class);

  /** Returns the checkpoint from which a demoted database follows its peer. */
  static final PeerMethod<Settings, Checkpoint> PREPARE_ACTIVATION =
      PeerMethod.createForJson(11, Settings.class, Checkpoint.class);

  /** Makes the peer of a demoted database the primary. */
  static final PeerMethod<Boolean, Boolean> ACTIVATE =
      new PeerMethod<>(12, Codec.BOOLEAN, Codec.BOOLEAN);

  /** Asks the primary for a planned promotion, and completes once it is demoted. */
  static final PeerMethod<Boolean, Boolean> DEMOTE =
      new PeerMethod<>(13, Codec.BOOLEAN, Codec.BOOLEAN);

  /** Stops the primary before a forced promotion. It then sends its last changes. */
  static final PeerMethod<Boolean, Boolean> FENCE =
      new PeerMethod<>(23, Codec.BOOLEAN, Codec.BOOLEAN);

  /**
   * Continues the forced promotion of a standby that has the last changes of its fenced primary.
   */
  static final PeerMethod<Boolean, Boolean> PROMOTE =
      new PeerMethod<>(24, Codec.BOOLEAN, Codec.BOOLEAN);

  /** Takes the term of a forced promotion, and returns whether the peer is its standby. */
  static final PeerMethod<Long, Boolean> ANNOUNCE_PROMOTION =
      new PeerMethod<>(25, Codec.LONG, Codec.BOOLEAN);

  /** Returns whether the peer cluster has used a disk that it cannot erase. It needs no link. */
  static final PeerMethod<Boolean, Boolean> HAS_UNERASED_DISKS =
      new PeerMethod<>(26, Codec.BOOLEAN, Codec.BOOLEAN);

  /** Needs no link. */
  static final PeerMethod<Boolean, String> READ_CLUSTER_ID =
      PeerMethod.createForJson(28, Boolean.class, String.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(1);

  /** The messages of many shards share the link. */
  private static final int MIN_BYTES_PER_SECOND = 32 << 10;

  private PeerProtocol() {}

  static boolean hasError(Throwable failure, String name) {
    return DatabaseException.unwrap(failure) instanceof DatabaseException error
        && error.getError().equals(name);
  }

  /** Some failures of a peer differ only in their reasons. */
  static boolean hasReason(Throwable failure, String reason) {
    return DatabaseException.unwrap(failure) instanceof DatabaseException error
        && error.getReason().endsWith(reason);
  }

  static <Q, R> CompletableFuture<R> callPeer(
      PeerCluster peer, DatabaseState.Linked link, PeerMethod<Q, R> method, Q request) {
    ByteBuf buffer = Unpooled.buffer();
    HEADER.writer().accept(buffer, new Header(method.id(), link.linkId(), link.term()));
    method.requestCodec().writer().accept(buffer, request);
    Duration timeout =
        TIMEOUT.plus(
            method.equals(DEMOTE)
                ? LinkJob.DRAIN_TIMEOUT
                : method.equals(HandoverProtocol.FIND_MATCHES)
                        || method.equals(HandoverProtocol.REOPEN_ORDER)
                    ? SCAN_TIMEOUT
                    : Duration.ofSeconds(buffer.readableBytes() / MIN_BYTES_PER_SECOND));
    return peer.sendMessage(ByteBufUtil.getBytes(buffer), timeout)
        .thenApply(
            response -> method.responseCodec().reader().apply(Unpooled.wrappedBuffer(response)));
  }
}
