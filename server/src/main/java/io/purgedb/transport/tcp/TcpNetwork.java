package io.purgedb.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Network;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One channel of a node. The messages of a loop iteration form one frame per node and lane. */
final class TcpNetwork implements Network {
  /** The frame that this channel is filling for one peer. */
  private static final class Outbox {
    final Peer peer;
    @Nullable ByteBuf frame;

    Outbox(Peer peer) {
      this.peer = peer;
    }

    void submitFrame() {
      ByteBuf finished = frame;
      if (finished != null) {
        frame = null;
        peer.sendFrame(Frame.finish(finished));
      }
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(TcpNetwork.class);

  final EpollEventLoop loop;
  private final TcpTransport transport;
  private final int channelIndex;
  private final Long2ObjectMap<Outbox> outboxesByNodeAndLane = new Long2ObjectOpenHashMap<>();
  private final Queue<Outbox> openOutboxes = new ArrayDeque<>();
  private volatile @Nullable Listener listener;

  TcpNetwork(TcpTransport transport, int channelIndex, EpollEventLoop loop) {
    this.transport = transport;
    this.channelIndex = channelIndex;
    this.loop = loop;
  }

  @Override
  public int getLocalNodeId() {
    return transport.getNodeId();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public boolean send(int targetNodeId, WorkClass workClass, Consumer<ByteBuf> encoder) {
    Outbox outbox = findOutbox(targetNodeId, workClass, false);
    if (outbox == null || !outbox.peer.acceptsMessages()) {
      return false;
    }
    ByteBuf frame = outbox.frame;
    if (frame == null) {
      frame = Frame.allocate(channelIndex);
      outbox.frame = frame;
      if (openOutboxes.isEmpty()) {
        loop.executeAfterIteration(this::submitFrames);
      }
      openOutboxes.add(outbox);
    }
    int lengthIndex = frame.writerIndex();
    boolean isAppended = Frame.appendMessage(frame, encoder);
    if (!isAppended) {
      LOGGER.error(
          "A message to node {} exceeds {} bytes and was not sent",
          targetNodeId,
          Frame.MAX_MESSAGE_BYTES);
    } else if (frame.getInt(lengthIndex) >= LARGE_MESSAGE_BYTES) {
      outbox.frame = frame.copy(0, lengthIndex);
      outbox.submitFrame();
      return sendLargeFrame(targetNodeId, workClass, Frame.sliceLastMessage(frame, lengthIndex));
    }
    if (Frame.isFull(frame)) {
      outbox.submitFrame();
    }
    return isAppended;
  }

  private boolean sendLargeFrame(int targetNodeId, WorkClass workClass, ByteBuf frame) {
    Outbox outbox = findOutbox(targetNodeId, workClass, true);
    if (outbox == null || !outbox.peer.acceptsMessages()) {
      frame.release();
      return false;
    }
    outbox.peer.sendFrame(Frame.finish(frame));
    return true;
  }

  /** The receiver of a frame sends heartbeats, so reads show the progress of both directions. */
  @Override
  public long getTransferProgress(int nodeId) {
    Outbox outbox = findOutbox(nodeId, WorkClass.CONTROL, true);
    return outbox == null ? 0 : outbox.peer.getReadCount();
  }

  @Override
  public long countSocketWrites() {
    return transport.countSocketWrites();
  }

  boolean hasListener() {
    return listener != null;
  }

  /** Call it on this channel's loop. */
  void deliverMessages(int sourceNodeId, ByteBuf messages) {
    Listener current = listener;
    try {
      int endIndex = messages.writerIndex();
      while (current != null && messages.isReadable()) {
        int messageEndIndex = Frame.enterMessage(messages);
        current.onMessage(sourceNodeId, messages);
        messages.setIndex(messageEndIndex, endIndex);
      }
    } catch (Throwable failure) {
      loop.halt(failure);
    }
  }

  /** Thread-safe. */
  void reportDisconnect(int nodeId) {
    Listener current = listener;
    if (current != null) {
      loop.execute(WorkClass.CONTROL, () -> current.onDisconnect(nodeId));
    }
  }

  private @Nullable Outbox findOutbox(int nodeId, WorkClass workClass, boolean isLarge) {
    int laneIndex = transport.selectLaneIndex(channelIndex, workClass, isLarge);
    long key = (long) nodeId * TcpTransport.LANE_COUNT + laneIndex;
    Outbox outbox = outboxesByNodeAndLane.get(key);
    if (outbox == null) {
      Peer peer = transport.findPeer(laneIndex, nodeId);
      if (peer != null) {
        outbox = new Outbox(peer);
        outboxesByNodeAndLane.put(key, outbox);
      }
    }
    return outbox;
  }

  private void submitFrames() {
    while (!openOutboxes.isEmpty()) {
      openOutboxes.remove().submitFrame();
    }
  }
}
