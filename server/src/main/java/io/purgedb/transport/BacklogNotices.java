package io.purgedb.transport;

import io.purgedb.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the notices of this worker's {@link BacklogMonitor monitors}, and holds those of others.
 */
final class BacklogNotices {
  private final EventLoop loop;
  private final MessageSender sender;
  private final PeerTable peers;
  private final int localNodeId;
  private final int workerCount;
  private final PeerState localState;
  private final Int2ObjectMap<BacklogMonitor> monitorsByMethodId = new Int2ObjectOpenHashMap<>();

  /** By method id, when the last backlog notice of any node expires. */
  private final Int2LongMap backlogEndNanosByMethodId = new Int2LongOpenHashMap();

  final QueryQueueMeter queryQueue = new QueryQueueMeter();
  BooleanSupplier sendsBacklogNotices = () -> false;

  BacklogNotices(
      EventLoop loop, MessageSender sender, PeerTable peers, int localNodeId, int workerCount) {
    this.loop = loop;
    this.sender = sender;
    this.peers = peers;
    this.localNodeId = localNodeId;
    this.workerCount = workerCount;
    this.localState = new PeerState(localNodeId);
  }

  /** Returns whether {@link #getBackloggedNodes} has any node. */
  boolean hasBackloggedNode(Method<?, ?> method) {
    return isBeforeEnd(backlogEndNanosByMethodId, method.id());
  }

  /** Returns the nodes, the local one included, on which the calls of {@code method} queue. */
  BitSet getBackloggedNodes(Method<?, ?> method) {
    BitSet nodeIds = new BitSet();
    if (hasBackloggedNode(method)) {
      for (PeerState peer : peers.getAll()) {
        nodeIds.set(peer.nodeId, isBeforeEnd(peer.backlogEndNanosByMethodId, method.id()));
      }
      nodeIds.set(localNodeId, isBeforeEnd(localState.backlogEndNanosByMethodId, method.id()));
    }
    return nodeIds;
  }

  void recordBacklogNotice(PeerState peer, int methodId) {
    long endNanos = loop.getNanos() + BacklogMonitor.NOTICE_VALIDITY_NANOS;
    peer.backlogEndNanosByMethodId.put(methodId, endNanos);
    backlogEndNanosByMethodId.put(methodId, endNanos);
  }

  /** Returns null for a request that does not queue with new requests, or if notices are off. */
  <Q> @Nullable BacklogMonitor findMonitor(Method<Q, ?> method, Q request) {
    if (!method.isCancellable()
        || !method.isSheddable().test(request)
        || !sendsBacklogNotices.getAsBoolean()) {
      return null;
    }
    return monitorsByMethodId.computeIfAbsent(method.id(), this::createMonitor);
  }

  private boolean isBeforeEnd(Int2LongMap endNanosByMethodId, int methodId) {
    return endNanosByMethodId.containsKey(methodId)
        && loop.getNanos() - endNanosByMethodId.get(methodId) < 0;
  }

  private BacklogMonitor createMonitor(int methodId) {
    return new BacklogMonitor(
        loop,
        workerCount,
        queryQueue,
        (nodeId, callId) -> {
          if (nodeId == localNodeId) {
            recordBacklogNotice(localState, methodId);
          } else {
            sender.sendBacklogNotice(nodeId, callId, methodId);
          }
        });
  }
}
