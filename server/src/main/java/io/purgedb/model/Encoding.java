package io.purgedb.model;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The binary forms of primitive values, shared by files and messages. A count is an unsigned LEB128
 * number; byte arrays and lists are prefixed by their length; fixed-width numbers are big-endian.
 * Readers throw {@link IndexOutOfBoundsException} on truncated input.
 */
public final class Encoding {
  public static final int MAX_VAR_LONG_BYTES = 10;

  private static final byte[] NO_BYTES = {};
  private static final long[] NO_LONGS = {};

  /** Copies long arrays to and from heap buffers without the views and native call of NIO. */
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Encoding() {}

  public static void writeVarLong(ByteBuf buffer, long value) {
    long rest = value;
    for (; (rest & ~0x3FFFL) != 0; rest >>>= 14) {
      buffer.writeShort((int) (rest << Byte.SIZE | (rest >>> 7 & 0x7F)) | 0x8080);
    }
    if (rest < 0x80) {
      buffer.writeByte((int) rest);
    } else {
      buffer.writeShort((int) ((rest | 0x80) << Byte.SIZE | rest >>> 7));
    }
  }

  /** Writes an unsigned LEB128 number and returns the offset after it. */
  public static int writeVarLong(byte[] target, int offset, long value) {
    int position = offset;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      target[position++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[position] = (byte) rest;
    return position + 1;
  }

  public static long readVarLong(ByteBuf buffer) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public static long readVarLong(byte[] source, int offset) {
    long value = 0;
    for (int index = 0; ; index++) {
      byte next = source[offset + index];
      value |= (next & 0x7FL) << (7 * index);
      if (next >= 0) {
        return value;
      }
    }
  }

  /**
   * Returns the offset after the number at {@code offset}, which exceeds {@code limit} if the
   * number does.
   */
  public static int skipVarLong(byte[] source, int offset, int limit) {
    int index = offset;
    while (index < limit && source[index] < 0) {
      index++;
    }
    return index + 1;
  }

  public static int readVarInt(ByteBuf buffer) {
    return (int) readVarLong(buffer);
  }

  public static void writeBytes(ByteBuf buffer, byte[] bytes) {
    writeVarLong(buffer, bytes.length);
    buffer.writeBytes(bytes);
  }

  public static byte[] readBytes(ByteBuf buffer) {
    int length = readCount(buffer);
    if (length == 0) {
      return NO_BYTES;
    }
    byte[] bytes = new byte[length];
    buffer.readBytes(bytes);
    return bytes;
  }

  public static void writeString(ByteBuf buffer, String text) {
    writeBytes(buffer, text.getBytes(StandardCharsets.UTF_8));
  }

  public static String readString(ByteBuf buffer) {
    return new String(readBytes(buffer), StandardCharsets.UTF_8);
  }

  public static void writeLongs(ByteBuf buffer, long[] values) {
    writeVarLong(buffer, values.length);
    int sizeBytes = values.length * Long.BYTES;
    int index = buffer.ensureWritable(sizeBytes).writerIndex();
    if (buffer.hasArray()) {
      byte[] array = buffer.array();
      int offset = buffer.arrayOffset() + index;
      for (int element = 0; element < values.length; element++) {
        LONG_VIEW.set(array, offset + element * Long.BYTES, values[element]);
      }
    } else if (values.length > 0) {
      buffer.internalNioBuffer(index, sizeBytes).asLongBuffer().put(values);
    }
    buffer.writerIndex(index + sizeBytes);
  }

  public static long[] readLongs(ByteBuf buffer) {
    int count = readCount(buffer);
    if (count == 0) {
      return NO_LONGS;
    }
    int index = buffer.readerIndex();
    int sizeBytes = Math.clamp((long) count * Long.BYTES, 0, Integer.MAX_VALUE);
    buffer.skipBytes(sizeBytes);
    long[] values = new long[count];
    if (buffer.hasArray()) {
      byte[] array = buffer.array();
      int offset = buffer.arrayOffset() + index;
      for (int element = 0; element < count; element++) {
        values[element] = (long) LONG_VIEW.get(array, offset + element * Long.BYTES);
      }
    } else {
      buffer.nioBuffer(index, sizeBytes).asLongBuffer().get(values);
    }
    return values;
  }

  public static <T> void writeList(
      ByteBuf buffer, Collection<T> elements, BiConsumer<ByteBuf, T> writer) {
    writeVarLong(buffer, elements.size());
    for (T element : elements) {
      writer.accept(buffer, element);
    }
  }

  public static <T> List<T> readList(ByteBuf buffer, Function<ByteBuf, T> reader) {
    int count = readCount(buffer);
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(reader.apply(buffer));
    }
    return elements;
  }

  /** Writes a presence byte, and then {@code value} unless it is null. */
  public static <T> void writeNullable(
      ByteBuf buffer, @Nullable T value, BiConsumer<ByteBuf, T> writer) {
    buffer.writeBoolean(value != null);
    if (value != null) {
      writer.accept(buffer, value);
    }
  }

  public static <T> @Nullable T readNullable(ByteBuf buffer, Function<ByteBuf, T> reader) {
    return buffer.readBoolean() ? reader.apply(buffer) : null;
  }

  /** Writes a list of keys and values in key order. */
  public static void writeStringMap(ByteBuf buffer, Map<String, String> map) {
    writeList(
        buffer,
        new TreeMap<>(map).entrySet(),
        (_, entry) -> {
          writeString(buffer, entry.getKey());
          writeString(buffer, entry.getValue());
        });
  }

  public static Map<String, String> readStringMap(ByteBuf buffer) {
    SortedMap<String, String> map = new TreeMap<>();
    for (int count = readVarInt(buffer); count > 0; count--) {
      map.put(readString(buffer), readString(buffer));
    }
    return Collections.unmodifiableSortedMap(map);
  }

  /** Reads the length of a sequence whose elements take at least one byte each. */
  static int readCount(ByteBuf buffer) {
    long count = readVarLong(buffer);
    if (count < 0 || count > buffer.readableBytes()) {
      throw new IndexOutOfBoundsException(
          "count " + count + " exceeds the " + buffer.readableBytes() + " remaining bytes");
    }
    return (int) count;
  }
}
