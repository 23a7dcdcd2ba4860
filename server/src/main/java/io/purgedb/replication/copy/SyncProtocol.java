package io.purgedb.replication.copy;

import static io.purgedb.model.DocumentCodec.readShard;
import static io.purgedb.model.DocumentCodec.writeShard;
import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeList;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The messages of anti-entropy, which a {@code SyncTarget} sends to a {@code SyncSource}. */
public final class SyncProtocol {
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A page of documents, covers or purge records exceeds this size by one item at most. */
  public static final int MAX_PAGE_BYTES = 1 << 20;

  /** The words of one change in {@link Page#changes}: the two of the key, then the digest. */
  public static final int WORDS_PER_CHANGE = 3;

  /**
   * One target's position in one source's logs.
   *
   * @param generation that of the target's placement; a source with another one is unavailable
   * @param sourceIncarnation the latest that the target knows, to which the cursors belong
   * @param durableUpdateCursor the value of {@code updateCursor} that the target has synced
   * @param checkpoint the purge sequence through which the target has durably applied the log
   * @param registryCursor see {@link PeerLink#registryCursor}
   * @param isRecovering whether the target's cursors may have passed leaves that violate a rule
   */
  public record Position(
      ShardId shard,
      int copyIndex,
      int generation,
      Incarnation incarnation,
      int sourceIncarnation,
      long updateCursor,
      long durableUpdateCursor,
      long purgeCursor,
      long checkpoint,
      long registryCursor,
      boolean isRecovering) {}

  /**
   * Asks for at most {@code maxPurgeCount} purges and {@code maxChangeCount} changes after each
   * position.
   *
   * @param changeVersion that of the previous {@link PullResponse}, or 0; catch-up ignores it
   */
  public record PullRequest(
      List<Position> positions,
      int maxPurgeCount,
      int maxChangeCount,
      boolean isCatchUp,
      long changeVersion) {}

  /**
   * One result for each position, and the state of the source's worker before it read them.
   *
   * @param changedShards those that changed since the request's version, or null if any may have
   * @param syncDelayNanos how long a change has recently waited for the source's disk
   */
  public record PullResponse(
      List<PullResult> results,
      long changeVersion,
      @Nullable List<ShardId> changedShards,
      long syncDelayNanos) {}

  /** The answer for one {@link Position}. Everything in it is synced on the source. */
  public sealed interface PullResult {}

  /** The source has no copy that can take part. */
  public record Unavailable() implements PullResult {}

  /** The target's checkpoint is expired, or its cursor is below the retained log. */
  public record ReseedRequired(Incarnation incarnation) implements PullResult {}

  /**
   * Purge records or registry entries, then changes if no purge record is left out.
   *
   * @param isFullySynced whether the source had no unsynced change, which a page leaves out
   * @param cursor the next update cursor, or the next registry cursor in a reseed
   * @param purgeCursor the next purge cursor; in a reseed, the position of the target's checkpoint
   * @param pendingCount an upper bound of what was left out; 0 exactly if the page reaches the end
   *     of a snapshot
   */
  public record Page(
      Incarnation incarnation,
      boolean isServing,
      boolean isCatchingUp,
      boolean isRecovering,
      boolean hasRules,
      boolean hasLostState,
      boolean isFullySynced,
      List<PurgeRecord> purges,
      long[] changes,
      long cursor,
      long purgeCursor,
      long pendingCount)
      implements PullResult {}

  /**
   * Asks for documents. Each is named by the target's registry entry, which the source applies
   * first, so that it never sends a body that the target has purged. It also tests its leaves
   * against its rules, so that the target's cursor passes no leaf that only the target has dropped.
   *
   * @param ruleIdDigest that of the target's rules; a source with another one returns no document
   */
  public record FetchRequest(ShardId shard, long ruleIdDigest, List<Document> registryEntries) {}

  public record IncarnationRequest(ShardId shard, int copyIndex, int generation) {}

  /**
   * A peer's answer to a recovering copy.
   *
   * @param observed what the peer has seen of that copy
   * @param isActive whether the peer has an incarnation; until then it may not know of its own loss
   * @param metadataVersion the version that the peer has applied
   */
  public record IncarnationResponse(
      CopyProgress observed, boolean isActive, boolean hasLostState, long metadataVersion) {}

  public static final Unavailable UNAVAILABLE = new Unavailable();

  private static final int UNAVAILABLE_TAG = 0;
  private static final int RESEED_TAG = 1;
  private static final int PAGE_TAG = 2;

