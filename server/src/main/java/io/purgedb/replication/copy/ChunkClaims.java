package io.purgedb.replication.copy;

import io.purgedb.model.Chunks;
import io.purgedb.model.DocumentKey;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The writes that have stored each new chunk of one copy. Memory only: a chunk without an entry may
 * have any user, and so stays until it expires.
 */
public final class ChunkClaims {
  /** A fetch needs no claim, because its caller repeats it if the chunk is gone. */
  static final long NO_CLAIM_ID = -1;

  private static final int MAX_RELEASED_COUNT = 256;

  private final Map<DocumentKey, LongSet> claimIdsByChunk = new HashMap<>();

  /** The latest released claims, whose last chunks may still be in flight. */
  private final LongLinkedOpenHashSet releasedIds = new LongLinkedOpenHashSet(0);

  void addClaim(DocumentKey owner, long chunkId, long claimId, boolean isNewChunk) {
    DocumentKey key = Chunks.getKey(owner, chunkId);
    if (isNewChunk) {
      claimIdsByChunk.putIfAbsent(key, new LongArraySet(1));
    }
    LongSet claimIds = claimIdsByChunk.get(key);
    if (claimIds != null && claimId != NO_CLAIM_ID) {
      claimIds.add(claimId);
    }
  }

  public void releaseClaim(DocumentKey owner, LongSet chunkIds, long claimId) {
    releasedIds.add(claimId);
    if (releasedIds.size() > MAX_RELEASED_COUNT) {
      releasedIds.removeFirstLong();
    }
    for (long chunkId : chunkIds) {
      LongSet claimIds = claimIdsByChunk.get(Chunks.getKey(owner, chunkId));
      if (claimIds != null) {
        claimIds.remove(claimId);
      }
    }
  }

  boolean isReleased(long claimId) {
    return releasedIds.contains(claimId);
  }

  /** Returns whether every write that stored the chunk is known to have failed. */
  public boolean isUnclaimed(DocumentKey owner, long chunkId) {
    LongSet claimIds = claimIdsByChunk.get(Chunks.getKey(owner, chunkId));
    return claimIds != null && claimIds.isEmpty();
  }

  /** Forgets a chunk that is erased, or that a leaf uses. */
  void removeChunk(DocumentKey owner, long chunkId) {
    claimIdsByChunk.remove(Chunks.getKey(owner, chunkId));
  }
}
