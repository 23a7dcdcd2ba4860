package io.purgedb.http.backup;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.admin.AdminJson;
import io.purgedb.http.Access;
import io.purgedb.http.AuditLog;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.Route;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import io.purgedb.repository.task.TaskService;
import java.util.concurrent.CompletableFuture;

/**
 * The private protocol by which a command runs the tasks of a repository on the nodes. Only the
 * server administrator may use it, because a task names a directory or a host that a node opens.
 */
public record ShardTaskRoutes(TaskService tasks) {
  private static final int MAX_TASK_ID_LENGTH = 64;

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, "/_shard_tasks", Access.SERVER_ADMIN, this::readPlan);
    routes.add(
        new Route(
            HttpMethod.PUT,
            "/_shard_tasks",
            Access.SERVER_ADMIN,
            BackupProtocol.MAX_BODY_BYTES,
            false,
            this::pollTask));
  }

  private CompletableFuture<Response> readPlan(Request request) {
    return tasks
        .readPlan(request.getParameters().getLong("id", 0, 0, Long.MAX_VALUE))
        .thenApply(
            plan ->
                Response.create(200, "application/json", AdminJson.MAPPER.writeValueAsBytes(plan)));
  }

  private CompletableFuture<Response> pollTask(Request request) {
    int nodeId = request.getParameters().getInt("node", 0, 0, Integer.MAX_VALUE);
    String taskId = request.getParameters().findString("task");
    if (taskId == null || taskId.length() > MAX_TASK_ID_LENGTH) {
      throw DatabaseException.createBadRequest(
          "The parameter `task` is required, with at most " + MAX_TASK_ID_LENGTH + " characters.");
    }
    return tasks
        .pollTask(nodeId, taskId, AuditLog.getUserName(request), request.getBody())
        .thenApply(status -> Response.create(200, "application/json", status));
  }
}
