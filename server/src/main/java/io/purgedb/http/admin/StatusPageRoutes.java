package io.purgedb.http.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.http.Access;
import io.purgedb.http.Handler;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/**
 * Serves the files of the status page at {@code /_utils}, from the jar. They are public, because
 * they hold no data and include the sign-in form.
 */
public final class StatusPageRoutes {
  /** The page runs only its own scripts, and connects only to this node. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private StatusPageRoutes() {}

  public static void addTo(RouteTable routes) throws IOException {
    Handler page = createFileHandler("index.html", "text/html");
    // The page's links are relative, so that it works behind a path prefix. They need the slash.
    routes.add(
        HttpMethod.GET,
        "/_utils",
        Access.PUBLIC,
        request ->
            request.getTarget().matches("[^?]*/(\\?.*)?")
                ? page.handle(request)
                : completedFuture(Response.createOk(301).addHeader("Location", "_utils/")));
    addFile(routes, "/_utils/status.css", "status.css", "text/css");
    for (String script :
        List.of(
            "status.js",
            "compliance.js",
            "orders.js",
            "elements.js",
            "latency.js",
            "receipts.js",
            "session.js")) {
      addFile(routes, "/_utils/" + script, script, "text/javascript");
    }
  }

  private static void addFile(RouteTable routes, String path, String resource, String mediaType)
      throws IOException {
    routes.add(HttpMethod.GET, path, Access.PUBLIC, createFileHandler(resource, mediaType));
  }

  private static Handler createFileHandler(String resource, String mediaType) throws IOException {
    byte[] content;
    try (InputStream stream = StatusPageRoutes.class.getResourceAsStream(resource)) {
      content = Objects.requireNonNull(stream, resource).readAllBytes();
    }
    return _ ->
        completedFuture(
            Response.create(200, mediaType + "; charset=utf-8", content)
                .addHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                .addHeader("X-Content-Type-Options", "nosniff"));
  }
}
