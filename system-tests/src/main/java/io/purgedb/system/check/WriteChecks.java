package io.purgedb.system.check;

import static java.util.Objects.requireNonNull;

import io.purgedb.system.history.DocumentObservation;
import io.purgedb.system.history.GeneratedAttachment;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedEdit;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Outcome;
import io.purgedb.system.history.RecordedRevision;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The response to a write agrees with what was stored before it and with what is read after it. */
final class WriteChecks {
  private WriteChecks() {}

  static void checkRefusals(RecordedDocument document, Consumer<String> violations) {
    for (DocumentObservation observation : document.getObservations()) {
      RecordedEdit edit = document.findEdit(observation.writeId());
      if (edit != null && edit.outcome() == Outcome.REFUSED) {
        violations.accept(observation + " has the body that was refused in " + edit.exchange());
      }
    }
  }

  /** A revision has one body, which a client had sent for this id and for that parent. */
  static void checkContent(RecordedDocument document, Consumer<String> violations) {
    for (DocumentObservation observation : document.getObservations()) {
      if (observation.writeId() == null) {
        continue;
      }
      RecordedEdit edit = document.findEdit(observation.writeId());
      RecordedRevision revision = observation.leaves().getFirst();
      RecordedEdit creator = document.findCreator(revision);
      if (edit == null
          || creator == null
          || observation.exchange().precedes(edit.exchange())
          || !observation.writeId().equals(creator.writeId())
          || (edit.parent() != null && !document.descendsFrom(revision, edit.parent()))) {
        violations.accept(observation + " has the wrong body " + observation.writeId());
      }
    }
  }

  /**
   * An update is refused if its parent was superseded before, and only by an order if that is still
   * a leaf.
   */
  static void checkVerdicts(RecordedDocument document, Consumer<String> violations) {
    for (RecordedEdit edit : document.getEdits()) {
      RecordedRevision parent = edit.parent();
      if (parent == null || edit.isReplicated()) {
        continue;
      }
      if (edit.outcome() == Outcome.SAVED && hasOtherChildBefore(document, edit, parent)) {
        violations.accept(edit.exchange() + " replaced the superseded revision " + parent);
      }
      if (edit.outcome() == Outcome.REFUSED
          && edit.exchange().status() < 500
          && edit.parseRefusingOrderId() == null
          && document.isCertainlyLeaf(parent, edit.exchange())) {
        violations.accept(edit.exchange() + " refused an edit of the leaf " + parent);
      }
    }
  }

  private static boolean hasOtherChildBefore(
      RecordedDocument document, RecordedEdit edit, RecordedRevision parent) {
    return document.getEdits().stream()
        .anyMatch(
            other ->
                other.revision() != null
                    && parent.equals(other.parent())
                    && !other.revision().equals(edit.revision())
                    && other.exchange().precedes(edit.exchange()));
  }

  /** A race with an unknown outcome among its updates did not run in a healthy cluster. */
  static void checkRaces(RecordedDocument document, Consumer<String> violations) {
    document.getEdits().stream()
        .filter(edit -> edit.exchange().kind() == RecordedExchange.Kind.RACING_PUT)
        .collect(Collectors.groupingBy(edit -> requireNonNull(edit.parent())))
        .forEach(
            (parent, edits) -> {
              List<Integer> statuses =
                  edits.stream().map(edit -> edit.exchange().status()).toList();
              if (statuses.stream().allMatch(status -> status < 500)
                  && Collections.frequency(statuses, 201) != 1) {
                violations.accept("the updates of " + parent + " have the statuses " + statuses);
              }
            });
  }

  /** A download returns the bytes that were written, as long as its revision is a leaf. */
  static void checkAttachments(RecordedDocument document, Consumer<String> violations) {
    for (RecordedExchange download : document.getDownloads()) {
      RecordedRevision revision = RecordedRevision.parse(download.getParameter("rev"));
      if (download.status() == 200
          && !download
              .response()
              .equals(GeneratedAttachment.createContent(download.parseLastSegment()))) {
        violations.accept(download + " has the wrong content for " + download.path());
      }
      if (download.status() == 404 && document.isCertainlyLeaf(revision, download)) {
        violations.accept(download + " lacks the attachment of the leaf " + revision);
      }
    }
  }
}
