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

/** Combinators for the binary forms of the metadata group. */
public final class Codecs {
  /** The body of a message that needs none; its value has no meaning. */
  public static final Codec<Boolean> EMPTY = Codec.createForConstant(true);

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

  public static <T> Codec<Optional<T>> createOptional(Codec<T> codec) {
    return new Codec<>(
        (buffer, value) -> Encoding.writeNullable(buffer, value.orElse(null), codec.writer()),
        buffer -> Optional.ofNullable(Encoding.readNullable(buffer, codec.reader())));
  }
}
