package io.purgedb.cli;

import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.Repository;
import io.purgedb.repository.ShardReader;
import io.purgedb.transfer.FrameSink;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Reads a repository as the frames of a backup, for a restore and for its verification.
 * Thread-safe.
 */
final class RepositoryFrames {
  private final Repository repository;
  private final Set<RuleId> orderIds = new HashSet<>();

  /** {@code repository} must have a backup. */
  RepositoryFrames(Repository repository) throws IOException, InterruptedException {
    this.repository = repository;
    readPreamble(
        frame ->
            frame.listStates().stream()
                .filter(RegistryRecords::isReceipt)
                .forEach(
                    receipt -> orderIds.add(RuleId.parseId(RegistryRecords.getOrderId(receipt)))));
  }

  /** Returns the orders that have a receipt. */
  Set<RuleId> getOrderIds() {
    return orderIds;
  }

  /** Reads the erasure records, rules and covers of the latest backup. */
  void readRegistry(FrameSink sink) throws IOException, InterruptedException {
    readPreamble(sink);
    FrameSink synchronizedSink =
        frame -> {
          synchronized (this) {
            sink.acceptFrame(frame);
          }
        };
    CommandTaskRunner.mapTables(
        repository.getManifest().shards().size(),
        shardIndex ->
            () -> {
              openShard(shardIndex, _ -> true, synchronizedSink).readRegistry();
              return true;
            });
  }

  ShardReader openShard(int shardIndex, Predicate<byte[]> isSelectedId, FrameSink sink) {
    Manifest.StoredObject table = repository.getManifest().shards().get(shardIndex).table();
    return new ShardReader(repository.getObjects(), table, orderIds, isSelectedId, sink);
  }

  private void readPreamble(FrameSink sink) throws IOException, InterruptedException {
    Manifest.StoredObject preamble = Objects.requireNonNull(repository.getManifest().preamble());
    try (BackupFile.Reader reader =
        new BackupFile.Reader(
            Path.of(preamble.name()),
            new ByteArrayInputStream(repository.getObjects().readObject(preamble)))) {
      reader.readHeader();
      reader.readFrames(sink);
    }
  }
}
