package io.purgedb.simulator.check;

import static java.util.Objects.requireNonNull;

import io.purgedb.model.Content;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.ShardId;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.storage.segment.ArchiveRecords;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * I1: when a write is answered, its body is in the synced sectors of two disks.
 *
 * <p>A document record references archive records that a write neither reads nor rewrites. A copy
 * that finds one of them damaged wipes the whole document, possibly between its acknowledgement and
 * the response. So a disk with a flipped bit also counts if it synced the body while an archive
 * record of that document failed its checksum.
 */
final class SavedWriteIsSyncedTwice implements Checker {
  private record PendingEdit(long damageCountAtStart, Set<SimulatedNode> damagedHolders) {}

  private final SimulatedCluster cluster;
  private final Map<EditRequest, PendingEdit> pendingEdits = new HashMap<>();

  SavedWriteIsSyncedTwice(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.nodes.forEach(node -> node.disk.setSyncListener(() -> recordDamagedHolder(node)));
  }

  @Override
  public void onEditStart(EditRequest request) {
    pendingEdits.put(request, new PendingEdit(countDamagedDisks(), new HashSet<>()));
  }

  @Override
  public void onEditResponse(EditRequest request) {
    KnownRevision revision = request.revision;
    PendingEdit pending = requireNonNull(pendingEdits.remove(request));
    if (pending.damageCountAtStart() == countDamagedDisks()
        && request.outcome == EditRequest.Outcome.SAVED
        && revision != null
        && revision.request == request
        && revision.children.isEmpty()
        && !revision.content.isDeleted()
        && !request.document.mayBePurged(revision)) {
      long holderCount =
          cluster.nodes.stream()
              .filter(
                  node ->
                      isSynced(node, revision.content) || pending.damagedHolders().contains(node))
              .count();
      if (holderCount < 2) {
        throw new InvariantViolation("I1", request, holderCount + " disks have synced the body");
      }
    }
  }

  private void recordDamagedHolder(SimulatedNode node) {
    if (!node.disk.hasFlippedBit()) {
      return;
    }
    pendingEdits.forEach(
        (request, pending) -> {
          Content content =
              switch (request.edit) {
                case Edit.Update update -> update.content();
                case Edit.Replicate replicate -> replicate.content();
                case Edit.Purge _, Edit.PurgeAll _ -> null;
              };
          if (content != null
              && !content.isDeleted()
              && hasDamagedArchive(node, request.document.key)
              && isSynced(node, content)) {
            pending.damagedHolders().add(node);
          }
        });
  }

  private boolean hasDamagedArchive(SimulatedNode node, DocumentKey key) {
    ShardId shard = cluster.getDatabase().getShard(key);
    return node.getWorkers().stream()
        .anyMatch(worker -> new ArchiveRecords(worker.getStore(), shard, key).hasDamagedRecord());
  }

  /** A record may span two segment files, but then one half of the marker is contiguous. */
  private static boolean isSynced(SimulatedNode node, Content content) {
    String marker = KnownRevision.getMarker(content);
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
