package io.purgedb.http.admin;

import io.purgedb.coordinator.admin.ClusterReport;
import io.purgedb.coordinator.admin.WorkerReport;
import io.purgedb.coordinator.admin.WorkerReport.Task;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Renders a {@link ClusterReport} as CouchDB's {@code _membership} and {@code _active_tasks}. */
final class CouchDbReports {
  /** {@code allNodes} are those that answered, and {@code clusterNodes} are the members. */
  record Membership(List<String> allNodes, List<String> clusterNodes) {}

  private CouchDbReports() {}

  static Membership describeMembership(ClusterReport report) {
    return new Membership(
        report.nodes().keySet().stream().map(id -> formatNode(report, id)).toList(),
        report.metadata().nodes().keySet().stream().map(id -> formatNode(report, id)).toList());
  }

  static List<Map<String, Object>> describeTasks(ClusterReport report) {
    List<Map<String, Object>> tasks = new ArrayList<>();
    for (WorkerReport node : report.nodes().values()) {
      for (Task task : node.tasks()) {
        Map<String, Object> members = new LinkedHashMap<>();
        members.put("node", formatNode(report, node.node()));
        members.put("pid", "<" + node.node() + "." + tasks.size() + ".0>");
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
        members.put("started_on", task.startedEpochSeconds());
        members.put("updated_on", Instant.now().getEpochSecond());
        tasks.add(members);
      }
    }
    return tasks;
  }

  private static String formatNode(ClusterReport report, int nodeId) {
    return "node"
        + nodeId
        + "@"
        + Objects.requireNonNull(report.metadata().nodes().get(nodeId)).host();
  }
}
