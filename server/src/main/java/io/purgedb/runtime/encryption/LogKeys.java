package io.purgedb.runtime.encryption;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a log by position. Each byte is encrypted with a key of the segment file that holds
 * it, at the keystream offset that is its position. Immutable and thread-safe.
 */
public final class LogKeys {
  /** The result of {@link #computeId} for a range of which a part has no key. */
  public static final int NO_ID = -1;

  /** The part of a record that a key encrypts. */
  public enum Field {
    METADATA,
    PAYLOAD
  }

  private final List<RangeKey> keys;
  private final long[] endPositions;

  /** Omits each of {@code rangeKeys} that overlaps an earlier range. */
  LogKeys(Stream<RangeKey> rangeKeys) {
    keys = new ArrayList<>();
    for (RangeKey key :
        rangeKeys.sorted(Comparator.comparingLong(RangeKey::startPosition)).toList()) {
      if (keys.isEmpty() || key.startPosition() >= keys.getLast().endPosition()) {
        keys.add(key);
      }
    }
    endPositions = keys.stream().mapToLong(RangeKey::endPosition).toArray();
  }

  List<RangeKey> listKeys() {
    return keys;
  }

  public boolean isEmpty() {
    return keys.isEmpty();
  }

  /** Returns the end of the last range, or 0. */
  public long getEndPosition() {
    return keys.isEmpty() ? 0 : endPositions[endPositions.length - 1];
  }

  /** Returns these keys and {@code laterKeys}. */
  public LogKeys concat(LogKeys laterKeys) {
    return new LogKeys(Stream.concat(keys.stream(), laterKeys.keys.stream()));
  }

  /** Removes the ranges that end at or before {@code position}. */
  public LogKeys removeBefore(long position) {
    return findIndex(position) == 0
        ? this
        : new LogKeys(keys.stream().filter(key -> key.endPosition() > position));
  }

  /** Removes all positions from {@code position} on. */
  public LogKeys truncateAt(long position) {
    return new LogKeys(
        keys.stream()
            .filter(key -> key.startPosition() < position)
            .map(
                key ->
                    new RangeKey(
                        key.startPosition(),
                        Math.min(position, key.endPosition()),
                        key.metadataKey(),
                        key.payloadKey())));
  }

  /** Removes the payload key of each range that lies within the given one. */
  public LogKeys removePayloadKeys(long fromPosition, long toPosition) {
    return new LogKeys(
        keys.stream()
            .map(
                key ->
                    key.isWithin(fromPosition, toPosition)
                        ? new RangeKey(
                            key.startPosition(), key.endPosition(), key.metadataKey(), null)
                        : key));
  }

  /**
   * Returns the lowest position from which the given range has keys that encrypt nothing outside
   * it, or {@code toPosition}.
   */
  public long findExclusiveStart(long fromPosition, long toPosition) {
    long position = toPosition;
    for (int index = findIndex(toPosition) - 1;
        index >= 0
            && endPositions[index] == position
            && keys.get(index).isWithin(fromPosition, toPosition);
        index--) {
      position = keys.get(index).startPosition();
    }
    return position;
  }

  /** Returns the 16 bits that identify the keys of {@code field} in a range, or {@link #NO_ID}. */
  public int computeId(Field field, long fromPosition, long toPosition) {
    int id = 0;
    long position = fromPosition;
    for (int index = findIndex(position); position < toPosition; index++) {
      if (findCipher(field, index, position) == null) {
        return NO_ID;
      }
      id += keys.get(index).getId();
      position = endPositions[index];
    }
    return (char) id;
  }

  /**
   * Encrypts or decrypts the {@code length} bytes at {@code position} into {@code target}, which
   * may be the same range of {@code source}. It skips the positions that have no key.
   */
  @SuppressWarnings("ReferenceEquality")
  public void transformRange(
      Field field,
      long nonce,
      long position,
      byte[] source,
      int sourceIndex,
      byte[] target,
      int targetIndex,
      int length) {
    for (int index = findIndex(position);
        index < keys.size() && keys.get(index).startPosition() < position + length;
        index++) {
      long stepPosition = Math.max(position, keys.get(index).startPosition());
      int offset = (int) (stepPosition - position);
      int stepBytes = (int) (Math.min(position + length, endPositions[index]) - stepPosition);
      StreamCipher cipher = findCipher(field, index, stepPosition);
      if (cipher != null && source == target) {
        cipher.transformInPlace(nonce, stepPosition, target, targetIndex + offset, stepBytes);
      } else if (cipher != null) {
        cipher.transformCopy(
            nonce,
            stepPosition,
            source,
            sourceIndex + offset,
            target,
            targetIndex + offset,
            stepBytes);
      }
    }
  }

  private @Nullable StreamCipher findCipher(Field field, int index, long position) {
    if (index == keys.size() || keys.get(index).startPosition() > position) {
      return null;
    }
    RangeKey range = keys.get(index);
    FileKey key = field == Field.METADATA ? range.metadataKey() : range.payloadKey();
    return key == null ? null : key.cipher();
  }

  /** Returns the index of the first range that ends after {@code position}. */
  private int findIndex(long position) {
    int index = Arrays.binarySearch(endPositions, position);
    return index >= 0 ? index + 1 : -index - 1;
  }
}
