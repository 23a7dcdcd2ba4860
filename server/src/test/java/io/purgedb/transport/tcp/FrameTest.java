package io.purgedb.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FrameTest {
  private final ByteBuf frame = Frame.allocate(0);

  @AfterEach
  void releaseFrame() {
    frame.release();
  }

  @Test
  void detectsEveryFlippedBitAfterTheLength() {
    Frame.appendMessage(frame, buffer -> buffer.writeLong(42));
    Frame.finish(frame);
    for (int bitIndex = Integer.SIZE; bitIndex < frame.writerIndex() * 8; bitIndex++) {
      ByteBuf copy = frame.copy();
      copy.setByte(bitIndex / 8, copy.getByte(bitIndex / 8) ^ (1 << (bitIndex % 8)));
      assertThatThrownBy(() -> Frame.readPayload(copy)).isInstanceOf(CorruptedFrameException.class);
      copy.release();
    }
  }

  @Test
  void rejectsALengthAboveTheLimit() {
    frame.setInt(0, Integer.MAX_VALUE);
    assertThatThrownBy(() -> Frame.readPayload(frame)).hasMessageContaining("payload length");
  }

  @Test
  void acceptsTheLargestMessageAndRefusesALargerOne() {
    byte[] block = new byte[1 << 20];
    ByteBuf largeFrame =
        Unpooled.wrappedBuffer(
                Collections.nCopies(Frame.MAX_MESSAGE_BYTES / block.length + 1, block)
                    .toArray(byte[][]::new))
            .clear();
    int maxEndIndex = Integer.BYTES + Frame.MAX_MESSAGE_BYTES;
    assertThat(Frame.appendMessage(largeFrame, buffer -> buffer.writerIndex(maxEndIndex + 1)))
        .isFalse();
    assertThat(largeFrame.writerIndex()).isZero();
    assertThat(Frame.appendMessage(largeFrame, buffer -> buffer.writerIndex(maxEndIndex))).isTrue();
  }

  @Test
  void omitsTheOutputOfAnEncoderThatThrows() {
    assertThatThrownBy(() -> Frame.appendMessage(frame, buffer -> buffer.writeInt(1).getInt(-1)))
        .isInstanceOf(IndexOutOfBoundsException.class);
    Frame.appendMessage(frame, buffer -> buffer.writeLong(42));
    ByteBuf payload = Frame.readPayload(Frame.finish(frame));
    assertThat(payload.readByte()).isZero();
    assertThat(Frame.enterMessage(payload)).isEqualTo(payload.capacity());
    assertThat(payload.readLong()).isEqualTo(42);
    assertThat(payload.isReadable()).isFalse();
  }
}
