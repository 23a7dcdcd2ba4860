package io.purgedb.repository;

import io.purgedb.model.Document;
import io.purgedb.repository.KeyTable.Extent;
import io.purgedb.repository.KeyTable.Version;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decrypts the versions of one shard. */
public final class ShardReader {
  /** Receives each state between {@link #beginState} and {@link #endState}, with its chunks. */
  public interface Visitor {
    /** Returns false to skip the state. */
    boolean beginState(Document state, boolean hasChunks) throws IOException, InterruptedException;

    default void visitChunk(Document owner, byte[] bytes)
        throws IOException, InterruptedException {}

    default void endState(Document state, boolean hasChunks)
        throws IOException, InterruptedException {}
  }

  private ShardReader() {}

  /** Visits the states of one backup, or of all if {@code backupNumber} is null. */
  public static void readStates(
      Repository repository, int shardIndex, @Nullable Integer backupNumber, Visitor visitor)
      throws IOException, InterruptedException {
    readVersions(
        repository,
        shardIndex,
        version -> backupNumber == null || version.isInBackup(backupNumber),
        visitor);
  }

  /** Visits the states of the latest backup that the backup {@code earlierNumber} lacks. */
  public static void readLaterStates(
      Repository repository, int shardIndex, int earlierNumber, Visitor visitor)
      throws IOException, InterruptedException {
    int latestNumber = repository.getManifest().backups().getLast().number();
    readVersions(
        repository,
        shardIndex,
        version -> version.isInBackup(latestNumber) && !version.isInBackup(earlierNumber),
        visitor);
  }

  private static void readVersions(
      Repository repository, int shardIndex, Predicate<Version> isSelected, Visitor visitor)
      throws IOException, InterruptedException {
    try (Packs packs = new Packs(repository.store)) {
      for (Version version : repository.readTable(shardIndex).versions()) {
        if (!isSelected.test(version)) {
          continue;
        }
        Document state = packs.readState(version);
        List<Extent> chunks = version.extents().subList(1, version.extents().size());
        if (visitor.beginState(state, !chunks.isEmpty())) {
          for (Extent chunk : chunks) {
            visitor.visitChunk(state, packs.readBlock(version.key(), chunk));
          }
          visitor.endState(state, !chunks.isEmpty());
        }
      }
    }
  }
}
