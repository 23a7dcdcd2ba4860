package io.purgedb.rule;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.Exemption;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which edits the {@code rules} of a copy permit, and the exemptions of new leaves. */
public record RuleAdmission(RuleSet rules) {
  private static final String RETENTION_PREFIX =
      "The document is a retained target of the erasure order ";

  /** The reason why a copy does not accept an edit. */
  public sealed interface Refusal {}

  /** The edit must wait until an order has finished a step. */
  public record Blocked() implements Refusal {}

  /** The rule {@code ruleId} forbids the write, unless other copies know a later state of it. */
  public record Forbidden(RuleId ruleId, String reason) implements Refusal {
    public DatabaseException createError() {
      return DatabaseException.createForbidden(reason);
    }
  }

  /** Returns why {@code mutation} of {@code document} may not be stored now, or null. */
  public @Nullable Refusal findRefusal(Document document, Mutation mutation) {
    if (isBlocked(document)) {
      return new Blocked();
    }
    if (!(mutation instanceof Mutation.AddLeaf write)) {
      return mutation instanceof Mutation.AddCovers purge
          ? new MissingTargetRules(rules).findRefusal(document, purge.covers())
          : null;
    }
    Forbidden byTarget = findStandingOrder(document);
    if (byTarget != null) {
      return byTarget;
    }
    if (rules.awaitsPurge(document)) {
      // After a restore, the order retains such a target for as long as a legal hold lasts.
      RuleId retainingId = new MissingTargetRules(rules).findRetainingOrder(document);
      return retainingId != null ? createRetentionRefusal(retainingId) : new Blocked();
    }
    return rules.hasSelector() ? findViolation(write) : null;
  }

  static Forbidden createRetentionRefusal(RuleId orderId) {
    return new Forbidden(orderId, RETENTION_PREFIX + orderId + ".");
  }

  /** Returns the id of the retaining order that the {@code reason} of a refusal names, or null. */
  public static @Nullable RuleId parseRetentionRefusal(String reason) {
    return reason.startsWith(RETENTION_PREFIX)
        ? RuleId.parseId(reason.substring(RETENTION_PREFIX.length()))
        : null;
  }

  /** Returns whether a leaf of {@code document} is pending, or violates a BLOCKED rule. */
  public boolean isBlocked(Document document) {
    return document.hasPendingLeaf()
        || (rules.hasBlockedRule()
            && document.leaves().stream()
                .flatMap(leaf -> rules.findViolatedRules(document, leaf, (_, _) -> {}).stream())
                .anyMatch(ruleId -> rules.findPhase(ruleId) == RulePhase.BLOCKED));
  }

  /** Returns the refusal of every write if an unreleased order names {@code document}, or null. */
  public @Nullable Forbidden findStandingOrder(Document document) {
    for (RuleId orderId : document.covers().orderIds()) {
      RulePhase phase = rules.findPhase(orderId);
      // An order by ids has no rule before its release.
      if (phase != RulePhase.RELEASED && phase != RulePhase.CANCELLED) {
        return createTargetRefusal(orderId);
      }
    }
    RuleId deferringId = rules.findDeferringRule(document.key());
    return deferringId == null ? null : createTargetRefusal(deferringId);
  }

  private static Forbidden createTargetRefusal(RuleId orderId) {
    return new Forbidden(
        orderId, "The document is a target of the standing erasure order " + orderId + ".");
  }

  private @Nullable Refusal findViolation(Mutation.AddLeaf write) {
    List<RuleId> failedIds = new ArrayList<>(0);
    List<RuleId> violatedIds =
        rules.findViolatedRules(
            toRevision(write), write.exemptions(), (ruleId, _) -> failedIds.add(ruleId));
    for (RuleId ruleId : violatedIds) {
      if (rules.findPhase(ruleId) == RulePhase.ENFORCED) {
        return new Forbidden(
            ruleId, "The revision matches the standing erasure order " + ruleId + ".");
      }
      if (rules.findPhase(ruleId) == RulePhase.RELEASED) {
        RuleId repetitionId = findStandingRepetition(ruleId, write);
        if (repetitionId != null) {
          return new Forbidden(
              repetitionId,
              "The replicated revision matches the erasure order "
                  + ruleId
                  + ", which a restore has repeated as the standing order "
                  + repetitionId
                  + ".");
        }
        return new Forbidden(
            ruleId,
            "The revision matches the released erasure order "
                + ruleId
                + ", and extends no current revision.");
      }
    }
    // A plain selector that cannot be evaluated blocks the write until it is erased.
    return violatedIds.isEmpty() && failedIds.isEmpty() ? null : new Blocked();
  }

