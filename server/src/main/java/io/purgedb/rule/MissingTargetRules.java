package io.purgedb.rule;

import io.purgedb.model.Covers;
import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.Exemption;
import io.purgedb.model.HeldLeaf;
import io.purgedb.model.Leaf;
import io.purgedb.model.RuleId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps purges from destroying the held revision of a retained target that a restored database
 * lacks, and that no legal hold therefore covers. The retaining order purges that target once its
 * holds end. Of several such orders the first one does, so that no two wait for each other.
 */
public record MissingTargetRules(RuleSet rules) {
  /** Returns the refusal of a purge with {@code covers}, or null. */
  RuleAdmission.@Nullable Forbidden findRefusal(Document document, Covers covers) {
    boolean hasOnlyMarkers = covers.getRootEpoch() == 0 && covers.exactCovers().isEmpty();
    if (hasOnlyMarkers) {
      return null;
    }
    RuleId orderId = findFirstOrder(document, id -> isMissing(document, id));
    return orderId == null || covers.orderIds().contains(orderId)
        ? null
        : RuleAdmission.createRetentionRefusal(orderId);
  }

  /** Returns an order for which {@code document} may lack a held leaf, or null. */
  @Nullable RuleId findRetainingOrder(Document document) {
    return findFirstOrder(document, id -> document.leaves().isEmpty() || isMissing(document, id));
  }

  private @Nullable RuleId findFirstOrder(Document document, Predicate<RuleId> condition) {
    return rules.listAwaitedPurges(document).stream()
        .filter(condition)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  private boolean isMissing(Document document, RuleId orderId) {
    List<HeldLeaf> leaves = getDeferredTargets(orderId).findHeldLeaves(document.key().low());
    return leaves.isEmpty()
        ? DiscardedHistory.lacksUnpurgedLeaf(document) || wasMissing(document, orderId)
        : HeldLeaf.lacksAnyLeaf(document, leaves);
  }

  /**
   * Returns the {@code state} of a backup with an exemption from each rule that followed its
   * retaining order. The scan of such a rule may have missed it, and then did not defer it.
   *
   * @param entry has the current covers of the document
   */
  public Document addExemptions(Document state, Document entry) {
    RuleId awaitedId =
        state.leaves().isEmpty() ? null : findFirstOrder(entry, id -> wasMissing(entry, id));
    if (awaitedId == null) {
      return state;
    }
    List<Leaf> leaves = new ArrayList<>();
    for (Leaf leaf : state.leaves()) {
      TreeSet<Exemption> exemptions = new TreeSet<>(leaf.exemptions());
      rules.findViolatedRules(state.id(), leaf).stream()
          .filter(id -> id.compareTo(awaitedId) > 0)
          .forEach(id -> exemptions.add(new Exemption(id, leaf.revision().generation())));
      leaves.add(leaf.withExemptions(List.copyOf(exemptions)));
    }
    return state.withLeaves(leaves);
  }

  private boolean wasMissing(Document document, RuleId orderId) {
    return getDeferredTargets(orderId).missingIdHashes().contains(document.key().low());
  }

  private DeferredTargets getDeferredTargets(RuleId id) {
    Rule rule = rules.findRule(id);
    return rule == null ? DeferredTargets.NONE : rule.deferredTargets();
  }
}
