package io.purgedb.backup;

import io.purgedb.model.Document;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.transfer.RuleBatch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The selector rules that a scan has passed on, and the shards that they spare. Thread-safe. */
public final class ScannedRules {
  private final Set<Rule> selectorRules = new LinkedHashSet<>();
  private final Map<Integer, Set<RuleId>> sparedIdsByShard = new HashMap<>();
  private final Map<RuleId, RulePhase> phasesById = new HashMap<>();
  private final Map<Integer, Set<Rule>> partitionRulesByShard = new HashMap<>();
  private final Set<Rule> rulesWithMissingTargets = new LinkedHashSet<>();
  private boolean hasDeferredTargets;

  /** Returns the rules among {@code records} that the receiver still needs. */
  public synchronized RuleBatch selectRules(int shardIndex, List<Document> records) {
    return RuleBatch.selectRules(shardIndex, records, selectorRules);
  }

  /** Call it once the receiver has {@code batch}. */
  public synchronized void addBatch(RuleBatch batch) {
    selectorRules.addAll(batch.listSelectorRules());
    for (Rule rule : batch.rules()) {
      hasDeferredTargets |= !rule.deferredTargets().isEmpty();
      if (!rule.deferredTargets().missingIdHashes().isEmpty()) {
        rulesWithMissingTargets.add(
            new Rule(rule.id(), rule.phase(), new RuleSelector.None())
                .withDeferredTargets(rule.deferredTargets()));
      }
      phasesById.merge(rule.id(), rule.phase(), BinaryOperator.maxBy(Comparator.naturalOrder()));
    }
    batch.rules().stream()
        .filter(Rule::hasPartition)
        .forEach(
            partitionRulesByShard.computeIfAbsent(batch.shardIndex(), _ -> new HashSet<>())::add);
    batch.rules().stream()
        .filter(RuleBatch::isReleasedWithoutSelector)
        .forEach(
            rule ->
                sparedIdsByShard
                    .computeIfAbsent(batch.shardIndex(), _ -> new HashSet<>())
                    .add(rule.id()));
  }

  /** Returns the latest phase in any shard. An order by ids may have no rule until its release. */
  public synchronized @Nullable RulePhase findPhase(RuleId id) {
    return phasesById.get(id);
  }

  public synchronized boolean hasDeferredTargets() {
    return hasDeferredTargets;
  }

  /** Includes the orders by ids. No result has a selector. */
  public synchronized List<Rule> listRulesWithMissingTargets() {
    return List.copyOf(rulesWithMissingTargets);
  }

  public synchronized List<Rule> listRules() {
    return List.copyOf(selectorRules);
  }

  /** Returns the rules that apply to the documents of one shard. */
  public synchronized List<Rule> listRules(int shardIndex) {
    Set<RuleId> sparedIds = sparedIdsByShard.getOrDefault(shardIndex, Set.of());
    Set<Rule> partitionRules = partitionRulesByShard.getOrDefault(shardIndex, Set.of());
    return selectorRules.stream()
        .filter(rule -> !sparedIds.contains(rule.id()))
        .filter(rule -> !RuleBatch.isReleasedInPartition(rule) || partitionRules.contains(rule))
        .toList();
  }
}
