package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/** Netty's decoder with the server's limits, and an estimate of the memory that heads retain. */
final class RequestDecoder extends HttpRequestDecoder {
  static final int MAX_READ_BYTES = 64 << 10;

  /** The request line can hold a change token, which grows with the number of shards. */
  private static final int MAX_REQUEST_LINE_BYTES = 64 << 10;

  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int MAX_HEADER_COUNT = 256;

  /**
   * Netty's scratch buffer takes up to twice the text, and the raw and decoded strings once each.
   */
  private static final int TEXT_EXPANSION_FACTOR = 4;

  /** The objects of one header, path segment, query parameter or body chunk. */
  private static final int FIELD_OVERHEAD_BYTES = 128;

  private static final int HEAD_OVERHEAD_BYTES = 512;

  private int headerCount;
  private long unfinishedHeadBytes;

  /**
   * The largest head counts until the connection closes, because the scratch buffer never shrinks.
   */
  private long maxHeadBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_READ_BYTES));
  }

  /** Returns the memory of a decoded message that waits in its connection's queue. */
  static long estimateMessageBytes(Object message) {
    if (!(message instanceof HttpRequest head)) {
      return FIELD_OVERHEAD_BYTES;
    }
    return HEAD_OVERHEAD_BYTES
        + head.uri().length()
        + head.headers().entries().stream()
            .mapToLong(
                each -> FIELD_OVERHEAD_BYTES + each.getKey().length() + each.getValue().length())
            .sum();
  }

  /** Returns the memory of the largest complete head and the unfinished one. */
  long estimateRetainedBytes() {
    return maxHeadBytes + unfinishedHeadBytes;
  }

  int getUndecodedBytes() {
    return actualReadableBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    long textBytes = (long) input.readerIndex() - startIndex;
    for (int index = 0; index < output.size(); index++) {
      if (output.get(index) instanceof HttpContent content) {
        textBytes -= content.content().readableBytes();
      }
    }
    unfinishedHeadBytes += TEXT_EXPANSION_FACTOR * textBytes;
    if (!output.isEmpty()) {
      maxHeadBytes = Math.max(maxHeadBytes, unfinishedHeadBytes);
      unfinishedHeadBytes = 0;
      headerCount = 0;
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    String target = initialLine[1];
    for (int index = 0; index < target.length(); index++) {
      if (target.charAt(index) == '/' || target.charAt(index) == '&') {
        unfinishedHeadBytes += FIELD_OVERHEAD_BYTES;
      }
    }
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException("more than " + MAX_HEADER_COUNT + " headers");
    }
    unfinishedHeadBytes += FIELD_OVERHEAD_BYTES;
    return super.splitHeaderName(line, start, length);
  }
}
