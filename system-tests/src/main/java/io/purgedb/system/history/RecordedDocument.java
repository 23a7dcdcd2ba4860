package io.purgedb.system.history;

import io.purgedb.system.history.RecordedExchange.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The edits, purges and observations of one id, and the part of its revision tree that they reveal.
 * Methods named {@code may...} answer true when the history cannot exclude the possibility.
 */
public final class RecordedDocument {
  private final String id;
  private final List<RecordedEdit> edits = new ArrayList<>();
  private final List<Purge> purges = new ArrayList<>();
  private final List<RecordedEdit> replays = new ArrayList<>();
  private final List<RecordedExchange> downloads = new ArrayList<>();
  private final List<DocumentObservation> observations = new ArrayList<>();
  private final Map<RecordedRevision, RecordedRevision> parentByRevision = new HashMap<>();
  private final Map<String, RecordedEdit> editByWriteId = new HashMap<>();
  private final Map<RecordedRevision, RecordedEdit> creatorByRevision = new HashMap<>();
  private final Map<RecordedRevision, RecordedExchange> firstSaveByRevision = new TreeMap<>();
  private final Map<RecordedRevision, RecordedExchange> firstReadByRevision = new TreeMap<>();

  RecordedDocument(String id) {
    this.id = id;
  }

  void addEdit(RecordedEdit edit) {
    edits.add(edit);
    if (edit.writeId() != null) {
      editByWriteId.put(edit.writeId(), edit);
    }
    RecordedRevision revision = edit.revision();
    if (revision != null) {
      firstSaveByRevision.merge(revision, edit.exchange(), RecordedDocument::selectEarlier);
      observations.add(
          new DocumentObservation(
              edit.exchange(),
              DocumentObservation.Scope.SOME_LEAVES,
              List.of(revision),
              edit.writeId()));
      if (edit.parent() != null) {
        addParent(revision, edit.parent());
      }
    }
  }

  void addPurge(Purge purge) {
    purges.add(purge);
  }

  void removePurge(Purge purge) {
    purges.remove(purge);
  }

  void addReplay(RecordedEdit replay) {
    replays.add(replay);
  }

  void addDownload(RecordedExchange exchange) {
    downloads.add(exchange);
  }

  void addObservation(DocumentObservation observation) {
    observations.add(observation);
    if (observation.isDocumentRead()) {
      for (RecordedRevision leaf : observation.leaves()) {
        firstReadByRevision.merge(leaf, observation.exchange(), RecordedDocument::selectEarlier);
      }
    }
  }

  void addParent(RecordedRevision revision, RecordedRevision parent) {
    parentByRevision.putIfAbsent(revision, parent);
  }

  /** Identifies revisions by their bodies, which also resolves edits with an unknown outcome. */
  void resolveCreators() {
    for (DocumentObservation observation : observations) {
      RecordedEdit edit = findEdit(observation.writeId());
      if (edit != null) {
        RecordedRevision revision = observation.leaves().getFirst();
        creatorByRevision.putIfAbsent(revision, edit);
        if (edit.parent() != null) {
          addParent(revision, edit.parent());
        }
      }
    }
  }

  public String getId() {
    return id;
  }

  public List<RecordedEdit> getEdits() {
    return edits;
  }

  public List<Purge> getPurges() {
    return purges;
  }

  public List<RecordedExchange> getReplays() {
    return replays.stream().map(RecordedEdit::exchange).toList();
  }

  public Stream<RecordedEdit> streamEditsAndReplays() {
    return Stream.concat(edits.stream(), replays.stream());
  }

  public List<RecordedExchange> getDownloads() {
    return downloads;
  }

  /** Includes the revisions in the responses to writes and purges. */
  public List<DocumentObservation> getObservations() {
    return observations;
  }

  /** Returns, for each saved revision, the first exchange that acknowledged it. */
  public Map<RecordedRevision, RecordedExchange> getFirstSaves() {
    return firstSaveByRevision;
  }

  /** Returns, for each revision that a document read returned, the first such read. */
  public Map<RecordedRevision, RecordedExchange> getFirstReads() {
    return firstReadByRevision;
  }

  public @Nullable RecordedEdit findEdit(@Nullable String writeId) {
    return writeId == null ? null : editByWriteId.get(writeId);
  }

  /** Returns the edit whose body the revision has, or null if no response showed a body. */
  public @Nullable RecordedEdit findCreator(RecordedRevision revision) {
    return creatorByRevision.get(revision);
  }

  /** An edit with an unknown outcome has a revision only if a read has shown it. */
  public Stream<RecordedRevision> streamRevisions(RecordedEdit edit) {
    return Stream.concat(
        Stream.ofNullable(edit.revision()),
        firstReadByRevision.keySet().stream().filter(read -> edit.equals(findCreator(read))));
  }

  /** Returns {@code revision} and its known ancestors, newest first. */
  public Stream<RecordedRevision> streamLineage(RecordedRevision revision) {
    return Stream.iterate(revision, current -> current != null, parentByRevision::get);
  }

  /** Returns whether {@code revision} is known to be {@code ancestor} or a descendant of it. */
  public boolean descendsFrom(RecordedRevision revision, RecordedRevision ancestor) {
    return ancestor.equals(findAncestor(revision, ancestor.generation()));
  }

