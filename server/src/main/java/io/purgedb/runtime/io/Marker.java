package io.purgedb.runtime.io;

/**
 * A few 64-bit fields in memory-backed storage outside the data directory. They survive the death
 * of the process, but neither a reboot nor a move to another machine, and a restore of the data
 * directory does not roll them back. Access never blocks, and each field is written atomically.
 */
public interface Marker {
  int FIELD_COUNT = 8;

  long get(int fieldIndex);

  void set(int fieldIndex, long value);
}
