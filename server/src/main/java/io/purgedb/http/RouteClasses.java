package io.purgedb.http;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Set;
import java.util.regex.Pattern;

/** Derives the work class of a route from its method and path pattern. */
final class RouteClasses {
  /** A document or an attachment. */
  private static final Pattern DOCUMENT_PATTERN =
      Pattern.compile("/\\{db}(/_design|/_local)?(/\\{[\\w.]+})+");

  /** Legal obligations, which an overloaded node still accepts. */
  static final Set<String> PURGE_PATTERNS = Set.of("/{db}/_purge", "/{db}/_erasures");

  private RouteClasses() {}

  static WorkClass classifyRoute(HttpMethod method, String pattern) {
    boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    if (!pattern.startsWith("/{db}")
        || pattern.equals("/{db}/_security")
        || (pattern.equals("/{db}")
            && (method.equals(HttpMethod.PUT) || method.equals(HttpMethod.DELETE)))) {
      return WorkClass.CONTROL;
    }
    if (DOCUMENT_PATTERN.matcher(pattern).matches()) {
      return isRead ? WorkClass.READ : WorkClass.WRITE;
    }
    return !isRead && (pattern.equals("/{db}") || PURGE_PATTERNS.contains(pattern))
        ? WorkClass.WRITE
        : WorkClass.QUERY;
  }
}
