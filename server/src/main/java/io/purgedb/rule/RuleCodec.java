package io.purgedb.rule;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Document;
import io.purgedb.model.Encoding;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.RuleRecords;

/**
 * The binary form of a rule in messages, data files and backups: the id, one byte each for the
 * ordinals of the phase and of the selector's kind, and the selector's JSON with its length.
 */
@SuppressWarnings("EnumOrdinal") // The declaration order is the merge order, and is stored.
public final class RuleCodec {
  private RuleCodec() {}

  public static void writeRule(ByteBuf buffer, Rule rule) {
    RuleId.writeId(buffer, rule.id());
    buffer.writeByte(rule.phase().ordinal()).writeByte(rule.selector().getKind().ordinal());
    Encoding.writeBytes(buffer, rule.selector().json());
  }

  /** Throws {@link IndexOutOfBoundsException} for truncated input, or an unknown phase or kind. */
  public static Rule readRule(ByteBuf buffer) {
    return new Rule(
        RuleId.readId(buffer),
        RulePhase.values()[buffer.readUnsignedByte()],
        RuleSelector.createSelector(
            RuleSelector.Kind.values()[buffer.readUnsignedByte()], Encoding.readBytes(buffer)));
  }

  /** Returns the {@link RuleRecords record} of {@code rule}. */
  public static Document encodeRecord(Rule rule) {
    ByteBuf buffer = Unpooled.buffer();
    writeRule(buffer, rule);
    int stateCode = (rule.selector().getKind().ordinal() << Byte.SIZE | rule.phase().ordinal()) + 1;
    return RuleRecords.createDocument(rule.id(), stateCode, ByteBufUtil.getBytes(buffer));
  }

  public static Rule decodeRecord(Document record) {
    return readRule(Unpooled.wrappedBuffer(RuleRecords.getBytes(record)));
  }
}
