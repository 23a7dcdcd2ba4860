package io.purgedb.replication.chunk;

import io.purgedb.model.Mutation;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import org.jspecify.annotations.Nullable;

/**
 * What the copies need to decide whether their erasure rules permit the chunks of one write. Use it
 * on the loop of the worker that owns the shard.
 */
public final class ChunkPermit {
  /** For bytes that no rule tests, or that a restore has already tested. */
  public static final ChunkPermit EXEMPT = new ChunkPermit(true, null, null);

  final boolean isExempt;
  final Mutation.@Nullable AddLeaf write;

  /** Null if the chunks are never released. */
  final @Nullable ChunkClaim claim;

  /**
   * The digest of the rules that {@link #write} has passed on each node, so it is sent only once.
   */
  final Int2LongMap testedDigestsByNodeId = new Int2LongArrayMap();

  private ChunkPermit(
      boolean isExempt, Mutation.@Nullable AddLeaf write, @Nullable ChunkClaim claim) {
    this.isExempt = isExempt;
    this.write = write;
    this.claim = claim;
  }

  /** For a write that is still incomplete. A copy whose rules might refuse it stores nothing. */
  public static ChunkPermit createUntested(ChunkClaim claim) {
    return new ChunkPermit(false, null, claim);
  }

  /**
   * Omits the tree marker, which no rule reads and which a node of feature level 6 cannot decode.
   */
  public static ChunkPermit createForWrite(Mutation.AddLeaf write, ChunkClaim claim) {
    return new ChunkPermit(false, write.withTreeMarker(0), claim);
  }
}
