package io.purgedb.storage;

import java.nio.ByteBuffer;

/**
 * The permission of each index to reuse ordinals. An index with the bound {@code n} holds, in
 * memory and in every commit that it may resume from, no ordinal of a key that has had no leaves
 * since update sequence {@code n}. Each bound is an attribute of the copy.
 */
public final class ReleaseBounds {
  private static final String SUFFIX = "/release_bound";

  private ReleaseBounds() {}

  /** Returns the bound of the index whose checkpoint is named {@code consumer}, or 0. */
  public static long getBound(ShardStore copy, String consumer) {
    byte[] value = copy.getAttribute(consumer + SUFFIX);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  public static void setBound(ShardStore copy, String consumer, long updateSequence) {
    copy.setAttribute(
        consumer + SUFFIX, ByteBuffer.allocate(Long.BYTES).putLong(updateSequence).array());
  }

  /** Returns the lowest bound of the indexes with a checkpoint, at most the update sequence. */
  public static long computeLowestBound(ShardStore copy) {
    return copy.getPurgeLog().getCheckpoints().stream()
        .map(PurgeCheckpoint::consumer)
        .filter(consumer -> consumer.startsWith(PurgeCheckpoint.INDEX_PREFIX))
        .mapToLong(consumer -> getBound(copy, consumer))
        .reduce(copy.getUpdateSequence(), Math::min);
  }
}
