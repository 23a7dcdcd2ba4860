package io.purgedb.http.admin;

import io.purgedb.admin.ClusterReport;
import io.purgedb.admin.WorkerReport;
import io.purgedb.admin.WorkerReport.Task;
import io.purgedb.runtime.scheduler.RunningQueries;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Renders a {@link ClusterReport} as CouchDB's {@code _membership} and {@code _active_tasks}. */
final class CouchDbReports {
  /** {@code allNodes} are those that answered, and {@code clusterNodes} are the members. */
  record Membership(List<String> allNodes, List<String> clusterNodes) {}

  /** The id of the coordinating node, and that of the query on it. */
  static final Pattern QUERY_ID_PATTERN = Pattern.compile("([0-9]{1,9})-([0-9]{1,18})");

  private CouchDbReports() {}

  static Membership describeMembership(ClusterReport report) {
    return new Membership(
        report.nodes().keySet().stream().map(id -> formatNode(report, id)).toList(),
        report.metadata().nodes().keySet().stream().map(id -> formatNode(report, id)).toList());
  }

  static List<Map<String, Object>> describeTasks(
      ClusterReport report, Map<Integer, List<RunningQueries.Description>> queriesByNodeId) {
    List<Map<String, Object>> tasks = new ArrayList<>();
    for (WorkerReport node : report.nodes().values()) {
      for (Task task : node.tasks()) {
        Map<String, Object> members =
            createTask(report, node.node(), tasks.size(), task.startedEpochSeconds());
        members.put("type", task.type());
        members.put("database", Objects.requireNonNullElse(task.database(), ""));
        if (task.shard() != null) {
          members.put("shard", task.shard());
        }
        String index = task.index();
        if (index != null) {
          int separator = index.lastIndexOf('/');
          members.put("design_document", index.substring(0, Math.max(0, separator)));
          members.put("index", index.substring(separator + 1));
        }
        long doneCount = task.totalCount() - task.pendingCount();
        members.put("changes_done", doneCount);
        members.put("total_changes", task.totalCount());
        members.put("progress", 100 * doneCount / Math.max(1, task.totalCount()));
        tasks.add(members);
      }
      for (RunningQueries.Description query :
          queriesByNodeId.getOrDefault(node.node(), List.of())) {
        Map<String, Object> members =
            createTask(
                report,
                node.node(),
                tasks.size(),
                Instant.now().minusMillis(query.durationMillis()).getEpochSecond());
        members.put("type", "query");
        members.put("id", node.node() + "-" + query.id());
        members.put("database", query.tenant().databaseName());
        members.put("user", query.tenant().userName());
        members.put("route", query.route());
        members.put("duration_ms", query.durationMillis());
        tasks.add(members);
      }
    }
    return tasks;
  }

  private static Map<String, Object> createTask(
      ClusterReport report, int nodeId, int taskIndex, long startedEpochSeconds) {
    Map<String, Object> members = new LinkedHashMap<>();
    members.put("node", formatNode(report, nodeId));
    members.put("pid", "<" + nodeId + "." + taskIndex + ".0>");
    members.put("started_on", startedEpochSeconds);
    members.put("updated_on", Instant.now().getEpochSecond());
    return members;
  }

  private static String formatNode(ClusterReport report, int nodeId) {
    return "node"
        + nodeId
        + "@"
        + Objects.requireNonNull(report.metadata().nodes().get(nodeId)).host();
  }
}
