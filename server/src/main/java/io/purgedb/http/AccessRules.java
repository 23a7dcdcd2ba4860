package io.purgedb.http;

import static io.purgedb.http.auth.Authenticator.createUnauthorized;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.http.auth.Caller;
import io.purgedb.http.auth.Permission;
import io.purgedb.http.auth.SecurityObject;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import io.purgedb.pipeline.DesignDocumentRights;
import io.purgedb.users.Account;
import io.purgedb.users.UserDocuments;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Decides whether a caller may use a route, with CouchDB's status codes. Thread-safe. */
final class AccessRules {
  /** The segments of {@code /{db}/_design/{name}}. */
  private static final int DESIGN_DOCUMENT_SEGMENT_COUNT = 3;

  private record CacheEntry(String json, SecurityObject security) {}

  private final Map<Long, CacheEntry> entriesByDatabaseId = new ConcurrentHashMap<>();

  AccessRules(MetadataService metadata) {
    metadata.addListener(_ -> entriesByDatabaseId.clear());
  }

  /**
   * Throws status 401 or 403 unless {@code caller} may send {@code request} to {@code route}.
   *
   * @param database the route's database, if it has one
   * @return whether the caller is an administrator of the server or of {@code database}
   */
  boolean checkAccess(
      Caller caller, Route route, Request request, @Nullable DatabaseInfo database) {
    if (caller.isServerAdmin()) {
      return true;
    }
    Access access = route.access();
    if (access != Access.METRICS) {
      caller.checkNotFromStandby();
    }
    if (access.admitsEveryCaller()) {
      return false;
    }
    if (database != null && access != Access.SERVER_ADMIN && access != Access.BACKUP) {
      return checkDatabaseAccess(caller, route, request, database);
    }
    Account account = requireAccount(caller);
    if (access != Access.USER
        && !(access == Access.METRICS && account.roles().contains(Account.METRICS_ROLE))
        && !(access == Access.BACKUP && account.roles().contains(Account.BACKUP_ROLE))) {
      throw createUnauthorized("You are not a server admin.");
    }
    return false;
  }

  private boolean checkDatabaseAccess(
      Caller caller, Route route, Request request, DatabaseInfo database) {
    SecurityObject security = getSecurityObject(database);
    boolean isUserDatabase = database.name().equals(UserDocuments.DATABASE_NAME);
    if (!isUserDatabase && security.isAdmin(caller)) {
      return true;
    }
    if (!isUserDatabase && route.access() == Access.CONSUMER && security.isConsumer(caller)) {
      if (!requireAccount(caller).name().equals(request.getSegments().get(2))) {
        throw DatabaseException.createForbidden("You may use only the consumer with your name.");
      }
      return false;
    }
    Partition partition =
        database.isPartitioned()
            ? RoutePermissions.findPartition(route, request.getSegments())
            : null;
    Permission permission = RoutePermissions.getPermission(route);
    if (!isUserDatabase
        && (route.access() == Access.MEMBER || route.access() == Access.ERASER)
        && security.hasPermission(caller, permission, partition)) {
      refuseDesignChange(request);
      return false;
    }
    requireAccount(caller);
    if (isUserDatabase || !security.hasPermission(caller, Permission.READ, partition)) {
      throw DatabaseException.createForbidden(
          "You are not allowed to access this " + (partition == null ? "db." : "partition."));
    }
    refuseDesignChange(request);
    throw route.access() == Access.MEMBER
        ? DatabaseException.createForbidden("You have read-only access.")
        : createUnauthorized("You are not a db or server admin.");
  }

  private static Account requireAccount(Caller caller) {
    Account account = caller.account();
    if (account == null) {
      throw createUnauthorized("Authentication required.");
    }
    return account;
  }

  private static void refuseDesignChange(Request request) {
    if (changesDesignDocument(request)) {
      throw DesignDocumentRights.createDesignError();
    }
  }

  /** Covers both {@code _design/name} and {@code _design%2Fname}, and their attachments. */
  private static boolean changesDesignDocument(Request request) {
    List<String> segments = request.getSegments();
    HttpMethod method = request.getMethod();
    if (segments.size() < 2 || method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
      return false;
    }
    boolean isSlashEncoded = segments.get(1).startsWith(Document.DESIGN_PREFIX);
    if (!isSlashEncoded && !segments.get(1).equals("_design")) {
      return false;
    }
    // A POST below a design document is a query.
    int documentSegmentCount = DESIGN_DOCUMENT_SEGMENT_COUNT - (isSlashEncoded ? 1 : 0);
    return !method.equals(HttpMethod.POST) || segments.size() == documentSegmentCount;
  }

  private SecurityObject getSecurityObject(DatabaseInfo database) {
    String json = SecurityObject.getJson(database);
    CacheEntry entry = entriesByDatabaseId.get(database.id());
    if (entry == null || !entry.json().equals(json)) {
      entry = new CacheEntry(json, SecurityObject.parse(Json.parse(json.getBytes(UTF_8))));
      entriesByDatabaseId.put(database.id(), entry);
    }
    return entry.security();
  }
}
