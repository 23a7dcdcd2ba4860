package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Encoding;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order and the binary form of an {@link IdRange}. */
public final class IdRanges {
  private static final Comparator<byte[]> ASCENDING = Arrays::compareUnsigned;

  private IdRanges() {}

  /** Returns the order in which a scan of {@code range} visits ids. */
  public static Comparator<byte[]> getScanOrder(IdRange range) {
    return range.isDescending() ? ASCENDING.reversed() : ASCENDING;
  }

  /** Returns whether {@code id} satisfies the start bound of {@code range}. */
  public static boolean isAtOrAfterStart(IdRange range, byte[] id) {
    byte[] startId = range.startId();
    int order = startId == null ? 1 : getScanOrder(range).compare(id, startId);
    return order > 0 || (order == 0 && range.isStartInclusive());
  }

  /** {@code ranges} are disjoint and in scan order. */
  public static boolean containsId(List<IdRange> ranges, byte[] id) {
    int index =
        ~Collections.binarySearch(ranges, null, (range, _) -> isAfterEnd(range, id) ? -1 : 1);
    return index < ranges.size() && isAtOrAfterStart(ranges.get(index), id);
  }

  static boolean containsId(IdRange range, byte[] id) {
    return isAtOrAfterStart(range, id) && !isAfterEnd(range, id);
  }

  /** Returns the parts of {@code ranges}, which are in scan order, that follow {@code lastId}. */
  public static List<IdRange> resumeAfter(List<IdRange> ranges, byte[] lastId) {
    return ranges.stream()
        .dropWhile(range -> isAfterEnd(range, lastId))
        .map(range -> isAtOrAfterStart(range, lastId) ? range.resumeAfter(lastId) : range)
        .toList();
  }

  /** Returns the id that a range up to, not including, its successor holds, or else null. */
  static byte @Nullable [] findSingleId(IdRange range) {
    byte[] lower = range.isDescending() ? range.endId() : range.startId();
    byte[] upper = range.isDescending() ? range.startId() : range.endId();
    return lower != null
            && upper != null
            && Arrays.equals(upper, Arrays.copyOf(lower, lower.length + 1))
            && containsId(range, lower)
            && !containsId(range, upper)
        ? lower
        : null;
  }

  private static boolean isAfterEnd(IdRange range, byte[] id) {
    return isAfterBoundary(range, id, range.endId())
        || (!range.isEndInclusive() && Arrays.equals(id, range.endId()));
  }

  /** A null {@code boundary} is the end of the range. */
  public static boolean isAfterBoundary(IdRange range, byte[] id, byte @Nullable [] boundary) {
    return boundary != null && getScanOrder(range).compare(id, boundary) > 0;
  }

  public static byte @Nullable [] selectEarlierBoundary(
      IdRange range, byte @Nullable [] first, byte @Nullable [] second) {
    return first == null || isAfterBoundary(range, first, second) ? second : first;
  }

  static IdRange read(ByteBuf buffer) {
    return new IdRange(
        readOptionalId(buffer),
        buffer.readBoolean(),
        readOptionalId(buffer),
        buffer.readBoolean(),
        buffer.readBoolean(),
        buffer.readBoolean(),
        Encoding.readNullable(
            buffer,
            input -> new IdRange.Scope(Encoding.readBytes(input), Encoding.readBytes(input))));
  }

  static void write(ByteBuf buffer, IdRange range) {
    writeOptionalId(buffer, range.startId());
    buffer.writeBoolean(range.isStartInclusive());
    writeOptionalId(buffer, range.endId());
    buffer.writeBoolean(range.isEndInclusive());
    buffer.writeBoolean(range.isDescending()).writeBoolean(range.isLocal());
    Encoding.writeNullable(
        buffer,
        range.scope(),
        (output, scope) -> {
          Encoding.writeBytes(output, scope.lowerId());
          Encoding.writeBytes(output, scope.upperId());
        });
  }

  static byte @Nullable [] readOptionalId(ByteBuf buffer) {
    return Encoding.readNullable(buffer, Encoding::readBytes);
  }

  static void writeOptionalId(ByteBuf buffer, byte @Nullable [] id) {
    Encoding.writeNullable(buffer, id, Encoding::writeBytes);
  }
}
