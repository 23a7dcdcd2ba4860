package io.purgedb.rule;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.selector.Collation;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Selector;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The selectors of one database's rules, indexed by {@link Term}. All shards have the same rules,
 * so the {@link RuleSet}s of a worker share one index, and each needs only a byte for each rule.
 * Any threads may search it while none changes it.
 */
public final class RuleIndex {
  /** Bounds the distinct selectors that one value makes a copy evaluate. */
  static final int MAX_SELECTOR_COUNT_PER_TERM = 500;

  private static final int MAX_REQUIRED_TERM_COUNT = 4;
  private static final HashedEntry[] NO_ENTRIES = {};

  /** A plain selector. The index holds it weakly, so it leaves the heap after its last rule set. */
  record PlainEntry(RuleSelector.Plain source, Selector selector, Set<String> hashedMemberNames) {}

  private record SelectorKey(RuleSelector.Hashed selector, long partitionHash) {}

  /** A hashed selector, which is parsed only for a revision that has its terms. */
  private static final class HashedEntry {
    final RuleSelector.Hashed source;

    /** The rules with this selector, of which a periodic order adds many. */
    final List<RuleId> ruleIds = new ArrayList<>(1);

    /** The keys of some terms that every match has. */
    final long[] requiredKeys;

    private volatile @Nullable SoftReference<Selector> parsed;

    HashedEntry(RuleSelector.Hashed source, long[] requiredKeys) {
      this.source = source;
      this.requiredKeys = requiredKeys;
    }

    Selector getSelector() {
      SoftReference<Selector> reference = parsed;
      Selector selector = reference == null ? null : reference.get();
      if (selector == null) {
        selector = Selector.parseLazily(source.json(), false);
        parsed = new SoftReference<>(selector);
      }
      return selector;
    }
  }

  private static final class Slot {
    final RuleId id;
    long partitionHash;
    @Nullable HashedEntry hashed;
    @Nullable WeakReference<PlainEntry> plain;
    DeferredTargets deferredTargets = DeferredTargets.NONE;

    Slot(RuleId id) {
      this.id = id;
    }
  }

  private final JsonHasher hasher;
  private final TermScanner scanner;
  private final List<Slot> slots = new ArrayList<>();
  private final Object2IntMap<RuleId> ordinalsById = new Object2IntOpenHashMap<>();
  private final Map<SelectorKey, HashedEntry> entriesBySelector = new HashMap<>();

  /**
   * A key is that of a term plus the partition hash of the rule. A required term that indexes no
   * selector has an empty array.
   */
  private final Long2ObjectMap<HashedEntry[]> entriesByTermKey = new Long2ObjectOpenHashMap<>();

  /** The rules that defer a target in any rule set. */
  private final Long2ObjectMap<List<RuleId>> deferringIdsByIdHash = new Long2ObjectOpenHashMap<>(0);

  private boolean hasPartitionRule;

  public RuleIndex(byte[] hashKey) {
    hasher = new JsonHasher(hashKey);
    scanner = new TermScanner(hasher);
  }

  /** Returns the dense number of {@code id}, or -1 if no rule set has added it. */
  int findOrdinal(RuleId id) {
    return ordinalsById.getOrDefault(id, -1);
  }

  JsonHasher getHasher() {
    return hasher;
  }

  /** Returns the scanner of the rules, to which the caller may add fields. */
  public TermScanner getScanner() {
    return scanner;
  }

  long getPartitionHash(int ordinal) {
    return slots.get(ordinal).partitionHash;
  }

  /** Returns {@link Rule#ALL_PARTITIONS} if no rule depends on the partition of {@code id}. */
  long hashPartition(byte[] id) {
    return hasPartitionRule ? hasher.hashPartition(id) : Rule.ALL_PARTITIONS;
  }

  RuleId getId(int ordinal) {
    return slots.get(ordinal).id;
  }

