package io.purgedb.model;

import io.purgedb.model.HandoverMerge.Decision;
import io.purgedb.model.HandoverMerge.Entry;
import io.purgedb.model.LeafOutcome.Resolved;
import io.purgedb.model.LeafOutcome.Unresolved;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides the {@link LeafOutcome} of each leaf of one {@link HandoverMerge}. Use it once. */
final class LeafClassifier {
  private final byte[] id;
  private final Document stored;
  private final Document incoming;
  private final DivergedCovers purges;
  private final HandoverConstraints constraints;
  private final boolean hasOwnHold;
  private final boolean isStoredHeld;
  private final boolean isIncomingHeld;
  private final List<Entry> entries = new ArrayList<>();

  LeafClassifier(
      byte[] id,
      Document stored,
      Document incoming,
      DivergedCovers purges,
      HandoverConstraints constraints) {
    this.id = id;
    this.stored = stored;
    this.incoming = incoming;
    this.purges = purges;
    this.constraints = constraints;
    hasOwnHold = constraints.hasOwnHold(stored);
    isStoredHeld = hasOwnHold || constraints.hasFormerHold(stored);
    isIncomingHeld = constraints.hasFormerHold(incoming);
  }

  /**
   * Each step refines the outcomes of the earlier ones. Fails with status 503 while an undecided
   * order matches an incoming leaf.
   */
  List<Entry> classifyLeaves(Decision decision) {
    addEntries();
    updateOutcomes(this::findCorrection);
    updateOutcomes(entry -> entry.isIncoming() ? findSupersession(entry) : entry.outcome());
    updateOutcomes(entry -> entry.isIncoming() ? applyRules(entry) : entry.outcome());
    boolean exceedsLimits = exceedsLimits();
    updateOutcomes(
        entry -> isAdded(entry) && exceedsLimits ? Unresolved.TOO_LARGE : entry.outcome());
    updateOutcomes(entry -> isAdded(entry) && hasOwnHold ? Unresolved.LEGAL_HOLD : entry.outcome());
    updateOutcomes(entry -> isRefusedConflict(entry) ? Resolved.PURGED : entry.outcome());
    if (!constraints.isUnchanged() && !HiddenIds.isHidden(id)) {
      updateOutcomes(Document.isLocalId(id) ? this::selectLastWrite : this::findStemmedAncestor);
    }
    updateOutcomes(entry -> entry.isIncoming() ? entry.outcome() : findSupersession(entry));
    updateOutcomes(
        entry -> matchesUnsentRelease(entry) ? Unresolved.RELEASED_ORDER : entry.outcome());
    updateOutcomes(entry -> losesHeldLeaf(entry) ? Unresolved.LEGAL_HOLD : entry.outcome());
    updateOutcomes(entry -> wasKept(entry) ? Resolved.SUPERSEDED : entry.outcome());
    // No operator can name an unlisted document, and a registration outlasts a removal.
    Decision effective =
        HiddenIds.isUnlisted(id) || HiddenIds.isHidden(id)
            ? new Decision(
                !exceedsLimits && stored.leaves().stream().allMatch(Leaf::isDeleted), true)
            : decision;
    entries.replaceAll(entry -> applyDecision(entry, effective));
    updateOutcomes(entry -> entry.isIncoming() ? entry.outcome() : findSupersession(entry));
    updateOutcomes(entry -> changesOwnHeldLeaf(entry) ? Unresolved.LEGAL_HOLD : entry.outcome());
    return List.copyOf(entries);
  }

  private void addEntries() {
    for (Leaf leaf : stored.leaves()) {
      Leaf twin = incoming.findLeaf(leaf.revision());
      entries.add(
          new Entry(
              twin == null ? leaf : addExemptions(leaf, twin.exemptions()),
              false,
              purges.classifyLeaf(leaf, false)));
    }
    for (Leaf leaf : incoming.leaves()) {
      if (stored.findLeaf(leaf.revision()) == null) {
        entries.add(
            new Entry(
                leaf.withFallbackStemVersion(Leaf.NOT_PENDING),
                true,
                purges.classifyLeaf(leaf, true)));
      }
    }
  }