  public static final Method<PullRequest, PullResponse> PULL =
      new Method<PullRequest, PullResponse>(
              MethodId.PULL_CHANGES,
              new Codec<>(
                  (buffer, request) -> {
                    writeList(buffer, request.positions(), SyncProtocol::writePosition);
                    writeVarLong(buffer, request.maxPurgeCount());
                    writeVarLong(buffer, request.maxChangeCount());
                    buffer.writeBoolean(request.isCatchUp()).writeLong(request.changeVersion());
                  },
                  buffer ->
                      new PullRequest(
                          readList(buffer, SyncProtocol::readPosition),
                          readVarInt(buffer),
                          readVarInt(buffer),
                          buffer.readBoolean(),
                          buffer.readLong())),
              new Codec<>(SyncProtocol::writeResponse, SyncProtocol::readResponse))
          .withRouting(SyncProtocol::routePull);

  /** Returns the documents of a prefix of the request, which is empty only if the rules differ. */
  public static final Method<FetchRequest, List<Document>> FETCH =
      new Method<FetchRequest, List<Document>>(
              MethodId.FETCH_SYNC_DOCUMENTS,
              new Codec<>(
                  (buffer, request) -> {
                    writeShard(buffer, request.shard());
                    writeDocuments(
                        buffer.writeLong(request.ruleIdDigest()), request.registryEntries());
                  },
                  buffer ->
                      new FetchRequest(
                          readShard(buffer), buffer.readLong(), readDocuments(buffer))),
              new Codec<>(SyncProtocol::writeDocuments, SyncProtocol::readDocuments))
          .withRouting(WorkerRouting.toOwner(FetchRequest::shard));

  private static final Codec<IncarnationRequest> INCARNATION_REQUEST =
      new Codec<>(
          (buffer, request) -> {
            writeShard(buffer, request.shard());
            writeVarLong(buffer.writeByte(request.copyIndex()), request.generation());
          },
          buffer ->
              new IncarnationRequest(readShard(buffer), buffer.readByte(), readVarInt(buffer)));

  /** Returns whether the source of a move proves that no disk of the target has voted. */
  public static final Method<IncarnationRequest, Boolean> CHECK_UNSTARTED_HANDOVER =
      new Method<>(MethodId.CHECK_UNSTARTED_HANDOVER, INCARNATION_REQUEST, Codec.BOOLEAN)
          .withRouting(WorkerRouting.toOwner(IncarnationRequest::shard));

  /**
   * Returns whether the callee has completed and synced a new round with the serving peer at the
   * request's {@code copyIndex}.
   */
  public static final Method<IncarnationRequest, Boolean> PULL_FROM_PEER =
      new Method<>(MethodId.PULL_FROM_PEER, INCARNATION_REQUEST, Codec.BOOLEAN)
          .withRouting(WorkerRouting.toOwner(IncarnationRequest::shard));

  /** Returns the latest incarnation that the peer knows of the asking copy. */
  public static final Method<IncarnationRequest, IncarnationResponse> GET_INCARNATION =
      new Method<IncarnationRequest, IncarnationResponse>(
              MethodId.GET_INCARNATION,
              INCARNATION_REQUEST,
              new Codec<>(
                  (buffer, response) -> {
                    CopyProgress.write(buffer, response.observed());
                    buffer.writeBoolean(response.isActive()).writeBoolean(response.hasLostState());
                    buffer.writeLong(response.metadataVersion());
                  },
                  buffer ->
                      new IncarnationResponse(
                          CopyProgress.read(buffer),
                          buffer.readBoolean(),
                          buffer.readBoolean(),
                          buffer.readLong())))
          .withRouting(WorkerRouting.toOwner(IncarnationRequest::shard));

  private SyncProtocol() {}

  private static void writePosition(ByteBuf buffer, Position position) {
    writeShard(buffer, position.shard());
    writeVarLong(buffer.writeByte(position.copyIndex()), position.generation());
    Incarnation.write(buffer, position.incarnation());
    writeVarLong(buffer, position.sourceIncarnation());
    buffer.writeLong(position.updateCursor()).writeLong(position.durableUpdateCursor());
    buffer.writeLong(position.purgeCursor());
    buffer.writeLong(position.checkpoint()).writeLong(position.registryCursor());
    buffer.writeBoolean(position.isRecovering());
  }

