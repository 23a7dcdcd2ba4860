package io.purgedb.http;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.runtime.scheduler.WorkClass;

/**
 * One method on one path pattern.
 *
 * @param pattern segments that are literals or {@code {name}} variables, such as {@code
 *     /{db}/_design/{name}}. A last {@code {name...}} matches one or more segments, of which the
 *     first has no leading underscore. If the first is {@code {db}}, the database must exist, and
 *     {@link Request#getDatabase} returns it
 * @param maxBodyBytes the limit of the request body, both before and after decompression
 * @param streamsBody whether the handler starts before the body arrives, and reads it from {@link
 *     Request#getBodySource}, without decompression
 * @param workClass see {@link RouteClasses}, which also derives the remaining components
 */
public record Route(
    HttpMethod method,
    String pattern,
    Access access,
    int maxBodyBytes,
    boolean streamsBody,
    Handler handler,
    WorkClass workClass,
    boolean needsDatabase,
    boolean isSheddable,
    boolean loadsBatches,
    int bodyExpansionFactor) {
  /** Creates a route with the work class that {@code method} and {@code pattern} imply. */
  public Route(
      HttpMethod method,
      String pattern,
      Access access,
      int maxBodyBytes,
      boolean streamsBody,
      Handler handler) {
    this(
        method,
        pattern,
        access,
        maxBodyBytes,
        streamsBody,
        handler,
        RouteClasses.classifyRoute(method, pattern));
  }

  public Route(
      HttpMethod method,
      String pattern,
      Access access,
      int maxBodyBytes,
      boolean streamsBody,
      Handler handler,
      WorkClass workClass) {
    this(
        method,
        pattern,
        access,
        maxBodyBytes,
        streamsBody,
        handler,
        workClass,
        pattern.startsWith("/{db}"),
        RouteClasses.isSheddable(pattern, access, workClass),
        RouteClasses.loadsBatches(pattern, workClass),
        RouteClasses.getBodyExpansionFactor(pattern, workClass));
  }
}