  public boolean mayDescendFrom(RecordedRevision revision, RecordedRevision ancestor) {
    RecordedRevision candidate = findAncestor(revision, ancestor.generation());
    return candidate == null || candidate.equals(ancestor);
  }

  /** Returns whether a saved write or a document read showed the revision before {@code other}. */
  public boolean isConfirmedBefore(RecordedRevision revision, RecordedExchange other) {
    RecordedExchange save = firstSaveByRevision.get(revision);
    RecordedExchange read = firstReadByRevision.get(revision);
    return (save != null && save.precedes(other)) || (read != null && read.precedes(other));
  }

  /** Returns whether a child of {@code revision} was saved before {@code other} started. */
  public boolean isSupersededBefore(RecordedRevision revision, RecordedExchange other) {
    return streamSavedChildren(revision).anyMatch(edit -> edit.exchange().precedes(other));
  }

  Stream<RecordedEdit> streamSavedChildren(RecordedRevision revision) {
    return edits.stream()
        .filter(edit -> edit.outcome() == Outcome.SAVED && revision.equals(edit.parent()));
  }

  /** Returns whether a purge reported the removal of {@code revision} or of a descendant. */
  public boolean isPurgedBefore(RecordedRevision revision, RecordedExchange other) {
    return purges.stream()
        .filter(purge -> purge.isSavedBefore(other))
        .flatMap(purge -> purge.removed().stream())
        .anyMatch(leaf -> descendsFrom(leaf, revision));
  }

  /** Returns whether a purge may have removed {@code revision} before {@code other} ended. */
  public boolean mayBePurged(RecordedRevision revision, RecordedExchange other) {
    return streamPossiblePurges(revision, other).findAny().isPresent();
  }

  /** Returns the purges that may have removed {@code revision} before {@code other} ended. */
  public Stream<Purge> streamPossiblePurges(RecordedRevision revision, RecordedExchange other) {
    return purges.stream().filter(purge -> purge.mayAffect(other) && mayCover(purge, revision));
  }

  /** A request with an unknown outcome may take effect at any later time. */
  public boolean mayChangeDuring(RecordedExchange other) {
    return Stream.concat(
            streamEditsAndReplays()
                .filter(edit -> edit.mayAffect(other))
                .map(RecordedEdit::exchange),
            purges.stream().filter(purge -> purge.mayAffect(other)).map(Purge::exchange))
        .anyMatch(change -> change.getOutcome() == Outcome.UNKNOWN || !change.precedes(other));
  }

  public boolean mayBeTarget(RecordedOrder order) {
    return purges.stream().anyMatch(purge -> order.equals(purge.order()));
  }

  public boolean isCertainTarget(RecordedOrder order) {
    return purges.stream()
        .anyMatch(
            purge -> order.equals(purge.order()) && purge.exchange().getOutcome() == Outcome.SAVED);
  }

  /** Returns whether the revision's branch may end in a tombstone when {@code other} ends. */
  public boolean mayBeDeleted(RecordedRevision revision, RecordedExchange other) {
    return edits.stream()
        .filter(edit -> edit.isDeletion() && edit.mayAffect(other))
        .anyMatch(
            edit ->
                edit.parent() == null
                    || mayDescendFrom(edit.parent(), revision)
                    || mayCreate(edit, edit.parent(), revision));
  }

  /** Returns whether {@code revision} is certainly a live leaf throughout {@code exchange}. */
  public boolean isCertainlyLeaf(RecordedRevision revision, RecordedExchange exchange) {
    return isConfirmedBefore(revision, exchange)
        && !mayBePurged(revision, exchange)
        && !mayBeDeleted(revision, exchange)
        && edits.stream()
            .noneMatch(edit -> revision.equals(edit.parent()) && edit.mayAffect(exchange));
  }

  private boolean mayCreate(RecordedEdit edit, RecordedRevision parent, RecordedRevision revision) {
    return edit.outcome() == Outcome.SAVED
        ? revision.equals(edit.revision())
        : revision.generation() == parent.generation() + 1 && mayDescendFrom(revision, parent);
  }

  private boolean mayCover(Purge purge, RecordedRevision revision) {
    if (purge.named().stream().anyMatch(named -> mayDescendFrom(named, revision))) {
      return true;
    }
    RecordedEdit creator = findCreator(revision);
    if (creator != null && purge.hasEndedBefore(creator.exchange())) {
      return false;
    }
    // A purge of every leaf also removes overlapping edits.
    return purge.isWildcard()
        || (purge.mayHaveQuorum()
            && !isConfirmedBefore(revision, purge.exchange())
            && (purge.hasRemovedTree()
                || purge.named().stream()
                    .anyMatch(named -> named.generation() >= revision.generation())));
  }

  /** Returns the newest member of the lineage at or below the generation, or null if unknown. */
  private @Nullable RecordedRevision findAncestor(RecordedRevision revision, int generation) {
    RecordedRevision current = revision;
    while (current != null && current.generation() > generation) {
      current = parentByRevision.get(current);
    }
    return current;
  }

  private static RecordedExchange selectEarlier(RecordedExchange first, RecordedExchange second) {
    return first.endMicros() <= second.endMicros() ? first : second;
  }
}
