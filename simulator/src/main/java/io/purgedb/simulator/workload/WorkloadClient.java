package io.purgedb.simulator.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.shard.SearchHits;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.DocumentHistory;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;
import io.purgedb.simulator.history.Observation.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends requests to a node's coordinator and records the responses. A future yields whether the
 * request succeeded; a read or query may only fail with a 5xx status.
 */
public final class WorkloadClient {
  private final Requests requests;
  private final SimulatedCluster cluster;
  private final History history;
  private final Map<DocumentHistory, List<KnownRevision>> feedState = new HashMap<>();
  private String feedToken = "0";
  private boolean isReadingFeed;

  public WorkloadClient(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    requests = new Requests(cluster);
  }

  public CompletableFuture<Boolean> createTextIndex(SimulatedNode node) {
    return requests.createTextIndex(node);
  }

  public CompletableFuture<EditRequest> sendEdit(SimulatedNode node, Edit edit) {
    return sendEdit(node, edit, SimulatedNode::getClientDocuments);
  }

  public CompletableFuture<EditRequest> sendEdit(
      SimulatedNode node, Edit edit, Function<SimulatedNode, DocumentService> getService) {
    EditRequest request = history.startEdit(edit);
    boolean isPurge = edit instanceof Edit.Purge || edit instanceof Edit.PurgeAll;
    cluster.trace(node, request);
    return requests
        .sendRequest(
            node,
            () -> getService.apply(node).edit(cluster.getDatabase(), edit),
            result -> {
              cluster.trace(node, "#" + request.startTime, result);
              cluster.coverage.record(isPurge ? Event.SAVED_PURGE : Event.SAVED_WRITE);
              history.recordResult(request, result);
            },
            error -> {
              cluster.trace(node, "#" + request.startTime, error.getStatus(), error.getReason());
              cluster.coverage.record(
                  error.getStatus() < 500 ? Event.REFUSED_EDIT : Event.UNKNOWN_OUTCOME);
              history.recordFailure(request, error);
            })
        .thenApply(_ -> request);
  }

  public CompletableFuture<Boolean> readDocument(
      SimulatedNode node, DocumentHistory document, boolean needsFullHistory) {
    long startTime = history.advanceTime();
    return requests.sendQuery(
        node,
        Event.READ,
        () ->
            node.getClientDocuments()
                .read(cluster.getDatabase(), document.getIdBytes(), needsFullHistory),
        state -> {
          List<KnownRevision> leaves = History.resolveLeaves(document, state.leaves());
          Observation observation =
              new Observation("read", document, startTime, Scope.ALL_LEAVES, leaves);
          cluster.trace(node, observation, "version", state.version(), state.covers());
          if (state.stemVersion() > 0) {
            cluster.coverage.record(Event.STEMMING);
          }
          if (leaves.size() > 1) {
            cluster.coverage.record(Event.CONFLICT);
          }
          history.recordRead(observation);
        });
  }

  public CompletableFuture<Boolean> listDocuments(SimulatedNode node) {
    long startTime = history.advanceTime();
    return requests.listDocuments(
        node,
        rows -> {
          Map<DocumentHistory, List<KnownRevision>> winners = new HashMap<>();
          for (Document row : rows) {
            putLeaves(winners, row.id(), List.of(row.getWinner()));
          }
          recordAll("_all_docs", startTime, Scope.LIVE_WINNER, winners);
        });
  }

  /** Searches for the term that every body holds. */
  public CompletableFuture<Boolean> searchAll(SimulatedNode node) {
    long startTime = history.advanceTime();
    return requests.searchTerm(
        node,
        Contents.COMMON_TERM,
        result -> {
          Map<DocumentHistory, List<KnownRevision>> winners = new HashMap<>();
          for (SearchHits.Hit hit : result.hits()) {
            DocumentHistory document = history.getDocument(new String(hit.id(), UTF_8));
            winners.put(document, List.of(History.getRevision(document, hit.revision())));
          }
          Scope scope =
              result.totalCount() < Requests.SEARCH_LIMIT ? Scope.LIVE_WINNER : Scope.SOME_LEAVES;
          recordAll("search", startTime, scope, winners);
        });
  }

  /** Searches for the marker of {@code revision}. A count without a hit also reveals it. */
  public CompletableFuture<Boolean> searchMarker(SimulatedNode node, KnownRevision revision) {
    long startTime = history.advanceTime();
    DocumentHistory document = revision.request.document;
    return requests.searchTerm(
        node,
        KnownRevision.getMarker(revision.content),
        result -> {
          // The retries of a create may have stored its body under several revisions.
          List<KnownRevision> candidates =
              document.getRevisions().stream()
                  .filter(other -> other.request == revision.request)
                  .toList();
          boolean isAmbiguous =
              candidates.size() > 1 || revision.request.outcome != EditRequest.Outcome.SAVED;
          if (result.totalCount() > 0 && !isAmbiguous) {
            history.recordObservation(
                new Observation(
                    "count", document, startTime, Scope.SOME_LEAVES, List.of(revision)));
          }
        });
  }

  /** Continues the change feed from its last token, for up to {@code limit} rows. */
  public CompletableFuture<Boolean> followChanges(SimulatedNode node, long limit) {
    if (isReadingFeed) {
      return CompletableFuture.completedFuture(false);
    }
    isReadingFeed = true;
    long startTime = history.advanceTime();
    return requests
        .readChanges(
            node,
            feedToken,
            limit,
            (rows, token) -> {
              Map<DocumentHistory, List<KnownRevision>> changes = new HashMap<>();
              rows.forEach(row -> putLeaves(changes, row.id(), row.leaves()));
              recordAll("_changes", startTime, Scope.SOME_LEAVES, changes);
              feedState.putAll(changes);
              feedToken = token;
              if (rows.size() < limit) {
                recordAll("_changes since 0", startTime, Scope.FEED_STATE, feedState);
              }
            })
        .whenComplete((_, _) -> isReadingFeed = false);
  }

  private void putLeaves(
      Map<DocumentHistory, List<KnownRevision>> rows, byte[] idBytes, List<Leaf> leaves) {
    String id = new String(idBytes, UTF_8);
    if (!id.equals(Requests.DESIGN_ID)) {
      DocumentHistory document = history.getDocument(id);
      // A row carries the body of its winner only.
      History.resolveLeaves(document, leaves.subList(0, 1));
      rows.put(
          document,
          leaves.stream().map(leaf -> History.getRevision(document, leaf.revision())).toList());
    }
  }

  private void recordAll(
      String source, long startTime, Scope scope, Map<DocumentHistory, List<KnownRevision>> rows) {
    for (DocumentHistory document : history.getDocuments()) {
      Observation observation =
          new Observation(
              source, document, startTime, scope, rows.getOrDefault(document, List.of()));
      if (!observation.leaves().isEmpty() && scope != Scope.FEED_STATE) {
        cluster.trace(observation);
      }
      history.recordObservation(observation);
    }
  }
}
