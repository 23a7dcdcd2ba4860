package io.purgedb.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.AccessGrant;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.http.auth.Caller;
import io.purgedb.http.auth.Client;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Partition;
import io.purgedb.runtime.scheduler.Tenant;
import io.purgedb.runtime.scheduler.TenantIds;
import io.purgedb.transport.LeaseFence;
import io.purgedb.users.Account;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * An authorized request. Any thread may read it. An accessor throws a {@link DatabaseException}
 * with a 4xx status for invalid input.
 */
public final class Request {

  private static final byte[] NO_BYTES = {};
  private static final AsciiString FORWARDED_FOR = AsciiString.cached("x-forwarded-for");

  private final HttpRequest head;
  private final List<String> segments;
  private final Parameters parameters;
  private final ScheduledExecutorService loop;

  // The connection sets these before it calls the handler.
  @Nullable Route route;
  @Nullable DatabaseInfo database;

  /** The cached database that the path names, also for a request that resolves none. */
  @Nullable DatabaseInfo namedDatabase;

  @Nullable BodySource bodySource;
  @Nullable Authorizer authorizer;
  @Nullable RequestResources resources;
  byte[] body = NO_BYTES;
  @Nullable Client client;
  Caller caller = Caller.ANONYMOUS;
  boolean isAdmin;
  boolean isRefusedByLog;

  /** The lease fence that the node knew before the latest check of the caller's rights. */
  volatile long fenceVersion = LeaseFence.UNCHECKED;

  volatile boolean isAborted;
  volatile boolean isBoundToRights;

  volatile @Nullable Runnable stopListener;

  private @Nullable Set<ByteBuffer> accessedIds;

  Request(HttpRequest head, ScheduledExecutorService loop) {
    this.head = head;
    this.segments = Uris.splitPath(head.uri());
    this.parameters = new Parameters(Uris.splitQuery(head.uri()));
    this.loop = loop;
  }

  /** While the server stops, {@code listener} runs repeatedly on the connection's loop. */
  public void setStopListener(Runnable listener) {
    stopListener = listener;
  }

  /** Returns the request target as it was sent. */
  public String getTarget() {
    return head.uri();
  }

  public HttpMethod getMethod() {
    return head.method();
  }

  /** Returns the decoded path segments; for {@code /{db}/_design/{name}}, index 2 is the name. */
  public List<String> getSegments() {
    return segments;
  }

  /** Returns the path from the segment at {@code index}, including the empty segments. */
  public String getPathSuffix(int index) {
    return Uris.decodePathSuffix(head.uri(), Objects.checkIndex(index, segments.size()));
  }

  /** Returns the database of a route whose pattern starts with {@code /{db}}. */
  public DatabaseInfo getDatabase() {
    return Objects.requireNonNull(database, "the route's pattern does not start with /{db}");
  }

  /** Returns the authenticated caller. It is anonymous on a route with {@link Access#PUBLIC}. */
  public Caller getCaller() {
    return caller;
  }

  Tenant getTenant() {
    Account account = caller.account();
    return new Tenant(
        account == null ? null : account.name(),
        database == null ? "" : database.name(),
        findPartitionName());
  }

  /** Requires a database. See {@link TenantIds}. */
  long computeTenantId() {
    return TenantIds.encodeTenant(getDatabase().id(), getTenant());
  }

  private @Nullable String findPartitionName() {
    Partition partition =
        database != null && database.isPartitioned()
            ? RoutePermissions.findPartition(Objects.requireNonNull(route), segments)
            : null;
    return partition == null ? null : partition.name();
  }

  public Client getClient() {
    return Objects.requireNonNull(client);
  }

  /** Returns the last {@code X-Forwarded-For} header, which a proxy adds, or the empty string. */
  public String getForwardedFor() {
    return head.headers().contains(FORWARDED_FOR)
        ? head.headers().getAll(FORWARDED_FOR).getLast()
        : "";
  }

  public EditCaller getEditCaller() {
    Account account = caller.account();
    AccessGrant grant = new AccessGrant(() -> fenceVersion, this::recheckAccess);
    return account == null
        ? new EditCaller(null, List.of(), isAdmin, grant)
        : new EditCaller(account.name(), account.roles(), isAdmin, grant);
  }

  /**
   * Makes the rest of the request fail once the caller's roles or {@code _security} change, because
   * a function has received them.
   */
  public void bindToCurrentRights() {
    isBoundToRights = true;
  }

  /** Adds a document to the request's next entry in the access log, if its database has one. */
  public void recordAccess(byte[] id) {
    if (isLogged() && isLoggedId(id)) {
      synchronized (this) {
        if (accessedIds == null) {
          accessedIds = new LinkedHashSet<>();
        }
        accessedIds.add(ByteBuffer.wrap(id));
      }
    }
  }

