package io.purgedb.system.check;

import io.purgedb.system.history.DocumentObservation;
import io.purgedb.system.history.Purge;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedEdit;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Outcome;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedRevision;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** After a purge is saved, its revisions are neither returned nor edited. */
final class PurgeChecks {
  private PurgeChecks() {}

  static void checkPurgeDiffs(RecordedHistory history, Consumer<String> violations) {
    for (RecordedExchange diff : history.listExchanges(RecordedExchange.Kind.PURGE_DIFF)) {
      RecordedDocument document = history.getDocument(diff.ids().getFirst());
      JsonNode path = diff.request().required(document.getId()).required(0);
      RecordedRevision revision =
          new RecordedRevision(
              path.required("start").intValue(), path.requiredAt("/ids/0").stringValue());
      boolean isListed = !diff.response().path(document.getId()).path("purged").isEmpty();
      if (diff.status() == 200
          && (isListed
              ? !document.mayBePurged(revision, diff)
              : mustBeListed(document, revision, diff))) {
        violations.accept(
            "%s: %s of %s has the response %s"
                .formatted(document.getId(), diff, revision, diff.response()));
      }
    }
  }

  static void checkObservations(RecordedDocument document, Consumer<String> violations) {
    for (Purge purge : document.getPurges()) {
      Set<RecordedRevision> covered = findCoveredRevisions(document, purge);
      for (DocumentObservation observation : document.getObservations()) {
        if (!purge.isSavedBefore(observation.exchange())) {
          continue;
        }
        // A saved write that is run again after the purge has the same body and a new revision.
        RecordedEdit edit = document.findEdit(observation.writeId());
        boolean hasPurgedBody =
            edit != null
                && edit.exchange().precedes(purge.exchange())
                && covered.contains(edit.revision());
        if (hasPurgedBody || observation.leaves().stream().anyMatch(covered::contains)) {
          violations.accept(observation + " follows " + purge.exchange());
        }
      }
    }
  }

  /**
   * After {@code remaining: []}, no response has a revision that shares a root with a named one.
   */
  static void checkTrees(RecordedDocument document, Consumer<String> violations) {
    for (Purge purge : document.getPurges()) {
      if (!purge.hasRemovedTree()) {
        continue;
      }
      Set<RecordedRevision> covered = findCoveredRevisions(document, purge);
      document.getObservations().stream()
          .filter(observation -> purge.isSavedBefore(observation.exchange()))
          .filter(
              observation ->
                  observation.leaves().stream()
                      .flatMap(document::streamLineage)
                      .anyMatch(covered::contains))
          .findFirst()
          .ifPresent(
              observation ->
                  violations.accept(
                      "%s is in the tree of %s, of which nothing remained in %s"
                          .formatted(observation, purge.named(), purge.exchange())));
    }
  }

  static void checkEdits(RecordedDocument document, Consumer<String> violations) {
    Set<String> observedWriteIds =
        document.getObservations().stream()
            .flatMap(observation -> Stream.ofNullable(observation.writeId()))
            .collect(Collectors.toSet());
    for (Purge purge : document.getPurges()) {
      Set<RecordedRevision> covered = findCoveredRevisions(document, purge);
      for (RecordedEdit edit : document.getEdits()) {
        // A replicated revision may attach to a covered ancestor that a remaining leaf shares.
        boolean mustBeRefused =
            purge.isSavedBefore(edit.exchange())
                && covered.contains(edit.parent())
                && (!edit.isReplicated() || isRemoved(purge, covered, edit.parent()));
        if (mustBeRefused
            && (edit.outcome() == Outcome.SAVED || observedWriteIds.contains(edit.writeId()))) {
          violations.accept(
              "the edit of %s in %s was stored after %s"
                  .formatted(edit.parent(), edit.exchange(), purge.exchange()));
        }
      }
    }
  }

  /** A device that holds a common ancestor of a purged and a remaining leaf pulls the latter. */
  private static boolean mustBeListed(
      RecordedDocument document, RecordedRevision revision, RecordedExchange diff) {
    return document.getPurges().stream()
            .anyMatch(
                purge ->
                    purge.isSavedBefore(diff)
                        && findCoveredRevisions(document, purge).contains(revision))
        && diff.response()
            .path(document.getId())
            .path("leaves")
            .valueStream()
            .noneMatch(
                leaf ->
                    document.mayDescendFrom(RecordedRevision.parse(leaf.stringValue()), revision));
  }

  /** A replicator that sends a removed revision again gets a row with {@code forbidden}. */
  static void checkReplays(RecordedDocument document, Consumer<String> violations) {
    for (Purge purge : document.getPurges()) {
      Set<RecordedRevision> covered = findCoveredRevisions(document, purge);
      for (RecordedExchange replay : document.getReplays()) {
        RecordedRevision revision =
            RecordedRevision.parse(replay.request().requiredAt("/docs/0/_rev").stringValue());
        if (replay.status() == 201
            && purge.isSavedBefore(replay)
            && isRemoved(purge, covered, revision)
            && !replay.response().at("/0/error").asString().equals("forbidden")) {
          violations.accept(
              "%s of %s has the rows %s after %s"
                  .formatted(replay, revision, replay.response(), purge.exchange()));
        }
      }
    }
  }

  /** Returns the bodies that were saved before a saved purge that covers them. */
  static Stream<String> streamPurgedWriteIds(RecordedDocument document) {
    return document.getPurges().stream()
        .filter(purge -> purge.exchange().getOutcome() == Outcome.SAVED)
        .flatMap(
            purge -> {
              Set<RecordedRevision> covered = findCoveredRevisions(document, purge);
              return document.getEdits().stream()
                  .filter(
                      edit ->
                          edit.exchange().precedes(purge.exchange())
                              && covered.contains(edit.revision()));
            })
        .flatMap(edit -> Stream.ofNullable(edit.writeId()));
  }

  /** Excludes the covered ancestors that a remaining leaf may share. */
  private static boolean isRemoved(
      Purge purge, Set<RecordedRevision> covered, @Nullable RecordedRevision revision) {
    return revision != null && (purge.isWildcard() ? covered : purge.removed()).contains(revision);
  }

  /** Returns the revisions that the purge certainly covers if it is saved. */
  private static Set<RecordedRevision> findCoveredRevisions(
      RecordedDocument document, Purge purge) {
    Set<RecordedRevision> tips = new HashSet<>(purge.named());
    tips.addAll(purge.removed());
    if (purge.isWildcard()) {
      document.getObservations().stream()
          .filter(observation -> observation.exchange().precedes(purge.exchange()))
          .forEach(observation -> tips.addAll(observation.leaves()));
    }
    Set<RecordedRevision> covered = new HashSet<>();
    tips.forEach(tip -> document.streamLineage(tip).forEach(covered::add));
    if (purge.isWildcard()) {
      // It also covers the edits of these revisions that were in flight or on a cut-off copy.
      document.getObservations().stream()
          .flatMap(observation -> observation.leaves().stream())
          .distinct()
          .filter(leaf -> document.streamLineage(leaf).anyMatch(covered::contains))
          .toList()
          .forEach(covered::add);
    }
    return covered;
  }
}
