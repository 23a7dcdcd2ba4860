package io.purgedb.rule;

import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Exemption;
import io.purgedb.model.FilteredMerge;
import io.purgedb.model.Leaf;
import io.purgedb.model.Routing;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.RuleSelector.Kind;
import io.purgedb.selector.RevisionTrees;
import io.purgedb.selector.Selector;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The erasure rules of one shard copy. A leaf <em>violates</em> a rule whose selector it matches
 * without an {@link Exemption}. Any threads may test leaves while none changes the set or its
 * index.
 */
public final class RuleSet {
  /** Receives a selector and the tree of a leaf. Both are hashed, or neither. */
  @FunctionalInterface
  public interface EvaluationListener {
    EvaluationListener NONE = (_, _, _) -> {};

    void onEvaluation(RuleId ruleId, Selector selector, JsonNode tree);
  }

  private static final RulePhase[] PHASES = RulePhase.values();
  private static final Kind[] KINDS = Kind.values();
  private static final byte ABSENT = 0;

  /** About 2,500 values, whose terms take a millisecond to list. */
  public static final int MAX_LOOKUP_SELECTOR_BYTES = 64 << 10;

  private static final String CONFLICTS_MEMBER = "_conflicts";

  /** An empty tombstone violates a decided rule only if its selector reads one of these. */
  private static final List<String> TOMBSTONE_MEMBERS = List.of("_id", "_rev", "_deleted");

  private final RuleIndex index;
  private final Map<RuleId, RuleIndex.PlainEntry> plainEntries = new LinkedHashMap<>(0);
  private final Map<RuleId, DeferredTargets> deferredTargetsById = new HashMap<>(0);

  /** The result of {@link #encodeState} for each ordinal of {@link #index}, or {@link #ABSENT}. */
  private byte[] states = ByteArrays.EMPTY_ARRAY;

  private int hashedCount;
  private int blockedCount;
  private int releasedCount;
  private int erasedCount;
  private long ruleDigest;
  private long idDigest;
  private long stateDigest;

  public RuleSet(RuleIndex index) {
    this.index = index;
  }

  /** Creates a set of {@code rules} with an index of its own. */
  public RuleSet(byte[] hashKey, List<Rule> rules) {
    this(new RuleIndex(hashKey));
    Map<RuleId, Rule> rulesById = new LinkedHashMap<>();
    rules.forEach(rule -> rulesById.merge(rule.id(), rule, Rule::mergeRule));
    rulesById.values().forEach(this::mergeRule);
  }

