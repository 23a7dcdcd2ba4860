package io.purgedb.http;

import io.netty.channel.Channel;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Starts to read a few new connections in each iteration of a loop. A request has no work class
 * until its head is decoded, so thousands of new connections would otherwise delay the established
 * ones outside the scheduler. Runs on the loop.
 */
final class ReadStartQueue {
  private static final int CHANNELS_PER_ITERATION = 16;

  private final EpollEventLoop loop;
  private final Deque<Channel> channels = new ArrayDeque<>();

  ReadStartQueue(EpollEventLoop loop) {
    this.loop = loop;
  }

  /** {@code channel} is registered, and its automatic reading is disabled. */
  void addChannel(Channel channel) {
    if (channels.isEmpty()) {
      scheduleStart();
    }
    channels.add(channel);
  }

  private void scheduleStart() {
    loop.execute(WorkClass.CONTROL, () -> loop.executeAfterIteration(this::startReads));
  }

  private void startReads() {
    for (int count = 0; count < CHANNELS_PER_ITERATION && !channels.isEmpty(); count++) {
      // Half are the newest, so that a client that connects after a burst does not wait for it.
      Channel channel = count % 2 == 0 ? channels.removeFirst() : channels.removeLast();
      if (channel.isActive()) {
        channel.config().setAutoRead(true);
      }
    }
    if (!channels.isEmpty()) {
      scheduleStart();
    }
  }
}
