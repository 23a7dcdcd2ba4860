package io.purgedb.cluster.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.transport.Codec;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Combinators for the binary forms of the metadata group. */
public final class Codecs {
  /** The body of a message that needs none; its value has no meaning. */
  public static final Codec<Boolean> EMPTY = new Codec<>((_, _) -> {}, _ -> true);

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
