package io.purgedb.transport;

import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/** What one worker's {@link Rpc} knows about another node. */
final class PeerState {
  private static final int REPLAY_SLOT_COUNT = 256;

  /**
   * Call ids start at a random value, so a larger distance means another process. One that starts
   * within this distance below its predecessor is ignored, which has a probability of 5e-10.
   */
  private static final long MAX_CALL_ID_DISTANCE = 1L << 24;

  final int nodeId;

  /** By calling worker, work class and size, because these select different connections. */
  private final Int2ObjectMap<long[]> latestCallIdsBySender = new Int2ObjectOpenHashMap<>();

  /** By call id, the actions that cancel its unfinished calls of cancellable methods. */
  final Long2ObjectMap<Runnable> cancelActionsByCallId = new Long2ObjectLinkedOpenHashMap<>(2);

  /** By method id, when its last backlog notice expires. */
  final Int2LongMap backlogEndNanosByMethodId = new Int2LongOpenHashMap(2);

  /** Whether a message was sent since the last one was received. */
  boolean isAwaitingMessage;

  /** When the first of those messages was sent. */
  long awaitingSinceNanos;

  long lastPingNanos;

  /** See {@link Rpc#setFencedNodeIds}. */
  boolean isFenced;

  boolean isUnresponsive;
  boolean isUnreachable;

  /** Whether it has been unreachable and silent for as long as a request would wait for it. */
  boolean isDown;

  /** Whether {@link #isDown} was ever true, and when it last was. */
  boolean wasDown;

  long lastDownNanos;

  PeerState(int nodeId) {
    this.nodeId = nodeId;
  }

  /**
   * Returns false for a request that was served before, and for some that were overtaken by
   * hundreds of later ones. A refusal is only definite if no duplicate of the request can run.
   */
  boolean admitRequest(WorkClass workClass, long callId, boolean isLarge) {
    int senderKey =
        (Rpc.getCallerIndex(callId) << Byte.SIZE) | (workClass.getIndex() << 1) | (isLarge ? 1 : 0);
    long[] latestCallIds =
        latestCallIdsBySender.computeIfAbsent(senderKey, _ -> new long[REPLAY_SLOT_COUNT]);
    int slot = (int) callId & (REPLAY_SLOT_COUNT - 1);
    long distance = latestCallIds[slot] - callId;
    if (distance >= 0 && distance < MAX_CALL_ID_DISTANCE) {
      return false;
    }
    latestCallIds[slot] = callId;
    return true;
  }
}