  RuleSelector.Hashed getHashedSelector(int ordinal) {
    return Objects.requireNonNull(slots.get(ordinal).hashed).source;
  }

  /**
   * Returns whether the hashed selector of the rule {@code ordinal} reads the member {@code name}.
   */
  boolean readsMember(int ordinal, String name) {
    return getParsedSelector(ordinal).getMemberNames().contains(hasher.hashName(name));
  }

  Selector getParsedSelector(int ordinal) {
    return Objects.requireNonNull(slots.get(ordinal).hashed).getSelector();
  }

  /** Adds the id of {@code rule} and its selector, if that is hashed. Returns its ordinal. */
  int addRule(Rule rule) {
    if (!ordinalsById.containsKey(rule.id())) {
      ordinalsById.put(rule.id(), slots.size());
      slots.add(new Slot(rule.id()));
    }
    int ordinal = findOrdinal(rule.id());
    Slot slot = slots.get(ordinal);
    if (rule.hasPartition()) {
      slot.partitionHash = rule.partitionHash();
      hasPartitionRule = true;
    }
    if (slot.hashed == null && rule.selector() instanceof RuleSelector.Hashed hashed) {
      slot.hashed =
          entriesBySelector.computeIfAbsent(
              new SelectorKey(hashed, rule.partitionHash()), this::indexSelector);
      slot.hashed.ruleIds.add(slot.id);
    }
    return ordinal;
  }

  /** Returns the shared entry of {@code source}, the selector of the rule {@code ordinal}. */
  PlainEntry internSelector(int ordinal, RuleSelector.Plain source) {
    Slot slot = slots.get(ordinal);
    PlainEntry entry = slot.plain == null ? null : slot.plain.get();
    if (entry == null) {
      Selector selector = Selector.parseExact(source.json());
      entry =
          new PlainEntry(
              source,
              selector,
              PartlyHashedSelectors.streamHashedMemberNames(selector.getCondition())
                  .collect(Collectors.toUnmodifiableSet()));
      slot.plain = new WeakReference<>(entry);
    }
    return entry;
  }

  /** Returns the shared instance of {@code targets}, which the rule {@code ordinal} defers. */
  DeferredTargets internTargets(int ordinal, DeferredTargets targets) {
    Slot slot = slots.get(ordinal);
    if (!slot.deferredTargets.equals(targets)) {
      slot.deferredTargets = targets;
      List<RuleId> ruleIds = List.of(slot.id);
      for (DocumentKey key : targets.keys()) {
        deferringIdsByIdHash.merge(
            key.low(),
            ruleIds,
            (first, second) -> Stream.concat(first.stream(), second.stream()).distinct().toList());
      }
    }
    return slot.deferredTargets;
  }

  List<RuleId> findDeferringIds(long idHash) {
    return deferringIdsByIdHash.getOrDefault(idHash, List.of());
  }

  private HashedEntry indexSelector(SelectorKey key) {
    JsonNode tree = key.selector.selector();
    Condition condition = Selector.parse(tree).getCondition();
    List<Term> requiredTerms = listRequiredTerms(condition);
    HashedEntry entry =
        new HashedEntry(
            key.selector,
            requiredTerms.stream()
                .mapToLong(term -> term.computeKey() + key.partitionHash)
                .toArray());
    List<Term> indexTerms = selectTerms(condition, key.partitionHash);
    for (Term term : indexTerms) {
      HashedEntry[] earlier = getEntries(term, key.partitionHash);
      HashedEntry[] entries = Arrays.copyOf(earlier, earlier.length + 1);
      entries[earlier.length] = entry;
      entriesByTermKey.put(term.computeKey() + key.partitionHash, entries);
    }
    Arrays.stream(entry.requiredKeys)
        .forEach(termKey -> entriesByTermKey.putIfAbsent(termKey, NO_ENTRIES));
    scanner.addFields(
        FieldSet.fromTerms(tree, Stream.concat(indexTerms.stream(), requiredTerms.stream())));
    return entry;
  }

