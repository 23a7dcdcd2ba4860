package io.purgedb.repository.task;

import io.netty.buffer.Unpooled;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSet;
import io.purgedb.transport.Codec;
import java.util.List;

/** Rules in the form in which a task holds them. */
public record EncodedRules(byte[] bytes) {
  private static final Codec<List<Rule>> CODEC =
      Codec.createForList(RuleCodec::writeRule, RuleCodec::readRule);

  public static EncodedRules encodeRules(List<Rule> rules) {
    return new EncodedRules(Codecs.encode(CODEC.writer(), rules));
  }

  public RuleSet decodeRuleSet(byte[] hashKey) {
    return new RuleSet(hashKey, CODEC.reader().apply(Unpooled.wrappedBuffer(bytes)));
  }
}
