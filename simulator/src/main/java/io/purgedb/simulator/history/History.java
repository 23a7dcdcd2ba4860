package io.purgedb.simulator.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.simulator.history.EditRequest.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The requests of all clients to one database. */
public final class History {
  public static final long NEVER = Long.MAX_VALUE;

  private final DatabaseInfo database;
  private final Map<String, DocumentHistory> documents = new LinkedHashMap<>();
  private final List<HistoryListener> listeners = new ArrayList<>();
  private long time;

  public History(DatabaseInfo database) {
    this.database = database;
  }

  public void addListener(HistoryListener listener) {
    listeners.add(listener);
  }

  public long getTime() {
    return time;
  }

  public long advanceTime() {
    return ++time;
  }

  public DocumentHistory getDocument(String id) {
    return documents.computeIfAbsent(
        id, _ -> new DocumentHistory(id, database.computeKey(id.getBytes(UTF_8))));
  }

  public Collection<DocumentHistory> getDocuments() {
    return documents.values();
  }

  public EditRequest startEdit(Edit edit) {
    DocumentHistory document = getDocument(new String(edit.id(), UTF_8));
    EditRequest request = new EditRequest(document, edit, advanceTime());
    document.addRequest(request);
    listeners.forEach(listener -> listener.onEditStart(request));
    return request;
  }

  public void recordResult(EditRequest request, EditResult result) {
    finishEdit(request, Outcome.SAVED, 201);
    request.result = result;
    DocumentHistory document = request.document;
    List<KnownRevision> revisions =
        result.revisions().stream().map(revision -> getRevision(document, revision)).toList();
    if (request.edit instanceof Edit.Purge || request.edit instanceof Edit.PurgeAll) {
      document.markPurged(request, revisions, result);
    } else {
      KnownRevision stored = revisions.getFirst();
      if (request.revision != null ? stored != request.revision : stored.request != request) {
        throw new InvariantViolation("I1", request, "the response names " + stored);
      }
      request.revision = stored;
      stored.isAcknowledged = true;
      document.markSaved(stored, request.responseTime);
    }
    listeners.forEach(listener -> listener.onEditResponse(request));
  }

  public void recordFailure(EditRequest request, DatabaseException error) {
    int status = error.getStatus();
    finishEdit(request, status < 500 ? Outcome.REFUSED : Outcome.UNKNOWN, status);
    listeners.forEach(listener -> listener.onEditResponse(request));
  }

  /** Records a quorum read, which also promises that its leaves are saved. */
  public void recordRead(Observation observation) {
    recordObservation(observation);
    long now = advanceTime();
    for (KnownRevision leaf : observation.leaves()) {
      observation.document().markSaved(leaf, now);
      leaf.lastReadTime = Math.max(leaf.lastReadTime, observation.startTime());
    }
  }

  public void recordObservation(Observation observation) {
    listeners.forEach(listener -> listener.onObservation(observation));
  }

  /** Identifies {@code leaves}, and checks that their content is what a client wrote. */
  public static List<KnownRevision> resolveLeaves(DocumentHistory document, List<Leaf> leaves) {
    List<KnownRevision> revisions = new ArrayList<>();
    for (Leaf leaf : leaves) {
      KnownRevision known = getRevision(document, leaf.revision());
      if (leaf.isDeleted() != known.content.isDeleted()
          || !Arrays.equals(leaf.content().body(), known.content.body())) {
        throw new InvariantViolation("I16", known, "the content differs from what was written");
      }
      revisions.add(known);
    }
    return revisions;
  }

  public static KnownRevision getRevision(DocumentHistory document, Revision revision) {
    KnownRevision known = document.findRevision(revision);
    if (known == null) {
      throw new InvariantViolation("I16", document.id, "no client wrote " + revision);
    }
    return known;
  }

  private void finishEdit(EditRequest request, Outcome outcome, int status) {
    request.outcome = outcome;
    request.status = status;
    request.responseTime = advanceTime();
  }
}
