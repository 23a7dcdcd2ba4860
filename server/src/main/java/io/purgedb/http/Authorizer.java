package io.purgedb.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NameLookup;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.http.auth.AccessLeases;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.Caller;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.linux.BootClock;
import io.purgedb.runtime.scheduler.TenantIds;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.users.Account;
import io.purgedb.users.UserDocuments;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Routes, authenticates and authorizes a request and resolves its database, before the body is
 * read, and again after each wait that the client controls. Thread-safe.
 */
public final class Authorizer {
  /** The route that serves a user's request for its own document in {@code _users}. */
  public static final String OWN_USER_PATTERN = "/_session/user";

  private static final String DATABASE_NOT_FOUND_REASON =
      DatabaseException.createDatabaseNotFound().getReason();

  private final RouteTable routes;
  private final Authenticator authenticator;
  private final MetadataService metadata;
  private final AccessRules rules;
  private final AccessLeases leases;
  private final CorsPolicy cors;
  private @Nullable AccessRecorder accessRecorder;

  public Authorizer(
      RouteTable routes,
      Authenticator authenticator,
      MetadataService metadata,
      Set<String> corsOrigins) {
    this.routes = routes;
    this.authenticator = authenticator;
    this.metadata = metadata;
    rules = new AccessRules(metadata);
    leases = new AccessLeases(metadata, BootClock::getNanos);
    cors = new CorsPolicy(Set.copyOf(corsOrigins));
  }

  /** Call it before the server starts. */
  public Authorizer setAccessRecorder(AccessRecorder accessRecorder) {
    this.accessRecorder = accessRecorder;
    return this;
  }

  /** Returns the caller that the {@code Authorization} header, or else the cookie, identifies. */
  private CompletableFuture<Caller> authenticateRequest(Request request) {
    String header = request.findHeader(HttpHeaderNames.AUTHORIZATION);
    return header != null
        ? authenticator.authenticateHeader(request.getClient(), request.getForwardedFor(), header)
        : authenticator.authenticateCookie(request.findHeader(HttpHeaderNames.COOKIE));
  }

  /**
   * Returns the route of {@code request}, or throws or fails with a {@link DatabaseException}. The
   * future is already complete if the credentials and the database are cached.
   */
  CompletableFuture<Route> admit(Request request) {
    if (cors.isPreflight(request)) {
      return completedFuture(CorsPolicy.PREFLIGHT_ROUTE);
    }
    if (!request.getSegments().isEmpty()) {
      request.namedDatabase =
          findServingDatabase(metadata.getCurrent(), request.getSegments().getFirst());
    }
    cors.checkRequestOrigin(request);
    Route route = routes.find(request.getMethod(), request.getSegments());
    request.route = route;
    request.authorizer = this;
    return route.access() == Access.PUBLIC
        ? completedFuture(route)
        : authenticateRequest(request).thenCompose(caller -> admitCaller(caller, route, request));
  }