  /** Merges {@code rule} into the set, and returns whether that changed the set. */
  public boolean mergeRule(Rule rule) {
    Rule previous = findRule(rule.id());
    Rule merged = previous == null ? rule : previous.mergeRule(rule);
    if (merged.equals(previous)) {
      return false;
    }
    int ordinal = index.addRule(merged);
    if (merged.selector() instanceof RuleSelector.Plain plain) {
      plainEntries.put(rule.id(), index.internSelector(ordinal, plain));
    } else {
      plainEntries.remove(rule.id());
    }
    if (!merged.deferredTargets().isEmpty()) {
      deferredTargetsById.put(rule.id(), index.internTargets(ordinal, merged.deferredTargets()));
    }
    states = ByteArrays.grow(states, ordinal + 1);
    states[ordinal] = encodeState(merged);
    if (previous != null) {
      updateTotals(previous, -1);
    }
    updateTotals(merged, 1);
    return true;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinals index PHASES and KINDS.
  private static byte encodeState(Rule rule) {
    return (byte)
        (1 + rule.selector().getKind().ordinal() * PHASES.length + rule.phase().ordinal());
  }

  private void updateTotals(Rule rule, int sign) {
    Kind kind = rule.selector().getKind();
    long deferredCount = rule.deferredTargets().countEntries();
    stateDigest += sign * rule.id().mixInto(deferredCount << Byte.SIZE | encodeState(rule));
    hashedCount += kind == Kind.HASHED ? sign : 0;
    erasedCount += kind == Kind.ERASED ? sign : 0;
    if (kind != Kind.NONE) {
      long idHash = sign * rule.id().mixInto(-1);
      idDigest += idHash;
      releasedCount += rule.phase() == RulePhase.RELEASED && kind != Kind.ERASED ? sign : 0;
      if (rule.phase() == RulePhase.BLOCKED) {
        blockedCount += sign;
      } else {
        ruleDigest += idHash;
      }
    }
  }

  public @Nullable RulePhase findPhase(RuleId id) {
    int state = getState(index.findOrdinal(id));
    return state == ABSENT ? null : PHASES[(state - 1) % PHASES.length];
  }

  /** Returns whether the rule {@code id} is in a phase after BLOCKED. */
  public boolean isDecided(RuleId id) {
    RulePhase phase = findPhase(id);
    return phase != null && phase != RulePhase.BLOCKED;
  }

  public @Nullable Rule findRule(RuleId id) {
    int ordinal = index.findOrdinal(id);
    return getState(ordinal) == ABSENT ? null : getRule(ordinal);
  }

  /** Returns all rules, ordered by id. */
  public List<Rule> listRules() {
    return IntStream.range(0, states.length)
        .filter(ordinal -> states[ordinal] != ABSENT)
        .mapToObj(this::getRule)
        .sorted(Comparator.comparing(Rule::id))
        .toList();
  }

  private int getState(int ordinal) {
    return ordinal >= 0 && ordinal < states.length ? states[ordinal] : ABSENT;
  }

  private Rule getRule(int ordinal) {
    RuleId id = index.getId(ordinal);
    RuleSelector selector =
        switch (KINDS[(states[ordinal] - 1) / PHASES.length]) {
          case NONE -> new RuleSelector.None();
          case PLAIN -> Objects.requireNonNull(plainEntries.get(id)).source();
          case ERASED -> new RuleSelector.Erased();
          case HASHED -> index.getHashedSelector(ordinal);
        };
    return new Rule(
        id,
        Objects.requireNonNull(findPhase(id)),
        selector,
        index.getPartitionHash(ordinal),
        getDeferredTargets(id));
  }

  private DeferredTargets getDeferredTargets(RuleId id) {
    return deferredTargetsById.getOrDefault(id, DeferredTargets.NONE);
  }

  /** Returns an ENFORCED rule that has {@code key} among its {@link DeferredTargets}, or null. */
  @Nullable RuleId findDeferringRule(DocumentKey key) {
    if (deferredTargetsById.isEmpty()) {
      return null;
    }
    return index.findDeferringIds(key.low()).stream()
        .filter(
            id ->
                findPhase(id) == RulePhase.ENFORCED
                    && getDeferredTargets(id).containsIdHash(key.low()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether an order has yet to purge {@code document}, even if it is released. */
  public boolean awaitsPurge(Document document) {
    return !listAwaitedPurges(document).isEmpty();
  }

  List<RuleId> listAwaitedPurges(Document document) {
    if (deferredTargetsById.isEmpty()) {
      return List.of();
    }
    return index.findDeferringIds(document.key().low()).stream()
        .filter(
            id ->
                getDeferredTargets(id).outlastsRelease()
                    && getDeferredTargets(id).containsIdHash(document.key().low())
                    && !document.covers().orderIds().contains(id))
        .toList();
  }

  /** Returns a hash of the ids of the ENFORCED and RELEASED selector rules, or 0 for none. */
  public long getRuleDigest() {
    return ruleDigest;
  }

  /** As {@link #getRuleDigest}, including the BLOCKED rules. */
  public long getIdDigest() {
    return idDigest;
  }

  /** Returns a hash of the id, phase and selector kind of every rule, or 0 for none. */
  public long getStateDigest() {
    return stateDigest;
  }

  public boolean hasBlockedRule() {
    return blockedCount > 0;
  }

  boolean hasReleasedSelector() {
    return releasedCount > 0;
  }

  public int getErasedSelectorCount() {
    return erasedCount;
  }

  public boolean hasErasedSelector() {
    return erasedCount > 0;
  }

  /** Returns whether any leaf can violate a rule. */
  public boolean hasSelector() {
    return hashedCount > 0 || !plainEntries.isEmpty();
  }

  /** Returns a test of whether a current selector applies to the partition of a document id. */
  public Predicate<byte[]> computeSelectorScope() {
    LongSet partitionHashes = new LongOpenHashSet();
    for (int ordinal = 0; hasSelector() && ordinal < states.length; ordinal++) {
      Kind kind =
          states[ordinal] == ABSENT ? Kind.NONE : KINDS[(states[ordinal] - 1) / PHASES.length];
      if (kind == Kind.PLAIN || kind == Kind.HASHED) {
        if (index.getPartitionHash(ordinal) == Rule.ALL_PARTITIONS) {
          return _ -> true;
        }
        partitionHashes.add(index.getPartitionHash(ordinal));
      }
    }
    return id -> !partitionHashes.isEmpty() && partitionHashes.contains(index.hashPartition(id));
  }

  /** Throws status 400 if adding {@code rule} would make the test of some leaves too slow. */
  public void checkCapacity(Rule rule) {
    if (rule.selector() instanceof RuleSelector.Hashed hashed
        && index.countSharingSelectors(hashed, rule.partitionHash(), this::hasHashedSelector)
            >= RuleIndex.MAX_SELECTOR_COUNT_PER_TERM) {
      throw JsonHasher.createInexpressibleError(
          "only values that " + RuleIndex.MAX_SELECTOR_COUNT_PER_TERM + " earlier selectors share");
    }
  }

  /** Returns the terms of the matches of the rule {@code id}, as far as its selector is known. */
  public TermCondition getTermCondition(RuleId id) {
    Rule rule = findRule(id);
    if (rule == null || rule.selector().json().length > MAX_LOOKUP_SELECTOR_BYTES) {
      return new TermCondition.Has(Term.UNIVERSAL);
    }
    TermCondition condition =
        switch (rule.selector().getKind()) {
          case NONE, ERASED -> new TermCondition.Has(Term.UNIVERSAL);
          case PLAIN ->
              TermCondition.fromCondition(
                  0,
                  Objects.requireNonNull(plainEntries.get(id)).selector().getCondition(),
                  index.getHasher());
          case HASHED ->
              TermCondition.fromCondition(
                  0, index.getParsedSelector(index.findOrdinal(id)).getCondition(), null);
        };
    return rule.hasPartition()
        ? new TermCondition.AllOf(
            List.of(
                condition, new TermCondition.Has(Term.createForPartition(rule.partitionHash()))))
        : condition;
  }

  private boolean hasHashedSelector(RuleId id) {
    int state = getState(index.findOrdinal(id));
    return state != ABSENT && KINDS[(state - 1) / PHASES.length] == Kind.HASHED;
  }

  /**
   * Returns the sorted ids of the rules that {@code leaf} of the document {@code id} violates. The
   * result depends on no other leaf, so a plain selector that reads {@code _conflicts} matches
   * nothing. Neither does one whose evaluation fails.
   */
  public List<RuleId> findViolatedRules(byte[] id, Leaf leaf) {
    List<RuleId> ruleIds =
        findMatches(
            new IncomingRevision(id, leaf.revision(), leaf.content()),
            ruleId -> isExempt(leaf, ruleId),
            (_, _) -> {},
            EvaluationListener.NONE);
    return excludeDeferringRules(ruleIds, id);
  }

  /**
   * As the other overload, including the selectors that read {@code _conflicts}. An order takes its
   * targets from this result.
   *
   * @param failureHandler receives each plain selector whose evaluation exceeds a cost limit
   */
  public List<RuleId> findViolatedRules(
      Document document, Leaf leaf, BiConsumer<RuleId, DatabaseException> failureHandler) {
    return findViolatedRules(document, leaf, failureHandler, EvaluationListener.NONE);
  }

  /** Also calls {@code listener} for each selector whose {@link Term terms} the leaf has. */
  public List<RuleId> findViolatedRules(
      Document document,
      Leaf leaf,
      BiConsumer<RuleId, DatabaseException> failureHandler,
      EvaluationListener listener) {
    Predicate<RuleId> isExempt = id -> isExempt(leaf, id);
    List<RuleId> ruleIds =
        new ArrayList<>(
            findMatches(new IncomingRevision(document, leaf), isExempt, failureHandler, listener));
    if (!plainEntries.isEmpty() && IncomingRevision.isSelectable(document.id())) {
      ruleIds.addAll(
          findPlainMatches(
              selectPlainEntries(index.hashPartition(document.id())),
              selector ->
                  readsConflicts(selector)
                      && selector.matches(
                          addHashedRevision(
                              Selector.createTree(document, leaf, selector.getMemberNames()),
                              new IncomingRevision(document, leaf))),
              isExempt,
              failureHandler));
    }
    Collections.sort(ruleIds);
    return excludeDeferringRules(ruleIds, document.id());
  }

  /**
   * Returns whether {@code leaf} of {@code state} matches an order whose purge of that id is in
   * {@code covers} and not in {@code state}. A deferral no longer spares such a leaf.
   */
  public boolean violatesAppliedOrder(Document state, Leaf leaf, Covers covers) {
    return findMatches(
            new IncomingRevision(state, leaf),
            ruleId -> isExempt(leaf, ruleId),
            (_, _) -> {},
            EvaluationListener.NONE)
        .stream()
        .anyMatch(id -> covers.orderIds().contains(id) && !state.covers().orderIds().contains(id));
  }

  /**
   * A write needs an exemption from each rule itself, whose phase may differ from a related one's.
   */
  List<RuleId> findViolatedRules(
      IncomingRevision revision,
      List<Exemption> exemptions,
      BiConsumer<RuleId, DatabaseException> failureHandler) {
    return excludeDeferringRules(
        findMatches(
            revision, id -> hasExemption(exemptions, id), failureHandler, EvaluationListener.NONE),
        revision.id());
  }

  /**
   * Returns the rules that match {@code revision} and are not in {@code exemptions}. That includes
   * those that defer it, because another instance of the order may lack that target.
   */
  List<RuleId> findMissingExemptions(IncomingRevision revision, List<Exemption> exemptions) {
    return findMatches(
        revision, id -> hasExemption(exemptions, id), (_, _) -> {}, EvaluationListener.NONE);
  }

  private List<RuleId> findMatches(
      IncomingRevision revision,
      Predicate<RuleId> isExempt,
      BiConsumer<RuleId, DatabaseException> failureHandler,
      EvaluationListener listener) {
    if (!hasSelector() || !IncomingRevision.isSelectable(revision.id())) {
      return List.of();
    }
    List<RuleId> ruleIds = new ArrayList<>(0);
    long partitionHash = index.hashPartition(revision.id());
    if (hashedCount > 0) {
      ruleIds.addAll(
          index.findMatches(
              revision,
              partitionHash,
              id -> hasHashedSelector(id) && !isExempt.test(id),
              listener));
    }
    Map<RuleId, RuleIndex.PlainEntry> entries = selectPlainEntries(partitionHash);
    if (!entries.isEmpty()) {
      JsonNode tree =
          addHashedRevision(
              RevisionTrees.createTree(
                  revision.id(),
                  revision.revision(),
                  revision.content(),
                  this::isReadByPlainSelector),
              revision);
      entries.forEach((id, entry) -> listener.onEvaluation(id, entry.selector(), tree));
      ruleIds.addAll(
          findPlainMatches(
              entries,
              selector -> !readsConflicts(selector) && selector.matches(tree),
              isExempt,
              failureHandler));
    }
    if (isEmptyTombstone(revision.content())) {
      // An undecided order must still find, and purge, the tombstones that exist.
      ruleIds.removeIf(id -> isDecided(id) && !readsTombstoneMember(id));
    }
    Collections.sort(ruleIds);
    return ruleIds;
  }

  private List<RuleId> excludeDeferringRules(List<RuleId> ruleIds, byte[] documentId) {
    if (ruleIds.isEmpty() || deferredTargetsById.isEmpty()) {
      return ruleIds;
    }
    long idHash = Routing.hashId(index.getHasher().hashKey(), documentId);
    return ruleIds.stream().filter(id -> !getDeferredTargets(id).containsIdHash(idHash)).toList();
  }

  private static boolean isEmptyTombstone(Content content) {
    return content.isDeleted() && content.getSizeBytes() == Content.TOMBSTONE.getSizeBytes();
  }

  private boolean readsTombstoneMember(RuleId id) {
    RuleIndex.PlainEntry plain = plainEntries.get(id);
    return TOMBSTONE_MEMBERS.stream()
        .anyMatch(
            name ->
                plain != null
                    ? plain.selector().getMemberNames().contains(name)
                        || plain.hashedMemberNames().contains(index.getHasher().hashName(name))
                    : index.readsMember(index.findOrdinal(id), name));
  }

  private Map<RuleId, RuleIndex.PlainEntry> selectPlainEntries(long partitionHash) {
    if (plainEntries.isEmpty()) {
      return Map.of();
    }
    Map<RuleId, RuleIndex.PlainEntry> entries = new LinkedHashMap<>(plainEntries);
    entries
        .keySet()
        .removeIf(
            id -> {
              long ruleHash = index.getPartitionHash(index.findOrdinal(id));
              return ruleHash != Rule.ALL_PARTITIONS && ruleHash != partitionHash;
            });
    return entries;
  }

  private static List<RuleId> findPlainMatches(
      Map<RuleId, RuleIndex.PlainEntry> entries,
      Predicate<Selector> isMatch,
      Predicate<RuleId> isExempt,
      BiConsumer<RuleId, DatabaseException> failureHandler) {
    List<RuleId> ruleIds = new ArrayList<>(0);
    entries.forEach(
        (id, entry) -> {
          try {
            if (!isExempt.test(id) && isMatch.test(entry.selector())) {
              ruleIds.add(id);
            }
          } catch (DatabaseException failure) {
            failureHandler.accept(id, failure);
          }
        });
    return ruleIds;
  }

  private boolean isReadByPlainSelector(String memberName) {
    return plainEntries.values().stream()
        .anyMatch(entry -> entry.selector().getMemberNames().contains(memberName));
  }

  /** Adds the member that {@link PartlyHashedSelectors} read to the object {@code tree}. */
  private JsonNode addHashedRevision(JsonNode tree, IncomingRevision revision) {
    if (!isReadByPlainSelector(PartlyHashedSelectors.HASHED_MEMBER)) {
      return tree;
    }
    Predicate<String> isRead =
        name ->
            plainEntries.values().stream()
                .anyMatch(entry -> entry.hashedMemberNames().contains(name));
    return tree.asObject()
        .set(PartlyHashedSelectors.HASHED_MEMBER, index.getHasher().hashRevision(revision, isRead));
  }

  private static boolean readsConflicts(Selector selector) {
    return selector.getMemberNames().contains(CONFLICTS_MEMBER);
  }

  /**
   * After a handover, the former primary's leaves name an order and the new primary's its
   * repetition, which a further handover may have repeated. A restore can bring each to the rule of
   * another.
   */
  private boolean isExempt(Leaf leaf, RuleId id) {
    for (Exemption exemption : leaf.exemptions()) {
      RuleId exemptId = exemption.ruleId();
      if (exemptId.equals(id)
          || isRepetitionOf(exemptId, id)
          || (isRepetitionOf(id, exemptId) && findPhase(id) == RulePhase.RELEASED)) {
        return true;
      }
    }
    return false;
  }

  /** Follows the handovers of {@code originalId} as far as this set has their rules. */
  private boolean isRepetitionOf(RuleId id, RuleId originalId) {
    if (id.high() != originalId.high()) {
      return false;
    }
    RuleId nextId = originalId.deriveHandoverId();
    while (!nextId.equals(id) && findPhase(nextId) != null) {
      nextId = nextId.deriveHandoverId();
    }
    return nextId.equals(id);
  }

  private static boolean hasExemption(List<Exemption> exemptions, RuleId id) {
    return Collections.binarySearch(
            exemptions, new Exemption(id, 0), Comparator.comparing(Exemption::ruleId))
        >= 0;
  }

  /**
   * Merges {@code incoming} into {@code own}, both with their full history. Violations of ENFORCED
   * and RELEASED rules are dropped, and those of BLOCKED rules become pending.
   */
  public FilteredMerge mergeDocuments(Document own, Document incoming) {
    return hasSelector() || own.hasPendingLeaf() || incoming.hasPendingLeaf()
        ? FilteredMerge.mergeStates(own, incoming, this::classifyLeaf)
        : new FilteredMerge(own.merge(incoming), false, false);
  }

  /**
   * Returns {@code document} without the leaves that violate an ENFORCED or RELEASED rule. The
   * other leaves are unchanged. Needs full history.
   */
  public Document removeViolations(Document document) {
    return hasSelector()
        ? FilteredMerge.removeLeaves(
            document, leaf -> classifyLeaf(document.id(), leaf) == FilteredMerge.Action.DROP)
        : document;
  }

  private FilteredMerge.Action classifyLeaf(byte[] id, Leaf leaf) {
    List<RuleId> ruleIds = findViolatedRules(id, leaf);
    if (ruleIds.isEmpty()) {
      return FilteredMerge.Action.KEEP;
    }
    return ruleIds.stream().allMatch(ruleId -> findPhase(ruleId) == RulePhase.BLOCKED)
        ? FilteredMerge.Action.MAKE_PENDING
        : FilteredMerge.Action.DROP;
  }
}
