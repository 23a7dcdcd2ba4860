package io.purgedb.simulator.cluster;

/** Classifies the messages of {@link io.purgedb.transport.Rpc}. */
public final class Messages {
  private static final int PROPOSE_METHOD_ID = 1;
  private static final int MERGE_METHOD_ID = 2;
  private static final int EDIT_METHOD_ID = 3;

  private Messages() {}

  /** Returns whether {@code message} starts a remote call. */
  public static boolean isRequest(byte[] message) {
    return message[0] == 0;
  }

  /** Returns the id of the method that {@code message} calls, or -1 if it is no request. */
  public static int getMethodId(byte[] message) {
    return isRequest(message) ? Byte.toUnsignedInt(message[1 + Long.BYTES]) : -1;
  }

  /** Returns whether {@code message} is a proposal, a merge or a forwarded edit. */
  static boolean isStepOfEdit(byte[] message) {
    int methodId = getMethodId(message);
    return methodId >= PROPOSE_METHOD_ID && methodId <= EDIT_METHOD_ID;
  }

  public static boolean isProposal(byte[] message) {
    return getMethodId(message) == PROPOSE_METHOD_ID;
  }

  /** The second phase of a purge is a merge that ends with an empty list of sources. */
  static boolean isSecondPhase(byte[] message) {
    return getMethodId(message) == MERGE_METHOD_ID && message[message.length - 1] == 0;
  }
}
