package io.purgedb.storage.segment;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.storage.registry.RegistryFile.Descriptor;
import io.purgedb.storage.registry.RegistryFormat;
import io.purgedb.storage.registry.RegistryLabel;
import io.purgedb.storage.state.ShardState;
import io.purgedb.storage.state.StoreState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Lists the registry files whose state record a damaged log has lost. Every complete file holds
 * synced states of its copy, so it is valid whether or not it was ever listed. The sequence ranges
 * of two files of a copy are disjoint, or one contains the other. Blocking.
 */
final class RegistrySalvage {
  private RegistrySalvage() {}

  /** Updates the file list and the cold sequence of each copy in {@code state}. */
  static void listCompleteFiles(FileSystem fileSystem, Path directory, StoreState state)
      throws IOException {
    List<RegistryLabel> labels = new ArrayList<>();
    for (Path path : fileSystem.list(directory)) {
      if (RegistryFormat.isRegistryFile(path)) {
        try (FileHandle file = fileSystem.open(path)) {
          file.syncAndDropCache();
          RegistryLabel label = RegistryLabel.read(file);
          if (label != null && label.descriptor().entryCount() > 0) {
            labels.add(label);
          }
        }
      }
    }
    // The output of a merge follows its inputs, and so replaces them.
    labels.sort(
        Comparator.comparing(
            RegistryLabel::descriptor,
            Comparator.comparingLong(Descriptor::lastSequence)
                .thenComparingInt(Descriptor::entryCount)));
    for (RegistryLabel label : labels) {
      ShardState shard = state.shards.get(label.shardHandle());
      if (shard != null) {
        listFile(shard, label);
      }
    }
  }

  /** Replaces the files whose last sequence is in the range of {@code label}. */
  private static void listFile(ShardState shard, RegistryLabel label) {
    long lastSequence = label.descriptor().lastSequence();
    List<Descriptor> files = new ArrayList<>(shard.registryFiles);
    files.removeIf(
        file ->
            file.lastSequence() >= label.firstSequence() && file.lastSequence() <= lastSequence);
    files.add(label.descriptor());
    files.sort(Comparator.comparingLong(Descriptor::lastSequence));
    shard.registryFiles = List.copyOf(files);
    shard.coldSequence = Math.max(shard.coldSequence, lastSequence);
  }
}
