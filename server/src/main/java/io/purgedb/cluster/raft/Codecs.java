package io.purgedb.cluster.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Combinators for the binary forms of the metadata group. */
public final class Codecs {
  /** The body of a message that needs none; its value has no meaning. */
  public static final Codec<Boolean> EMPTY = new Codec<>((_, _) -> {}, _ -> true);

  /** A list of node ids (4 bytes), each with its value (8). */
  public static final Codec<Map<Integer, Long>> LONGS_BY_NODE_ID =
      new Codec<>(
          (buffer, values) ->
              Encoding.writeList(
                  buffer,
                  values.entrySet(),
                  (_, entry) -> buffer.writeInt(entry.getKey()).writeLong(entry.getValue())),
          buffer -> {
            Map<Integer, Long> values = new TreeMap<>();
            for (int count = Encoding.readVarInt(buffer); count > 0; count--) {
              values.put(buffer.readInt(), buffer.readLong());
            }
            return values;
          });

  private Codecs() {}

  public static <T> byte[] encode(BiConsumer<ByteBuf, T> writer, T value) {
    ByteBuf buffer = Unpooled.buffer();
    writer.accept(buffer, value);
    return ByteBufUtil.getBytes(buffer);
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

  public static <T> Codec<Optional<T>> createOptional(Codec<T> codec) {
    return new Codec<>(
        (buffer, value) -> writeNullable(buffer, value.orElse(null), codec.writer()),
        buffer -> Optional.ofNullable(readNullable(buffer, codec.reader())));
  }
}