  /** Returns the id that the copies get with the queries of {@code request}. */
  long findTenantId(Request request) {
    return request.database != null && metadata.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7)
        ? request.computeTenantId()
        : TenantIds.ALL;
  }

  RequestObserver getObserver() {
    return routes.getObserver();
  }

  List<Route> getRoutes() {
    return routes.getRoutes();
  }

  void addHeaders(Request request, Response response) {
    if (accessRecorder != null) {
      accessRecorder.recordResponse(request, response.status);
    }
    cors.addHeaders(request, response);
    String renewalHeader = request.caller.renewalHeader();
    if (renewalHeader != null) {
      response.addHeader("Set-Cookie", renewalHeader);
    }
  }

  /** Repeats the admission of {@code request} before its handler starts. */
  CompletableFuture<Route> readmitRequest(Route route, Request request) {
    return route.access() == Access.PUBLIC
        ? completedFuture(route)
        : authenticator
            .refreshCaller(request.caller)
            .thenCompose(caller -> admitCaller(caller, route, request));
  }

  /**
   * Returns a source that fails instead of returning a chunk once the caller has lost access. A
   * feed also fails once the session of its cookie has expired.
   */
  BodySource guardStream(Route route, Request request, BodySource source) {
    Instant sessionExpiry =
        source.isFeed() && request.caller.usesCookie()
            ? authenticator.getCookies().computeExpiry()
            : null;
    if (route.access() == Access.PUBLIC) {
      return source;
    }
    return new BodySource() {
      @Override
      public CompletableFuture<byte[]> readChunk() {
        return source
            .readChunk()
            .thenCompose(
                chunk -> {
                  if (sessionExpiry != null) {
                    authenticator.getCookies().checkUnexpired(sessionExpiry);
                  }
                  return recheckAccess(route, request)
                      .thenApply(
                          _ -> {
                            recordChunk(request);
                            checkLogCapacity(route, request);
                            return chunk;
                          });
                });
      }

      @Override
      public boolean isExhausted() {
        return source.isExhausted();
      }

      @Override
      public void close() {
        source.close();
        recordChunk(request);
      }
    };
  }

  /** Fails with the status of a refusal if the caller of a running request has lost access. */
  CompletableFuture<Void> recheckAccess(Route route, Request request) {
    if (route.access() == Access.PUBLIC) {
      return completedFuture(null);
    }
    DatabaseInfo admitted = request.database;
    long fenceVersion = metadata.getLeaseFence().getVersion();
    return (admitted != null ? leases.awaitLease(admitted) : awaitSessionLease(request.caller))
        .thenCompose(_ -> authenticator.refreshCaller(request.caller))
        .thenAccept(
            caller -> {
              DatabaseInfo current = admitted != null ? refreshDatabase(admitted) : null;
              request.isAdmin = rules.checkAccess(caller, route, request, current);
              if (current != null && passesRightsToFunction(route, request)) {
                checkUnchangedRights(request, caller, current);
              }
              if (current != null) {
                request.fenceVersion = fenceVersion;
              }
            });
  }

  /**
   * Returns whether a response needs {@link #recheckAccess}. A control request asks no quorum of
   * the copies, and may itself be the revocation.
   */
  boolean isFenced(Request request) {
    return metadata.getLeaseFence().isAbove(request.fenceVersion)
        && Objects.requireNonNull(request.route).workClass() != WorkClass.CONTROL;
  }

  private static boolean passesRightsToFunction(Route route, Request request) {
    return request.isBoundToRights
        || (route.workClass() == WorkClass.WRITE
            && request.getDatabase().indexes().stream()
                .anyMatch(index -> index.type() == IndexDefinition.Type.SCRIPT_VALIDATION));
  }

  private static void checkUnchangedRights(Request request, Caller caller, DatabaseInfo current) {
    Account account = caller.account();
    if (!request.getEditCaller().roles().equals(account == null ? List.of() : account.roles())
        || !request.getDatabase().getSecurityJson().equals(current.getSecurityJson())) {
      throw DatabaseException.createUnavailable(
          "The caller's roles or `_security` changed during the request.");
    }
  }

  private DatabaseInfo refreshDatabase(DatabaseInfo admitted) {
    ClusterMetadata state = metadata.getCurrent();
    DatabaseInfo current = findServingDatabase(state, admitted.name());
    if (current == null) {
      throw DatabaseException.createDatabaseNotFound();
    }
    if (current.id() != admitted.id() && RestoreRules.findReplacement(state, admitted) == null) {
      throw createReplacementError();
    }
    return current;
  }

  /** Returns the error for {@code failure}, which never denies a database whose name exists. */
  DatabaseException convertFailure(@Nullable Request request, Throwable failure) {
    DatabaseException error = Failures.toError(failure);
    DatabaseInfo admitted = request == null ? null : request.database;
    return admitted != null
            && error.getStatus() == 404
            && error.getReason().equals(DATABASE_NOT_FOUND_REASON)
            && (findServingDatabase(metadata.getCurrent(), admitted.name()) != null
                || LinkRules.findStandby(metadata.getCurrent(), admitted.name()) != null)
        ? createReplacementError()
        : error;
  }

  private static DatabaseException createReplacementError() {
    return DatabaseException.createUnavailable("The database was replaced during the request.");
  }

  private CompletableFuture<Route> admitCaller(Caller caller, Route route, Request request) {
    request.caller = caller;
    CompletableFuture<Route> admission = resolveAndAuthorize(caller, route, request);
    return isAdminSession(caller)
        ? admission
            .thenCompose(
                _ -> request.database == null ? awaitSessionLease(caller) : completedFuture(null))
            .thenCompose(_ -> authenticator.refreshCaller(caller))
            .thenCompose(
                current ->
                    current.isServerAdmin() ? admission : admitCaller(current, route, request))
        : admission;
  }

  /** The administrator's logouts are in the metadata, so its cookie is valid only under a lease. */
  private static boolean isAdminSession(Caller caller) {
    return caller.isServerAdmin() && caller.usesCookie();
  }

  /** Takes the lease that the session of {@code caller} needs outside any database. */
  private CompletableFuture<Void> awaitSessionLease(Caller caller) {
    return isAdminSession(caller)
        ? leases
            .awaitLease(null)
            .thenRun(() -> {})
            .exceptionally(
                _ -> {
                  throw new DatabaseException(
                      503,
                      "session_unconfirmed",
                      "This node reaches no metadata leader, and cannot confirm the administrator's session. Use Basic credentials.");
                })
        : completedFuture(null);
  }

  private CompletableFuture<Route> resolveAndAuthorize(
      Caller caller, Route route, Request request) {
    if (caller.account() == null && ServerRoutes.ROOT_PATTERNS.contains(route.pattern())) {
      return completedFuture(
          ServerRoutes.createAnonymousRootRoute(route, metadata.getCurrent(), request));
    }
    if (!route.needsDatabase()) {
      return completedFuture(authorizeRequest(route, request));
    }
    String name = request.getSegments().getFirst();
    if (isOwnUserDocument(caller, request.getSegments())) {
      checkLogCapacity(route, request);
      return completedFuture(routes.find(request.getMethod(), Uris.splitPath(OWN_USER_PATTERN)));
    }
    DatabaseInfo cached = findServingDatabase(metadata.getCurrent(), name);
    request.fenceVersion = metadata.getLeaseFence().getVersion();
    // A refusal needs current metadata too, because the cache may lack a grant.
    CompletableFuture<ClusterMetadata> confirmedState;
    if (cached == null && caller.account() != null) {
      confirmedState = metadata.readLatest();
    } else {
      confirmedState = leases.awaitLease(cached).thenApply(_ -> metadata.getCurrent());
    }
    return confirmedState.thenApply(
        state -> {
          request.database = resolveDatabase(state, name, caller.isServerAdmin() ? route : null);

          // An anonymous caller does not learn which databases exist.
          if (request.database == null && caller.account() != null) {
            LinkRules.checkNotStandby(state, name);
            throw DatabaseException.createDatabaseNotFound();
          }
          return authorizeRequest(route, request);
        });
  }

  /** {@code adminRoute} is null unless the caller is the server administrator. */
  private static @Nullable DatabaseInfo resolveDatabase(
      ClusterMetadata state, String name, @Nullable Route adminRoute) {
    boolean readsLog = adminRoute != null && readsAccessLog(adminRoute);
    boolean readsRegistry = readsLog || (adminRoute != null && readsReceipts(adminRoute));
    NameLookup lookup = NameLookup.lookUpName(state, name);
    return switch (lookup) {
      case NameLookup.Serving _, NameLookup.Closed _, NameLookup.Absent _ -> lookup.database();
      case NameLookup.Standby _ -> readsLog ? lookup.database() : null;
      case NameLookup.Retained _ -> readsRegistry ? lookup.database() : null;
      case NameLookup.Deleting _ -> {
        if (readsRegistry) {
          DeletionRules.checkNotDeleting(state, name);
        }
        yield null;
      }
    };
  }

  /** Receipts outlive their database, in its retained registry. */
  private static boolean readsReceipts(Route route) {
    return route.method().equals(HttpMethod.GET) && route.pattern().startsWith("/{db}/_erasures");
  }

  /** The nodes keep their entries when a database is deleted or becomes a standby. */
  private static boolean readsAccessLog(Route route) {
    return !route.method().equals(HttpMethod.PUT)
        && route.pattern().startsWith(AccessRecorder.SETTING_PATTERN);
  }

  private static @Nullable DatabaseInfo findServingDatabase(ClusterMetadata state, String name) {
    return state.findServingDatabase(name);
  }

  private Route authorizeRequest(Route route, Request request) {
    request.isAdmin = rules.checkAccess(request.caller, route, request, request.database);
    checkLogCapacity(route, request);
    return route;
  }

  private void recordChunk(Request request) {
    if (accessRecorder != null) {
      accessRecorder.recordChunk(request);
    }
  }

  private void checkLogCapacity(Route route, Request request) {
    if (accessRecorder != null) {
      accessRecorder.checkCapacity(route, request);
    }
  }

  private static boolean isOwnUserDocument(Caller caller, List<String> segments) {
    Account account = caller.account();
    return segments.size() == 2
        && segments.getFirst().equals(UserDocuments.DATABASE_NAME)
        && account != null
        && !account.isServerAdmin()
        && segments.getLast().equals(UserDocuments.ID_PREFIX + account.name());
  }
}
