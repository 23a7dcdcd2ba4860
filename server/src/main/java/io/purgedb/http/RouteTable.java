package io.purgedb.http;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a server, as a trie of path segments. A literal segment takes precedence over a
 * variable, and a GET route also serves HEAD unless the path has its own HEAD route. Fill the table
 * before the server starts; afterwards any thread may read it.
 */
public final class RouteTable {
  static final int MAX_PUBLIC_BODY_BYTES = 16 << 10;

  /** CouchDB's endpoints whose first segment must not be taken for the name of a database. */
  private static final Set<String> UNSUPPORTED_ENDPOINTS =
      Set.of(
          "_cluster_setup",
          "_config",
          "_db_updates",
          "_log",
          "_node",
          "_nouveau_analyze",
          "_replicate",
          "_reshard",
          "_restart",
          "_scheduler",
          "_search_analyze",
          "_stats");

  private final PathNode root = new PathNode();
  private final List<Route> routes = new ArrayList<>();

  private RequestObserver observer = (_, _, _) -> {};

  private static final class PathNode {
    final Map<String, PathNode> literalChildren = new HashMap<>();
    final Map<HttpMethod, Route> routes = new HashMap<>();
    @Nullable PathNode variableChild;

    /** Matches all remaining segments. */
    @Nullable PathNode tailChild;

    PathNode getOrCreateChild(String segment) {
      if (!segment.startsWith("{")) {
        return literalChildren.computeIfAbsent(segment, _ -> new PathNode());
      }
      if (segment.endsWith("...}")) {
        if (tailChild == null) {
          tailChild = new PathNode();
        }
        return tailChild;
      }
      if (variableChild == null) {
        variableChild = new PathNode();
      }
      return variableChild;
    }
  }

  /** Adds a route whose body is buffered, up to 8 MiB, or 16 KiB if it needs no credentials. */
  public void add(HttpMethod method, String pattern, Access access, Handler handler) {
    int maxBodyBytes = access.admitsEveryCaller() ? MAX_PUBLIC_BODY_BYTES : 8 << 20;
    add(new Route(method, pattern, access, maxBodyBytes, false, handler));
  }

  public void add(Route route) {
    if (getOrCreateNode(route.pattern()).routes.putIfAbsent(route.method(), route) != null) {
      throw new IllegalArgumentException(
          "duplicate route " + route.method() + " " + route.pattern());
    }
    routes.add(route);
  }

  /** Replaces the handler of an existing route by the result of {@code decorator}. */
  void decorateHandler(HttpMethod method, String pattern, UnaryOperator<Handler> decorator) {
    Route route = getOrCreateNode(pattern).routes.remove(method);
    if (route == null) {
      throw new IllegalArgumentException("no route " + method + " " + pattern);
    }
    routes.remove(route);
    add(
        new Route(
            method,
            route.pattern(),
            route.access(),
            route.maxBodyBytes(),
            route.streamsBody(),
            decorator.apply(route.handler())));
  }

  private PathNode getOrCreateNode(String pattern) {
    PathNode node = root;
    for (String segment : Uris.splitPath(pattern)) {
      node = node.getOrCreateChild(segment);
    }
    return node;
  }

  public void setObserver(RequestObserver observer) {
    this.observer = observer;
  }

  RequestObserver getObserver() {
    return observer;
  }

  public List<Route> getRoutes() {
    return List.copyOf(routes);
  }

  /** Returns the route, or throws a {@link DatabaseException} with status 404 or 405. */
  Route find(HttpMethod method, List<String> segments) {
    String first = segments.isEmpty() ? "" : segments.getFirst();
    PathNode node =
        first.startsWith("_") && UNSUPPORTED_ENDPOINTS.contains(first)
            ? findNode(root.literalChildren.getOrDefault(first, new PathNode()), segments, 1)
            : findNode(root, segments, 0);
    if (node == null) {
      throw DatabaseException.createNotFound("PurgeDB supports no endpoint with this path.");
    }
    Route route = node.routes.get(method);
    if (route == null && method.equals(HttpMethod.HEAD)) {
      route = node.routes.get(HttpMethod.GET);
    }
    if (route == null) {
      TreeSet<String> names = new TreeSet<>();
      node.routes.keySet().forEach(allowed -> names.add(allowed.name()));
      if (names.contains("GET")) {
        names.add("HEAD");
      }
      throw new DatabaseException(
          405, "method_not_allowed", "Only " + String.join(",", names) + " allowed");
    }
    return route;
  }

  private static @Nullable PathNode findNode(PathNode node, List<String> segments, int index) {
    if (index == segments.size()) {
      return node.routes.isEmpty() ? null : node;
    }
    PathNode literalChild = node.literalChildren.get(segments.get(index));
    PathNode match = literalChild != null ? findNode(literalChild, segments, index + 1) : null;
    if (match == null && node.variableChild != null) {
      match = findNode(node.variableChild, segments, index + 1);
      // A reserved segment with a literal route, such as _design, is not the id of a document.
      if (literalChild != null && match == node.variableChild.tailChild) {
        return null;
      }
    }
    return match != null || segments.get(index).startsWith("_") ? match : node.tailChild;
  }
}