  /** {@code step} sees the outcomes from before this call. */
  private void updateOutcomes(Function<Entry, LeafOutcome> step) {
    List<Entry> updated =
        entries.stream()
            .map(entry -> new Entry(entry.leaf(), entry.isIncoming(), step.apply(entry)))
            .toList();
    entries.clear();
    entries.addAll(updated);
  }

  private static boolean isAdded(Entry entry) {
    return entry.isIncoming() && entry.outcome() == Resolved.STORED;
  }

  private static boolean isRemoved(Entry entry) {
    return entry.outcome() == Resolved.PURGED || entry.outcome() == Resolved.SUPERSEDED;
  }

  /** Returns whether {@code isMatch} accepts a stored leaf of the other database. */
  private boolean hasCounterpart(Entry entry, Predicate<Leaf> isMatch) {
    return entries.stream()
        .anyMatch(
            other ->
                other.isIncoming() != entry.isIncoming()
                    && other.outcome() == Resolved.STORED
                    && isMatch.test(other.leaf()));
  }

  /** A selector order counted its target by leaves that the other database may have corrected. */
  private LeafOutcome findCorrection(Entry entry) {
    if (entry.outcome() != Resolved.PURGED
        || entry.leaf().isDeleted()
        || constraints.isUnchanged()) {
      return entry.outcome();
    }
    Document holder = entry.isIncoming() ? incoming : stored;
    List<RuleId> orderIds = new ArrayList<>(purges.getCovers().orderIds());
    orderIds.removeAll(holder.covers().orderIds());
    return !orderIds.isEmpty()
            && orderIds.stream().allMatch(constraints::isSelectorOrder)
            && holder.leaves().stream()
                .flatMap(leaf -> constraints.findViolatedRules(id, leaf).stream())
                .noneMatch(orderIds::contains)
        ? Unresolved.CORRECTED
        : entry.outcome();
  }

  private LeafOutcome findSupersession(Entry entry) {
    Revision revision = entry.leaf().revision();
    if (isRemoved(entry)
        || entry.outcome() == Resolved.RECREATED
        || entry.outcome() == Unresolved.LEGAL_HOLD) {
      return entry.outcome();
    }
    boolean hasRefusedDescendant =
        !entry.isIncoming()
            && entries.stream().anyMatch(other -> mayBeOnlyDescendant(other, entry));
    return hasCounterpart(entry, leaf -> leaf.contains(revision))
            || (purges.isOutdated(entry.leaf()) && !hasRefusedDescendant)
            || isOverwrittenLocally(entry)
        ? Resolved.SUPERSEDED
        : entry.outcome();
  }

  /** Returns whether {@code refused} is not added, and no added leaf shares its descent. */
  private boolean mayBeOnlyDescendant(Entry refused, Entry ancestor) {
    Revision revision = ancestor.leaf().revision();
    Revision oldest = refused.leaf().getOldestRevision();
    return refused.isIncoming()
        && !isAdded(refused)
        && refused.leaf().mayDescendFrom(revision)
        && (oldest.generation() <= revision.generation()
            || !hasCounterpart(ancestor, leaf -> leaf.contains(oldest)));
  }

  /** A local document has one value, so an added leaf replaces those that only this side has. */
  private boolean isOverwrittenLocally(Entry entry) {
    return Document.isLocalId(id)
        && !HiddenIds.isHidden(id)
        && !entry.isIncoming()
        && incoming.findLeaf(entry.leaf().revision()) == null
        && hasCounterpart(entry, _ -> true);
  }

