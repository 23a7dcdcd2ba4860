package io.purgedb.coordinator.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.rule.RulePreparer.Candidate;
import io.purgedb.coordinator.rule.RulePreparer.Match;
import io.purgedb.coordinator.rule.RulePreparer.Result;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.rule.Rule;
import io.purgedb.shard.RuleScanProtocol.Hit;
import io.purgedb.shard.RuleScanProtocol.Page;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The matches that the pages of one copy have reported for each candidate. */
final class MatchTable {
  private static final BinaryOperator<Match> LATER_EPOCH =
      BinaryOperator.maxBy(Comparator.comparingInt(match -> match.target().epoch()));

  private static final class Entry {
    final Candidate candidate;
    final TreeMap<Integer, Match> matchesByOrdinal = new TreeMap<>();

    /** The matches beyond {@code maxMatchCount + 1}. */
    long omittedCount;

    @Nullable DatabaseException failure;

    Entry(Candidate candidate) {
      this.candidate = candidate;
    }

    boolean exceedsLimit() {
      return matchesByOrdinal.size() > candidate.maxMatchCount();
    }

    /** A key that is purged and created again during a pass can have a second ordinal. */
    Collection<Match> listDistinctMatches() {
      if (exceedsLimit()) {
        return matchesByOrdinal.values();
      }
      Map<DocumentKey, Match> matchesByKey = new LinkedHashMap<>();
      matchesByOrdinal.forEach(
          (_, match) -> matchesByKey.merge(match.target().key(), match, LATER_EPOCH));
      return matchesByKey.values();
    }
  }

  private final Map<RuleId, Entry> entries = new LinkedHashMap<>();
  private final boolean countsAllMatches;

  MatchTable(List<Candidate> candidates, boolean countsAllMatches) {
    this.countsAllMatches = countsAllMatches;
    candidates.forEach(candidate -> entries.put(candidate.rule().id(), new Entry(candidate)));
  }

  List<RuleId> listRuleIds() {
    return List.copyOf(entries.keySet());
  }

  Rule getRule(RuleId ruleId) {
    return getEntry(ruleId).candidate.rule();
  }

  /** Returns the rules that the next page must test. The result of any other is final. */
  List<Rule> listOpenRules() {
    return entries.values().stream()
        .filter(this::isOpen)
        .map(entry -> entry.candidate.rule())
        .toList();
  }

  private boolean isOpen(Entry entry) {
    return entry.failure == null && (countsAllMatches || !entry.exceedsLimit());
  }

  /** Applies {@code page}, which tested {@link #listOpenRules} from {@code firstOrdinal} on. */
  void applyPage(int firstOrdinal, Page page) {
    BitSet changedOffsets = page.changedOffsets();
    for (Entry entry : entries.values()) {
      if (isOpen(entry)) {
        entry
            .matchesByOrdinal
            .subMap(firstOrdinal, page.cursor().nextOrdinal())
            .keySet()
            .removeIf(
                ordinal -> changedOffsets == null || changedOffsets.get(ordinal - firstOrdinal));
      }
    }
    for (Hit hit : page.hits()) {
      Entry entry = getEntry(hit.target().ruleId());
      if (entry.exceedsLimit()) {
        entry.omittedCount++;
      } else {
        entry.matchesByOrdinal.put(
            hit.ordinal(),
            new Match(hit.target(), new String(hit.id(), UTF_8), hit.unheldVersion()));
      }
    }
    page.failures().forEach((ruleId, failure) -> getEntry(ruleId).failure = failure);
  }

  Result createResult(List<RuleId> ruleIds) {
    Result result = new Result(new ArrayList<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
    for (RuleId ruleId : ruleIds) {
      Entry entry = getEntry(ruleId);
      Collection<Match> matches = entry.listDistinctMatches();
      result.matches().addAll(matches);
      result.matchCounts().put(ruleId, matches.size() + entry.omittedCount);
      if (entry.failure != null) {
        result.failures().put(ruleId, entry.failure);
      }
    }
    return result;
  }

  private Entry getEntry(RuleId ruleId) {
    return Objects.requireNonNull(
        entries.get(ruleId), () -> "rule " + ruleId + " is no candidate of the scan");
  }
}
