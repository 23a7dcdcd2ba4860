package io.purgedb.coordinator.query;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.IdRange;
import io.purgedb.model.Encoding;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The order and the binary form of an {@link IdRange}. */
public final class IdRanges {
  private static final Comparator<byte[]> ASCENDING = Arrays::compareUnsigned;

  private IdRanges() {}

  /** Returns the order in which a scan of {@code range} visits ids. */
  public static Comparator<byte[]> getScanOrder(IdRange range) {
    return range.isDescending() ? ASCENDING.reversed() : ASCENDING;
  }

  static IdRange read(ByteBuf buffer) {
    return new IdRange(
        readOptionalId(buffer),
        buffer.readBoolean(),
        readOptionalId(buffer),
        buffer.readBoolean(),
        buffer.readBoolean(),
        buffer.readBoolean());
  }

  static void write(ByteBuf buffer, IdRange range) {
    writeOptionalId(buffer, range.startId());
    buffer.writeBoolean(range.isStartInclusive());
    writeOptionalId(buffer, range.endId());
    buffer.writeBoolean(range.isEndInclusive());
    buffer.writeBoolean(range.isDescending()).writeBoolean(range.isLocal());
  }

  static byte @Nullable [] readOptionalId(ByteBuf buffer) {
    return buffer.readBoolean() ? Encoding.readBytes(buffer) : null;
  }

  static void writeOptionalId(ByteBuf buffer, byte @Nullable [] id) {
    buffer.writeBoolean(id != null);
    if (id != null) {
      Encoding.writeBytes(buffer, id);
    }
  }
}
