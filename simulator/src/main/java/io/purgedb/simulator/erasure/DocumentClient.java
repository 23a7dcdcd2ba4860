package io.purgedb.simulator.erasure;

import static io.purgedb.simulator.history.History.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.erasure.OrderHistory.Count;
import io.purgedb.simulator.erasure.OrderHistory.Observation;
import io.purgedb.simulator.erasure.OrderHistory.Response;
import io.purgedb.simulator.erasure.OrderHistory.Row;
import io.purgedb.simulator.erasure.OrderHistory.Scope;
import io.purgedb.simulator.workload.Requests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends edits, reads and queries, and records them. A future yields whether its request succeeded.
 */
final class DocumentClient {
  /** The leaves of the latest row of each document in the change feed. */
  final Map<String, List<Revision>> feedState = new HashMap<>();

  private final SimulatedCluster cluster;
  private final OrderHistory history;
  private final Requests requests;
  private String feedToken = "0";
  private boolean isReadingFeed;

  DocumentClient(SimulatedCluster cluster, OrderHistory history) {
    this.cluster = cluster;
    this.history = history;
    requests = new Requests(cluster);
  }

  CompletableFuture<Boolean> sendWrite(SimulatedNode node, RecordedWrite write) {
    boolean isFirstRequest = !write.isResent;
    String kind = write.edit.getClass().getSimpleName();
    cluster.trace(
        node, write, isFirstRequest ? kind : "again", "on", write.parentPath.stream().findFirst());
    return requests.sendRequest(
        node,
        () -> node.getClientDocuments().edit(cluster.getDatabase(), write.edit),
        result -> {
          cluster.trace(node, write, result);
          cluster.coverage.record(Event.SAVED_WRITE);
          history.recordSaved(write, result.revisions().getFirst());
          recordResponse(write, isFirstRequest, 201, "");
        },
        error -> {
          cluster.trace(node, write, error.getStatus(), error.getReason());
          cluster.coverage.record(isDefinite(error) ? Event.REFUSED_EDIT : Event.UNKNOWN_OUTCOME);
          recordResponse(write, isFirstRequest, error.getStatus(), error.getReason());
        });
  }

  private void recordResponse(
      RecordedWrite write, boolean isFirstRequest, int status, String reason) {
    if (isFirstRequest) {
      write.status = status;
      write.reason = reason;
      write.responseTime = history.advanceTime();
      write.endTime = status < 500 && !write.isResent ? write.responseTime : NEVER;
    }
  }

  CompletableFuture<Boolean> sendPurge(SimulatedNode node, Edit edit) {
    String id = new String(edit.id(), UTF_8);
    long startTime = history.advanceTime();
    cluster.trace(node, "purge #" + startTime, id, edit);
    return requests
        .sendRequest(
            node,
            () -> node.getClientDocuments().edit(cluster.getDatabase(), edit),
            _ -> cluster.coverage.record(Event.SAVED_PURGE),
            error -> cluster.trace(node, "purge #" + startTime, error.getReason()))
        .thenApply(
            isSaved ->
                history.purges.add(
                    new OrderHistory.Purge(
                        id,
                        edit instanceof Edit.PurgeAll,
                        startTime,
                        isSaved ? history.advanceTime() : NEVER)));
  }

  private static boolean isDefinite(DatabaseException error) {
    return error.getStatus() < 500;
  }

  /** Yields the leaves, or none if the read failed. */
  CompletableFuture<List<Leaf>> readLeaves(SimulatedNode node, String id) {
    List<Leaf> leaves = new ArrayList<>();
    return readDocument(node, id, leaves).thenApply(_ -> leaves);
  }

  CompletableFuture<Boolean> readDocument(SimulatedNode node, String id, List<Leaf> leaves) {
    long startTime = history.advanceTime();
    return requests.sendQuery(
        node,
        Event.READ,
        () -> node.getClientDocuments().read(cluster.getDatabase(), id.getBytes(UTF_8), true),
        document -> {
          recordState(createResponse("read through " + node, startTime), id, document);
          leaves.addAll(document.leaves());
        });
  }

  void recordState(Response response, String id, Document document) {
    List<Row> rows =
        document.leaves().stream()
            .map(leaf -> new Row(history.getWrite(leaf), leaf.revision(), leaf))
            .toList();
    cluster.trace(response, id, rows, "version", document.version(), document.stemVersion());
    recordEventIf(document.stemVersion() > 0, Event.STEMMING);
    recordEventIf(rows.size() > 1, Event.CONFLICT);
    recordEventIf(
        document.leaves().stream().anyMatch(leaf -> !leaf.exemptions().isEmpty()), Event.EXEMPTION);
    history.addObservation(new Observation(response, id, Scope.ALL_LEAVES, rows));
  }

  private void recordEventIf(boolean condition, Event event) {
    if (condition) {
      cluster.coverage.record(event);
    }
  }

