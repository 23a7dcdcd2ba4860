package io.purgedb.cluster.migration;

import io.netty.buffer.ByteBuf;

/** The encodings that a cache or a Raft log may hold after an upgrade. No node writes them. */
public final class LegacyMetadataFormat {
  /** The operation type of a proposal under the rules of 0.1.0 to 0.3.0. */
  public static final int PROPOSE_UNTIL_0_3_0 = 2;

  /** The operation type that replaces the state with the one in its body. */
  public static final int REPLACE_STATE = 3;

  /** The operation type of a proposal without a timeline id. */
  public static final int PROPOSE_0_4_0 = 4;

  /** The command type of a voter change without machine tokens. */
  public static final int SET_VOTERS = 18;

  private LegacyMetadataFormat() {}

  /**
   * Returns whether the state at the reader index has no format byte, and ends after its
   * properties. Such a state starts with its version, whose first byte is 0.
   */
  public static boolean isLegacyState(ByteBuf buffer) {
    return buffer.getByte(buffer.readerIndex()) == 0;
  }
}
