package io.purgedb.coordinator.design;

import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The latest states of design documents whose indexes this node has published. Thread-safe. */
final class PublishedRevisions {
  /** A purge can restore the former {@code leaves}, but changes {@code covers}. */
  private record Entry(long databaseId, DocumentKey key, List<Revision> leaves, Covers covers) {
    Entry(long databaseId, Document document) {
      this(
          databaseId,
          document.key(),
          document.leaves().stream().map(Leaf::revision).toList(),
          document.covers());
    }
  }

  private static final int MAX_ENTRY_COUNT = 4096;

  private final SequencedSet<Entry> entries = new LinkedHashSet<>();

  synchronized boolean containsDocument(long databaseId, Document document) {
    return entries.contains(new Entry(databaseId, document));
  }

  synchronized void addDocument(long databaseId, Document document) {
    entries.addLast(new Entry(databaseId, document));
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeFirst();
    }
  }
}
