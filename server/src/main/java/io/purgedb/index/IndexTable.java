package io.purgedb.index;

import io.purgedb.index.feed.CopyFeeders;
import io.purgedb.index.feed.ManagedIndex;
import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.storage.ShardStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open indexes of one worker, by directory and by shard copy. */
final class IndexTable {
  private record CopyLookup(
      List<ShardStore> copies, long indexId, List<@Nullable FedCopy> results) {}

  final Map<Path, ManagedIndex> indexesByPath = new LinkedHashMap<>();
  final Map<ShardStore, List<FedCopy>> indexesByCopy = new LinkedHashMap<>();
  final Map<ShardStore, CopyFeeders> feedersByCopy = new LinkedHashMap<>();
  private @Nullable CopyLookup lastLookup;

  /** Must follow each change of {@link #indexesByCopy}. */
  void invalidateLookup() {
    lastLookup = null;
  }

  /** Consecutive searches name the same copies, so the last result is kept. */
  List<@Nullable FedCopy> findCopies(List<ShardStore> copies, long indexId) {
    CopyLookup lookup = lastLookup;
    if (lookup == null || lookup.indexId != indexId || !lookup.copies.equals(copies)) {
      @Nullable FedCopy[] found = new FedCopy[copies.size()];
      for (int position = 0; position < found.length; position++) {
        found[position] = findCopy(copies.get(position), indexId);
      }
      lookup = new CopyLookup(new ArrayList<>(copies), indexId, Arrays.asList(found));
      lastLookup = lookup;
    }
    return lookup.results;
  }

  @Nullable FedCopy findCopy(ShardStore copy, long indexId) {
    for (FedCopy fed : indexesByCopy.getOrDefault(copy, List.of())) {
      if (fed.index().indexId == indexId) {
        return fed;
      }
    }
    return null;
  }
}
