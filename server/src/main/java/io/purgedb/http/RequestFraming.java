package io.purgedb.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.purgedb.model.DatabaseException;

/**
 * How the body of a request ends.
 *
 * @param contentLength 0 if it is unknown
 * @param canDiscardBody whether the end is known to arrive soon, unprompted
 */
record RequestFraming(long contentLength, boolean canDiscardBody) {
  /** The framing of a chunked or malformed request. */
  static final RequestFraming UNKNOWN_LENGTH = new RequestFraming(0, false);

  /** A larger body that a refusal leaves unread costs the client its connection. */
  private static final long MAX_DISCARDED_BODY_BYTES = 1 << 20;

  /** Throws a {@link DatabaseException} with a 4xx status if {@code head} is malformed. */
  static RequestFraming parseHead(HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      throw Failures.toProtocolError(head.decoderResult().cause());
    }
    String transferEncoding = head.headers().get(HttpHeaderNames.TRANSFER_ENCODING);
    if (transferEncoding == null) {
      long length = HttpUtil.getContentLength(head, 0L);
      return new RequestFraming(
          length, length <= MAX_DISCARDED_BODY_BYTES && !HttpUtil.is100ContinueExpected(head));
    }
    if (!transferEncoding.equalsIgnoreCase("chunked")) {
      throw DatabaseException.createBadRequest("Transfer-Encoding must be chunked.");
    }
    return UNKNOWN_LENGTH;
  }

  boolean mayHaveBody() {
    return contentLength > 0 || !canDiscardBody;
  }
}
