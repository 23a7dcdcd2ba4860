package io.purgedb.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class EncodingTest {
  @Test
  void encodesNumbersEquallyInBuffersAndArrays() {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long value :
          new long[] {1L << shift, (1L << shift) - 1, 0x9E3779B97F4A7C15L >>> shift}) {
        byte[] bytes = new byte[Encoding.MAX_VAR_LONG_BYTES];
        int sizeBytes = Encoding.writeVarLong(bytes, 0, value);
        ByteBuf buffer = Unpooled.buffer();
        Encoding.writeVarLong(buffer, value);
        assertThat(ByteBufUtil.getBytes(buffer)).isEqualTo(Arrays.copyOf(bytes, sizeBytes));
        assertThat(Encoding.readVarLong(bytes, 0)).isEqualTo(value);
        assertThat(Encoding.skipVarLong(bytes, 0, sizeBytes)).isEqualTo(sizeBytes);
        assertThat(Encoding.skipVarLong(bytes, 0, sizeBytes - 1)).isGreaterThan(sizeBytes - 1);
      }
    }
  }
}
