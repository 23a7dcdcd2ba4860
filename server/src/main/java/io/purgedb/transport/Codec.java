package io.purgedb.transport;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The binary form of a message body. The reader must copy what it keeps. */
public record Codec<T>(BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
  public static final Codec<Boolean> BOOLEAN =
      new Codec<>(ByteBuf::writeBoolean, ByteBuf::readBoolean);
  public static final Codec<Long> LONG = new Codec<>(ByteBuf::writeLong, ByteBuf::readLong);

  /** Returns the codec of a list whose elements have {@code writer} and {@code reader}. */
  public static <T> Codec<List<T>> createForList(
      BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
    return new Codec<>(
        (buffer, list) -> Encoding.writeList(buffer, list, writer),
        buffer -> Encoding.readList(buffer, reader));
  }

  /** Returns the codec of a type that has the one value {@code value}, and takes no bytes. */
  public static <T> Codec<T> createForConstant(T value) {
    return new Codec<>((_, _) -> {}, _ -> value);
  }
}
