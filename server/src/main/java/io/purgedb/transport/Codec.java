package io.purgedb.transport;

import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The binary form of a message body. The reader must copy what it keeps. */
public record Codec<T>(BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {}
