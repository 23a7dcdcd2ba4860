package io.purgedb.transport;

import io.netty.buffer.ByteBuf;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.function.Consumer;

/**
 * Carries messages between one worker and the same worker of other nodes. Delivery is best effort:
 * a message may be lost, and users must tolerate duplication and reordering, but it is never
 * altered, and never reaches two successive processes of a node. All calls and callbacks run on the
 * worker's event loop.
 */
public interface Network {
  /**
   * Any number of smaller messages may overtake a message of at least this size, but those of
   * {@link WorkClass#CATCH_UP} only if its connection has failed or was replaced.
   */
  int LARGE_MESSAGE_BYTES = 256 << 10;

  /** Receives the events of a {@link Network}. Callbacks never run inside {@link #send}. */
  interface Listener {
    /** Handles one message. {@code message} is valid only during the call. */
    void onMessage(int sourceNodeId, ByteBuf message);

    /** Reports that a connection failed or could not be opened, so messages may have been lost. */
    void onDisconnect(int nodeId);
  }

  int getLocalNodeId();

  void setListener(Listener listener);

  /**
   * Queues the message that {@code encoder} appends to the given buffer, and connects if needed.
   * The encoder runs at most once, during this call. {@code targetNodeId} is not the local node.
   * Messages of different work classes may overtake each other by any distance.
   *
   * @return false if the message was dropped because the node is unknown or its queue is full
   */
  boolean send(int targetNodeId, WorkClass workClass, Consumer<ByteBuf> encoder);

  /**
   * Returns a counter that rises at least twice a second while a large message to or from {@code
   * nodeId} makes progress.
   */
  default long getTransferProgress(int nodeId) {
    return 0;
  }

  /** Returns how often the whole node has written messages to a socket. Thread-safe. */
  default long countSocketWrites() {
    return 0;
  }
}