  /** An incoming leaf gains no exemption, because it may precede the release of a rule. */
  private LeafOutcome applyRules(Entry entry) {
    List<RulePhase> phases = isRemoved(entry) ? List.of() : listViolatedPhases(entry.leaf());
    if (phases.contains(RulePhase.BLOCKED)) {
      throw DatabaseException.createUnavailable("An undecided erasure order matches a document.");
    }
    if (phases.contains(RulePhase.ENFORCED)) {
      return constraints.hasOwnHold(incoming) ? Unresolved.LEGAL_HOLD : Resolved.PURGED;
    }
    return phases.isEmpty() || !isAdded(entry) ? entry.outcome() : Unresolved.RELEASED_ORDER;
  }

  private List<RulePhase> listViolatedPhases(Leaf leaf) {
    return constraints.findViolatedRules(id, leaf).stream()
        .flatMap(ruleId -> Stream.ofNullable(constraints.findPhase(ruleId)))
        .toList();
  }

  /**
   * A standing order of the former primary would have refused this leaf. If it stayed, the
   * repetition of that order would purge the whole document, with the leaves that do not match.
   */
  private boolean isRefusedConflict(Entry entry) {
    return !entry.isIncoming()
        && entry.outcome() == Resolved.STORED
        && !isStoredHeld
        && !isIncomingHeld
        && incoming.findDescendant(entry.leaf().revision()) == null
        && listViolatedPhases(entry.leaf()).contains(RulePhase.ENFORCED)
        && entries.stream()
            .anyMatch(
                other ->
                    other.outcome() == Resolved.STORED
                        && !other.leaf().content().isEmptyTombstone()
                        && !listViolatedPhases(other.leaf()).contains(RulePhase.ENFORCED));
  }

  /** No stored leaf violates a rule of its own database. */
  private boolean matchesUnsentRelease(Entry entry) {
    return !entry.isIncoming()
        && entry.outcome() == Resolved.STORED
        && Set.copyOf(listViolatedPhases(entry.leaf())).equals(Set.of(RulePhase.RELEASED));
  }

  private boolean exceedsLimits() {
    List<Leaf> leaves =
        entries.stream()
            .filter(entry -> findSupersession(entry) == Resolved.STORED)
            .map(Entry::leaf)
            .toList();
    long sizeBytes =
        id.length + leaves.stream().mapToLong(leaf -> leaf.content().getSizeBytes()).sum();
    return leaves.size() > Math.max(EditRules.MAX_LEAF_COUNT, incoming.leaves().size())
        || sizeBytes > Math.max(EditRules.MAX_TOTAL_CONTENT_BYTES, incoming.getContentSizeBytes());
  }

  private LeafOutcome findStemmedAncestor(Entry entry) {
    Document other = entry.isIncoming() ? stored : incoming;
    return entry.outcome() == Resolved.STORED
            && hasCounterpart(entry, leaf -> mayHaveStemmed(other, leaf, entry.leaf()))
        ? Unresolved.STEMMED
        : entry.outcome();
  }

  /** Returns whether {@code leaf} of {@code holder} may descend from {@code ancestor}. */
  private static boolean mayHaveStemmed(Document holder, Leaf leaf, Leaf ancestor) {
    return ancestor.version() <= holder.stemVersion()
        && ancestor.epoch() == leaf.epoch()
        && mayShareRoot(ancestor.lineage(), leaf.lineage())
        && ancestor.revision().generation() < leaf.getOldestGeneration()
        && holder.findDescendant(ancestor.revision()) == null;
  }

  /** Only replication gives two timelines the same tree. */
  private static boolean mayShareRoot(Lineage first, Lineage second) {
    return first.timeline() == second.timeline()
        || first.getImportedRootHash() != 0
        || second.getImportedRootHash() != 0;
  }