  private static Position readPosition(ByteBuf buffer) {
    return new Position(
        readShard(buffer),
        buffer.readByte(),
        readVarInt(buffer),
        Incarnation.read(buffer),
        readVarInt(buffer),
        buffer.readLong(),
        buffer.readLong(),
        buffer.readLong(),
        buffer.readLong(),
        buffer.readLong(),
        buffer.readBoolean());
  }

  private static void writeResponse(ByteBuf buffer, PullResponse response) {
    writeList(buffer, response.results(), SyncProtocol::writeResult);
    List<ShardId> changedShards = response.changedShards();
    buffer.writeLong(response.changeVersion()).writeBoolean(changedShards != null);
    if (changedShards != null) {
      writeList(buffer, changedShards, DocumentCodec::writeShard);
    }
    writeVarLong(buffer, response.syncDelayNanos());
  }

  private static PullResponse readResponse(ByteBuf buffer) {
    return new PullResponse(
        readList(buffer, SyncProtocol::readResult),
        buffer.readLong(),
        buffer.readBoolean() ? readList(buffer, DocumentCodec::readShard) : null,
        readVarLong(buffer));
  }

  private static void writeResult(ByteBuf buffer, PullResult result) {
    switch (result) {
      case Unavailable _ -> buffer.writeByte(UNAVAILABLE_TAG);
      case ReseedRequired(Incarnation incarnation) ->
          Incarnation.write(buffer.writeByte(RESEED_TAG), incarnation);
      case Page page -> {
        Incarnation.write(buffer.writeByte(PAGE_TAG), page.incarnation());
        writeList(
            buffer
                .writeBoolean(page.isServing())
                .writeBoolean(page.isCatchingUp())
                .writeBoolean(page.isRecovering())
                .writeBoolean(page.hasRules())
                .writeBoolean(page.hasLostState())
                .writeBoolean(page.isFullySynced()),
            page.purges(),
            SyncProtocol::writePurge);
        Encoding.writeLongs(buffer, page.changes());
        buffer.writeLong(page.cursor()).writeLong(page.purgeCursor());
        writeVarLong(buffer, page.pendingCount());
      }
    }
  }

  private static PullResult readResult(ByteBuf buffer) {
    int tag = buffer.readByte();
    return switch (tag) {
      case UNAVAILABLE_TAG -> UNAVAILABLE;
      case RESEED_TAG -> new ReseedRequired(Incarnation.read(buffer));
      case PAGE_TAG ->
          new Page(
              Incarnation.read(buffer),
              buffer.readBoolean(),
              buffer.readBoolean(),
              buffer.readBoolean(),
              buffer.readBoolean(),
              buffer.readBoolean(),
              buffer.readBoolean(),
              readList(buffer, SyncProtocol::readPurge),
              Encoding.readLongs(buffer),
              buffer.readLong(),
              buffer.readLong(),
              readVarLong(buffer));
      default -> throw new IllegalArgumentException("unknown pull result tag " + tag);
    };
  }

  private static void writePurge(ByteBuf buffer, PurgeRecord record) {
    writeVarLong(buffer, record.sequence());
    Encoding.writeBytes(buffer, record.id());
    DocumentCodec.writeKeyedDocument(buffer, record.state());
  }

  private static PurgeRecord readPurge(ByteBuf buffer) {
    return new PurgeRecord(
        readVarLong(buffer), Encoding.readBytes(buffer), DocumentCodec.readKeyedDocument(buffer));
  }

  private static void writeDocuments(ByteBuf buffer, List<Document> documents) {
    writeList(buffer, documents, DocumentCodec::writeKeyedDocument);
  }

  private static List<Document> readDocuments(ByteBuf buffer) {
    return readList(buffer, DocumentCodec::readKeyedDocument);
  }

  /**
   * A change version belongs to one worker, so the response says that any shard may have changed.
   */
  private static CompletableFuture<PullResponse> routePull(
      PullRequest request, WorkerRouting.Workers<PullRequest, PullResponse> workers) {
    return workers
        .callOwners(
            request.positions(),
            Position::shard,
            positions ->
                new PullRequest(
                    positions,
                    request.maxPurgeCount(),
                    request.maxChangeCount(),
                    request.isCatchUp(),
                    0))
        .thenApply(
            responses ->
                new PullResponse(
                    workers.orderResults(
                        request.positions(), Position::shard, responses, PullResponse::results),
                    0,
                    null,
                    responses.values().stream()
                        .mapToLong(PullResponse::syncDelayNanos)
                        .max()
                        .orElse(0)));
  }
}
