package io.purgedb.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import io.purgedb.model.DatabaseException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets the web pages of {@code origins} use the API with credentials, and no others. Netty's CORS
 * handler does not apply, because it needs response objects and the server writes encoded buffers.
 */
record CorsPolicy(Set<String> origins) {
  static final Route PREFLIGHT_ROUTE =
      new Route(HttpMethod.OPTIONS, "/", Access.PUBLIC, 0, false, CorsPolicy::answerPreflight);

  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

  boolean isPreflight(Request request) {
    return request.getMethod().equals(HttpMethod.OPTIONS) && findAllowedOrigin(request) != null;
  }

  /**
   * Throws status 403 for a POST from a page of another origin. A browser sends it without a
   * preflight request, and with the user's cookie or cached password.
   */
  void checkRequestOrigin(Request request) {
    String site =
        request.getMethod().equals(HttpMethod.POST) ? request.findHeader(FETCH_SITE) : null;
    if (site != null && site.endsWith("-site") && findAllowedOrigin(request) == null) {
      throw DatabaseException.createForbidden("The origin is not in security.cors_origins.");
    }
  }

  void addHeaders(Request request, Response response) {
    if (origins.isEmpty()) {
      return;
    }
    response.addHeader("Vary", "Origin");
    String origin = findAllowedOrigin(request);
    if (origin != null) {
      response
          .addHeader("Access-Control-Allow-Origin", origin)
          .addHeader("Access-Control-Allow-Credentials", "true")
          .addHeader("Access-Control-Expose-Headers", "Content-Range, ETag, Retry-After");
    }
  }

  private @Nullable String findAllowedOrigin(Request request) {
    String origin = request.findHeader(HttpHeaderNames.ORIGIN);
    return origin != null && origins.contains(origin) ? origin : null;
  }

  private static CompletableFuture<Response> answerPreflight(Request request) {
    String names = request.findHeader(HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS);
    return CompletableFuture.completedFuture(
        Response.createOk(200)
            .addHeader("Access-Control-Allow-Methods", "COPY, DELETE, GET, HEAD, POST, PUT")
            .addHeader(
                "Access-Control-Allow-Headers", names == null ? "" : names.replaceAll("[^!-~]", ""))
            .addHeader("Access-Control-Max-Age", "600"));
  }
}
