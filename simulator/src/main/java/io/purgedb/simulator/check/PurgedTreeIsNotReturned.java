package io.purgedb.simulator.check;

import static java.util.Objects.requireNonNull;

import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.simulator.history.DocumentHistory;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * I17: after a purge by revision reports no remaining leaf, no revision of a purged tree appears,
 * saved or not. After any purge by revision, no unreported descendant of a named revision appears.
 */
final class PurgedTreeIsNotReturned implements Checker {
  private final Map<DocumentHistory, List<EditRequest>> savedPurges = new HashMap<>();

  @Override
  public void onEditResponse(EditRequest request) {
    if (request.edit instanceof Edit.Purge && request.result != null) {
      savedPurges.computeIfAbsent(request.document, _ -> new ArrayList<>()).add(request);
    }
  }

  @Override
  public void onObservation(Observation observation) {
    for (KnownRevision leaf : observation.getReturnedLeaves()) {
      for (EditRequest purge : savedPurges.getOrDefault(observation.document(), List.of())) {
        if (purge.responseTime < observation.startTime()
            && (isInPurgedTree(leaf, purge) || isInPurgedSubtree(leaf, purge))) {
          throw new InvariantViolation("I17", observation, leaf + " outlived " + purge);
        }
      }
    }
  }

  private static boolean isInPurgedTree(KnownRevision leaf, EditRequest purge) {
    return requireNonNull(purge.result).remaining().isEmpty()
        && resolveRevisions(purge, purge.result.revisions()).stream()
            .anyMatch(purged -> leaf.epoch <= purged.epoch);
  }

  private static boolean isInPurgedSubtree(KnownRevision leaf, EditRequest purge) {
    List<KnownRevision> remaining =
        resolveRevisions(purge, requireNonNull(purge.result).remaining());
    return resolveRevisions(purge, ((Edit.Purge) purge.edit).revisions()).stream()
        .filter(leaf::descendsFrom)
        .anyMatch(
            named ->
                remaining.stream()
                    .noneMatch(
                        other ->
                            named.equals(leaf.parent)
                                ? other.descendsFrom(named)
                                : mayDescendFrom(other, named)));
  }

  /** Stemming may leave a leaf with no known ancestor but its parent. */
  private static boolean mayDescendFrom(KnownRevision leaf, KnownRevision named) {
    return leaf.descendsFrom(named)
        || leaf.revision.generation() > named.revision.generation() + (leaf.parent == null ? 0 : 1);
  }

  private static List<KnownRevision> resolveRevisions(EditRequest purge, List<Revision> revisions) {
    return revisions.stream().map(each -> History.getRevision(purge.document, each)).toList();
  }
}
