package io.purgedb.http;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.model.DatabaseException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parameter names of each route. Any other name gets status 400, because the client may rely on
 * it as a filter or a restriction. An unlisted route selects no data, or checks its own parameters.
 */
public final class RouteParameters {
  /** Cache busters, and CouchDB's consistency options, which weaken nothing here. */
  private static final Set<String> IGNORED = splitNames("_ _nonce r w batch stale stable update");

  private static final String RANGE =
      " key keys startkey start_key endkey end_key startkey_docid start_key_doc_id endkey_docid"
          + " end_key_doc_id inclusive_end descending skip limit";
  private static final String ROWS =
      " partition include_docs conflicts attachments att_encoding_info";

  private static final Set<String> DATABASE_LIST = splitNames(RANGE.strip());
  private static final Set<String> DATABASE_CREATION =
      splitNames("q n partitioned engine placement");
  private static final Set<String> DOCUMENT_READ =
      splitNames(
          "rev revs revs_info open_revs latest deleted conflicts deleted_conflicts meta local_seq"
              + " attachments att_encoding_info atts_since update_seq");

  /** Fauxton saves to the URL that it read, with {@code conflicts}. */
  private static final Set<String> DOCUMENT_WRITE = splitNames("rev new_edits conflicts");

  public static final Set<String> DOCUMENT_LIST =
      splitNames("update_seq sorted reduce group group_level" + RANGE + ROWS);
  public static final Set<String> CHANGES =
      splitNames(
          "since last-event-id limit seq_interval style descending feed timeout heartbeat filter"
              + " doc_ids selector fields view update_seq"
              + ROWS);
  public static final Set<String> SEARCH =
      splitNames(
          "q query limit bookmark sort counts top_n ranges highlight_fields highlight_pre_tag"
              + " highlight_post_tag highlight_number highlight_size"
              + " text text_fields text_operator text_fuzzy"
              + ROWS);

  private RouteParameters() {}

  static void checkQuery(Route route, Parameters query) {
    boolean hasFunction =
        !query.isEmpty() && route.pattern().endsWith("/_changes") && hasFilterFunction(query);
    Set<String> knownNames = query.isEmpty() || hasFunction ? null : findNames(route);
    if (knownNames != null) {
      checkNames(query.getNames(), knownNames);
    }
  }

  /**
   * A filter function receives all parameters. PouchDB also sends those of a function that it runs
   * itself, always with {@code include_docs}, and with {@code style} or else {@code since} and
   * {@code limit}.
   */
  private static boolean hasFilterFunction(Parameters query) {
    String filter = query.findString("filter");
    if (filter != null) {
      return filter.contains("/");
    }
    boolean isPage = query.findString("since") != null && query.findString("limit") != null;
    return (isPage || query.findString("style") != null) && query.getBoolean("include_docs", false);
  }

  /** Throws status 400 if one of {@code names} is neither in {@code knownNames} nor ignored. */
  public static void checkNames(Set<String> names, Set<String> knownNames) {
    for (String name : names) {
      if (!name.isEmpty() && !knownNames.contains(name) && !IGNORED.contains(name)) {
        throw new DatabaseException(
            400,
            "query_parse_error",
            "This endpoint does not support the parameter `" + name + "`.");
      }
    }
  }

  private static @Nullable Set<String> findNames(Route route) {
    boolean isRead = route.method().equals(HttpMethod.GET);
    return switch (route.pattern().replace("/_partition/{partition}", "").replace("/queries", "")) {
      case "/_all_dbs", "/_dbs_info" -> isRead ? DATABASE_LIST : Set.of();
      case "/{name}" -> route.method().equals(HttpMethod.PUT) ? DATABASE_CREATION : null;
      case "/{db}" -> route.method().equals(HttpMethod.POST) ? DOCUMENT_WRITE : Set.of();
      case "/{db}/{id}",
          "/{db}/_design/{name}",
          "/{db}/_local/{name}",
          "/{db}/_bulk_docs",
          Authorizer.OWN_USER_PATTERN,
          "/{db}/{id}/{attachment...}",
          "/{db}/_design/{name}/{attachment...}" ->
          isRead ? DOCUMENT_READ : DOCUMENT_WRITE;
      case "/{db}/_bulk_get" -> DOCUMENT_READ;
      case "/{db}/_all_docs",
          "/{db}/_design_docs",
          "/{db}/_local_docs",
          "/{db}/_design/{name}/_view/{view}" ->
          DOCUMENT_LIST;
      case "/{db}/_changes" -> CHANGES;
      case "/{db}/_design/{name}/_nouveau/{index}" -> SEARCH;
      case "/{db}/_index" -> isRead ? Set.of("skip", "limit") : Set.of();
      case "/{db}/_purge_consumers/{name}" ->
          route.method().equals(HttpMethod.DELETE) ? Set.of("destroyed") : Set.of("ranges");
      case "/{db}/_purge_consumers/{name}/events" -> Set.of("limit");
      case "/{db}/_purge_consumers/{name}/purges" -> Set.of("cursor", "limit");
      case "/{db}/_find", "/{db}/_explain", "/{db}/_aggregate" -> Set.of("partition");
      case "/{db}/_revs_diff",
          "/{db}/_security",
          "/{db}/_compact",
          "/{db}/_purged_infos",
          "/_cluster/nodes" ->
          Set.of();
      default -> null;
    };
  }

  private static Set<String> splitNames(String names) {
    return Set.of(names.split(" "));
  }
}
