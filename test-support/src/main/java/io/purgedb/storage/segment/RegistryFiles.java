package io.purgedb.storage.segment;

import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.registry.RegistryFile;
import io.purgedb.storage.state.ShardState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Inspects the registry files of a copy without changing it. */
public final class RegistryFiles {
  /** {@code keyCount} counts the cold keys, and {@code entryCount} superseded entries too. */
  public record Counts(int fileCount, int entryCount, int largestEntryCount, long keyCount) {}

  private RegistryFiles() {}

  public static Counts getCounts(ShardStore copy) {
    ShardState state = ((SegmentShard) copy).state;
    int entryCount = 0;
    int largestEntryCount = 0;
    for (RegistryFile.Descriptor file : state.registryFiles) {
      entryCount += file.entryCount();
      largestEntryCount = Math.max(largestEntryCount, file.entryCount());
    }
    return new Counts(
        state.registryFiles.size(), entryCount, largestEntryCount, state.coldKeyCount);
  }

  /** Returns all entries in sequence order, without an event loop. */
  public static List<ColdEntry> readEntries(ShardStore copy) throws IOException {
    List<ColdEntry> entries = new ArrayList<>();
    for (RegistryFile file : ((SegmentShard) copy).registry.getFiles()) {
      file.readEntries(0, Integer.MAX_VALUE, Integer.MAX_VALUE, entries);
    }
    return entries;
  }
}
