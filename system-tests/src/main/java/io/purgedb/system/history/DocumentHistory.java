package io.purgedb.system.history;

import io.purgedb.system.history.Exchange.Outcome;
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
public final class DocumentHistory {
  private final String id;
  private final List<Edit> edits = new ArrayList<>();
  private final List<Purge> purges = new ArrayList<>();
  private final List<Exchange> replays = new ArrayList<>();
  private final List<Exchange> downloads = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();
  private final Map<Revision, Revision> parentByRevision = new HashMap<>();
  private final Map<String, Edit> editByWriteId = new HashMap<>();
  private final Map<Revision, Edit> creatorByRevision = new HashMap<>();
  private final Map<Revision, Exchange> firstSaveByRevision = new TreeMap<>();
  private final Map<Revision, Exchange> firstReadByRevision = new TreeMap<>();

  DocumentHistory(String id) {
    this.id = id;
  }

  void addEdit(Edit edit) {
    edits.add(edit);
    if (edit.writeId() != null) {
      editByWriteId.put(edit.writeId(), edit);
    }
    Revision revision = edit.revision();
    if (revision != null) {
      firstSaveByRevision.merge(revision, edit.exchange(), DocumentHistory::selectEarlier);
      observations.add(
          new Observation(
              edit.exchange(), Observation.Scope.SOME_LEAVES, List.of(revision), edit.writeId()));
      if (edit.parent() != null) {
        addParent(revision, edit.parent());
      }
    }
  }

  void addPurge(Purge purge) {
    purges.add(purge);
  }

  void addReplay(Exchange exchange) {
    replays.add(exchange);
  }

  void addDownload(Exchange exchange) {
    downloads.add(exchange);
  }

  void addObservation(Observation observation) {
    observations.add(observation);
    if (observation.isDocumentRead()) {
      for (Revision leaf : observation.leaves()) {
        firstReadByRevision.merge(leaf, observation.exchange(), DocumentHistory::selectEarlier);
      }
    }
  }

  void addParent(Revision revision, Revision parent) {
    parentByRevision.putIfAbsent(revision, parent);
  }

  /** Identifies revisions by their bodies, which also resolves edits with an unknown outcome. */
  void resolveCreators() {
    for (Observation observation : observations) {
      Edit edit = findEdit(observation.writeId());
      if (edit != null) {
        Revision revision = observation.leaves().getFirst();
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

  public List<Edit> getEdits() {
    return edits;
  }

  public List<Purge> getPurges() {
    return purges;
  }

  public List<Exchange> getReplays() {
    return replays;
  }

  public List<Exchange> getDownloads() {
    return downloads;
  }

  /** Includes the revisions in the responses to writes and purges. */
  public List<Observation> getObservations() {
    return observations;
  }

  /** Returns, for each saved revision, the first exchange that acknowledged it. */
  public Map<Revision, Exchange> getFirstSaves() {
    return firstSaveByRevision;
  }

  /** Returns, for each revision that a document read returned, the first such read. */
  public Map<Revision, Exchange> getFirstReads() {
    return firstReadByRevision;
  }

  public @Nullable Edit findEdit(@Nullable String writeId) {
    return writeId == null ? null : editByWriteId.get(writeId);
  }

  /** Returns the edit whose body the revision has, or null if no response showed a body. */
  public @Nullable Edit findCreator(Revision revision) {
    return creatorByRevision.get(revision);
  }

  /** Returns {@code revision} and its known ancestors, newest first. */
  public Stream<Revision> streamLineage(Revision revision) {
    return Stream.iterate(revision, current -> current != null, parentByRevision::get);
  }

  /** Returns whether {@code revision} is known to be {@code ancestor} or a descendant of it. */
  public boolean descendsFrom(Revision revision, Revision ancestor) {
    return ancestor.equals(findAncestor(revision, ancestor.generation()));
  }

  public boolean mayDescendFrom(Revision revision, Revision ancestor) {
    Revision candidate = findAncestor(revision, ancestor.generation());
    return candidate == null || candidate.equals(ancestor);
  }

  /** Returns whether a saved write or a document read showed the revision before {@code other}. */
  public boolean isConfirmedBefore(Revision revision, Exchange other) {
    Exchange save = firstSaveByRevision.get(revision);
    Exchange read = firstReadByRevision.get(revision);
    return (save != null && save.precedes(other)) || (read != null && read.precedes(other));
  }

  /** Returns whether a child of {@code revision} was saved before {@code other} started. */
  public boolean isSupersededBefore(Revision revision, Exchange other) {
    return edits.stream()
        .anyMatch(
            edit ->
                edit.outcome() == Outcome.SAVED
                    && revision.equals(edit.parent())
                    && edit.exchange().precedes(other));
  }

  /** Returns whether a purge may have removed {@code revision} before {@code other} ended. */
  public boolean mayBePurged(Revision revision, Exchange other) {
    return purges.stream().anyMatch(purge -> purge.mayAffect(other) && mayCover(purge, revision));
  }

  /** Returns whether the revision's branch may end in a tombstone when {@code other} ends. */
  public boolean mayBeDeleted(Revision revision, Exchange other) {
    return edits.stream()
        .filter(edit -> edit.isDeletion() && edit.mayAffect(other))
        .anyMatch(
            edit ->
                edit.parent() == null
                    || mayDescendFrom(edit.parent(), revision)
                    || mayCreate(edit, edit.parent(), revision));
  }

  /** Returns whether {@code revision} is certainly a live leaf throughout {@code exchange}. */
  public boolean isCertainlyLeaf(Revision revision, Exchange exchange) {
    return isConfirmedBefore(revision, exchange)
        && !mayBePurged(revision, exchange)
        && !mayBeDeleted(revision, exchange)
        && edits.stream()
            .noneMatch(edit -> revision.equals(edit.parent()) && edit.mayAffect(exchange));
  }

  private boolean mayCreate(Edit edit, Revision parent, Revision revision) {
    return edit.outcome() == Outcome.SAVED
        ? revision.equals(edit.revision())
        : revision.generation() == parent.generation() + 1 && mayDescendFrom(revision, parent);
  }

  private boolean mayCover(Purge purge, Revision revision) {
    if (purge.named().stream().anyMatch(named -> mayDescendFrom(named, revision))) {
      return true;
    }
    Edit creator = findCreator(revision);
    if (creator != null && purge.isSavedBefore(creator.exchange())) {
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
  private @Nullable Revision findAncestor(Revision revision, int generation) {
    Revision current = revision;
    while (current != null && current.generation() > generation) {
      current = parentByRevision.get(current);
    }
    return current;
  }

  private static Exchange selectEarlier(Exchange first, Exchange second) {
    return first.endMicros() <= second.endMicros() ? first : second;
  }
}
