package io.purgedb.http;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Derives the work class and the memory needs of a route from its method and path. */
final class RouteClasses {
  /** A document or an attachment. */
  private static final Pattern DOCUMENT_PATTERN =
      Pattern.compile("/\\{db}(/_design|/_local)?(/\\{[\\w.]+})+");

  /** Legal obligations, which an overloaded node still accepts. */
  private static final Set<String> PURGE_PATTERNS = Set.of("/{db}/_purge", "/{db}/_erasures");

  private static final Set<String> BULK_PATTERNS =
      Set.of(
          "/{db}/_bulk_docs",
          "/{db}/_bulk_get",
          "/{db}/_revs_diff",
          "/{db}/_purge_diff",
          "/{db}/_changes",
          "/{db}/_purge_consumers/{name}/events",
          "/{db}/_purge_consumers/{name}/compare",
          "/{db}/_backup/states");

  /** These carry the documents of a restore, which must not delay reads. */
  private static final Set<String> RESTORE_PATTERNS =
      Set.of("/_restores/documents", "/_restores/chunk");

  private static final int DOCUMENT_EXPANSION_FACTOR = 2;

  /** The three bytes of an empty object in an array take about 90 as a node. */
  private static final int TREE_EXPANSION_FACTOR = 32;

  private RouteClasses() {}

  /** Administration and purges are exempt from the limits of an overload. */
  static boolean isSheddable(String pattern, Access access, WorkClass workClass) {
    boolean isAdminQuery =
        (workClass == WorkClass.QUERY || workClass == WorkClass.BULK)
            && (access == Access.DATABASE_ADMIN
                || (access == Access.CONSUMER && workClass != WorkClass.BULK)
                || access == Access.BACKUP
                || access == Access.SERVER_ADMIN);
    return workClass != WorkClass.CONTROL && !isAdminQuery && !PURGE_PATTERNS.contains(pattern);
  }

  /** Documents are copied once. Any other body becomes a tree of objects. */
  static int getBodyExpansionFactor(String pattern, WorkClass workClass) {
    return pattern.endsWith("/_bulk_docs")
            || RESTORE_PATTERNS.contains(pattern)
            || pattern.equals("/_shard_tasks")
            || (workClass == WorkClass.WRITE && !PURGE_PATTERNS.contains(pattern))
        ? DOCUMENT_EXPANSION_FACTOR
        : TREE_EXPANSION_FACTOR;
  }

  /** No caller can exhaust the pool in which one with more rights revokes access or purges. */
  static MemoryPool selectRequestPool(Route route, Request request) {
    if (!request.isAdmin || route.isSheddable()) {
      return MemoryPool.REQUEST;
    }
    return request.caller.isServerAdmin()
        ? MemoryPool.SERVER_ADMIN_REQUEST
        : MemoryPool.DATABASE_ADMIN_REQUEST;
  }

  /** Returns whether the handler loads rows whose size the request body does not bound. */
  static boolean loadsBatches(String pattern, WorkClass workClass) {
    return (workClass == WorkClass.QUERY || workClass == WorkClass.BULK)
        && !pattern.endsWith("/_bulk_docs")
        && !RESTORE_PATTERNS.contains(pattern)
        && !pattern.endsWith("/_verify");
  }

  /** Such a feed usually loads no batch, and reserves each one that it does load. */
  static boolean isWaitingPartitionFeed(Route route, Request request) {
    return route.pattern().equals(PartitionPaths.PREFIX + "/_changes")
        && !Objects.requireNonNullElse(request.getParameters().findString("feed"), "normal")
            .equals("normal");
  }

  static WorkClass classifyRoute(HttpMethod method, String routePattern) {
    String pattern = PartitionPaths.toDatabasePattern(routePattern);
    boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    if (RESTORE_PATTERNS.contains(pattern)) {
      return WorkClass.BULK;
    }
    if (!(pattern.startsWith("/{db}") || pattern.equals("/_dbs_info"))
        || pattern.equals("/{db}/_security")
        || (pattern.equals("/{db}")
            && (method.equals(HttpMethod.PUT) || method.equals(HttpMethod.DELETE)))) {
      return WorkClass.CONTROL;
    }
    if (DOCUMENT_PATTERN.matcher(pattern).matches()) {
      return isRead ? WorkClass.READ : WorkClass.WRITE;
    }
    if (BULK_PATTERNS.contains(pattern)) {
      return WorkClass.BULK;
    }
    return !isRead && (pattern.equals("/{db}") || PURGE_PATTERNS.contains(pattern))
        ? WorkClass.WRITE
        : WorkClass.QUERY;
  }
}
