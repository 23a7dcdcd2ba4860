package io.purgedb.standby;

import io.purgedb.model.HandoverMerge;
import java.util.Set;

/**
 * The operator's decision about what a handover has left unresolved.
 *
 * @param dropsOthers also drops those of {@code keepIds} whose order stands
 */
public record Resolution(Set<String> keepIds, boolean dropsOthers) {
  public static final Resolution NONE = new Resolution(Set.of(), false);

  HandoverMerge.Decision getDecision(String id) {
    return new HandoverMerge.Decision(keepIds.contains(id), dropsOthers);
  }
}
