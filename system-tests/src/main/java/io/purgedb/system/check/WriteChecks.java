package io.purgedb.system.check;

import io.purgedb.system.history.DocumentHistory;
import io.purgedb.system.history.Edit;
import io.purgedb.system.history.Exchange.Outcome;
import io.purgedb.system.history.Observation;
import io.purgedb.system.history.Revision;
import java.util.function.Consumer;

/** The response to a write agrees with what was stored before it and with what is read after it. */
final class WriteChecks {
  private WriteChecks() {}

  static void checkRefusals(DocumentHistory document, Consumer<String> violations) {
    for (Observation observation : document.getObservations()) {
      Edit edit = document.findEdit(observation.writeId());
      if (edit != null && edit.outcome() == Outcome.REFUSED) {
        violations.accept(observation + " has the body that was refused in " + edit.exchange());
      }
    }
  }

  /** A revision has one body, which a client had sent for this id and for that parent. */
  static void checkContent(DocumentHistory document, Consumer<String> violations) {
    for (Observation observation : document.getObservations()) {
      if (observation.writeId() == null) {
        continue;
      }
      Edit edit = document.findEdit(observation.writeId());
      Revision revision = observation.leaves().getFirst();
      Edit creator = document.findCreator(revision);
      if (edit == null
          || creator == null
          || observation.exchange().precedes(edit.exchange())
          || !observation.writeId().equals(creator.writeId())
          || (edit.parent() != null && !document.descendsFrom(revision, edit.parent()))) {
        violations.accept(observation + " has the wrong body " + observation.writeId());
      }
    }
  }

  /** An update is refused if its parent was superseded before, and not if that is still a leaf. */
  static void checkVerdicts(DocumentHistory document, Consumer<String> violations) {
    for (Edit edit : document.getEdits()) {
      Revision parent = edit.parent();
      if (parent == null || edit.isReplicated()) {
        continue;
      }
      if (edit.outcome() == Outcome.SAVED && hasOtherChildBefore(document, edit, parent)) {
        violations.accept(edit.exchange() + " replaced the superseded revision " + parent);
      }
      if (edit.outcome() == Outcome.REFUSED
          && edit.exchange().status() < 500
          && isCertainlyLeaf(document, edit, parent)) {
        violations.accept(edit.exchange() + " refused an edit of the leaf " + parent);
      }
    }
  }

  private static boolean hasOtherChildBefore(DocumentHistory document, Edit edit, Revision parent) {
    return document.getEdits().stream()
        .anyMatch(
            other ->
                other.revision() != null
                    && parent.equals(other.parent())
                    && !other.revision().equals(edit.revision())
                    && other.exchange().precedes(edit.exchange()));
  }

  private static boolean isCertainlyLeaf(DocumentHistory document, Edit edit, Revision parent) {
    return document.isConfirmedBefore(parent, edit.exchange())
        && !document.mayBePurged(parent, edit.exchange())
        && !document.mayBeDeleted(parent, edit.exchange())
        && document.getEdits().stream()
            .noneMatch(other -> parent.equals(other.parent()) && other.mayAffect(edit.exchange()));
  }
}
