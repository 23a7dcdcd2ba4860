package io.purgedb.storage.state;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import io.purgedb.storage.CompressedPayload;
import io.purgedb.storage.ShardStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stores the payload of a DOCUMENT record as one Zstandard frame. There is no dictionary, because
 * no purge would reach its text.
 *
 * <p>The upper two bits of the record's flags are 0 for an uncompressed payload. Otherwise they
 * bound its uncompressed size: twice the record's, four times, or {@link #MAX_PAYLOAD_BYTES}.
 */
public final class PayloadCompression {
  private static final int FLAG_SHIFT = 6;
  public static final int FLAG_MASK = 3 << FLAG_SHIFT;

  /** Below this size, a frame saves few bytes for its fixed CPU cost. */
  private static final int MIN_PAYLOAD_BYTES = 512;

  /**
   * Bounds the time on the event loop, and keeps the memory reservation of a large record exact.
   */
  private static final int MAX_PAYLOAD_BYTES = ShardStore.LARGE_RECORD_BYTES / 2;

  private static final int LEVEL = 1;

  /** A payload that shrinks less stays uncompressed. */
  private static final double MAX_COMPRESSED_SHARE = 0.875;

  private record Codec(ZstdCompressCtx compressor, ZstdDecompressCtx decompressor, byte[] output) {}

  private static final FastThreadLocal<Codec> CODEC =
      new FastThreadLocal<>() {
        @Override
        protected Codec initialValue() {
          return new Codec(
              new ZstdCompressCtx().setLevel(LEVEL),
              new ZstdDecompressCtx(),
              new byte[(int) Zstd.compressBound(MAX_PAYLOAD_BYTES)]);
        }

        @Override
        protected void onRemoval(Codec codec) {
          codec.compressor.close();
          codec.decompressor.close();
        }
      };

  private PayloadCompression() {}

  public static boolean isCompressible(int sizeBytes, int flags) {
    return (flags & FLAG_MASK) == 0
        && sizeBytes >= MIN_PAYLOAD_BYTES
        && sizeBytes <= MAX_PAYLOAD_BYTES;
  }

  /** Compresses the heap buffer {@code payload} in place. Returns its flags, or 0 if unchanged. */
  static int compressPayload(ByteBuf payload) {
    int sizeBytes = payload.readableBytes();
    if (!isCompressible(sizeBytes, 0)) {
      return 0;
    }
    Codec codec = CODEC.get();
    int frameBytes =
        codec.compressor.compressByteArray(
            codec.output, 0, codec.output.length, payload.array(), getOffset(payload), sizeBytes);
    if (frameBytes > sizeBytes * MAX_COMPRESSED_SHARE) {
      return 0;
    }
    payload.clear().writeBytes(codec.output, 0, frameBytes);
    return (sizeBytes <= 2 * frameBytes ? 1 : sizeBytes <= 4 * frameBytes ? 2 : 3) << FLAG_SHIFT;
  }

  /**
   * As the other overload, but takes the frame of {@code suggestion} if that has the same bytes.
   */
  static int compressPayload(ByteBuf payload, @Nullable CompressedPayload suggestion) {
    int offset = getOffset(payload);
    if (suggestion == null
        || !Arrays.equals(
            payload.array(),
            offset,
            offset + payload.readableBytes(),
            suggestion.plainBytes(),
            0,
            suggestion.plainBytes().length)) {
      return compressPayload(payload);
    }
    payload.clear().writeBytes(suggestion.frame());
    return suggestion.flags();
  }

  /** Restores a payload of another copy from its intact {@code frame}. */
  public static CompressedPayload decompressFrame(byte[] frame, int flags) {
    return new CompressedPayload(
        ByteBufUtil.getBytes(decompressPayload(Unpooled.wrappedBuffer(frame), flags)),
        frame,
        flags);
  }

  /** Returns the uncompressed form of an intact payload, valid until this thread's next call. */
  static ByteBuf decompressPayload(ByteBuf payload, int flags) {
    if ((flags & FLAG_MASK) == 0) {
      return payload;
    }
    Codec codec = CODEC.get();
    int sizeBytes =
        codec.decompressor.decompressByteArray(
            codec.output,
            0,
            codec.output.length,
            payload.array(),
            getOffset(payload),
            payload.readableBytes());
    return Unpooled.wrappedBuffer(codec.output).writerIndex(sizeBytes);
  }

  /** Returns an upper bound of the uncompressed payload of a record of {@code recordBytes}. */
  public static int estimateLoadedBytes(int recordBytes, int flags) {
    return (flags & FLAG_MASK) == FLAG_MASK
        ? MAX_PAYLOAD_BYTES
        : recordBytes << ((flags & FLAG_MASK) >>> FLAG_SHIFT);
  }

  private static int getOffset(ByteBuf buffer) {
    return buffer.arrayOffset() + buffer.readerIndex();
  }
}
