package io.purgedb.simulator.workload;

import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.simulator.cluster.EditFaults;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.DocumentHistory;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.HistoryListener;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Sends random requests in bursts through random nodes, without waiting for responses. Few ids and
 * stale revisions make the requests collide.
 */
public final class Workload implements HistoryListener {
  private final SimulatedCluster cluster;
  private final History history;
  private final WorkloadClient client;
  private final SplittableRandom random;
  private final Contents contents;
  private final List<DocumentHistory> documents = new ArrayList<>();
  private final Map<DocumentHistory, List<KnownRevision>> lastSeenLeaves = new HashMap<>();
  private final int purgePercent;
  private final int replicatePercent;

  /** Whether most purges are of {@code "*"}, so that an id passes through many epochs. */
  private final boolean prefersPurgeAll;

  private final long meanGapNanos;
  private int remainingCount;
  private int pendingCount;

  public Workload(SimulatedCluster cluster, History history, WorkloadClient client) {
    this.cluster = cluster;
    this.history = history;
    this.client = client;
    random = cluster.scheduler.createRandom();
    contents = new Contents(random);
    // Without purges, histories grow long enough to stem the revision of a delayed request.
    purgePercent = random.nextInt(8) == 0 ? 0 : 2 << random.nextInt(5);
    replicatePercent = random.nextInt(3) == 0 ? 24 : 6;
    prefersPurgeAll = random.nextInt(4) == 0;
    meanGapNanos = Duration.ofMillis(random.nextInt(15, 50)).toNanos();
    for (int count = 1 + random.nextInt(2 << random.nextInt(4)); count > 0; count--) {
      documents.add(createDocument());
    }
    history.addListener(this);
  }

  public void start(int requestCount) {
    remainingCount = requestCount;
    sendNextRequest();
  }

  /** Updates, purges and re-creates one id, with one request at a time and a fault in most. */
  public void runSequentialEdits(int editCount) {
    EditFaults faults = new EditFaults(cluster);
    DocumentHistory document = createDocument();
    for (int index = 0; index < editCount; index++) {
      SimulatedNode node =
          pickElement(cluster.nodes.stream().filter(each -> !faults.isIsolated(each)).toList());
      cluster.scheduler.await(client.readDocument(node, document, false));
      List<KnownRevision> revisions =
          document.getRevisions().stream()
              .filter(known -> known.savedTime != History.NEVER)
              .toList();
      List<Revision> leaves = toRevisions(getLastSeenLeaves(document));
      int choice = random.nextInt(leaves.isEmpty() ? 6 : 0, 16);
      Edit edit =
          switch (choice) {
            case 0, 1, 2, 3 -> new Edit.Purge(document.getIdBytes(), leaves);
            case 4, 5 -> new Edit.Purge(document.getIdBytes(), List.of(pickElement(leaves)));
            case 6 -> createPurge(document, revisions);
            case 7 -> createReplicate(document, revisions);
            default -> createUpdate(document, revisions);
          };
      faults.prepareEdit(node);
      cluster.scheduler.await(client.sendEdit(node, edit));
      faults.finishEdit();
    }
    faults.stopFaults();
  }

  public boolean hasSentAllRequests() {
    return remainingCount == 0;
  }

  public int getPendingCount() {
    return pendingCount;
  }

  @Override
  public void onEditResponse(EditRequest request) {
    if (request.outcome == EditRequest.Outcome.SAVED) {
      List<KnownRevision> leaves = new ArrayList<>(getLastSeenLeaves(request.document));
      if (request.revision != null) {
        leaves.add(request.revision);
      }
      leaves.removeIf(leaf -> Math.min(leaf.purgedTime, leaf.supersededTime) != History.NEVER);
      lastSeenLeaves.put(request.document, leaves);
    }
  }

  @Override
  public void onObservation(Observation observation) {
    if (observation.scope() == Observation.Scope.ALL_LEAVES) {
      lastSeenLeaves.put(observation.document(), observation.leaves());
    }
  }

  private DocumentHistory createDocument() {
    return history.getDocument(Long.toString(random.nextLong(1L << 58, 1L << 62), 36));
  }

  private void sendNextRequest() {
    remainingCount--;
    pendingCount++;
    sendRandomRequest().thenRun(() -> pendingCount--);
    if (remainingCount > 0) {
      long gapNanos = random.nextInt(3) == 0 ? 6 * meanGapNanos : 8_000_000L >> random.nextInt(6);
      cluster.scheduler.schedule(random.nextLong(gapNanos), this::sendNextRequest);
    }
  }

