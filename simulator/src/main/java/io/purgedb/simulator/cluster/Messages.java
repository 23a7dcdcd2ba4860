package io.purgedb.simulator.cluster;

import io.purgedb.replication.bulk.RecordProtocol;
import io.purgedb.replication.copy.SyncProtocol;
import java.nio.ByteBuffer;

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

  public static boolean isResponse(byte[] message) {
    return message[0] == 1;
  }

  /** Returns the id that a request and its response have in common. */
  public static long getCallId(byte[] message) {
    return ByteBuffer.wrap(message).getLong(1);
  }

  /** Returns whether {@code message} fetches documents for anti-entropy, in either form. */
  public static boolean isFetch(byte[] message) {
    int methodId = getMethodId(message);
    return methodId == SyncProtocol.FETCH.id() || methodId == RecordProtocol.FETCH_RECORDS.id();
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
