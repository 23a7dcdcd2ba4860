package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.Partition;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.selector.Selector;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The legal holds of one database, indexed by id, partition and selector value. No hold covers a
 * design or local document. Immutable and thread-safe.
 */
public final class HoldSet {
  public static final HoldSet NONE = new HoldSet(new byte[0], 0, List.of());

  /** A hold whose hashed conditions a document meets. */
  private record Candidate(LegalHold hold, @Nullable Selector plainSelector) {
    /** A selector that exceeds its cost limit matches, so that no failure permits a purge. */
    boolean matchesLeaf(Document document, Leaf leaf) {
      try {
        return plainSelector == null || plainSelector.matches(document, leaf);
      } catch (DatabaseException costLimit) {
        return true;
      }
    }
  }

  private final long version;
  private final JsonHasher hasher;
  private final boolean blocksReads;
  private final List<LegalHold> blockingHolds;
  private final SortedMap<String, LegalHold> holdsByName = new TreeMap<>();
  private final Long2ObjectMap<List<Candidate>> candidatesByIdHash = new Long2ObjectOpenHashMap<>();

  /** The holds without ids and without a hashed selector. */
  private final Long2ObjectMap<List<Candidate>> candidatesByPartitionHash =
      new Long2ObjectOpenHashMap<>();

  /** Has a rule for each hashed selector, whose id is an index of {@link #selectorCandidates}. */
  private final RuleSet hashedSelectors;

  private final List<Candidate> selectorCandidates = new ArrayList<>();

  /** {@code version} is the metadata version that last changed {@code holds}, or 0. */
  public HoldSet(byte[] hashKey, long version, List<LegalHold> holds) {
    this.version = version;
    hasher = new JsonHasher(hashKey);
    blockingHolds = holds.stream().filter(LegalHold::blocksReads).toList();
    blocksReads = !blockingHolds.isEmpty();
    hashedSelectors = new RuleSet(hashKey, List.of());
    holds.forEach(this::indexHold);
  }

  private void indexHold(LegalHold hold) {
    holdsByName.put(hold.name(), hold);
    HoldScope scope = hold.scope();
    SplitSelector selector = scope.selector();
    String plainJson = selector == null ? null : selector.plainJson();
    String hashedJson = selector == null ? null : selector.hashedJson();
    List<Candidate> candidate =
        List.of(
            new Candidate(
                hold,
                plainJson == null ? null : Selector.parseLazily(plainJson.getBytes(UTF_8), true)));
    if (hashedJson != null) {
      hashedSelectors.mergeRule(
          new Rule(
              new RuleId(0, selectorCandidates.size()),
              // A decided rule would skip empty tombstones.
              RulePhase.BLOCKED,
              new RuleSelector.Hashed(hashedJson.getBytes(UTF_8)),
              scope.partitionHash()));
      selectorCandidates.addAll(candidate);
    } else if (scope.idHashes().isEmpty()) {
      candidatesByPartitionHash.merge(scope.partitionHash(), candidate, HoldSet::concatenateLists);
    } else {
      for (long idHash : scope.decodeIdHashes()) {
        candidatesByIdHash.merge(idHash, candidate, HoldSet::concatenateLists);
      }
    }
  }

