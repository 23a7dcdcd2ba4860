package io.purgedb.rule;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.HeldLeaf;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.RuleRecords;
import java.util.List;

/**
 * The binary form of a rule in messages, data files and backups: the id, one byte each for the
 * ordinals of the phase and of the selector's kind, the selector's JSON with its length, the
 * partition hash if the kind has the flag {@link #HAS_PARTITION}, a list of keys if it has {@link
 * #HAS_DEFERRED_TARGETS}, and a list of leaves if it has {@link #HAS_HELD_LEAVES}.
 */
@SuppressWarnings("EnumOrdinal") // The declaration order is the merge order, and is stored.
public final class RuleCodec {
  private static final int HAS_PARTITION = 0x80;
  private static final int HAS_DEFERRED_TARGETS = 0x40;
  private static final int HAS_HELD_LEAVES = 0x20;
  private static final int KIND_MASK = HAS_HELD_LEAVES - 1;

  private RuleCodec() {}

  public static void writeRule(ByteBuf buffer, Rule rule) {
    List<HeldLeaf> heldLeaves = rule.deferredTargets().heldLeaves();
    RuleId.writeId(buffer, rule.id());
    buffer
        .writeByte(rule.phase().ordinal())
        .writeByte(
            rule.selector().getKind().ordinal()
                | (rule.hasPartition() ? HAS_PARTITION : 0)
                | (rule.deferredTargets().isEmpty() ? 0 : HAS_DEFERRED_TARGETS)
                | (heldLeaves.isEmpty() ? 0 : HAS_HELD_LEAVES));
    Encoding.writeBytes(buffer, rule.selector().json());
    if (rule.hasPartition()) {
      buffer.writeLong(rule.partitionHash());
    }
    if (!rule.deferredTargets().isEmpty()) {
      Encoding.writeList(buffer, rule.deferredTargets().listEncodedKeys(), DocumentCodec::writeKey);
    }
    if (!heldLeaves.isEmpty()) {
      Encoding.writeList(buffer, heldLeaves, HeldLeaf::writeLeaf);
    }
  }

  /** Throws {@link IndexOutOfBoundsException} for truncated input, or an unknown phase or kind. */
  public static Rule readRule(ByteBuf buffer) {
    RuleId id = RuleId.readId(buffer);
    RulePhase phase = RulePhase.values()[buffer.readUnsignedByte()];
    int kindByte = buffer.readUnsignedByte();
    return new Rule(
        id,
        phase,
        RuleSelector.createSelector(
            RuleSelector.Kind.values()[kindByte & KIND_MASK], Encoding.readBytes(buffer)),
        (kindByte & HAS_PARTITION) != 0 ? buffer.readLong() : Rule.ALL_PARTITIONS,
        (kindByte & HAS_DEFERRED_TARGETS) != 0
            ? readTargets(buffer, (kindByte & HAS_HELD_LEAVES) != 0)
            : DeferredTargets.NONE);
  }

  private static DeferredTargets readTargets(ByteBuf buffer, boolean hasHeldLeaves) {
    DeferredTargets targets =
        DeferredTargets.decodeKeys(Encoding.readList(buffer, DocumentCodec::readKey));
    return hasHeldLeaves
        ? targets.withHeldLeaves(Encoding.readList(buffer, HeldLeaf::readLeaf).stream())
        : targets;
  }

  /** Returns the {@link RuleRecords record} of {@code rule}. */
  public static Document encodeRecord(Rule rule) {
    ByteBuf buffer = Unpooled.buffer();
    writeRule(buffer, rule);
    int stateCode =
        (rule.deferredTargets().countEntries() << (Byte.SIZE + 2)
                | rule.selector().getKind().ordinal() << Byte.SIZE
                | rule.phase().ordinal())
            + 1;
    return RuleRecords.createDocument(rule.id(), stateCode, ByteBufUtil.getBytes(buffer));
  }

  public static Rule decodeRecord(Document record) {
    return readRule(Unpooled.wrappedBuffer(RuleRecords.getBytes(record)));
  }
}
