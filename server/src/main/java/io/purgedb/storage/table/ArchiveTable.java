package io.purgedb.storage.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The archive records, or the page records, of each ordinal. Few documents have any. */
public final class ArchiveTable {
  /** An element of the immutable list of one document's archive records. */
  public record Entry(long archiveId, long position, int sizeBytes, @Nullable Entry next) {}

  private final OrdinalMap<Entry> firstEntries = new OrdinalMap<>();
  private final LiveByteMap liveBytes;
  private long recordCount;
  private long sizeBytes;
  private int maxRecordBytes;

  public ArchiveTable(LiveByteMap liveBytes) {
    this.liveBytes = liveBytes;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of the largest record that the table has held. */
  public int getMaxRecordBytes() {
    return maxRecordBytes;
  }

  public List<Entry> getEntries(int ordinal) {
    Entry first = findFirst(ordinal);
    if (first == null) {
      return List.of();
    }
    List<Entry> entries = new ArrayList<>();
    for (Entry entry = first; entry != null; entry = entry.next) {
      entries.add(entry);
    }
    return entries;
  }

  public @Nullable Entry findEntry(int ordinal, long archiveId) {
    Entry entry = findFirst(ordinal);
    while (entry != null && entry.archiveId != archiveId) {
      entry = entry.next;
    }
    return entry;
  }

  /** Adds an archive, or points it at a new record. */
  public void setEntry(int ordinal, long archiveId, long position, int recordSizeBytes) {
    removeEntries(ordinal, id -> id == archiveId);
    firstEntries.setValue(
        ordinal, new Entry(archiveId, position, recordSizeBytes, findFirst(ordinal)));
    recordCount++;
    liveBytes.addRecord(position, recordSizeBytes);
    sizeBytes += recordSizeBytes;
    maxRecordBytes = Math.max(maxRecordBytes, recordSizeBytes);
  }

  /** Removes the archives whose id is not in the sorted {@code archiveIds}. */
  public void retainEntries(int ordinal, long[] archiveIds) {
    removeEntries(ordinal, id -> Arrays.binarySearch(archiveIds, id) < 0);
  }

  private void removeEntries(int ordinal, LongPredicate isRemoved) {
    Entry removed = findFirst(ordinal);
    while (removed != null && !isRemoved.test(removed.archiveId)) {
      removed = removed.next;
    }
    if (removed == null) {
      return;
    }
    Entry first = null;
    for (Entry entry : getEntries(ordinal)) {
      if (isRemoved.test(entry.archiveId)) {
        recordCount--;
        liveBytes.removeRecord(entry.position, entry.sizeBytes);
        sizeBytes -= entry.sizeBytes;
      } else {
        first = new Entry(entry.archiveId, entry.position, entry.sizeBytes, first);
      }
    }
    firstEntries.setValue(ordinal, first);
  }

  public @Nullable Entry findFirst(int ordinal) {
    return firstEntries.findValue(ordinal);
  }
}
