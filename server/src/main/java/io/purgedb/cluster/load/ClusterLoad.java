package io.purgedb.cluster.load;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The current reports, as one node has them.
 *
 * @param reports by node id, those of the local node and of the members that it reaches
 * @param reachesMajority whether those are more than half of the members
 */
public record ClusterLoad(
    int localNodeId, Map<Integer, LoadReport> reports, boolean reachesMajority) {
  public static final ClusterLoad UNKNOWN = new ClusterLoad(-1, Map.of(), false);

  public @Nullable LoadReport findLocalReport() {
    return reports.get(localNodeId);
  }

  /** Other nodes send reports only from feature level 7. */
  public boolean hasPeerReports() {
    return reports.size() > 1;
  }

  public int getLocalWeight() {
    LoadReport report = findLocalReport();
    return report == null ? LoadReport.FULL_WEIGHT : report.weight();
  }

  public boolean hasReturningNode() {
    return reports.values().stream().anyMatch(LoadReport::isReturning);
  }

  public long computeMedianConnectionCount() {
    return Slowness.computeMedian(reports.values().stream().mapToLong(LoadReport::connectionCount));
  }
}
