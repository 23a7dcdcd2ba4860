package io.purgedb.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.model.DatabaseException;
import io.purgedb.users.Account;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs irreversible operations with their user, as JSON without document ids or content. */
public final class AuditLog {
  /** Only {@code parameterNames} are logged, because another parameter could hold a document id. */
  private record Operation(
      String name, HttpMethod method, String pattern, List<String> parameterNames) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final List<Operation> OPERATIONS =
      List.of(
          new Operation("delete_database", HttpMethod.DELETE, "/{db}", List.of("erase_registry")),
          new Operation("purge", HttpMethod.POST, "/{db}/_purge", List.of()),
          new Operation("begin_restore", HttpMethod.PUT, "/_restores", List.of("name", "replace")),
          new Operation("finish_deletion", HttpMethod.PUT, "/_restores/deletion", List.of()),
          new Operation("finish_restore", HttpMethod.PUT, "/_restores/finish", List.of("id")),
          new Operation("abort_restore", HttpMethod.PUT, "/_restores/abort", List.of("id")),
          new Operation(
              "declare_lost",
              HttpMethod.POST,
              "/_cluster/declare_lost",
              List.of("node", "accept_loss")),
          new Operation(
              "accept_loss",
              HttpMethod.POST,
              "/_cluster/accept_loss",
              List.of("database", "dry_run")),
          new Operation(
              "raise_feature_level", HttpMethod.POST, "/_cluster/feature_level/raise", List.of()),
          new Operation("reshard", HttpMethod.PUT, "/{db}/_reshard", List.of("q")),
          new Operation("add_standby", HttpMethod.PUT, "/_standbys/add", List.of("db")),
          new Operation("remove_standby", HttpMethod.PUT, "/_standbys/remove", List.of("db")),
          new Operation(
              "force_remove_standby",
              HttpMethod.PUT,
              "/_standbys/force_remove",
              List.of("db", "confirm_erasure")),
          new Operation("promote_standby", HttpMethod.PUT, "/_standbys/promote", List.of("db")),
          new Operation(
              "force_promote_standby",
              HttpMethod.PUT,
              "/_standbys/force_promote",
              List.of("db", "confirm_time")),
          new Operation(
              "rejoin_standby",
              HttpMethod.PUT,
              "/_standbys/rejoin",
              List.of("db", "drop_unresolved")),
          new Operation("change_nodes", HttpMethod.POST, "/_cluster/nodes", List.of()),
          new Operation(
              "expire_checkpoints",
              HttpMethod.POST,
              "/_cluster/checkpoints/expire",
              List.of("database", "consumer")));

  private AuditLog() {}

  /**
   * Logs each audited route of {@code routes} before its first effect, and again with its status.
   */
  public static void attachTo(RouteTable routes) {
    for (Operation operation : OPERATIONS) {
      routes.decorateHandler(
          operation.method(),
          operation.pattern(),
          handler ->
              request -> {
                // The path of an ambiguous deletion may hold a document id.
                if (operation.method().equals(HttpMethod.DELETE)) {
                  DatabaseRoutes.checkUnambiguous(request);
                }
                Map<String, Object> details = new LinkedHashMap<>();
                operation
                    .parameterNames()
                    .forEach(
                        name -> details.computeIfAbsent(name, request.getParameters()::findString));
                logEvent(request, operation.name(), details);
                return completedFuture(request)
                    .thenCompose(handler::handle)
                    .whenComplete(
                        (response, failure) -> {
                          details.put(
                              "status", failure == null ? response.status : getStatus(failure));
                          logEvent(request, operation.name(), details);
                        });
              });
    }
  }

  public static void logEvent(Request request, String operationName, Map<String, ?> details) {
    Map<String, Object> event = new LinkedHashMap<>();

    if (request.database != null || request.getMethod().equals(HttpMethod.DELETE)) {
      event.put("database", request.getSegments().getFirst());
    }
    event.putAll(details);
    logEvent(getUserName(request), operationName, event);
  }

  public static void logEvent(String userName, String operationName, Map<String, ?> details) {
    Map<String, Object> event = new LinkedHashMap<>();
    event.put("operation", operationName);
    event.put("user", userName);
    event.putAll(details);
    LOGGER.info("{}", Json.serializeToAscii(event));
  }

  /** Returns the empty string for a request without credentials. */
  public static String getUserName(Request request) {
    Account account = request.getCaller().account();
    return account != null ? account.name() : "";
  }

  public static int getStatus(Throwable failure) {
    return DatabaseException.unwrap(failure) instanceof DatabaseException error
        ? error.getStatus()
        : 500;
  }
}
