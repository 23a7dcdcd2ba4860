package io.purgedb.storage.state;

import io.purgedb.storage.table.LiveByteMap;
import java.util.TreeMap;

/** What the log says about a store. */
public final class StoreState {
  /** The handle by which attribute records name the store itself. */
  public static final int STORE_HANDLE = 0;

  public final TreeMap<Integer, ShardState> shards = new TreeMap<>();
  public final TreeMap<String, byte[]> attributes = new TreeMap<>();
  public final ShardActivity activity = new ShardActivity();
  public final LiveByteMap liveBytes;

  public long continuityId;
  public int lastHandle = STORE_HANDLE;

  /** Compaction runs until the log starts at or after this position. */
  public long compactionTarget;

  /** The log before this position holds damage, which may hide records from the eraser. */
  public long damagedPosition;

  public StoreState(LiveByteMap liveBytes) {
    this.liveBytes = liveBytes;
  }

  public ShardState getOrCreateShard(int handle) {
    lastHandle = Math.max(lastHandle, handle);
    return shards.computeIfAbsent(handle, _ -> new ShardState(handle, liveBytes));
  }
}
