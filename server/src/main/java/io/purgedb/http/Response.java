package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Revision;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The answer to one request. The server omits the body for HEAD. Not thread-safe. */
public final class Response {
  public static final String JSON_CONTENT_TYPE = "application/json";

  private static final byte[] NO_BYTES = {};

  final int status;
  final String contentType;
  final byte[] body;
  final int bodySizeBytes;
  final @Nullable BodySource source;

  /** Writes the body in place of {@code body}, on the connection's loop. */
  @Nullable Consumer<JsonWriter> renderer;

  @Nullable Revision entityTag;

  /** The length of a stream, or -1 if it is unknown. */
  long streamSizeBytes = -1;

  /** Alternating names and values. */
  final List<String> headers = new ArrayList<>(2);

  private Response(
      int status, String contentType, byte[] body, int bodySizeBytes, @Nullable BodySource source) {
    this.status = status;
    this.contentType = contentType;
    this.body = body;
    this.bodySizeBytes = bodySizeBytes;
    this.source = source;
  }

  public static Response create(int status, String contentType, byte[] body) {
    return new Response(status, encodeHeaderValue(contentType), body, body.length, null);
  }

  /** Takes ownership of {@code writer}. */
  public static Response createJson(int status, JsonWriter writer) {
    writer.endLine();
    return new Response(status, JSON_CONTENT_TYPE, writer.getArray(), writer.getSizeBytes(), null);
  }

  /**
   * As {@link #createJson}, but without an array of its own: {@code renderer} runs when the
   * response is encoded, and must not throw.
   */
  public static Response renderJson(int status, Consumer<JsonWriter> renderer) {
    Response response = new Response(status, JSON_CONTENT_TYPE, NO_BYTES, 0, null);
    response.renderer = renderer;
    return response;
  }

  /** Serializes {@code value} with {@link Json#serialize}. */
  public static Response serializeJson(int status, Object value) {
    return createJson(status, new JsonWriter().writeRawValue(Json.serialize(value)));
  }

  /** Returns a response with the body <code>{"ok":true}</code>. */
  public static Response createOk(int status) {
    return serializeJson(status, Map.of("ok", true));
  }

  public static Response createError(DatabaseException error) {
    return createJson(
        error.getStatus(), new JsonWriter().beginObject().writeErrorMembers(error).endObject());
  }

  /**
   * Returns a chunked response. The server reads from {@code source} on the connection's loop, and
   * only once the socket has accepted the previous chunk. If the first read fails, the client gets
   * that error response; a later failure closes the connection without the terminating chunk.
   */
  public static Response createStream(int status, String contentType, BodySource source) {
    return new Response(status, encodeHeaderValue(contentType), NO_BYTES, 0, source);
  }

  /** As {@link #createStream}, with {@code Content-Length} instead of chunks. */
  public static Response createSizedStream(
      int status, String contentType, BodySource source, long sizeBytes) {
    Response response = createStream(status, contentType, source);
    response.streamSizeBytes = sizeBytes;
    return response;
  }

  /** Sets the {@code ETag} header. */
  public Response setEntityTag(Revision revision) {
    entityTag = revision;
    return this;
  }

  /** Adds a header whose {@code value} has no control character. */
  public Response addHeader(String name, String value) {
    headers.add(name);
    headers.add(encodeHeaderValue(value));
    return this;
  }

  /**
   * Returns one character for each UTF-8 byte, and keeps a client's text from ending the header.
   */
  private static String encodeHeaderValue(String value) {
    for (int index = 0; index < value.length(); index++) {
      if (Character.isISOControl(value.charAt(index))) {
        throw new IllegalArgumentException("unprintable character at header index " + index);
      }
    }
    return new String(value.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }
}
