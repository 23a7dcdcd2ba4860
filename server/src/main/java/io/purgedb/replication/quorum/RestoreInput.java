package io.purgedb.replication.quorum;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.RestoreMerge;
import io.purgedb.replication.quorum.UnresolvedDocument.Cause;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.MissingTargetRules;
import io.purgedb.rule.RuleSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A state to merge into a copy of a staging database or of a retained registry.
 *
 * @param live the state in the replaced database, if it was read. In a handover, the one from which
 *     {@code state} was computed, if that adds covers
 * @param isKept whether the operator admits the leaves that are unresolved. In a handover, whether
 *     {@code state} was computed for a document under a legal hold
 */
public record RestoreInput(Document state, @Nullable Document live, boolean isKept) {
  /** The state to store. {@code unresolved} is present even if its leaves were kept. */
  public record Result(Document state, @Nullable UnresolvedDocument unresolved) {}

  /**
   * Returns {@code state}, or only covers if one of its leaves violates a rule. An order purges
   * whole documents, and without the covers a device could push them after the release.
   */
  private Document purgeViolations(Predicate<Leaf> isViolation) {
    List<Leaf> violations = state.leaves().stream().filter(isViolation).toList();
    return violations.isEmpty() ? state : RestoreMerge.suppressLeaves(state, violations::contains);
  }

  /** The rules skip a deferred target, which is tested only if its purge leaves it unresolved. */
  private RestoreMerge mergeWithoutViolations(Document stored, RuleSet rules) {
    Predicate<Leaf> isViolation = leaf -> !rules.findViolatedRules(state.id(), leaf).isEmpty();
    RestoreMerge merge = RestoreMerge.mergeStates(stored, purgeViolations(isViolation), live);
    return merge.outcome() == RestoreMerge.Outcome.CLEAN
        ? merge
        : RestoreMerge.mergeStates(
            stored,
            purgeViolations(
                isViolation.or(leaf -> rules.violatesAppliedOrder(state, leaf, stored.covers()))),
            live);
  }

  public Result mergeInto(Document stored, RuleSet rules) {
    RestoreMerge merge =
        new RestoreInput(new MissingTargetRules(rules).addExemptions(state, stored), live, isKept)
            .mergeWithoutViolations(stored, rules);
    byte[] id = (stored.leaves().isEmpty() ? state : stored).id();
    if (merge.outcome() == RestoreMerge.Outcome.CLEAN || HiddenIds.isHidden(id)) {
      return new Result(merge.state(), null);
    }
    String idText = new String(id, UTF_8);
    if (isKept && RestoreMerge.hasStandingOrder(merge.state().covers(), rules::findPhase)) {
      return new Result(merge.state(), new UnresolvedDocument(idText, Cause.STANDING_ORDER));
    }
    Cause cause =
        merge.outcome() == RestoreMerge.Outcome.CONFLICT ? Cause.CONFLICT : Cause.AMBIGUOUS;
    return new Result(
        isKept ? merge.keepDroppedLeaves() : merge.state(), new UnresolvedDocument(idText, cause));
  }

  /**
   * Returns whether a handover computed {@code state} before a legal hold or a new tree that its
   * merge into {@code stored} would change.
   */
  boolean isOutdated(Document stored, HoldSet holds) {
    Document merged = stored.merge(state);
    List<Leaf> removed =
        stored.leaves().stream().filter(leaf -> merged.findLeaf(leaf.revision()) == null).toList();
    boolean changesLeaves = !removed.isEmpty() || merged.leaves().size() != stored.leaves().size();
    Document base = live;
    return (!isKept && changesLeaves && holds.coversDocument(stored))
        || (base != null
            && removed.stream()
                .anyMatch(
                    leaf ->
                        leaf.version() > base.version()
                            && base.findBranchPoint(leaf.getPath(Integer.MAX_VALUE)) == null));
  }

  static void writeInput(ByteBuf buffer, RestoreInput input) {
    DocumentCodec.writeKeyedDocument(buffer, input.state);
    Encoding.writeNullable(buffer, input.live, DocumentCodec::writeKeyedDocument);
    buffer.writeBoolean(input.isKept);
  }

  static RestoreInput readInput(ByteBuf buffer) {
    return new RestoreInput(
        DocumentCodec.readKeyedDocument(buffer),
        Encoding.readNullable(buffer, DocumentCodec::readKeyedDocument),
        buffer.readBoolean());
  }
}
