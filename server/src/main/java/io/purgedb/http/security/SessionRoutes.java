package io.purgedb.http.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.purgedb.http.Access;
import io.purgedb.http.Failures;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.Caller;
import io.purgedb.model.DatabaseException;
import io.purgedb.users.Account;
import io.purgedb.users.UserDocuments;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves {@code /_session}. */
final class SessionRoutes {
  private static final String PATTERN = "/_session";

  /** A path on this server. Browsers read a second slash or a backslash as the start of a host. */
  private static final Pattern LOCAL_PATH = Pattern.compile("/(?![/\\\\])[!-~]*");

  private final Authenticator authenticator;

  SessionRoutes(Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  void addTo(RouteTable routes) {
    routes.add(HttpMethod.POST, PATTERN, Access.PUBLIC, this::startSession);
    routes.add(HttpMethod.DELETE, PATTERN, Access.PUBLIC, this::endSession);
    routes.add(HttpMethod.GET, PATTERN, Access.OPTIONAL_CREDENTIALS, this::getSession);
  }

  private CompletableFuture<Response> getSession(Request request) {
    Caller caller = request.getCaller();
    if (request.getParameters().getBoolean("basic", false) && caller.account() == null) {
      throw new DatabaseException(401, "unauthorized", "`basic=true` requires credentials.");
    }
    return CompletableFuture.completedFuture(describeSession(caller));
  }

  private CompletableFuture<Response> startSession(Request request) {
    String location = request.getParameters().findString("next");
    if (location != null && !LOCAL_PATH.matcher(location).matches()) {
      throw Parameters.createError("next", "a URL-encoded path that starts with one slash");
    }
    Map<String, String> fields = parseFields(request);
    String name = fields.getOrDefault("name", fields.get("username"));
    String password = fields.get("password");
    if (name == null || password == null) {
      throw DatabaseException.createBadRequest("The body must have `name` and `password`.");
    }
    return authenticator
        .authenticatePassword(request.getClient(), request.getForwardedFor(), name, password)
        .thenApply(
            caller -> {
              Account account = Objects.requireNonNull(caller.account());
              JsonWriter writer = new JsonWriter().beginObject().writeName("ok").writeBoolean(true);
              Response response =
                  Response.createJson(
                          location == null ? 200 : 302,
                          writeNameAndRoles(writer, account).endObject())
                      .addHeader(
                          "Set-Cookie", authenticator.getCookies().formatLoginHeader(account));
              return location == null ? response : response.addHeader("Location", location);
            });
  }

  /** The client discards its cookie even if the logout could not be saved. */
  private CompletableFuture<Response> endSession(Request request) {
    return authenticator
        .endSession(request.findHeader(HttpHeaderNames.COOKIE))
        .handle(
            (_, failure) ->
                failure == null
                    ? Response.createOk(200)
                    : Response.createError(Failures.toError(failure)))
        .thenApply(
            response ->
                response.addHeader("Set-Cookie", authenticator.getCookies().formatLogoutHeader()));
  }

  private Response describeSession(Caller caller) {
    Account account = caller.account();
    JsonWriter writer = new JsonWriter().beginObject().writeName("ok").writeBoolean(true);
    writeNameAndRoles(writer.writeName("userCtx").beginObject(), account).endObject();
    writer.writeName("info").beginObject();
    writer.writeName("authentication_db").writeString(UserDocuments.DATABASE_NAME);
    writer.writeName("authentication_handlers");
    writer.writeRawValue(Json.serialize(authenticator.listHandlers()));
    if (account != null) {
      writer.writeName("authenticated").writeString(caller.getAuthenticationHandler());
    }
    Response response = Response.createJson(200, writer.endObject().endObject());
    String renewalHeader = caller.renewalHeader();
    return renewalHeader != null ? response.addHeader("Set-Cookie", renewalHeader) : response;
  }

  private static JsonWriter writeNameAndRoles(JsonWriter writer, @Nullable Account account) {
    if (account == null) {
      return writer.writeName("name").writeNull().writeName("roles").beginArray().endArray();
    }
    writer.writeName("name").writeString(account.name());
    return writer.writeName("roles").writeRawValue(Json.serialize(account.roles()));
  }

  /** Returns the string fields of a form or of a JSON object. */
  private static Map<String, String> parseFields(Request request) {
    Map<String, String> fields = new HashMap<>();
    String contentType =
        Objects.requireNonNullElse(request.findHeader(HttpHeaderNames.CONTENT_TYPE), "");
    if (!contentType
        .toLowerCase(Locale.ROOT)
        .startsWith(HttpHeaderValues.APPLICATION_X_WWW_FORM_URLENCODED.toString())) {
      request.parseJsonObject().properties().stream()
          .filter(member -> member.getValue().isString())
          .forEach(member -> fields.put(member.getKey(), member.getValue().stringValue()));
      return fields;
    }
    try {
      QueryStringDecoder.builder()
          .hasPath(false)
          .semicolonIsNormalChar(true)
          .build(new String(request.getBody(), UTF_8))
          .parameters()
          .forEach((name, values) -> fields.put(name, values.getLast()));
    } catch (IllegalArgumentException exception) {
      throw DatabaseException.createBadRequest("The form has an invalid percent-encoding.");
    }
    return fields;
  }
}
