package io.purgedb.replication.quorum;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What only the copies of a promoted database know about the states that its former primary hands
 * over.
 *
 * @param unchangedDigests those of the documents that a copy has not changed since the promotion
 * @param rules the requested ones, and those that a leaf of the states violates, from each copy
 */
public record HandoverFacts(long[] unchangedDigests, List<Rule> rules) {
  /** {@code promotionSequence} is that of the asked copy before the database served, or 0. */
  record Request(
      ShardId shard, List<Document> states, List<RuleId> ruleIds, long promotionSequence) {
    static void writeRequest(ByteBuf buffer, Request request) {
      DocumentCodec.writeShard(buffer, request.shard);
      Encoding.writeList(buffer, request.states, DocumentCodec::writeKeyedDocument);
      Encoding.writeList(buffer, request.ruleIds, RuleId::writeId);
      buffer.writeLong(request.promotionSequence);
    }

    static Request readRequest(ByteBuf buffer) {
      return new Request(
          DocumentCodec.readShard(buffer),
          Encoding.readList(buffer, DocumentCodec::readKeyedDocument),
          Encoding.readList(buffer, RuleId::readId),
          buffer.readLong());
    }
  }

  static HandoverFacts readCopy(ShardCopy copy, PromotedRewrites rewrites, Request request) {
    long sequence = copy.clampSequence(request.promotionSequence);
    long[] digests =
        request.states.stream()
            .mapToInt(state -> copy.store.findOrdinal(state.key()))
            .filter(
                ordinal ->
                    ordinal >= 0 && rewrites.getChangeSequence(copy.store, ordinal) <= sequence)
            .mapToLong(copy.store::getDigest)
            .toArray();
    RuleSet rules = copy.rules.getRuleSet();
    Set<RuleId> ruleIds = new TreeSet<>(request.ruleIds);
    for (Document state : request.states) {
      state.leaves().forEach(leaf -> ruleIds.addAll(rules.findViolatedRules(state.id(), leaf)));
    }
    return new HandoverFacts(
        digests, ruleIds.stream().flatMap(id -> Stream.ofNullable(rules.findRule(id))).toList());
  }

  static HandoverFacts combineFacts(List<HandoverFacts> facts) {
    return new HandoverFacts(
        facts.stream()
            .flatMapToLong(each -> Arrays.stream(each.unchangedDigests))
            .sorted()
            .toArray(),
        facts.stream().flatMap(each -> each.rules.stream()).distinct().toList());
  }

  /** Returns whether {@code stored} is the state that a copy had at the promotion. */
  public boolean isUnchanged(Document stored) {
    return Arrays.binarySearch(unchangedDigests, stored.computeDigest()) >= 0;
  }

  static void writeFacts(ByteBuf buffer, HandoverFacts facts) {
    Encoding.writeLongs(buffer, facts.unchangedDigests);
    Encoding.writeList(buffer, facts.rules, RuleCodec::writeRule);
  }

  static HandoverFacts readFacts(ByteBuf buffer) {
    return new HandoverFacts(
        Encoding.readLongs(buffer), Encoding.readList(buffer, RuleCodec::readRule));
  }
}
