package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleAdmission;
import io.purgedb.rule.RuleSelector;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tests the leaves of a device against the erasure orders of a copy. An order leaves no cover for
 * the superseded revisions that it erases, so only their content identifies them.
 */
public final class RuleMatchEvaluator
    implements ShardEvaluator<List<RuleMatchEvaluator.Probe>, List<RuleMatchEvaluator.Match>> {
  /** A leaf of a device. Without {@code hasContent}, the content of {@code leaf} is empty. */
  public record Probe(DocumentKey key, Edit.Replicate leaf, boolean hasContent) {
    private static void write(ByteBuf buffer, Probe probe) {
      DocumentCodec.writeKey(buffer, probe.key);
      EditCodec.writeEdit(buffer, probe.leaf);
      buffer.writeBoolean(probe.hasContent);
    }

    private static Probe read(ByteBuf buffer) {
      return new Probe(
          DocumentCodec.readKey(buffer),
          (Edit.Replicate) EditCodec.readEdit(buffer),
          buffer.readBoolean());
    }
  }

  /** What the orders mean for a leaf. Messages hold the index. */
  public enum Outcome {
    /** The copy does not hold it as a leaf, and the result depends on its content. */
    NEEDS_CONTENT,
    /** An order refuses it, but the copy has never stored it. */
    REFUSED,
    /** An order has erased it. */
    ERASED
  }

  /** The result for a leaf that an order may affect. {@code isStanding} describes that order. */
  public record Match(DocumentKey key, Revision revision, Outcome outcome, boolean isStanding) {
    private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

    private static void write(ByteBuf buffer, Match match) {
      DocumentCodec.writeKey(buffer, match.key);
      DocumentCodec.writeRevision(buffer, match.revision);
      Encoding.writeVarLong(buffer, OUTCOMES.indexOf(match.outcome));
      buffer.writeBoolean(match.isStanding);
    }

    private static Match read(ByteBuf buffer) {
      return new Match(
          DocumentCodec.readKey(buffer),
          DocumentCodec.readRevision(buffer),
          OUTCOMES.get(Encoding.readVarInt(buffer)),
          buffer.readBoolean());
    }
  }

  public static final ShardMethod<List<Probe>, List<Match>> METHOD =
      ShardMethod.create(
          MethodId.FIND_RULE_MATCHES,
          Codec.createForList(Probe::write, Probe::read),
          Codec.createForList(Match::write, Match::read));

  /** Any nonzero stamp marks a write as replicated. */
  private static final long REPLICATED_CONTENT_STAMP = 1;

  private final Function<ShardId, @Nullable CopyRules> findRules;

  public RuleMatchEvaluator(Function<ShardId, @Nullable CopyRules> findRules) {
    this.findRules = findRules;
  }

  @Override
  public CompletableFuture<List<Match>> evaluate(Evaluation evaluation, List<Probe> probes) {
    Map<DocumentKey, List<Probe>> probesByKey =
        probes.stream().collect(Collectors.groupingBy(Probe::key));
    Map<ShardId, List<DocumentKey>> keysByShard =
        probesByKey.keySet().stream()
            .collect(Collectors.groupingBy(evaluation.getDatabase()::getShard));
    boolean hasContent = probes.stream().anyMatch(Probe::hasContent);
    Map<DocumentKey, RuleAdmission> admissions = new HashMap<>();
    List<DocumentLoader.Target> targets = new ArrayList<>();
    for (ShardStore copy : evaluation.getCopies()) {
      CopyRules rules = findRules.apply(copy.getShard());
      if (rules == null) {
        evaluation.declineCopy(copy);
      } else {
        // A result must not depend on the orders of another partition.
        Predicate<byte[]> isTested =
            hasContent ? _ -> true : rules.getRuleSet().computeSelectorScope();
        for (DocumentKey key : keysByShard.getOrDefault(copy.getShard(), List.of())) {
          if (isTested.test(Objects.requireNonNull(probesByKey.get(key)).getFirst().leaf().id())) {
            admissions.put(key, rules.getAdmission());
            targets.add(new DocumentLoader.Target(copy, key));
          }
        }
      }
    }
    int revsLimit = evaluation.getDatabase().revsLimit();
    List<Match> matches = new ArrayList<>();
    return evaluation
        .getLoader()
        .visitHistories(
            targets,
            document -> {
              RuleAdmission admission = Objects.requireNonNull(admissions.get(document.key()));
              for (Probe probe : Objects.requireNonNull(probesByKey.get(document.key()))) {
                Match match = findMatch(admission, document, probe, revsLimit);
                if (match != null) {
                  matches.add(match);
                }
              }
              return true;
            })
        .thenApply(_ -> matches);
  }

  /** A rule without a selector repeats a released order, and refuses only replicated revisions. */
  private static boolean isStanding(@Nullable Rule rule) {
    return rule != null
        && rule.phase() == RulePhase.ENFORCED
        && !(rule.selector() instanceof RuleSelector.None);
  }

  private static @Nullable Match findMatch(
      RuleAdmission admission, Document document, Probe probe, int revsLimit) {
    Edit.Replicate leaf = probe.leaf();
    Revision revision = leaf.path().getFirst();
    if (document.findLeaf(revision) != null) {
      return null;
    }
    boolean isSuperseded = document.findDescendant(revision) != null;
    RuleAdmission.Forbidden byTarget = admission.findStandingOrder(document);
    if (byTarget != null) {
      // A legal hold retains a target until its purge, even if a restored backup lacks it.
      Outcome outcome =
          document.leaves().isEmpty() && document.covers().orderIds().contains(byTarget.ruleId())
              ? Outcome.ERASED
              : Outcome.REFUSED;
      return isSuperseded ? null : new Match(probe.key(), revision, outcome, true);
    }
    if (!probe.hasContent()) {
      return new Match(probe.key(), revision, Outcome.NEEDS_CONTENT, false);
    }
    if (admission.rules().awaitsPurge(document)) {
      return null;
    }
    Mutation.AddLeaf write =
        new Mutation.AddLeaf(leaf.id(), leaf.path(), 0, leaf.content(), revsLimit)
            .withContentStamp(REPLICATED_CONTENT_STAMP);
    return admission.findRefusal(document, admission.addExemptions(document, write))
            instanceof RuleAdmission.Forbidden forbidden
        ? new Match(
            probe.key(),
            revision,
            isSuperseded ? Outcome.ERASED : Outcome.REFUSED,
            isStanding(admission.rules().findRule(forbidden.ruleId())))
        : null;
  }
}
