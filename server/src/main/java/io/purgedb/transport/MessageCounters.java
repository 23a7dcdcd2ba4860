package io.purgedb.transport;

/**
 * The requests and responses that one {@link Rpc} has sent, by {@link Method#id}. On another
 * thread, a result may lack the latest messages.
 */
public final class MessageCounters {
  /** Follows the highest method id, and counts pings and their responses. */
  public static final int PING_ID = 256;

  private final long[] messageCounts = new long[PING_ID + 1];
  private final long[] byteCounts = new long[PING_ID + 1];

  MessageCounters() {}

  public long getMessageCount(int methodId) {
    return messageCounts[methodId];
  }

  public long getByteCount(int methodId) {
    return byteCounts[methodId];
  }

  void recordMessage(int methodId, int sizeBytes) {
    messageCounts[methodId]++;
    byteCounts[methodId] += sizeBytes;
  }
}
