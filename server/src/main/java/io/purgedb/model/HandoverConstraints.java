package io.purgedb.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link HandoverMerge} knows about one document, besides its two states. */
public interface HandoverConstraints {
  /**
   * Returns true only if the promoted database has not changed the document since its promotion.
   */
  boolean isUnchanged();

  /** Tests the rules of both databases. */
  List<RuleId> findViolatedRules(byte[] id, Leaf leaf);

  /** Returns the later of the phases in the two databases. */
  @Nullable RulePhase findPhase(RuleId ruleId);

  boolean isSelectorOrder(RuleId ruleId);

  /** Tests the legal holds of the former primary that the promoted database has not released. */
  boolean hasFormerHold(Document state);

  /** Tests the legal holds that only the promoted database has. */
  boolean hasOwnHold(Document state);
}
