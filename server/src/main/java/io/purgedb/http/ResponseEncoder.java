package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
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
  private static final byte[][] STATUS_LINES = new byte[600][];
  private static final byte[] JSON_CONTENT_TYPE_LINE =
      toBytes("Content-Type: " + Response.JSON_CONTENT_TYPE + "\r\n");
  private static final byte[] CONTENT_LENGTH = toBytes("Content-Length: ");
  private static final byte[] ENTITY_TAG = toBytes("ETag: ");

  // Reused memory stays in the processor's cache, where a new array would displace other data.
  private static final ThreadLocal<JsonWriter> BODY_WRITER =
      ThreadLocal.withInitial(JsonWriter::new);
  private static final ThreadLocal<JsonWriter> HEAD_WRITER =
      ThreadLocal.withInitial(JsonWriter::new);

  private record DateHeader(long epochSecond, byte[] line) {}

  private static volatile DateHeader dateHeader = new DateHeader(0, new byte[0]);

  // No purge reaches a cache, so none may store a response.
  static {
    for (int status = 100; status < STATUS_LINES.length; status++) {
      STATUS_LINES[status] =
          toBytes(
              "HTTP/1.1 "
                  + HttpResponseStatus.valueOf(status)
                  + "\r\nCache-Control: no-store\r\n"
                  + (status == 503 ? "Retry-After: 1\r\n" : ""));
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

  boolean isChunked() {
    return !isHttp10 && response.streamSizeBytes < 0;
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
    JsonWriter head = HEAD_WRITER.get().clear();
    head.appendBytes(STATUS_LINES[response.status]).appendBytes(getDateLine());
    if (hasBasicChallenge) {
      appendHeader(head, "WWW-Authenticate", "Basic realm=\"PurgeDB\"");
    }
    if (response.status != 304) {
      if (response.contentType.equals(Response.JSON_CONTENT_TYPE)) {
        head.appendBytes(JSON_CONTENT_TYPE_LINE);
      } else {
        appendHeader(head, "Content-Type", response.contentType);
      }
      long contentLength = response.source == null ? bodySizeBytes : response.streamSizeBytes;
      if (contentLength >= 0) {
        head.appendBytes(CONTENT_LENGTH)
            .writeNumber(contentLength)
            .endValue()
            .appendBytes(LINE_END);
      } else if (!isHttp10) {
        appendHeader(head, "Transfer-Encoding", "chunked");
      }
    }
    if (response.entityTag != null) {
      head.appendBytes(ENTITY_TAG).writeRevision(response.entityTag).appendBytes(LINE_END);
    }
    for (int index = 0; index < response.headers.size(); index += 2) {
      appendHeader(head, response.headers.get(index), response.headers.get(index + 1));
    }
    if (!keepsAlive) {
      appendHeader(head, "Connection", "close");
    } else if (isHttp10) {
      appendHeader(head, "Connection", "keep-alive");
    }
    int headSizeBytes = head.appendBytes(LINE_END).getSizeBytes();
    return allocator
        .ioBuffer(headSizeBytes + sentSizeBytes)
        .writeBytes(head.getArray(), 0, headSizeBytes)
        .writeBytes(body, 0, sentSizeBytes);
  }

  private static void appendHeader(JsonWriter head, String name, String value) {
    head.appendAscii(name).appendAscii(": ").appendAscii(value).appendBytes(LINE_END);
  }

  /** Returns one chunk of a stream; an empty {@code chunk} is the terminator. */
  ByteBuf encodeChunk(byte[] chunk) {
    ByteBuf buffer = allocator.ioBuffer(chunk.length + MAX_CHUNK_FRAMING_BYTES);
    if (!isChunked()) {
      return buffer.writeBytes(chunk);
    }
    buffer.writeBytes(toBytes(Integer.toHexString(chunk.length))).writeBytes(LINE_END);
    return buffer.writeBytes(chunk).writeBytes(LINE_END);
  }

  private static byte[] getDateLine() {
    long epochSecond = System.currentTimeMillis() / 1000;
    DateHeader header = dateHeader;
    if (header.epochSecond() != epochSecond) {
      String date = DateFormatter.format(Date.from(Instant.ofEpochSecond(epochSecond)));
      header = new DateHeader(epochSecond, toBytes("Date: " + date + "\r\n"));
      dateHeader = header;
    }
    return header.line();
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
