package io.purgedb.http;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.http.auth.Permission;
import io.purgedb.model.Partition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the permission that a route of a database needs, and the partition to which it is
 * confined. A route that is not listed here needs the permission to write to the whole database.
 */
final class RoutePermissions {
  private static final String PARTITION_PREFIX = "/{db}/_partition/{partition}";
  private static final String DOCUMENT_PREFIX = "/{db}/{id}";

  /** The ends of the patterns whose POST changes no document. */
  private static final List<String> QUERY_SUFFIXES =
      List.of(
          "/_aggregate",
          "/_all_docs",
          "/_bulk_get",
          "/_changes",
          "/_design_docs",
          "/_devices/{device}/check",
          "/_devices/{device}/confirmation",
          "/_ensure_full_commit",
          "/_explain",
          "/_find",
          "/_local_docs",
          "/_nouveau/{index}",
          "/_purge_diff",
          "/_revs_diff",
          "/_view/{view}",
          "/queries");

  private RoutePermissions() {}

  static Permission getPermission(Route route) {
    if (route.access() == Access.ERASER) {
      return Permission.ERASE;
    }
    HttpMethod method = route.method();
    return method.equals(HttpMethod.GET)
            || method.equals(HttpMethod.HEAD)
            || (method.equals(HttpMethod.POST)
                && QUERY_SUFFIXES.stream().anyMatch(route.pattern()::endsWith))
        ? Permission.READ
        : Permission.WRITE;
  }

  /**
   * Returns the partition that the path {@code segments} name, directly or in a document id. The
   * handler of such a route reads and changes nothing outside that partition.
   */
  static @Nullable Partition findPartition(Route route, List<String> segments) {
    String name = "";
    if (route.pattern().startsWith(PARTITION_PREFIX)) {
      name = segments.get(2);
    } else if (route.pattern().startsWith(DOCUMENT_PREFIX)) {
      String id = segments.get(1);
      name = id.substring(0, Math.max(0, id.indexOf(':')));
    }
    return Partition.isValidName(name) ? new Partition(name) : null;
  }
}