  CompletableFuture<Boolean> listDocuments(SimulatedNode node) {
    long startTime = history.advanceTime();
    return requests.listDocuments(
        node,
        documents -> {
          Response response = createResponse("_all_docs through " + node, startTime);
          for (String id : history.listDocumentIds()) {
            List<Row> rows = listWinners(documents, id);
            history.addObservation(new Observation(response, id, Scope.LIVE_WINNER, rows));
          }
        });
  }

  private List<Row> listWinners(List<Document> documents, String id) {
    return selectDocuments(documents, id).stream()
        .map(document -> document.leaves().getFirst())
        .map(winner -> new Row(history.getWrite(winner), winner.revision(), null))
        .toList();
  }

  private static List<Document> selectDocuments(List<Document> documents, String id) {
    return documents.stream().filter(each -> id.equals(new String(each.id(), UTF_8))).toList();
  }

  CompletableFuture<Boolean> searchPatient(SimulatedNode node, String patient) {
    long startTime = history.advanceTime();
    return requests.searchTerm(
        node,
        patient,
        result -> {
          Response response = createResponse("search through " + node, startTime);
          history.counts.add(new Count(response, patient, result.totalCount()));
          for (SearchHits.Hit hit : result.hits()) {
            recordRevisions(response, new String(hit.id(), UTF_8), List.of(hit.revision()));
          }
        });
  }

  /** Omits the revisions that no response has shown with their bodies. */
  private void recordRevisions(Response response, String id, List<Revision> revisions) {
    List<Row> rows = new ArrayList<>();
    for (Revision revision : revisions) {
      RecordedWrite write = history.findWrite(revision);
      if (write != null) {
        rows.add(new Row(write, revision, null));
      }
    }
    history.addObservation(new Observation(response, id, Scope.SOME_LEAVES, rows));
  }

  CompletableFuture<Boolean> countDocuments(SimulatedNode node) {
    long startTime = history.advanceTime();
    return requests.sendQuery(
        node,
        Event.QUERY,
        () -> getQueries(node).readSummary(cluster.getDatabase()),
        // The design document is not part of the history.
        summary ->
            history.counts.add(
                new Count(
                    createResponse("doc_count through " + node, startTime),
                    null,
                    summary.documentCount() - 1)));
  }

  CompletableFuture<Boolean> followChanges(SimulatedNode node) {
    if (isReadingFeed) {
      return completedFuture(false);
    }
    isReadingFeed = true;
    long startTime = history.advanceTime();
    return requests
        .readChanges(
            node,
            feedToken,
            Long.MAX_VALUE,
            (documents, token) -> {
              feedToken = token;
              Response response = createResponse("_changes through " + node, startTime);
              history.listDocumentIds().forEach(id -> recordChanges(response, id, documents));
            })
        .whenComplete((_, _) -> isReadingFeed = false);
  }

  private void recordChanges(Response response, String id, List<Document> documents) {
    for (Document document : selectDocuments(documents, id)) {
      List<Revision> revisions = document.leaves().stream().map(Leaf::revision).toList();
      history.addObservation(
          new Observation(response, id, Scope.SOME_LEAVES, listWinners(List.of(document), id)));
      recordRevisions(response, id, revisions);
      feedState.put(id, revisions);
    }
  }

  /** Reads the states of {@code shard} as a backup does. */
  CompletableFuture<Boolean> scanStates(SimulatedNode node, int shard) {
    long startTime = history.advanceTime();
    return requests.sendQuery(
        node,
        Event.QUERY,
        () -> readStates(node, shard, StateScan.Cursor.START, new ArrayList<>()),
        documents -> {
          Response response = createResponse("backup through " + node, startTime);
          for (String id : history.listDocumentIds()) {
            Document absent =
                Document.createAbsent(cluster.getDatabase().computeKey(id.getBytes(UTF_8)));
            if (cluster.getDatabase().getShard(absent.key()).index() == shard) {
              recordState(
                  response,
                  id,
                  selectDocuments(documents, id).stream().reduce(Document::merge).orElse(absent));
            }
          }
        });
  }

  private CompletableFuture<List<Document>> readStates(
      SimulatedNode node, int shard, StateScan.Cursor cursor, List<Document> documents) {
    return getQueries(node)
        .readStates(
            cluster.getDatabase(), shard, new StateScan.Request(StateScan.Scope.ALL, cursor))
        .thenCompose(
            page -> {
              documents.addAll(page.documents());
              return page.cursor().isFinished()
                  ? completedFuture(documents)
                  : readStates(node, shard, page.cursor(), documents);
            });
  }

  private Response createResponse(String source, long startTime) {
    Response response = new Response(source, startTime, history.advanceTime());
    cluster.trace(response);
    return response;
  }

  private static QueryService getQueries(SimulatedNode node) {
    return requireNonNull(node.getQueries());
  }
}
