package io.purgedb.runtime.encryption;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the log positions from {@code startPosition} to {@code endPosition}, which lie in one
 * segment file. The metadata of records outlives their payloads, so each has its own key.
 *
 * @param payloadKey null once it is destroyed
 */
record RangeKey(
    long startPosition, long endPosition, FileKey metadataKey, @Nullable FileKey payloadKey) {
  /** Returns a random number that identifies the keys, and does not reveal them. */
  int getId() {
    return ByteBuffer.wrap(metadataKey.wrappedKey()).getInt();
  }

  boolean isWithin(long fromPosition, long toPosition) {
    return startPosition >= fromPosition && endPosition <= toPosition;
  }
}
