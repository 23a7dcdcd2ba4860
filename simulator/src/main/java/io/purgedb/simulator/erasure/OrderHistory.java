package io.purgedb.simulator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the clients of one run sent and received. Its times are logical. */
final class OrderHistory {
  /** A returned revision. {@code leaf} is null unless the response had its stored form. */
  record Row(RecordedWrite write, Revision revision, @Nullable Leaf leaf) {
    @Override
    public String toString() {
      return revision + " " + write;
    }
  }

  /** Which leaves of a document a response has. */
  enum Scope {
    ALL_LEAVES,
    LIVE_WINNER,
    SOME_LEAVES
  }

  /** A request that succeeded. */
  record Response(String source, long startTime, long endTime) {}

  /** The part of {@code response} that concerns one document. */
  record Observation(Response response, String documentId, Scope scope, List<Row> rows) {}

  /** A number of documents: those with a match for {@code patient}, or else the live ones. */
  record Count(Response response, @Nullable String patient, long documentCount) {}

  /** A {@code _purge}, which cannot take effect after {@code endTime}. */
  record Purge(String documentId, boolean namesAllRevisions, long startTime, long endTime) {}

  final List<RecordedOrder> orders = new ArrayList<>();
  final List<Observation> observations = new ArrayList<>();
  final List<Count> counts = new ArrayList<>();
  final List<Purge> purges = new ArrayList<>();

  private final Map<String, List<RecordedWrite>> writesByDocument = new LinkedHashMap<>();
  private final Map<String, RecordedWrite> writesByMarker = new LinkedHashMap<>();
  private final Map<Revision, RecordedWrite> writesByRevision = new HashMap<>();
  private long time;

  long advanceTime() {
    return ++time;
  }

  void addWrite(RecordedWrite write) {
    writesByMarker.put(write.marker, write);
    writesByDocument.computeIfAbsent(write.documentId, _ -> new ArrayList<>()).add(write);
  }

  List<String> listDocumentIds() {
    return List.copyOf(writesByDocument.keySet());
  }

  List<RecordedWrite> listWrites() {
    return List.copyOf(writesByMarker.values());
  }

  List<RecordedWrite> listWrites(String documentId) {
    return writesByDocument.getOrDefault(documentId, List.of());
  }

  @Nullable RecordedWrite findWrite(Revision revision) {
    return writesByRevision.get(revision);
  }

  /** Returns the write of {@code leaf}, which has its body. */
  RecordedWrite getWrite(Leaf leaf) {
    RecordedWrite write = writesByMarker.get(KnownRevision.getMarker(leaf.content()));
    if (write == null || !Arrays.equals(write.content.body(), leaf.content().body())) {
      throw new InvariantViolation(
          "I3", leaf.revision(), "no client sent " + new String(leaf.content().body(), UTF_8));
    }
    return write;
  }

  void recordSaved(RecordedWrite write, Revision revision) {
    writesByRevision.put(revision, write);
    write.savedTime = Math.min(write.savedTime, advanceTime());
  }

  void addObservation(Observation observation) {
    observations.add(observation);
    observation.rows.forEach(row -> recordSaved(row.write, row.revision));
  }

  /**
   * Returns whether a {@code "*"} purge that was saved before {@code time} covers {@code write}.
   */
  boolean isPurgedBefore(RecordedWrite write, long time) {
    return !write.mayBeRepeated()
        && purges.stream()
            .anyMatch(
                purge ->
                    purge.namesAllRevisions
                        && purge.documentId.equals(write.documentId)
                        && write.endTime < purge.startTime
                        && purge.endTime < time);
  }

  @Nullable RecordedWrite findParent(RecordedWrite write) {
    return write.parentPath.isEmpty() ? null : findWrite(write.parentPath.getFirst());
  }

  /** Returns {@code write} and the ancestors that the requests name, newest first. */
  List<RecordedWrite> listPath(RecordedWrite write) {
    List<RecordedWrite> path = new ArrayList<>();
    for (RecordedWrite next = write; next != null; next = findParent(next)) {
      path.add(next);
    }
    return path;
  }
}
