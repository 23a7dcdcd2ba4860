package io.purgedb.storage.state;

import static io.purgedb.model.Encoding.readBytes;
import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.readString;
import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeBytes;
import static io.purgedb.model.Encoding.writeList;
import static io.purgedb.model.Encoding.writeString;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.DocumentCodec;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.registry.RegistryFile;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Writes and replays the {@link RecordType#STATE} records. Their metadata is a kind byte, the
 * handle, and the fields below. Compaction does not move them; it calls {@link #appendAll}.
 *
 * <pre>
 * 1 store        continuity id, last handle, compaction target, damaged position
 * 2 shard        shard id, integrity id, base, update and purge sequence, floor, scrubbed sequence
 * 3 drop
 * 4 attribute    name, value
 * 5 checkpoint   consumer, sequence, expired flag, update time
 * 6 removal      consumer
 * 7 registry     cold sequence, ordinal count, and each file's id, entry count and last sequence
 * 8 cold keys    count
 * </pre>
 */
public final class StateRecords {
  private static final int STORE = 1;
  private static final int SHARD = 2;
  private static final int DROP = 3;
  private static final int ATTRIBUTE = 4;
  private static final int CHECKPOINT = 5;
  private static final int CHECKPOINT_REMOVAL = 6;
  private static final int REGISTRY = 7;
  private static final int COLD_KEY_COUNT = 8;

  private static final int SHARDS_PER_COMMIT = 512;

  private final Log log;
  private final StoreState state;
  private long fullCopyPosition = LogRecord.NO_POSITION;
  private long fullCopySizeBytes;

  public StateRecords(Log log, StoreState state) {
    this.log = log;
    this.state = state;
  }

  public static void replay(ByteBuf metadata, StoreState state) {
    int kind = metadata.readByte();
    int handle = readVarInt(metadata);
    switch (kind) {
      case STORE -> {
        state.continuityId = metadata.readLong();
        state.lastHandle = Math.max(state.lastHandle, readVarInt(metadata));
        state.compactionTarget = readVarLong(metadata);
        state.damagedPosition = readVarLong(metadata);
      }
      case SHARD -> {
        ShardState shard = state.getOrCreateShard(handle);
        shard.shard = DocumentCodec.readShard(metadata);
        shard.integrityId = metadata.readLong();
        shard.baseSequence = readVarLong(metadata);
        shard.updateSequence = readVarLong(metadata);
        shard.purgeSequence = readVarLong(metadata);
        shard.purgeFloor = readVarLong(metadata);
        shard.scrubbedSequence = readVarLong(metadata);
        shard.purges.removeThrough(shard.scrubbedSequence);
      }
      case DROP -> state.shards.remove(state.getOrCreateShard(handle).handle);
      case ATTRIBUTE ->
          (handle == StoreState.STORE_HANDLE
                  ? state.attributes
                  : state.getOrCreateShard(handle).attributes)
              .put(readString(metadata), readBytes(metadata));
      case CHECKPOINT -> {
        PurgeCheckpoint checkpoint =
            new PurgeCheckpoint(
                readString(metadata),
                readVarLong(metadata),
                metadata.readBoolean(),
                readVarLong(metadata));
        state.getOrCreateShard(handle).checkpoints.put(checkpoint.consumer(), checkpoint);
      }
      case CHECKPOINT_REMOVAL ->
          state.getOrCreateShard(handle).checkpoints.remove(readString(metadata));
      case REGISTRY -> {
        ShardState shard = state.getOrCreateShard(handle);
        shard.coldSequence = readVarLong(metadata);
        shard.keys.ensureOrdinalCount(readVarInt(metadata));
        shard.registryFiles =
            readList(
                metadata,
                buffer ->
                    new RegistryFile.Descriptor(
                        buffer.readLong(), readVarInt(buffer), readVarLong(buffer)));
      }
      case COLD_KEY_COUNT -> state.getOrCreateShard(handle).coldKeyCount = readVarLong(metadata);
      default -> throw new IllegalStateException("unknown kind " + kind + " of a state record");
    }
  }

  /** Returns the position of the last {@link #appendAll} since the store was opened, or 0. */
  public long getFullCopyPosition() {
    return fullCopyPosition;
  }

  public long getFullCopySizeBytes() {
    return fullCopySizeBytes;
  }

  /**
   * Appends the whole state, which makes all state records before the call obsolete. Each copy's
   * records have its current state, so they need not all be appended in one commit.
   */
  public CompletableFuture<Void> appendAll() {
    long startPosition = log.getEndPosition();
    appendStore();
    state.attributes.forEach(
        (name, value) -> appendAttribute(StoreState.STORE_HANDLE, name, value));
    return appendShards(StoreState.STORE_HANDLE, log.getEndPosition() - startPosition)
        .thenAccept(
            sizeBytes -> {
              fullCopyPosition = Math.max(fullCopyPosition, startPosition);
              fullCopySizeBytes = sizeBytes;
            });
  }

  /** Returns {@code appendedBytes} plus the size of the copies after {@code afterHandle}. */
  private CompletableFuture<Long> appendShards(int afterHandle, long appendedBytes) {
    long startPosition = log.getEndPosition();
    Iterator<ShardState> shards = state.shards.tailMap(afterHandle, false).values().iterator();
    for (int count = 1; shards.hasNext(); count++) {
      ShardState shard = shards.next();
      appendShard(shard);
      if (shard.coldSequence > 0) {
        appendRegistry(shard);
      }
      shard.attributes.forEach((name, value) -> appendAttribute(shard.handle, name, value));
      shard.checkpoints.values().forEach(checkpoint -> appendCheckpoint(shard.handle, checkpoint));

      if (count == SHARDS_PER_COMMIT) {
        long sizeBytes = appendedBytes + log.getEndPosition() - startPosition;
        return log.awaitSync(log.getEndPosition())
            .thenCompose(_ -> appendShards(shard.handle, sizeBytes));
      }
    }
    return CompletableFuture.completedFuture(appendedBytes + log.getEndPosition() - startPosition);
  }

  public void appendStore() {
    ByteBuf metadata = beginRecord(STORE, StoreState.STORE_HANDLE).writeLong(state.continuityId);
    writeVarLong(metadata, state.lastHandle);
    writeVarLong(metadata, state.compactionTarget);
    writeVarLong(metadata, state.damagedPosition);
    appendRecord(metadata);
  }

  public void appendShard(ShardState shard) {
    ByteBuf metadata = beginRecord(SHARD, shard.handle);
    DocumentCodec.writeShard(metadata, Objects.requireNonNull(shard.shard));
    metadata.writeLong(shard.integrityId);
    writeVarLong(metadata, shard.baseSequence);
    writeVarLong(metadata, shard.updateSequence);
    writeVarLong(metadata, shard.purgeSequence);
    writeVarLong(metadata, shard.purgeFloor);
    writeVarLong(metadata, shard.scrubbedSequence);
    appendRecord(metadata);
  }

  public void appendRegistry(ShardState shard) {
    ByteBuf metadata = beginRecord(REGISTRY, shard.handle);
    writeVarLong(metadata, shard.coldSequence);
    writeVarLong(metadata, shard.keys.getOrdinalCount());
    writeList(
        metadata,
        shard.registryFiles,
        (buffer, file) -> {
          writeVarLong(buffer.writeLong(file.id()), file.entryCount());
          writeVarLong(buffer, file.lastSequence());
        });
    appendRecord(metadata);
    appendColdKeyCount(shard);
  }

  public void appendColdKeyCount(ShardState shard) {
    ByteBuf metadata = beginRecord(COLD_KEY_COUNT, shard.handle);
    writeVarLong(metadata, shard.coldKeyCount);
    appendRecord(metadata);
  }

  public void appendDrop(int handle) {
    appendRecord(beginRecord(DROP, handle));
  }

  public void appendAttribute(int handle, String name, byte[] value) {
    ByteBuf metadata = beginRecord(ATTRIBUTE, handle);
    writeString(metadata, name);
    writeBytes(metadata, value);
    appendRecord(metadata);
  }

  public void appendCheckpoint(int handle, PurgeCheckpoint checkpoint) {
    ByteBuf metadata = beginRecord(CHECKPOINT, handle);
    writeString(metadata, checkpoint.consumer());
    writeVarLong(metadata, checkpoint.sequence());
    metadata.writeBoolean(checkpoint.isExpired());
    writeVarLong(metadata, checkpoint.updatedEpochMillis());
    appendRecord(metadata);
  }

  public void appendCheckpointRemoval(int handle, String consumer) {
    ByteBuf metadata = beginRecord(CHECKPOINT_REMOVAL, handle);
    writeString(metadata, consumer);
    appendRecord(metadata);
  }

  private ByteBuf beginRecord(int kind, int handle) {
    ByteBuf metadata = log.beginMetadata().writeByte(kind);
    writeVarLong(metadata, handle);
    return metadata;
  }

  private void appendRecord(ByteBuf metadata) {
    log.append(RecordType.STATE, LogRecord.NO_POSITION, metadata, Unpooled.EMPTY_BUFFER);
  }
}
