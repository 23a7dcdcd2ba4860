package io.purgedb.model;

import io.netty.buffer.ByteBuf;

/**
 * Records that the revision at {@code generation} of a leaf's history was still a leaf after the
 * release of the rule {@code ruleId}, so that none of its descendants violates that rule.
 * Generation 0 records that the document then had no leaf.
 */
public record Exemption(RuleId ruleId, int generation) implements Comparable<Exemption> {
  static Exemption readExemption(ByteBuf buffer) {
    return new Exemption(RuleId.readId(buffer), Encoding.readVarInt(buffer));
  }

  static void writeExemption(ByteBuf buffer, Exemption exemption) {
    RuleId.writeId(buffer, exemption.ruleId);
    Encoding.writeVarLong(buffer, exemption.generation);
  }

  @Override
  public int compareTo(Exemption other) {
    int order = ruleId.compareTo(other.ruleId);
    return order != 0 ? order : Integer.compare(generation, other.generation);
  }
}
