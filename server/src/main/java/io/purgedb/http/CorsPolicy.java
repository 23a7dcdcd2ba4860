package io.purgedb.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import io.purgedb.model.DatabaseException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the web pages of {@code origins} use the API with credentials, and no others. Netty's CORS
 * handler does not apply, because it needs response objects and the server writes encoded buffers.
 */
record CorsPolicy(Set<String> origins) {
  static final Route PREFLIGHT_ROUTE =
      new Route(HttpMethod.OPTIONS, "/", Access.PUBLIC, 0, false, CorsPolicy::answerPreflight);

  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");
  private static final AsciiString FORWARDED_HOST = AsciiString.cached("x-forwarded-host");
  private static final Pattern SCHEME_OR_DEFAULT_PORT = Pattern.compile("^https?://|:(80|443)$");

  boolean isPreflight(Request request) {
    return request.getMethod().equals(HttpMethod.OPTIONS) && findAllowedOrigin(request) != null;
  }

  /**
   * Throws status 403 for a POST from a page of another origin. A browser sends it without a
   * preflight request, and with the user's cookie or cached password.
   */
  void checkRequestOrigin(Request request) {
    if (request.getMethod().equals(HttpMethod.POST)
        && isCrossOrigin(request)
        && findAllowedOrigin(request) == null) {
      throw DatabaseException.createForbidden("The origin is not in security.cors_origins.");
    }
  }

  /** Browsers send {@code Sec-Fetch-Site} only to HTTPS and loopback URLs. */
  private static boolean isCrossOrigin(Request request) {
    String site = request.findHeader(FETCH_SITE);
    if (site != null) {
      return site.endsWith("-site");
    }
    String origin = request.findHeader(HttpHeaderNames.ORIGIN);
    // A page cannot set X-Forwarded-Host without a preflight request.
    return origin != null
        && Stream.of(request.findHeader(HttpHeaderNames.HOST), request.findHeader(FORWARDED_HOST))
            .filter(Objects::nonNull)
            .noneMatch(host -> toAuthority(host).equalsIgnoreCase(toAuthority(origin)));
  }

  private static String toAuthority(String originOrHost) {
    return SCHEME_OR_DEFAULT_PORT.matcher(originOrHost).replaceAll("");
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