  private static List<Candidate> concatenateLists(List<Candidate> first, List<Candidate> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  public long getVersion() {
    return version;
  }

  public boolean isEmpty() {
    return holdsByName.isEmpty();
  }

  /** Returns whether any hold {@link LegalHold#blocksReads}. */
  public boolean blocksReads() {
    return blocksReads;
  }

  public List<LegalHold> listBlockingHolds() {
    return blockingHolds;
  }

  /** Returns whether a hold by ids names the document of {@code key}. */
  public boolean namesId(DocumentKey key) {
    return candidatesByIdHash.containsKey(key.low());
  }

  /** Returns the terms of the documents of each blocking hold by selector or partition. */
  public List<TermCondition> listBlockingConditions() {
    List<TermCondition> conditions = new ArrayList<>();
    for (int index = 0; index < selectorCandidates.size(); index++) {
      if (selectorCandidates.get(index).hold.blocksReads()) {
        conditions.add(hashedSelectors.getTermCondition(new RuleId(0, index)));
      }
    }
    candidatesByPartitionHash.forEach(
        (hash, candidates) -> {
          if (candidates.stream().anyMatch(candidate -> candidate.hold.blocksReads())) {
            conditions.add(
                new TermCondition.Has(
                    hash == Rule.ALL_PARTITIONS ? Term.UNIVERSAL : Term.createForPartition(hash)));
          }
        });
    return conditions;
  }

  /** As {@link #blocksReads}, without the holds that are limited to another partition. */
  public boolean mayBlockReadsIn(@Nullable Partition partition) {
    if (!blocksReads || partition == null) {
      return blocksReads;
    }
    long partitionHash = hashPartition(partition);
    return blockingHolds.stream()
        .mapToLong(hold -> hold.scope().partitionHash())
        .anyMatch(hash -> hash == Rule.ALL_PARTITIONS || hash == partitionHash);
  }

  /**
   * Returns the {@link HoldScope#partitionHash} of the holds that are limited to {@code partition}.
   */
  public long hashPartition(Partition partition) {
    return hasher.hashPartition(partition.getLowerBound());
  }

  /**
   * Returns false if the id of {@code document} is known, and outside the partition of {@code
   * hold}.
   */
  public boolean mayIncludePartitionOf(LegalHold hold, Document document) {
    long partitionHash = hold.scope().partitionHash();
    return partitionHash == Rule.ALL_PARTITIONS
        || document.leaves().isEmpty()
        || partitionHash == hasher.hashPartition(document.id());
  }

  /** Returns the holds, ordered by name. */
  public List<LegalHold> listHolds() {
    return List.copyOf(holdsByName.values());
  }

  public @Nullable LegalHold findHold(String name) {
    return holdsByName.get(name);
  }

  public boolean containsHold(LegalHold hold) {
    return hold.equals(findHold(hold.name()));
  }

  public boolean coversDocument(Document document) {
    return !findHoldNames(document).isEmpty();
  }

  /** Returns whether {@code mutation} would add or remove a leaf of a covered {@code document}. */
  public boolean forbidsMutation(Document document, Mutation mutation) {
    return coversDocument(document)
        && (!(mutation instanceof Mutation.AddCovers purge)
            || document.leaves().stream()
                .anyMatch(leaf -> purge.covers().covers(document.id(), leaf)));
  }

  /** Returns the sorted names of the holds that cover {@code document}. */
  public List<String> findHoldNames(Document document) {
    return isEmpty() ? List.of() : collectNames(document, _ -> true);
  }

  /** As {@link #findHoldNames}, for the holds that block reads. */
  public List<String> findBlockingHoldNames(Document document) {
    return blocksReads ? collectNames(document, LegalHold::blocksReads) : List.of();
  }

  /** Returns {@code document}, or its absent state if a hold blocks its reads. */
  public Document omitIfBlocked(Document document) {
    return findBlockingHoldNames(document).isEmpty()
        ? document
        : Document.createAbsent(document.key());
  }

  private List<String> collectNames(Document document, Predicate<LegalHold> isIncluded) {
    if (document.leaves().isEmpty() || !IncomingRevision.isSelectable(document.id())) {
      return List.of();
    }
    List<Candidate> candidates =
        new ArrayList<>(candidatesByIdHash.getOrDefault(document.key().low(), List.of()));
    if (!candidatesByPartitionHash.isEmpty()) {
      candidates.addAll(candidatesByPartitionHash.getOrDefault(Rule.ALL_PARTITIONS, List.of()));
      candidates.addAll(
          candidatesByPartitionHash.getOrDefault(hasher.hashPartition(document.id()), List.of()));
    }
    SortedSet<String> names = new TreeSet<>();
    for (Leaf leaf : document.leaves()) {
      List<Candidate> leafCandidates = new ArrayList<>(candidates);
      for (RuleId ruleId : hashedSelectors.findViolatedRules(document.id(), leaf)) {
        leafCandidates.add(selectorCandidates.get((int) ruleId.low()));
      }
      for (Candidate candidate : leafCandidates) {
        if (isIncluded.test(candidate.hold) && candidate.matchesLeaf(document, leaf)) {
          names.add(candidate.hold.name());
        }
      }
    }
    return List.copyOf(names);
  }
}
