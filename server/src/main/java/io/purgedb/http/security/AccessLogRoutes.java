package io.purgedb.http.security;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.accesslog.AccessLogSearch;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseProperty;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.FormerDisks;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.http.Access;
import io.purgedb.http.AccessRecorder;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Serves {@code /{db}/_access_log}, described in {@code docs/reference/access-log.md}. */
public final class AccessLogRoutes {
  private static final Pattern BOOKMARK = Pattern.compile("([0-9a-z.-]*)(?::([0-9]{1,18}))?");
  private static final List<String> FILTER_NAMES = List.of("id", "user", "end_user");

  private final MetadataService metadata;
  private final AccessLogSearch search;

  public AccessLogRoutes(MetadataService metadata, AccessLogSearch search) {
    this.metadata = metadata;
    this.search = search;
  }

  public void addTo(RouteTable routes) {
    String path = AccessRecorder.SETTING_PATTERN;
    routes.add(
        HttpMethod.GET,
        path,
        Access.SERVER_ADMIN,
        request ->
            CompletableFuture.completedFuture(
                Response.serializeJson(200, describeSetting(request.getDatabase()))));
    routes.add(HttpMethod.PUT, path, Access.SERVER_ADMIN, this::putSetting);
    routes.add(HttpMethod.POST, path + "/_search", Access.SERVER_ADMIN, this::searchLog);
  }

  private Map<String, Object> describeSetting(DatabaseInfo database) {
    Map<String, Object> setting = new TreeMap<>(Map.of("enabled", database.hasAccessLog()));
    if (mayHaveServedInPeer(database)) {
      setting.put("has_peer_entries", true);
    }
    ClusterMetadata cluster = metadata.getCurrent();
    Set<Integer> formerDiskNodeIds = new TreeSet<>(cluster.removedNodeIds());
    formerDiskNodeIds.addAll(FormerDisks.listDeclaredNodeIds(cluster));
    formerDiskNodeIds.addAll(FormerDisks.listReplacedNodeIds(cluster));
    if (!formerDiskNodeIds.isEmpty()) {
      setting.put("former_disk_nodes", formerDiskNodeIds);
    }
    return setting;
  }

  private static boolean mayHaveServedInPeer(DatabaseInfo database) {
    return (database.getState() instanceof DatabaseState.Linked link
            && (link.term() > 0 || !link.isServing()))
        || database.properties().containsKey(DatabaseProperty.PROMOTION_VERSION.getPropertyName())
        || database.properties().containsKey(DatabaseProperty.DETACHED_PEER.getPropertyName());
  }

  private CompletableFuture<Response> putSetting(Request request) {
    JsonNode body = Json.parse(request.getBody());
    if (body.size() != 1 || !body.path("enabled").isBoolean()) {
      throw DatabaseException.createBadRequest("The body must have only `enabled`, true or false.");
    }
    return metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                request.getDatabase().id(),
                DatabaseInfo.ACCESS_LOG_PROPERTY,
                body.get("enabled").booleanValue() ? "true" : null))
        .thenApply(_ -> Response.createOk(200));
  }

  private CompletableFuture<Response> searchLog(Request request) {
    JsonNode body = request.parseJsonObject();
    Matcher bookmark = BOOKMARK.matcher(body.path("bookmark").asString(""));
    if (!bookmark.matches()
        || !body.path("node").isInt()
        || !metadata.getCurrent().nodes().containsKey(body.get("node").intValue())) {
      throw DatabaseException.createBadRequest(
          "`node` must be the id of a member, and `bookmark` a date or that of a response.");
    }
    List<String> texts = new ArrayList<>();
    // The keyed hash of an id identifies its database, also under a former name.
    if (!body.has("id")) {
      texts.add(formatMember("database", request.getDatabase().getPublicName()));
    }
    List<String> hashes = new ArrayList<>();
    body.forEachEntry(
        (name, value) -> {
          if (name.equals("id") && value.isString()) {
            byte[] id = value.stringValue().getBytes(StandardCharsets.UTF_8);
            DeletionRules.listLogKeys(request.getDatabase())
                .forEach(key -> hashes.add('"' + AccessRecorder.computeHash(key, id) + '"'));
          } else if (FILTER_NAMES.contains(name) && value.isString()) {
            texts.addFirst(formatMember(name, value.stringValue()));
          } else if (!name.equals("node") && !name.equals("bookmark")) {
            throw DatabaseException.createBadRequest(
                "The filters are the strings " + FILTER_NAMES + ".");
          }
        });

    AccessLogSearch.Cursor cursor =
        new AccessLogSearch.Cursor(
            bookmark.group(1), Long.parseLong(Objects.requireNonNullElse(bookmark.group(2), "0")));
    return search
        .readPage(
            body.get("node").intValue(),
            new AccessLogSearch.Query(texts, hashes.isEmpty() ? null : hashes, cursor))
        .thenApply(AccessLogRoutes::renderPage);
  }

  private static Response renderPage(AccessLogSearch.Page page) {
    JsonWriter writer = new JsonWriter().beginObject().writeName("lines").beginArray();
    page.lines().forEach(writer::writeString);
    writer.endArray();
    AccessLogSearch.Cursor next = page.next();
    if (next != null) {
      writer.writeName("bookmark").writeString(next.file() + ":" + next.offset());
    }
    return Response.createJson(200, writer.endObject());
  }

  private static String formatMember(String name, String value) {
    return '"'
        + name
        + "\":"
        + new String(new JsonWriter().writeString(value).takeBytes(), StandardCharsets.UTF_8);
  }
}
