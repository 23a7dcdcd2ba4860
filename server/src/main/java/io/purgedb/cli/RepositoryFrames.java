package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.encodeBody;

import io.purgedb.cli.BackupFile.Frame;
import io.purgedb.cli.BackupFile.FrameType;
import io.purgedb.cli.FrameSource.FrameConsumer;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.Repository;
import io.purgedb.repository.ShardReader;
import io.purgedb.shard.StateScan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a repository as the frames of a backup file, for a restore and for its verification.
 * Thread-safe.
 */
final class RepositoryFrames {
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_BATCH_COUNT = 256;

  /** The cluster discards a restore whose client sends no request for 5 minutes. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Repository repository;
  private final Set<RuleId> orderIds = new HashSet<>();

  /** {@code repository} must have a backup. */
  RepositoryFrames(Repository repository) throws IOException, InterruptedException {
    this.repository = repository;
    readPreamble(
        frame ->
            frame.decodeStates().stream()
                .filter(RegistryRecords::isReceipt)
                .forEach(
                    receipt -> orderIds.add(RuleId.parseId(RegistryRecords.getOrderId(receipt)))));
  }

  /** Reads the erasure records, rules and covers of the latest backup. */
  void readRegistry(FrameConsumer consumer) throws IOException, InterruptedException {
    readPreamble(consumer);
    FrameBuilder frames = new FrameBuilder(consumer, _ -> true);
    for (int shardIndex = 0; shardIndex < repository.getManifest().shards().size(); shardIndex++) {
      for (Document entry : repository.readTable(shardIndex).registry()) {
        frames.endState(entry, false);
      }
      frames.flushStates();
    }
  }

  /** Reads the documents of one table: those of one backup, or of all if the number is null. */
  void readDocuments(
      int shardIndex,
      @Nullable Integer backupNumber,
      Predicate<byte[]> isSelectedId,
      FrameConsumer consumer)
      throws IOException, InterruptedException {
    FrameBuilder frames = new FrameBuilder(consumer, isSelectedId);
    ShardReader.readStates(repository, shardIndex, backupNumber, frames);
    frames.flushStates();
  }

  /**
   * Reads the documents of one table that the latest backup has changed since the backup {@code
   * earlierNumber}, without their chunks.
   */
  void readLaterDocuments(
      int shardIndex, int earlierNumber, Predicate<byte[]> isSelectedId, FrameConsumer consumer)
      throws IOException, InterruptedException {
    FrameBuilder frames = new FrameBuilder(consumer, isSelectedId);
    ShardReader.readLaterStates(
        repository,
        shardIndex,
        earlierNumber,
        (state, _) -> {
          if (frames.beginState(state, false)) {
            frames.endState(state, false);
          }
          return false;
        });
    frames.flushStates();
  }

  private void readPreamble(FrameConsumer consumer) throws IOException, InterruptedException {
    Manifest.StoredObject preamble = Objects.requireNonNull(repository.getManifest().preamble());
    try (BackupFile.Reader reader =
        new BackupFile.Reader(
            Path.of(preamble.name()), new ByteArrayInputStream(repository.readObject(preamble)))) {
      reader.readHeader();
      reader.readFrames(consumer);
    }
  }

  private Document filterState(Document state) {
    return BackupPreamble.retainOrderIds(state, orderIds);
  }

  /** Converts states to the frames of a backup file. */
  private final class FrameBuilder implements ShardReader.Visitor {
    private final FrameConsumer consumer;
    private final Predicate<byte[]> isSelectedId;
    private final List<Document> states = new ArrayList<>();
    private long sizeBytes;
    private long lastFlushNanos = System.nanoTime();

    FrameBuilder(FrameConsumer consumer, Predicate<byte[]> isSelectedId) {
      this.consumer = consumer;
      this.isSelectedId = isSelectedId;
    }

    @Override
    public boolean beginState(Document state, boolean hasChunks)
        throws IOException, InterruptedException {
      boolean isSelected = isSelectedId.test(state.id());
      if (System.nanoTime() - lastFlushNanos > MAX_IDLE_NANOS) {
        flushStates();
      }
      if (isSelected && hasChunks) {
        consumer.acceptFrame(
            new Frame(
                FrameType.OWNER_START, encodeBody(BackupProtocol.DOCUMENT, filterState(state))));
      }
      return isSelected;
    }

    @Override
    public void visitChunk(Document owner, byte[] bytes) throws IOException, InterruptedException {
      consumer.acceptFrame(
          new Frame(
              FrameType.CHUNK,
              encodeBody(BackupProtocol.CHUNK, new BackupProtocol.Chunk(owner.key(), bytes))));
    }

    @Override
    public void endState(Document state, boolean hasChunks)
        throws IOException, InterruptedException {
      if (hasChunks) {
        consumer.acceptFrame(
            new Frame(
                FrameType.OWNER_END, encodeBody(BackupProtocol.DOCUMENT, filterState(state))));
        return;
      }
      states.add(filterState(state));
      sizeBytes += DocumentSizes.estimateEncodedBytes(state);
      if (sizeBytes >= MAX_BATCH_BYTES || states.size() >= MAX_BATCH_COUNT) {
        flushStates();
      }
    }

    void flushStates() throws IOException, InterruptedException {
      consumer.acceptFrame(new Frame(FrameType.STATES, encodeBody(StateScan.DOCUMENTS, states)));
      states.clear();
      sizeBytes = 0;
      lastFlushNanos = System.nanoTime();
    }
  }
}
