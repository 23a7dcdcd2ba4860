package io.purgedb.system.check;

import io.purgedb.system.history.DocumentObservation;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedEdit;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedOrder;
import io.purgedb.system.history.RecordedRevision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** A response reflects every revision that was saved or read before its request started. */
final class ReadChecks {
  private ReadChecks() {}

  static void checkSavedWrites(RecordedDocument document, Consumer<String> violations) {
    checkLaterObservations(
        document,
        document.getFirstSaves(),
        (observation, revision) -> lacksRevision(document, observation, revision),
        violations);
  }

  /** Returns whether a saved write is missing that only {@code order} can have purged. */
  static boolean hasLostSavedWrite(RecordedDocument document, RecordedOrder order) {
    List<String> losses = new ArrayList<>();
    checkLaterObservations(
        document,
        document.getFirstSaves(),
        (observation, revision) ->
            !isReflected(document, observation, revision)
                && document
                    .streamPossiblePurges(revision, observation.exchange())
                    .allMatch(purge -> order.equals(purge.order()))
                && document.mayBePurged(revision, observation.exchange()),
        losses::add);
    return !losses.isEmpty();
  }

  /** No purge excuses this, because the purge of a revision covers its ancestors. */
  static void checkSuperseded(RecordedDocument document, Consumer<String> violations) {
    checkLaterObservations(
        document,
        document.getFirstSaves(),
        (observation, revision) -> showsAncestor(document, observation, revision),
        violations);
  }

  static void checkMonotonicity(RecordedDocument document, Consumer<String> violations) {
    checkLaterObservations(
        document,
        document.getFirstReads(),
        (observation, revision) ->
            observation.isDocumentRead()
                && (showsAncestor(document, observation, revision)
                    || lacksRevision(document, observation, revision)),
        violations);
  }

  private static void checkLaterObservations(
      RecordedDocument document,
      Map<RecordedRevision, RecordedExchange> proofByRevision,
      BiPredicate<DocumentObservation, RecordedRevision> isViolation,
      Consumer<String> violations) {
    proofByRevision.forEach(
        (revision, proof) ->
            document.getObservations().stream()
                .filter(observation -> proof.precedes(observation.exchange()))
                .filter(observation -> isViolation.test(observation, revision))
                .findFirst()
                .ifPresent(
                    observation ->
                        violations.accept(
                            observation + " does not reflect " + revision + " of " + proof)));
  }

  private static boolean showsAncestor(
      RecordedDocument document, DocumentObservation observation, RecordedRevision revision) {
    // A DELETE has no unique body, so it may be acknowledged as the repetition of an earlier one.
    return observation.exchange().kind() != RecordedExchange.Kind.DELETE
        && observation.leaves().stream()
            .anyMatch(leaf -> !leaf.equals(revision) && document.descendsFrom(revision, leaf))
        && !mayBeInheritedDownload(document, observation, revision);
  }

  /**
   * A superseded revision serves an attachment while a leaf inherits it. An edit that {@code
   * revision} has replaced cannot be that leaf.
   */
  private static boolean mayBeInheritedDownload(
      RecordedDocument document, DocumentObservation observation, RecordedRevision revision) {
    RecordedExchange download = observation.exchange();
    return download.kind() == RecordedExchange.Kind.ATTACHMENT
        && document.getEdits().stream()
            .filter(edit -> edit.mayAffect(download))
            .filter(edit -> inheritsAttachment(document, edit, observation))
            .anyMatch(
                edit ->
                    document
                        .streamRevisions(edit)
                        .noneMatch(
                            created ->
                                document.isSupersededBefore(created, download)
                                    || document.isPurgedBefore(created, download)
                                    || (!created.equals(revision)
                                        && document.descendsFrom(revision, created))));
  }

  /** Returns whether a known lineage of stubs connects {@code edit} to the downloaded revision. */
  private static boolean inheritsAttachment(
      RecordedDocument document, RecordedEdit edit, DocumentObservation download) {
    RecordedRevision source = download.leaves().getFirst();
    RecordedRevision parent = edit.parent();
    String name = download.exchange().parseLastSegment();
    return hasStub(edit, name)
        && parent != null
        && document.descendsFrom(parent, source)
        && document
            .streamLineage(parent)
            .takeWhile(ancestor -> !ancestor.equals(source))
            .allMatch(
                ancestor -> {
                  RecordedEdit creator = document.findCreator(ancestor);
                  return creator == null || hasStub(creator, name);
                });
  }

  private static boolean hasStub(RecordedEdit edit, String attachmentName) {
    return edit.exchange().request().path("_attachments").path(attachmentName).has("stub");
  }

  private static boolean lacksRevision(
      RecordedDocument document, DocumentObservation observation, RecordedRevision revision) {
    return !isReflected(document, observation, revision)
        && !document.mayBePurged(revision, observation.exchange());
  }

  private static boolean isReflected(
      RecordedDocument document, DocumentObservation observation, RecordedRevision revision) {
    List<RecordedRevision> leaves = observation.leaves();
    return switch (observation.scope()) {
      case ALL_LEAVES -> leaves.stream().anyMatch(leaf -> document.mayDescendFrom(leaf, revision));
      case LIVE_WINNER ->
          leaves.stream().anyMatch(winner -> winner.compareTo(revision) >= 0)
              || document.mayBeDeleted(revision, observation.exchange());
      case SOME_LEAVES -> true;
    };
  }
}