  /** Every write of the promoted database follows those of the former primary. */
  private LeafOutcome selectLastWrite(Entry entry) {
    Leaf winner = stored.getWinner();
    if (!isAdded(entry)
        || winner == null
        || entries.getFirst().outcome() != Resolved.STORED
        || incoming.findDescendant(winner.revision()) != null) {
      return entry.outcome();
    }
    return incoming.leaves().stream().anyMatch(leaf -> mayHaveStemmed(incoming, leaf, winner))
        ? Unresolved.STEMMED
        : Resolved.SUPERSEDED;
  }

  /**
   * The former primary enforced its holds on the leaves that it knew. The promoted database may
   * have lacked those holds.
   */
  private boolean losesHeldLeaf(Entry entry) {
    return entry.isIncoming()
        ? isIncomingHeld && isRemoved(entry) && !purges.isOutdated(entry.leaf())
        : isStoredHeld && entry.outcome() == Resolved.PURGED && !constraints.isUnchanged();
  }

  /**
   * A handover that failed after a merge finds the content of a kept leaf under its new revision.
   */
  private boolean wasKept(Entry entry) {
    Content content = entry.leaf().content();
    return entry.isIncoming()
        && entry.outcome() instanceof Unresolved
        && hasCounterpart(
            entry,
            leaf ->
                leaf.getAncestorCount() == 0
                    && leaf.isDeleted() == content.isDeleted()
                    && Arrays.equals(leaf.content().body(), content.body())
                    && Arrays.equals(leaf.content().attachments(), content.attachments()));
  }

  private Entry applyDecision(Entry entry, Decision decision) {
    if (!(entry.outcome() instanceof Unresolved cause)) {
      return entry;
    }
    LeafOutcome kept = computeKeptOutcome(entry, cause);
    if (decision.isKept() && kept instanceof Resolved) {
      List<Exemption> exemptions =
          constraints.findViolatedRules(id, entry.leaf()).stream()
              .map(ruleId -> new Exemption(ruleId, entry.leaf().revision().generation()))
              .toList();
      return new Entry(addExemptions(entry.leaf(), exemptions), entry.isIncoming(), kept);
    }
    boolean isHeld = entry.isIncoming() ? isIncomingHeld : isStoredHeld;
    LeafOutcome outcome = kept instanceof Unresolved ? kept : cause;
    // The operator can make such a leaf keepable, and has asked for it.
    boolean isAwaited = decision.isKept() && kept != Unresolved.STANDING_ORDER;
    if (decision.isDropped() && !isAwaited) {
      outcome = isHeld ? Unresolved.LEGAL_HOLD : Resolved.PURGED;
    }
    return new Entry(entry.leaf(), entry.isIncoming(), outcome);
  }

  /** Returns an {@link Unresolved} value if the leaf cannot be kept. */
  private LeafOutcome computeKeptOutcome(Entry entry, Unresolved cause) {
    if (hasOwnHold && (entry.isIncoming() || cause != Unresolved.RELEASED_ORDER)) {
      return Unresolved.LEGAL_HOLD;
    }
    if (listViolatedPhases(entry.leaf()).stream().anyMatch(phase -> phase != RulePhase.RELEASED)) {
      return Unresolved.STANDING_ORDER;
    }
    return switch (cause) {
      case STEMMED, RELEASED_ORDER -> Resolved.STORED;
      case TOO_LARGE, STANDING_ORDER -> cause;
      case CONFLICT, AMBIGUOUS, CORRECTED, LEGAL_HOLD ->
          RestoreMerge.hasStandingOrder(purges.getCovers(), constraints::findPhase)
              ? Unresolved.STANDING_ORDER
              : Resolved.RECREATED;
    };
  }

  private boolean changesOwnHeldLeaf(Entry entry) {
    return hasOwnHold
        && !entry.isIncoming()
        && entry.outcome() != Resolved.STORED
        && entry.outcome() != Unresolved.RELEASED_ORDER;
  }

  private static Leaf addExemptions(Leaf leaf, List<Exemption> exemptions) {
    return leaf.withExemptions(Covers.mergeSorted(leaf.exemptions(), exemptions));
  }
}