  private CompletableFuture<?> sendRandomRequest() {
    List<SimulatedNode> runningNodes =
        cluster.nodes.stream().filter(SimulatedNode::isRunning).toList();
    if (runningNodes.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    SimulatedNode node = pickElement(runningNodes);
    DocumentHistory document =
        random.nextInt(3) == 0 ? documents.getFirst() : pickElement(documents);
    List<KnownRevision> revisions = List.copyOf(document.getRevisions());
    int choice = random.nextInt(100);
    if (choice < 22) {
      return client.readDocument(node, document, random.nextBoolean());
    } else if (choice < 25) {
      return client.listDocuments(node);
    } else if (choice < 28) {
      return client.searchAll(node);
    } else if (choice < 32 && !revisions.isEmpty()) {
      return client.searchMarker(node, pickRecent(revisions));
    } else if (choice < 37) {
      return client.followChanges(
          node, random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(1, 4));
    } else if (choice < 37 + purgePercent) {
      return client.sendEdit(node, createPurge(document, revisions));
    } else if (choice >= 100 - replicatePercent) {
      return client.sendEdit(node, createReplicate(document, revisions));
    }
    return client.sendEdit(node, createUpdate(document, revisions));
  }

  private Edit createUpdate(DocumentHistory document, List<KnownRevision> revisions) {
    List<KnownRevision> leaves = getLastSeenLeaves(document);
    KnownRevision parent = leaves.isEmpty() ? null : pickElement(leaves);
    if (purgePercent == 0 && parent != null) {
      parent = Collections.max(leaves, Comparator.comparing(leaf -> leaf.revision));
    }
    if (random.nextInt(12) == 0) {
      parent = revisions.isEmpty() || random.nextInt(4) == 0 ? null : pickRecent(revisions);
    }
    return parent == null || parent.content.isDeleted()
        ? new Edit.Update(document.getIdBytes(), null, contents.createContent(false))
        : new Edit.Update(
            document.getIdBytes(),
            parent.revision,
            contents.createContent(random.nextInt(15) == 0));
  }

  private Edit createPurge(DocumentHistory document, List<KnownRevision> revisions) {
    List<KnownRevision> leaves = getLastSeenLeaves(document);
    int choice = random.nextInt(10);
    if (choice < 2 || revisions.isEmpty() || (prefersPurgeAll && random.nextBoolean())) {
      return new Edit.PurgeAll(document.getIdBytes());
    }
    List<KnownRevision> targets = leaves;
    if (choice < 4 || leaves.isEmpty()) {
      targets = List.of(pickRecent(revisions));
    } else if (choice < 7) {
      targets = List.of(pickElement(leaves));
    }
    return new Edit.Purge(document.getIdBytes(), toRevisions(targets));
  }

  /** Imitates an external replicator: a new branch, or a revision that was purged meanwhile. */
  private Edit createReplicate(DocumentHistory document, List<KnownRevision> revisions) {
    KnownRevision base = revisions.isEmpty() ? null : pickRecent(revisions);
    List<Revision> path = new ArrayList<>();
    if (base != null && base.savedTime != History.NEVER) {
      path.addAll(toRevisions(base.getPath()));
      if (base.purgedTime != History.NEVER && random.nextBoolean()) {
        return new Edit.Replicate(document.getIdBytes(), path, base.content);
      }
    }
    int generation = path.isEmpty() ? 1 : path.getFirst().generation() + 1;
    path.addFirst(new Revision(generation, random.nextLong(), random.nextLong()));
    Content content = contents.createContent(false);
    return new Edit.Replicate(document.getIdBytes(), path, content);
  }

  private List<KnownRevision> getLastSeenLeaves(DocumentHistory document) {
    return lastSeenLeaves.getOrDefault(document, List.of());
  }

  private static List<Revision> toRevisions(List<KnownRevision> revisions) {
    return revisions.stream().map(known -> known.revision).toList();
  }

  private KnownRevision pickRecent(List<KnownRevision> revisions) {
    int distance = random.nextInt(Math.min(revisions.size(), 1 << random.nextInt(6)));
    return revisions.get(revisions.size() - 1 - distance);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
