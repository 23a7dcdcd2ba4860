package io.purgedb.coordinator.design;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Saves each query from parsing its design document. A direct-mapped, thread-safe cache. */
final class DefinitionCache {
  private record Entry(byte[] id, byte[] body, List<IndexDefinition> definitions) {}

  private static final int ENTRY_COUNT = 64;
  private static final int MAX_BODY_BYTES = 256 << 10;

  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(ENTRY_COUNT);

  /** See {@link DesignDocuments#getDefinitions}. */
  List<IndexDefinition> getDefinitions(Document document) {
    Leaf winner = document.getWinner();
    if (winner == null || winner.isDeleted() || winner.content().body().length > MAX_BODY_BYTES) {
      return DesignDocuments.getDefinitions(document);
    }
    byte[] body = winner.content().body();
    int index = Math.floorMod(document.key().low(), ENTRY_COUNT);
    Entry entry = entries.get(index);
    if (entry == null
        || !Arrays.equals(entry.id, document.id())
        || !Arrays.equals(entry.body, body)) {
      entry = new Entry(document.id(), body, List.copyOf(DesignDocuments.getDefinitions(document)));
      entries.set(index, entry);
    }
    return entry.definitions;
  }
}
