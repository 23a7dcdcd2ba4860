package io.purgedb.storage.segment;

import java.util.TreeMap;

/** What the log says about a store. */
final class StoreState {
  /** The handle by which attribute records name the store itself. */
  static final int STORE_HANDLE = 0;

  final TreeMap<Integer, ShardState> shards = new TreeMap<>();
  final TreeMap<String, byte[]> attributes = new TreeMap<>();
  long continuityId;
  int lastHandle = STORE_HANDLE;

  /** Compaction runs until the log starts at or after this position. */
  long compactionTarget;

  /** The log before this position holds damage, which may hide records from the eraser. */
  long damagedPosition;

  ShardState getOrCreateShard(int handle) {
    lastHandle = Math.max(lastHandle, handle);
    return shards.computeIfAbsent(handle, ShardState::new);
  }
}
