package io.purgedb.simulator.check;

import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.DocumentHistory;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.storage.ShardStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** I15: within the deadline, no file holds a purged body, its terms, or a wholly purged id. */
final class PurgedBytesAreErased implements Checker {
  private static final Duration POLL_PERIOD = Duration.ofSeconds(2);

  private final SimulatedCluster cluster;
  private final History history;

  PurgedBytesAreErased(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void checkFinalState() {
    checkLiveDocumentIsFound();
    ErasureDeadlines deadlines = new ErasureDeadlines(cluster);
    for (DocumentHistory document : history.getDocuments()) {
      // A bypassed copy may still run a create, so each attempt determines the texts again.
      while (hasLeak(document, deadlines)) {
        cluster.scheduler.runFor(POLL_PERIOD);
      }
    }
  }

  /** Without this control, a search that cannot decrypt the files would find no leak. */
  private void checkLiveDocumentIsFound() {
    for (SimulatedCopy copy : cluster.getCopies()) {
      for (DocumentHistory document : history.getDocuments()) {
        if (hasLeaves(copy, document) && copy.node().disk.containsText(document.id)) {
          return;
        }
      }
    }
    for (DocumentHistory document : history.getDocuments()) {
      if (cluster.getCopies().stream().anyMatch(copy -> hasLeaves(copy, document))) {
        throw new InvariantViolation("I15", document.id, "the search finds no live document");
      }
    }
  }

  private static boolean hasLeaves(SimulatedCopy copy, DocumentHistory document) {
    int ordinal = copy.store().findOrdinal(document.key);
    return ordinal >= 0 && (copy.store().getFlags(ordinal) & ShardStore.HAS_LEAVES) != 0;
  }

  /** Throws if a file of the leak is past its deadline. */
  private boolean hasLeak(DocumentHistory document, ErasureDeadlines deadlines) {
    boolean hasLeak = false;
    for (String text : getErasedTexts(document)) {
      for (SimulatedNode node : cluster.nodes) {
        if (node.disk.containsText(text)) {
          if (deadlines.isOverdue(node, text)) {
            throw new InvariantViolation(
                "I15",
                document.id,
                ErasureDeadlines.describeLeak(node, text) + "; " + describePurgeLogs(node));
          }
          hasLeak = true;
        }
      }
    }
    return hasLeak;
  }

  private static List<String> describePurgeLogs(SimulatedNode node) {
    return node.getCopies().stream()
        .map(copy -> copy.store().getPurgeLog())
        .map(
            log ->
                "floor "
                    + log.getFloor()
                    + ", sequence "
                    + log.getSequence()
                    + ", "
                    + log.getCheckpoints())
        .toList();
  }

  private List<String> getErasedTexts(DocumentHistory document) {
    Set<String> texts = new TreeSet<>();
    for (KnownRevision revision : document.getRevisions()) {
      // The retry of a create with an unknown outcome may store the same body again.
      boolean isPurged =
          revision.purgedTime != History.NEVER
              || (revision.descendantPurgedTime != History.NEVER && !revision.isExternal());
      if (isPurged && revision.savedTime != History.NEVER) {
        texts.add(KnownRevision.getMarker(revision.content));
      }
    }
    if (cluster.getCopies().stream().noneMatch(copy -> hasLeaves(copy, document))) {
      texts.add(document.id);
      document
          .getRevisions()
          .forEach(revision -> texts.add(KnownRevision.getMarker(revision.content)));
    }
    return List.copyOf(texts);
  }
}
