package io.purgedb.replication.chunk;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The chunks that one write has sent to the copies. Equal uploads share their chunks, so a copy
 * erases one only after every write that stored it has released its claim. Use it on the loop of
 * the worker that owns the shard.
 */
public final class ChunkClaim {
  final LongSet chunkIds = new LongLinkedOpenHashSet();

  /** Random, and 0 before the first chunk. */
  long id;
}