  /** Returns the order that denies {@code write} an exemption from {@code releasedId}, or null. */
  private @Nullable RuleId findStandingRepetition(RuleId releasedId, Mutation.AddLeaf write) {
    RuleId id =
        RestoreRepetitions.findUnreleasedId(
            releasedId, each -> rules.findPhase(each) == RulePhase.RELEASED);
    return write.isReplicated() && rules.findPhase(id) == RulePhase.ENFORCED ? id : null;
  }

  /**
   * Returns {@code write} with the exemptions that it inherits from its newest stored ancestor, or
   * from a discarded leaf. The first leaf of a document, and a descendant of a leaf, also get one
   * for each RELEASED rule that they match, unless they are replicated and may branch from a {@link
   * DiscardedHistory}, or one of the rule's {@link RestoreRepetitions} stands. Needs full history
   * if {@link Mutation#needsFullHistory} says so.
   */
  public Mutation.AddLeaf addExemptions(Document document, Mutation.AddLeaf write) {
    if (!rules.hasSelector() && !hasExemption(document)) {
      return write;
    }
    Revision junction = findJunction(document, write);
    Leaf parent = junction == null ? null : document.findLeaf(junction);
    int junctionGeneration = junction == null ? 0 : junction.generation();
    NavigableSet<Exemption> exemptions = new TreeSet<>();
    if (parent != null) {
      exemptions.addAll(parent.exemptions());
    } else {
      document.leaves().stream()
          .filter(leaf -> junction == null || leaf.contains(junction))
          .flatMap(leaf -> leaf.exemptions().stream())
          .filter(exemption -> isInherited(exemption, junctionGeneration, write))
          .forEach(exemptions::add);
    }
    boolean isNewRevision = !write.path().getFirst().equals(junction);
    if (rules.hasReleasedSelector() && isNewRevision) {
      int discardedGeneration = DiscardedHistory.findGeneration(document.covers());
      int generation = Math.max(junctionGeneration, discardedGeneration);
      boolean extendsLeaf =
          (parent != null || document.leaves().isEmpty())
              && (generation == junctionGeneration
                  || !write.isReplicated()
                  || DiscardedHistory.continuesHistory(document.covers(), write));
      if (extendsLeaf || discardedGeneration > 0) {
        rules.findMissingExemptions(toRevision(write), List.copyOf(exemptions)).stream()
            .filter(ruleId -> rules.findPhase(ruleId) == RulePhase.RELEASED)
            .filter(ruleId -> findStandingRepetition(ruleId, write) == null)
            .flatMap(
                ruleId ->
                    extendsLeaf
                        ? Stream.of(new Exemption(ruleId, generation))
                        : DiscardedHistory.findExemption(document.covers(), write, ruleId).stream())
            .forEach(exemptions::add);
      }
    }
    return exemptions.isEmpty() ? write : write.withExemptions(List.copyOf(exemptions));
  }

  /**
   * A restore may have discarded superseded children of the revision that {@code exemption} names.
   */
  private boolean isInherited(Exemption exemption, int junctionGeneration, Mutation.AddLeaf write) {
    return exemption.generation() < junctionGeneration
        || (exemption.generation() == junctionGeneration
            && findStandingRepetition(exemption.ruleId(), write) == null);
  }

  private static boolean hasExemption(Document document) {
    for (Leaf leaf : document.leaves()) {
      if (!leaf.exemptions().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the newest revision of the path of {@code write} that {@code document} holds. */
  private static @Nullable Revision findJunction(Document document, Mutation.AddLeaf write) {
    if (document.hasFullHistory()) {
      return document.findBranchPoint(write.path());
    }
    return write.path().stream()
        .filter(revision -> document.findLeaf(revision) != null)
        .findFirst()
        .orElse(null);
  }

  private static IncomingRevision toRevision(Mutation.AddLeaf write) {
    return new IncomingRevision(write.id(), write.path().getFirst(), write.content());
  }
}
