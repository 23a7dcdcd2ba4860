package io.purgedb.model;

import io.netty.buffer.ByteBuf;
import java.util.HexFormat;

/**
 * The id of an erasure order and of its rule. Its text form has 28 hexadecimal digits.
 *
 * @param high the first 16 digits
 * @param low the last 12 digits
 */
public record RuleId(long high, long low) implements Comparable<RuleId> {
  public static final long HANDOVER_SALT = 0;

  public static RuleId parseId(String orderId) {
    return new RuleId(
        HexFormat.fromHexDigitsToLong(orderId, 0, 16),
        HexFormat.fromHexDigitsToLong(orderId, 16, 28));
  }

  public static RuleId readId(ByteBuf buffer) {
    return new RuleId(
        buffer.readLong(), (long) buffer.readUnsignedShort() << 32 | buffer.readUnsignedInt());
  }

  public static void writeId(ByteBuf buffer, RuleId id) {
    buffer.writeLong(id.high).writeShort((int) (id.low >>> 32)).writeInt((int) id.low);
  }

  /** Returns the id of the order that runs this one again after a handover. */
  public RuleId deriveHandoverId() {
    return deriveId(HANDOVER_SALT);
  }

  /** Returns an id of the same time and node, which depends only on this one and {@code salt}. */
  public RuleId deriveId(long salt) {
    return new RuleId(high, mixInto(salt) >>> 16);
  }

  public long mixInto(long hash) {
    return Hashing.mix(Hashing.mix(hash, high), low);
  }

  @Override
  public int compareTo(RuleId other) {
    return high != other.high
        ? Long.compareUnsigned(high, other.high)
        : Long.compare(low, other.low);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low, 12);
  }
}
