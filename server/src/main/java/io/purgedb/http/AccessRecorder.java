package io.purgedb.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import io.purgedb.accesslog.AccessLogWriter;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Routing;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the entries of the access log, before the bytes that they describe are sent. Thread-safe.
 */
public final class AccessRecorder {
  public static final String SETTING_PATTERN = "/{db}/_access_log";

  private static final AsciiString END_USER_HEADER = AsciiString.cached("x-end-user");

  /** Keeps an entry far below the size of a page of a search. */
  private static final int MAX_ENTRY_ID_COUNT = 10_000;

  /** The text of one millisecond. */
  private record Timestamp(long millis, byte[] text) {}

  private final AccessLogWriter writer;
  private volatile boolean hasLoggedDatabase;
  private volatile Timestamp timestamp = new Timestamp(0, new byte[0]);

  public AccessRecorder(AccessLogWriter writer, MetadataService metadata) {
    this.writer = writer;
    metadata.addListener(
        state -> {
          hasLoggedDatabase = state.databases().hasAccessLog();
          if (hasLoggedDatabase) {
            writer.activateLog();
          }
        });
  }

  /** Returns the keyed hash under which the log names a document. */
  public static String computeHash(byte[] hashKey, byte[] id) {
    return HexFormat.of().toHexDigits(Routing.hashId(hashKey, id));
  }

  /**
   * Throws status 503 if {@code request} could not be logged. Purges and administration continue.
   */
  void checkCapacity(Route route, Request request) {
    if (writer.isBacklogged() && request.isLogged() && route.isSheddable()) {
      request.isRefusedByLog = true;
      throw DatabaseException.createUnavailable("This node cannot write its access log.");
    }
  }

  void recordResponse(Request request, int status) {
    // The refusals of an unwritable log must not extend its backlog.
    if (!(hasLoggedDatabase || request.isLogged()) || request.isRefusedByLog) {
      return;
    }
    if (request.isLogged() || changesSetting(request)) {
      recordPathId(request);
      writeEntry(request, status, request.takeAccessedIds());
    }
    if (isFailedLogin(request, status)) {
      writer.appendLine(
          beginEntry(request)
              .writeName("event")
              .writeString("failed_login")
              .endObject()
              .endLine()
              .takeBytes());
    }
  }

  private static boolean changesSetting(Request request) {
    Route route = request.route;
    return request.database != null
        && route != null
        && route.pattern().equals(SETTING_PATTERN)
        && route.method().equals(HttpMethod.PUT);
  }

  private static boolean isFailedLogin(Request request, int status) {
    Route route = request.route;
    return status == 401
        && route != null
        && request.caller.account() == null
        && (request.findHeader(HttpHeaderNames.AUTHORIZATION) != null
            || route.access() == Access.PUBLIC);
  }

  private static void recordPathId(Request request) {
    String pattern = request.route == null ? "" : request.route.pattern();
    int idOffset = pattern.indexOf("/{id}");
    if (idOffset >= 0 && !pattern.contains("/_erasures")) {
      int idIndex =
          (int) pattern.chars().limit(idOffset).filter(character -> character == '/').count();
      request.recordAccess(request.getSegments().get(idIndex).getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Logs the documents that a streamed response has gained since its last entry. */
  void recordChunk(Request request) {
    List<byte[]> ids = request.isLogged() ? request.takeAccessedIds() : List.of();
    if (!ids.isEmpty()) {
      writeEntry(request, 200, ids);
    }
  }

  private void writeEntry(Request request, int status, List<byte[]> ids) {
    DatabaseInfo database = Objects.requireNonNull(request.findLoggedDatabase());
    appendEntries(() -> describeRequest(request, database, status), database, ids);
  }

  private void appendEntries(
      Supplier<JsonWriter> entryFactory, DatabaseInfo database, List<byte[]> ids) {
    int startIndex = 0;
    do {
      JsonWriter entry = entryFactory.get().writeName("documents").beginArray();
      ids.subList(startIndex, Math.min(ids.size(), startIndex + MAX_ENTRY_ID_COUNT))
          .forEach(id -> entry.writeString(computeHash(database.hashKey(), id)));
      writer.appendLine(entry.endArray().endObject().endLine().takeBytes());
      startIndex += MAX_ENTRY_ID_COUNT;
    } while (startIndex < ids.size());
  }

  private JsonWriter describeRequest(Request request, DatabaseInfo database, int status) {
    JsonWriter entry = beginEntry(request);
    entry.writeName("database").writeString(database.getPublicName());
    entry.writeName("user").writeString(AuditLog.getUserName(request));
    String endUser = request.findTextHeader(END_USER_HEADER);
    if (endUser != null) {
      entry.writeName("end_user").writeString(endUser);
    }
    entry.writeName("method").writeString(request.getMethod().name());
    entry.writeName("route").writeString(request.route == null ? "" : request.route.pattern());
    return entry.writeName("status").writeNumber(status);
  }

  /** Logs the matches of a selector order, which its request does not know. */
  public void recordOrderMatches(
      DatabaseInfo database, String orderId, @Nullable String user, List<String> ids) {
    if (database.hasAccessLog() && !ids.isEmpty()) {
      appendEntries(
          () -> {
            JsonWriter entry = beginEntry();
            entry.writeName("database").writeString(database.getPublicName());
            entry.writeName("user").writeString(Objects.requireNonNullElse(user, ""));
            entry.writeName("event").writeString("erasure_order");
            return entry.writeName("order").writeString(orderId);
          },
          database,
          ids.stream().map(id -> id.getBytes(StandardCharsets.UTF_8)).toList());
    }
  }

  /**
   * Logs the documents that a node reads for a backup. Throws status 503 if the log is backlogged.
   */
  public void recordBackupPage(DatabaseInfo database, String user, List<Document> states) {
    if (!database.hasAccessLog()) {
      return;
    }
    if (writer.isBacklogged()) {
      throw DatabaseException.createUnavailable("This node cannot write its access log.");
    }
    appendEntries(
        () -> {
          JsonWriter entry = beginEntry();
          entry.writeName("database").writeString(database.getPublicName());
          entry.writeName("user").writeString(user);
          return entry.writeName("event").writeString("backup");
        },
        database,
        states.stream().map(Document::id).filter(Request::isLoggedId).toList());
  }

  private JsonWriter beginEntry() {
    Timestamp now = timestamp;
    long millis = System.currentTimeMillis();
    if (now.millis() != millis) {
      now =
          new Timestamp(
              millis, Instant.ofEpochMilli(millis).toString().getBytes(StandardCharsets.US_ASCII));
      timestamp = now;
    }
    return new JsonWriter(256).beginObject().writeName("time").writeSafeString(now.text());
  }

  private JsonWriter beginEntry(Request request) {
    JsonWriter entry = beginEntry();
    entry.writeName("address").writeString(request.getClient().getAddress().getHostAddress());
    String forwardedFor = request.getForwardedFor();
    return forwardedFor.isEmpty()
        ? entry
        : entry.writeName("forwarded_for").writeString(forwardedFor);
  }
}
