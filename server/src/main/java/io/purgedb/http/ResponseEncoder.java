package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Date;

/**
 * Encodes the response to one request. Head and body share one buffer, which Netty's encoder would
 * build from a header map and then write as two.
 */
final class ResponseEncoder {
  static final byte[] CONTINUE = toBytes("HTTP/1.1 100 Continue\r\n\r\n");

  private static final byte[] LINE_END = toBytes("\r\n");
  private static final int MAX_REUSED_BODY_BYTES = 64 << 10;
  private static final int MAX_CHUNK_FRAMING_BYTES = 12;
  private static final String[] STATUS_LINES = new String[600];

  // Reused memory stays in the processor's cache, where a new array would displace other data.
  private static final ThreadLocal<JsonWriter> BODY_WRITER =
      ThreadLocal.withInitial(JsonWriter::new);
  private static final ThreadLocal<StringBuilder> HEAD_BUILDER =
      ThreadLocal.withInitial(StringBuilder::new);

  private record DateHeader(long epochSecond, String line) {}

  private static volatile DateHeader dateHeader = new DateHeader(0, "");

  static {
    for (int status = 100; status < STATUS_LINES.length; status++) {
      STATUS_LINES[status] =
          "HTTP/1.1 "
              + HttpResponseStatus.valueOf(status)
              + "\r\nCache-Control: must-revalidate\r\n"
              + (status == 503 ? "Retry-After: 1\r\n" : "");
    }
  }

  private final ByteBufAllocator allocator;
  private final Response response;
  private final boolean isHeadRequest;
  private final boolean isHttp10;
  private final boolean keepsAlive;
  private final boolean hasBasicChallenge;

  ResponseEncoder(
      ByteBufAllocator allocator, HttpRequest request, Response response, boolean mayKeepAlive) {
    this.allocator = allocator;
    this.response = response;
    isHeadRequest = request.method().equals(HttpMethod.HEAD);
    isHttp10 = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    // A challenge opens a browser's password dialog, whose credentials a script cannot discard.
    hasBasicChallenge =
        response.status == 401 && !request.headers().contains(HttpHeaderNames.X_REQUESTED_WITH);
    // HTTP/1.0 has no chunks, so closing the connection ends a stream.
    keepsAlive = mayKeepAlive && !(isHttp10 && response.source != null);
  }

  boolean isSizedStream() {
    return response.streamSizeBytes >= 0;
  }

  boolean keepsAlive() {
    return keepsAlive;
  }

  boolean hasBody() {
    return !isHeadRequest && response.status != 304;
  }

  /** Returns the head, followed by the body unless the response is a stream. */
  ByteBuf encodeResponse() {
    if (response.renderer == null) {
      return encodeResponse(response.body, response.bodySizeBytes);
    }
    JsonWriter writer = BODY_WRITER.get().clear();
    response.renderer.accept(writer);
    if (writer.endLine().getSizeBytes() > MAX_REUSED_BODY_BYTES) {
      BODY_WRITER.remove();
    }
    return encodeResponse(writer.getArray(), writer.getSizeBytes());
  }

  private ByteBuf encodeResponse(byte[] body, int bodySizeBytes) {
    int sentSizeBytes = hasBody() ? bodySizeBytes : 0;
    StringBuilder head = HEAD_BUILDER.get();
    head.setLength(0);
    head.append(STATUS_LINES[response.status]).append(getDateLine());
    if (hasBasicChallenge) {
      head.append("WWW-Authenticate: Basic realm=\"PurgeDB\"\r\n");
    }
    if (response.status != 304) {
      head.append("Content-Type: ").append(response.contentType).append("\r\n");
      if (response.source == null) {
        head.append("Content-Length: ").append(bodySizeBytes).append("\r\n");
      } else if (response.streamSizeBytes >= 0) {
        head.append("Content-Length: ").append(response.streamSizeBytes).append("\r\n");
      } else if (!isHttp10) {
        head.append("Transfer-Encoding: chunked\r\n");
      }
    }
    if (response.entityTag != null) {
      response.entityTag.appendTo(head.append("ETag: \"")).append("\"\r\n");
    }
    for (int index = 0; index < response.headers.size(); index += 2) {
      head.append(response.headers.get(index)).append(": ");
      head.append(response.headers.get(index + 1)).append("\r\n");
    }
    if (!keepsAlive) {
      head.append("Connection: close\r\n");
    } else if (isHttp10) {
      head.append("Connection: keep-alive\r\n");
    }
    ByteBuf buffer = allocator.ioBuffer(head.append("\r\n").length() + sentSizeBytes);
    ByteBufUtil.writeAscii(buffer, head);
    return buffer.writeBytes(body, 0, sentSizeBytes);
  }

  /** Returns one chunk of a stream; an empty {@code chunk} is the terminator. */
  ByteBuf encodeChunk(byte[] chunk) {
    ByteBuf buffer = allocator.ioBuffer(chunk.length + MAX_CHUNK_FRAMING_BYTES);
    if (isHttp10 || response.streamSizeBytes >= 0) {
      return buffer.writeBytes(chunk);
    }
    buffer.writeBytes(toBytes(Integer.toHexString(chunk.length))).writeBytes(LINE_END);
    return buffer.writeBytes(chunk).writeBytes(LINE_END);
  }

  private static String getDateLine() {
    long epochSecond = System.currentTimeMillis() / 1000;
    DateHeader header = dateHeader;
    if (header.epochSecond() != epochSecond) {
      String date = DateFormatter.format(Date.from(Instant.ofEpochSecond(epochSecond)));
      header = new DateHeader(epochSecond, "Date: " + date + "\r\n");
      dateHeader = header;
    }
    return header.line();
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
