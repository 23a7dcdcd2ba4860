package io.purgedb.simulator.history;

import static io.purgedb.model.RevisionHashes.computeRevision;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.purgedb.model.Content;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All edits of one document id. */
public final class DocumentHistory {
  private static final int MAX_REHASH_COUNT = 3;

  public final String id;
  public final DocumentKey key;
  private final Map<Revision, KnownRevision> revisions = new LinkedHashMap<>();
  private final List<EditRequest> creates = new ArrayList<>();
  private final List<EditRequest> purges = new ArrayList<>();

  DocumentHistory(String id, DocumentKey key) {
    this.id = id;
    this.key = key;
  }

  public byte[] getIdBytes() {
    return id.getBytes(UTF_8);
  }

  public Collection<KnownRevision> getRevisions() {
    return revisions.values();
  }

  /** Returns the known revision, or that of a create, or null if no request explains it. */
  public @Nullable KnownRevision findRevision(Revision revision) {
    KnownRevision known = revisions.get(revision);
    if (known != null) {
      return known;
    }
    for (EditRequest create : creates.reversed()) {
      known = matchCreate(create, revision);
      if (known != null) {
        revisions.put(revision, known);
        for (EditRequest purge : purges) {
          markIfWrittenBefore(known, purge);
        }
        return known;
      }
    }
    return null;
  }

  /** Returns whether a purge that has started so far is allowed to remove {@code revision}. */
  public boolean mayBePurged(KnownRevision revision) {
    for (EditRequest purge : purges) {
      if (purge.outcome != EditRequest.Outcome.REFUSED && mayRemove(purge, revision)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether no write of {@code revision} got 201, and a purge named it, or a revision
   * between it and {@code ancestor}, while that was unsaved.
   */
  public boolean mayBePurgedAsUnsaved(KnownRevision revision, KnownRevision ancestor) {
    return !revision.isAcknowledged
        && revision.getPath().stream()
            .takeWhile(target -> target != ancestor)
            .anyMatch(this::isNamedWhileUnsaved);
  }

  private boolean isNamedWhileUnsaved(KnownRevision target) {
    return purges.stream()
        .anyMatch(
            purge ->
                purge.outcome != EditRequest.Outcome.REFUSED
                    && purge.edit instanceof Edit.Purge named
                    && named.revisions().contains(target.revision)
                    && purge.startTime < Math.min(target.savedTime, target.supersededTime));
  }

  void addRequest(EditRequest request) {
    switch (request.edit) {
      case Edit.Update update when update.parent() == null -> creates.add(request);
      case Edit.Update update -> {
        KnownRevision parent = requireNonNull(revisions.get(update.parent()));
        Revision child = computeRevision(key, parent.epoch, parent.revision, update.content(), 0);
        addRevision(child, parent, update.content(), request);
      }
      case Edit.Replicate edit -> {
        KnownRevision parent = edit.path().size() > 1 ? revisions.get(edit.path().get(1)) : null;
        addRevision(edit.path().getFirst(), parent, edit.content(), request);
      }
      case Edit.Purge _, Edit.PurgeAll _ -> purges.add(request);
    }
  }

  void markSaved(KnownRevision revision, long time) {
    revision.savedTime = Math.min(revision.savedTime, time);
    KnownRevision ancestor = revision.parent;
    while (ancestor != null && ancestor.supersededTime > time) {
      ancestor.supersededTime = time;
      ancestor = ancestor.parent;
    }
  }

  void markPurged(EditRequest purge, List<KnownRevision> removedLeaves, EditResult result) {
    long time = purge.responseTime;
    for (KnownRevision leaf : removedLeaves) {
      for (KnownRevision revision : leaf.getPath()) {
        revision.descendantPurgedTime = Math.min(revision.descendantPurgedTime, time);
        if (revision == leaf || result.remaining().isEmpty()) {
          revision.purgedTime = Math.min(revision.purgedTime, time);
        }
      }
    }
    if (purge.edit instanceof Edit.Purge named) {
      for (Revision revision : named.revisions()) {
        KnownRevision known = requireNonNull(revisions.get(revision));
        known.purgedTime = Math.min(known.purgedTime, time);
      }
    }
    revisions.values().forEach(revision -> markIfWrittenBefore(revision, purge));
  }

  /** A purge of {@code "*"} covers every earlier write, whether or not that was saved. */
  private static void markIfWrittenBefore(KnownRevision revision, EditRequest purge) {
    if (purge.edit instanceof Edit.PurgeAll
        && purge.outcome == EditRequest.Outcome.SAVED
        && Math.min(revision.savedTime, revision.request.responseTime) < purge.startTime) {
      revision.purgedTime = Math.min(revision.purgedTime, purge.responseTime);
    }
  }

  private boolean mayRemove(EditRequest purge, KnownRevision revision) {
    boolean startedBeforePurgeEnded = revision.request.startTime < purge.getEndTime();
    if (!(purge.edit instanceof Edit.Purge named)) {
      return startedBeforePurgeEnded;
    }
    // The first phase was not on two copies while a quorum read still returned a named revision.
    long firstPhaseTime = purge.startTime;
    for (Revision name : named.revisions()) {
      firstPhaseTime = Math.max(firstPhaseTime, requireNonNull(revisions.get(name)).lastReadTime);
    }
    // A second phase may remove a revision that a read returned, but none whose write got 201.
    boolean overlaps =
        startedBeforePurgeEnded
            && revision.savedTime > firstPhaseTime
            && revision.request.outcome != EditRequest.Outcome.SAVED;
    for (Revision name : named.revisions()) {
      KnownRevision target = requireNonNull(revisions.get(name));
      if (target.descendsFrom(revision)
          || (overlaps && mayRemoveOverlappingEdit(purge, target, revision))) {
        return true;
      }
    }
    return false;
  }

  /** A purge that left a leaf in the epoch of {@code target} spares the longer, other branches. */
  private boolean mayRemoveOverlappingEdit(
      EditRequest purge, KnownRevision target, KnownRevision revision) {
    if (revision.epoch != target.epoch) {
      return revision.epoch < target.epoch;
    }
    return revision.revision.generation() <= target.revision.generation()
        || revision.descendsFrom(target)
        || purge.result == null
        || purge.result.remaining().stream()
            .allMatch(leaf -> History.getRevision(this, leaf).epoch > target.epoch);
  }

  private void addRevision(
      Revision revision, @Nullable KnownRevision parent, Content content, EditRequest request) {
    int epoch = parent != null ? parent.epoch : 0;
    request.revision =
        revisions.computeIfAbsent(
            revision, _ -> new KnownRevision(revision, parent, epoch, content, request));
  }

  /** A create yields a root in some epoch, or a child of some tombstone. */
  private @Nullable KnownRevision matchCreate(EditRequest create, Revision revision) {
    Content content = ((Edit.Update) create.edit).content();
    // A purge starts at most one epoch, however many attempts it has.
    for (int epoch = 0; epoch <= purges.size(); epoch++) {
      for (int counter = 0; counter < MAX_REHASH_COUNT; counter++) {
        Revision root = computeRevision(key, epoch, null, content, counter);
        if (root.hashHigh() == revision.hashHigh() && root.hashLow() == revision.hashLow()) {
          return new KnownRevision(revision, null, epoch, content, create);
        }
      }
    }
    for (KnownRevision parent : revisions.values()) {
      if (parent.content.isDeleted()
          && computeRevision(key, parent.epoch, parent.revision, content, 0).equals(revision)) {
        return new KnownRevision(revision, parent, parent.epoch, content, create);
      }
    }
    return null;
  }
}
