package io.purgedb.simulator.check;

import static java.util.Objects.requireNonNull;

import io.purgedb.model.Edit;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.EditRequest.Outcome;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;

/** I10: an edit of a purged revision is refused, and an update of a current leaf is not. */
final class VerdictUsesQuorumState implements Checker {
  @Override
  public void onEditResponse(EditRequest request) {
    KnownRevision revision = request.revision;
    if (revision == null || revision.request != request) {
      return;
    }
    if (request.outcome == Outcome.SAVED) {
      checkParentNotPurged(revision, request);
    } else if (request.outcome == Outcome.REFUSED
        && request.edit instanceof Edit.Update
        && requireNonNull(revision.parent).savedTime < request.startTime
        && revision.parent.children.size() == 1
        && !revision.parent.content.isDeleted()
        && !request.document.mayBePurged(revision.parent)) {
      throw new InvariantViolation("I10", request, "the parent is a saved leaf");
    }
  }

  @Override
  public void onObservation(Observation observation) {
    observation.leaves().forEach(leaf -> checkParentNotPurged(leaf, observation));
  }

  private static void checkParentNotPurged(KnownRevision revision, Object context) {
    KnownRevision parent = revision.parent;
    // An external revision may branch from a purged revision that a live leaf descends from. A
    // tombstone may have such a child that no client has seen.
    if (parent != null
        && parent.purgedTime < revision.request.startTime
        && (!revision.isExternal()
            || (parent.children.size() == 1 && !parent.content.isDeleted()))) {
      throw new InvariantViolation(
          "I10", context, revision + " is an edit of the purged " + parent);
    }
  }
}