  private List<Term> selectTerms(Condition condition, long partitionHash) {
    return Term.selectTerms(0, condition, term -> getEntries(term, partitionHash).length);
  }

  /** The first selector with a common value is indexed by it, so its other values filter it. */
  private static List<Term> listRequiredTerms(Condition condition) {
    return condition instanceof Condition.And and
        ? and.conditions().stream()
            .map(operand -> Term.selectTerms(0, operand, _ -> 0))
            .filter(terms -> terms.size() == 1 && !terms.contains(Term.UNIVERSAL))
            .map(List::getFirst)
            .limit(MAX_REQUIRED_TERM_COUNT)
            .toList()
        : List.of();
  }

  private HashedEntry[] getEntries(Term term, long partitionHash) {
    return entriesByTermKey.getOrDefault(term.computeKey() + partitionHash, NO_ENTRIES);
  }

  /**
   * Returns the most selectors under a term that would index {@code selector}, or 0 if it is
   * indexed. A selector counts if {@code isCounted} accepts one of its rules.
   */
  long countSharingSelectors(
      RuleSelector.Hashed selector, long partitionHash, Predicate<RuleId> isCounted) {
    Predicate<HashedEntry> hasCountedRule = entry -> entry.ruleIds.stream().anyMatch(isCounted);
    HashedEntry equalEntry = entriesBySelector.get(new SelectorKey(selector, partitionHash));
    if (equalEntry != null && hasCountedRule.test(equalEntry)) {
      return 0;
    }
    Condition condition = Selector.parse(selector.json()).getCondition();
    return selectTerms(condition, partitionHash).stream()
        .mapToLong(
            term -> Arrays.stream(getEntries(term, partitionHash)).filter(hasCountedRule).count())
        .max()
        .orElse(0);
  }

  /** Returns the rules that {@code isTested} accepts and whose hashed selector matches. */
  List<RuleId> findMatches(
      IncomingRevision revision,
      long partitionHash,
      Predicate<RuleId> isTested,
      RuleSet.EvaluationListener listener) {
    LongSet termKeys = new LongLinkedOpenHashSet(2);
    Consumer<Term> addIfIndexed =
        term -> {
          long termKey = term.computeKey();
          if (entriesByTermKey.containsKey(termKey)) {
            termKeys.add(termKey);
          }
          if (entriesByTermKey.containsKey(termKey + partitionHash)) {
            termKeys.add(termKey + partitionHash);
          }
        };
    addIfIndexed.accept(Term.UNIVERSAL);
    scanner.visitCachedTerms(revision, addIfIndexed);
    if (termKeys.isEmpty()) {
      return List.of();
    }
    Map<HashedEntry, Selector> candidates = new LinkedHashMap<>();
    for (long termKey : termKeys) {
      for (HashedEntry entry : entriesByTermKey.getOrDefault(termKey, NO_ENTRIES)) {
        if (Arrays.stream(entry.requiredKeys).allMatch(termKeys::contains)
            && entry.ruleIds.stream().anyMatch(isTested)) {
          candidates.put(entry, entry.getSelector());
        }
      }
    }
    if (candidates.isEmpty()) {
      return List.of();
    }
    Set<String> memberNames = new HashSet<>();
    candidates.values().forEach(selector -> memberNames.addAll(selector.getMemberNames()));
    JsonNode tree = hasher.hashRevision(revision, memberNames::contains);
    List<RuleId> matchingIds = new ArrayList<>();
    candidates.forEach(
        (entry, selector) -> {
          List<RuleId> testedIds = entry.ruleIds.stream().filter(isTested).toList();
          testedIds.forEach(id -> listener.onEvaluation(id, selector, tree));
          if (selector.getCondition().matches(tree, Collation.CODE_POINT)) {
            matchingIds.addAll(testedIds);
          }
        });
    return matchingIds;
  }
}