  static boolean isLoggedId(byte[] id) {
    return id.length > 0 && id[0] != '_' && !HiddenIds.isHidden(id);
  }

  public boolean isLogged() {
    DatabaseInfo logged = findLoggedDatabase();
    return logged != null && logged.hasAccessLog();
  }

  /** Returns the database to whose access log this request belongs, or null. */
  @Nullable DatabaseInfo findLoggedDatabase() {
    return database != null ? database : namedDatabase;
  }

  synchronized List<byte[]> takeAccessedIds() {
    List<byte[]> ids =
        accessedIds == null ? List.of() : accessedIds.stream().map(ByteBuffer::array).toList();
    accessedIds = null;
    return ids;
  }

  public Parameters getParameters() {
    return parameters;
  }

  /** Raises status 400 if the query repeats a parameter, of which only one value would count. */
  public void requireUniqueParameters() {
    if (new QueryStringDecoder(head.uri())
        .parameters().values().stream().anyMatch(values -> values.size() > 1)) {
      throw DatabaseException.createBadRequest("The query repeats a parameter.");
    }
  }

  public @Nullable String findHeader(CharSequence name) {
    return head.headers().get(name);
  }

  /** Decodes a header as UTF-8, or as ISO 8859-1, which browsers send, if it is not valid UTF-8. */
  public @Nullable String findTextHeader(CharSequence name) {
    String value = findHeader(name);
    if (value == null) {
      return null;
    }
    byte[] bytes = value.getBytes(StandardCharsets.ISO_8859_1);
    return ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8)
        ? new String(bytes, StandardCharsets.UTF_8)
        : value;
  }

  /** Returns the event loop of the connection, for timers. */
  public ScheduledExecutorService getLoop() {
    return loop;
  }

  /** Returns whether the connection is closed, so that no response can reach the client. */
  public boolean isAborted() {
    return isAborted;
  }

  public RequestResources getResources() {
    return Objects.requireNonNull(resources);
  }

  /** Returns the decompressed body, which is empty if the request has none. */
  public byte[] getBody() {
    return body;
  }

  /** Frees the body, which a client that reads its response slowly must not retain. */
  void discardBody() {
    body = NO_BYTES;
  }

  /** Returns the body of a route that has {@link Route#streamsBody}. */
  public BodySource getBodySource() {
    return Objects.requireNonNull(bodySource, "the route does not stream its body");
  }

  /** Fails if the caller has lost access. */
  public CompletableFuture<Void> recheckAccess() {
    return Objects.requireNonNull(authorizer).recheckAccess(Objects.requireNonNull(route), this);
  }

  /** Returns the body as a tree, after {@link #requireJsonContentType}. Not for documents. */
  public JsonNode parseJsonObject() {
    requireJsonContentType();
    JsonNode value = Json.parse(body);
    if (!value.isObject()) {
      throw DatabaseException.createBadRequest("Request body must be a JSON object");
    }
    return value;
  }

  /** Raises status 415 unless the media type is {@code application/json}, in UTF-8. */
  public void requireJsonContentType() {
    String contentType = findHeader(HttpHeaderNames.CONTENT_TYPE);
    if (Response.JSON_CONTENT_TYPE.equals(contentType)) {
      return;
    }
    CharSequence mediaType = contentType != null ? HttpUtil.getMimeType(contentType) : null;
    if (mediaType == null
        || !AsciiString.contentEqualsIgnoreCase(
            AsciiString.trim(mediaType), Response.JSON_CONTENT_TYPE)) {
      throw new DatabaseException(415, "bad_content_type", "Content-Type must be application/json");
    }
    requireUtf8Charset();
  }

  /**
   * Raises status 415 if the body has non-ASCII bytes and is declared in a charset other than
   * UTF-8, because its text is then ambiguous.
   */
  public void requireUtf8Charset() {
    requireUtf8Charset(body);
  }

  /** As the other overload, for {@code bytes} of a streamed body. */
  public void requireUtf8Charset(byte[] bytes) {
    String contentType = findHeader(HttpHeaderNames.CONTENT_TYPE);
    if (contentType == null
        || contentType.indexOf(';') < 0
        || HttpUtil.getCharset(contentType.replace("\"", ""), StandardCharsets.UTF_8)
            .equals(StandardCharsets.UTF_8)) {
      return;
    }
    for (byte next : bytes) {
      if (next < 0) {
        throw new DatabaseException(415, "bad_content_type", "The charset must be UTF-8.");
      }
    }
  }
}
