package io.purgedb.simulator.check;

import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import java.util.HashMap;
import java.util.Map;

/** I1: when a write is answered, its body is in the synced sectors of two disks. */
final class SavedWriteIsSyncedTwice implements Checker {
  private final SimulatedCluster cluster;
  private final Map<EditRequest, Long> damageCountsAtStart = new HashMap<>();

  SavedWriteIsSyncedTwice(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onEditStart(EditRequest request) {
    damageCountsAtStart.put(request, countDamagedDisks());
  }

  @Override
  public void onEditResponse(EditRequest request) {
    KnownRevision revision = request.revision;
    if (damageCountsAtStart.remove(request) == countDamagedDisks()
        && request.outcome == EditRequest.Outcome.SAVED
        && revision != null
        && revision.request == request
        && revision.children.isEmpty()
        && !revision.content.isDeleted()
        && !request.document.mayBePurged(revision)) {
      String marker = KnownRevision.getMarker(revision.content);
      long holderCount = cluster.nodes.stream().filter(node -> isSynced(node, marker)).count();
      if (holderCount < 2) {
        throw new InvariantViolation("I1", request, holderCount + " disks have synced the body");
      }
    }
  }

  /** A record may span two segment files, but then one half of the marker is contiguous. */
  private static boolean isSynced(SimulatedNode node, String marker) {
    int middleIndex = marker.length() / 2;
    return node.disk.hasSyncedText(marker.substring(0, middleIndex))
        || node.disk.hasSyncedText(marker.substring(middleIndex));
  }

  private long countDamagedDisks() {
    return cluster.coverage.getCount(Event.OLD_DISK)
        + cluster.coverage.getCount(Event.EMPTY_DISK)
        + cluster.coverage.getCount(Event.BIT_FLIP);
  }
}
