package io.purgedb.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import io.purgedb.accesslog.AccessLogWriter;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.DatabaseException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * Writes the entries of the access log, before the bytes that they describe are sent. Thread-safe.
 */
public final class AccessRecorder {
  public static final String SETTING_PATTERN = "/{db}/_access_log";

  private static final AsciiString END_USER_HEADER = AsciiString.cached("x-end-user");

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
  public static String computeHash(DatabaseInfo database, byte[] id) {
    return HexFormat.of().toHexDigits(database.computeKey(id).low());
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
    Route route = request.route;
    // The refusals of an unwritable log must not extend its backlog.
    if (route == null || !(hasLoggedDatabase || request.isLogged()) || request.isRefusedByLog) {
      return;
    }
    if (request.isLogged()
        || (request.database != null
            && route.pattern().equals(SETTING_PATTERN)
            && route.method().equals(HttpMethod.PUT))) {
      int idOffset = route.pattern().indexOf("/{id}");
      if (idOffset >= 0 && !route.pattern().contains("/_erasures")) {
        int idIndex =
            (int)
                route
                    .pattern()
                    .chars()
                    .limit(idOffset)
                    .filter(character -> character == '/')
                    .count();
        request.recordAccess(request.getSegments().get(idIndex).getBytes(StandardCharsets.UTF_8));
      }
      writeEntry(request, status, request.takeAccessedIds());
    } else if (status == 401
        && request.caller.account() == null
        && (request.findHeader(HttpHeaderNames.AUTHORIZATION) != null
            || route.access() == Access.PUBLIC)) {
      writer.appendLine(
          beginEntry(request)
              .writeName("event")
              .writeString("failed_login")
              .endObject()
              .endLine()
              .takeBytes());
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
    JsonWriter entry = beginEntry(request);
    entry.writeName("database").writeString(request.getDatabase().name());
    entry.writeName("user").writeString(AuditLog.getUserName(request));
    String endUser = request.findTextHeader(END_USER_HEADER);
    if (endUser != null) {
      entry.writeName("end_user").writeString(endUser);
    }
    entry.writeName("method").writeString(request.getMethod().name());
    entry.writeName("route").writeString(Objects.requireNonNull(request.route).pattern());
    entry.writeName("status").writeNumber(status).writeName("documents").beginArray();
    ids.forEach(id -> entry.writeString(computeHash(request.getDatabase(), id)));
    writer.appendLine(entry.endArray().endObject().endLine().takeBytes());
  }

  private JsonWriter beginEntry(Request request) {
    Timestamp now = timestamp;
    long millis = System.currentTimeMillis();
    if (now.millis() != millis) {
      now =
          new Timestamp(
              millis, Instant.ofEpochMilli(millis).toString().getBytes(StandardCharsets.US_ASCII));
      timestamp = now;
    }
    JsonWriter entry =
        new JsonWriter(256).beginObject().writeName("time").writeSafeString(now.text());
    entry.writeName("address").writeString(request.getClient().getAddress().getHostAddress());
    String forwardedFor = request.getForwardedFor();
    return forwardedFor.isEmpty()
        ? entry
        : entry.writeName("forwarded_for").writeString(forwardedFor);
  }
}
