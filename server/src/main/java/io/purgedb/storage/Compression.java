package io.purgedb.storage;

/**
 * When a store compresses the record of a document. It reads both forms with every value. See
 * journal/compression.md.
 */
public enum Compression {
  /** Needs the least CPU and about 1.6 times the log space. Use it if the data fits in memory. */
  NONE,
  /** When it is the first of its key, and when compaction moves it. Updates cost no compression. */
  COMPACTION,
  /**
   * Always. Writes the fewest bytes, but frequently used documents cost CPU at each access. Use it
   * if the bandwidth or endurance of the disk is the limit.
   */
  COMMIT
}
