package io.purgedb.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.index.analysis.IdAnalyzer;
import io.purgedb.shard.DocumentLoader.Target;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The documents that a set of ordinals named at one time. A purged key's ordinal can pass to
 * another key, which a long scan may have read under its former ordinal. Use it on the copy's event
 * loop.
 */
final class OrdinalSnapshot {
  /** Bounds the duration of one event loop task. */
  private static final int SLICE_SIZE = 1 << 16;

  private final ShardStore copy;
  private final IntIterator remainingOrdinals;
  private final int[] keyHashes;
  private int takenCount;

  private OrdinalSnapshot(ShardStore copy, RoaringBitmap ordinals) {
    this.copy = copy;
    remainingOrdinals = ordinals.getIntIterator();
    keyHashes = new int[ordinals.getCardinality()];
  }

  static CompletableFuture<OrdinalSnapshot> recordKeys(
      ShardStore copy, RoaringBitmap ordinals, Executor loop) {
    return new OrdinalSnapshot(copy, ordinals).recordSlice(ordinals.getIntIterator(), 0, loop);
  }

  boolean isExhausted() {
    return !remainingOrdinals.hasNext();
  }

  /**
   * Removes the next ordinals, and returns up to {@code maxCount} that are still the same live key.
   */
  List<Target> takeTargets(int maxCount) {
    List<Target> targets = new ArrayList<>();
    while (targets.size() < maxCount && remainingOrdinals.hasNext()) {
      int ordinal = remainingOrdinals.next();
      int recordedHash = keyHashes[takenCount++];
      if (recordedHash != 0 && recordedHash == computeKeyHash(ordinal)) {
        targets.add(new Target(copy, copy.getKey(ordinal)));
      }
    }
    return targets;
  }

  private CompletableFuture<OrdinalSnapshot> recordSlice(
      IntIterator ordinals, int startIndex, Executor loop) {
    int endIndex = Math.min(keyHashes.length, startIndex + SLICE_SIZE);
    for (int index = startIndex; index < endIndex; index++) {
      keyHashes[index] = computeKeyHash(ordinals.next());
    }
    return endIndex == keyHashes.length
        ? completedFuture(this)
        : completedFuture(this).thenComposeAsync(_ -> recordSlice(ordinals, endIndex, loop), loop);
  }

  /** Returns 0 exactly if {@code ordinal} has no live document. */
  private int computeKeyHash(int ordinal) {
    return IdAnalyzer.INSTANCE.acceptsFlags(copy.getFlags(ordinal))
        ? (int) copy.getKey(ordinal).low() | 1
        : 0;
  }
}
