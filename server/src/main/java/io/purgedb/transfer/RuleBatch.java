package io.purgedb.transfer;

import io.purgedb.model.Document;
import io.purgedb.model.Encoding;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardSplit;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSelector;
import io.purgedb.transport.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rules of one shard on their way to another database. There {@code RuleGaps} copies each selector
 * to the other shards of its rule.
 */
public record RuleBatch(int shardIndex, List<Rule> rules) {
  /** Backup files hold this form. */
  public static final Codec<RuleBatch> CODEC =
      new Codec<>(
          (buffer, batch) ->
              Encoding.writeList(
                  buffer.writeInt(batch.shardIndex()), batch.rules(), RuleCodec::writeRule),
          buffer ->
              new RuleBatch(buffer.readInt(), Encoding.readList(buffer, RuleCodec::readRule)));

  /** The form between a primary and its standby, whose feature levels may differ. */
  public static final Codec<RuleBatch> PEER_CODEC =
      new Codec<>(
          (buffer, batch) -> CODEC.writer().accept(buffer, batch.withoutHeldLeaves()),
          CODEC.reader());

  /**
   * Returns the transferable rules among {@code records}.
   *
   * @param seenRules the rules with a selector that earlier batches hold. They are omitted, except
   *     for the rules of one partition, which each of their shards must supply
   */
  public static RuleBatch selectRules(int shardIndex, List<Document> records, Set<Rule> seenRules) {
    return new RuleBatch(
        shardIndex,
        records.stream()
            .map(RuleCodec::decodeRecord)
            .filter(
                rule -> isTransferable(rule) && (rule.hasPartition() || !seenRules.contains(rule)))
            .toList());
  }

  /** An undecided order scans again in the other database, and a cancelled one has no effect. */
  public static boolean isTransferable(Rule rule) {
    return rule.phase() == RulePhase.ENFORCED || rule.phase() == RulePhase.RELEASED;
  }

  /**
   * Such a shard may have admitted matches without an exemption, so it must never get the selector
   * from another one.
   */
  public static boolean isReleasedWithoutSelector(Rule rule) {
    return rule.phase() == RulePhase.RELEASED && rule.selector() instanceof RuleSelector.None;
  }

  /**
   * A shard that lacks such a rule may have admitted matches after the release, without an
   * exemption, because release 0.5.0 could lose the rule after a split.
   */
  public static boolean isReleasedInPartition(Rule rule) {
    return rule.phase() == RulePhase.RELEASED
        && rule.hasPartition()
        && rule.selector() instanceof RuleSelector.Hashed;
  }

  /** A plain selector would drop the matches that its database admits once it has erased it. */
  public static Rule erasePlainSelector(Rule rule) {
    return rule.selector() instanceof RuleSelector.Plain
        ? rule.mergeRule(new Rule(rule.id(), rule.phase(), new RuleSelector.Erased()))
        : rule;
  }

  /** Returns one batch for each child of this shard, with the deferred targets of that child. */
  public List<RuleBatch> splitBatch(ShardSplit split) {
    return split.isIdentity()
        ? List.of(this)
        : ShardSplit.listChildren(shardIndex, split.shardCount(), split.newShardCount())
            .mapToObj(
                child ->
                    new RuleBatch(
                        child,
                        rules.stream().map(rule -> convertRule(rule, split, child)).toList()))
            .toList();
  }

  /**
   * As {@link #splitBatch}, with the deferred targets that a selector rule has in other shards. A
   * file omits the equal rules of those shards.
   */
  public List<RuleBatch> splitFileBatch(ShardSplit split) {
    List<RuleBatch> batches = new ArrayList<>(splitBatch(split));
    for (Rule rule : split.isIdentity() ? List.<Rule>of() : listSelectorRules()) {
      Rule targets = new Rule(rule.id(), RulePhase.ENFORCED, new RuleSelector.None());
      rule.deferredTargets().keys().stream()
          .filter(key -> key.getShardIndex(split.shardCount()) != shardIndex)
          .flatMap(key -> split.listNewKeys(key).stream())
          .collect(
              Collectors.groupingBy(
                  key -> key.getShardIndex(split.newShardCount()),
                  TreeMap::new,
                  Collectors.toList()))
          .forEach(
              (child, keys) ->
                  batches.add(
                      new RuleBatch(
                          child,
                          List.of(
                              targets.withDeferredTargets(
                                  DeferredTargets.fromKeys(keys.stream()))))));
    }
    return batches;
  }

  private static Rule convertRule(Rule rule, ShardSplit split, int childIndex) {
    return rule.withDeferredTargets(
        rule.deferredTargets()
            .withKeys(
                rule.deferredTargets().keys().stream()
                    .flatMap(key -> split.listNewKeys(key).stream())
                    .filter(key -> key.getShardIndex(split.newShardCount()) == childIndex)));
  }

  /** Returns the batch in the form of feature level 6. */
  public RuleBatch withoutHeldLeaves() {
    return new RuleBatch(
        shardIndex,
        rules.stream()
            .map(
                rule ->
                    rule.withDeferredTargets(rule.deferredTargets().withHeldLeaves(Stream.empty())))
            .toList());
  }

  public List<Rule> listSelectorRules() {
    return rules.stream().filter(rule -> !(rule.selector() instanceof RuleSelector.None)).toList();
  }
}
