package io.purgedb.simulator.check;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.DocumentHistory;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** I15: no file of a node holds an id, body or term of a shard that is not placed on it. */
final class MovedCopyIsErased implements Checker {
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final History history;

  MovedCopyIsErased(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void checkFinalState() {
    if (cluster.nodes.size() == cluster.config.nodeCount()) {
      return;
    }
    DatabaseInfo database = cluster.getDatabase();
    ErasureDeadlines deadlines = new ErasureDeadlines(cluster);
    for (DocumentHistory document : history.getDocuments()) {
      List<String> texts = new ArrayList<>(List.of(document.id));
      document.getRevisions().forEach(known -> texts.add(KnownRevision.getMarker(known.content)));
      List<Integer> nodeIds = database.placement().get(database.getShard(document.key).index());
      for (SimulatedNode node : cluster.nodes) {
        for (String text : nodeIds.contains(node.id) ? List.<String>of() : texts) {
          while (node.disk.containsText(text)) {
            if (deadlines.isOverdue(node, text)) {
              throw new InvariantViolation(
                  "I15", node, "after its move, " + ErasureDeadlines.describeLeak(node, text));
            }
            cluster.scheduler.runFor(POLL_PERIOD);
          }
        }
      }
    }
  }
}
