package io.purgedb.http;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The open connections of a server. At the limit, a new connection replaces the oldest one that has
 * shown no valid credentials, so anonymous clients cannot exclude the users. Thread-safe.
 */
final class ConnectionTable {
  /** How many replaced connections may still be open, because their loops close them later. */
  private static final int MAX_CLOSING_COUNT = 64;

  /** The newest anonymous connections, one in this many of the limit, get time to authenticate. */
  private static final int ANONYMOUS_SHARE_DIVISOR = 16;

  private final Set<Channel> channels = new HashSet<>();
  private final SequencedSet<Channel> anonymousChannels = new LinkedHashSet<>();

  /** Returns false if {@code maxCount} connections are open and none can be replaced. */
  boolean tryEnsureCapacity(int maxCount) {
    Channel replaced;
    synchronized (this) {
      if (channels.size() < maxCount) {
        return true;
      }
      if (anonymousChannels.size() <= Math.ceilDiv(maxCount, ANONYMOUS_SHARE_DIVISOR)) {
        return false;
      }
      replaced = anonymousChannels.removeFirst();
    }
    replaced.close();
    return getCount() < maxCount + MAX_CLOSING_COUNT;
  }

  /** {@code channel} must be registered with a loop. */
  synchronized void addChannel(Channel channel) {
    channels.add(channel);
    anonymousChannels.add(channel);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
  }

  synchronized void markAuthenticated(Channel channel) {
    anonymousChannels.remove(channel);
  }

  synchronized int getCount() {
    return channels.size();
  }

  synchronized List<Channel> listChannels() {
    return List.copyOf(channels);
  }

  private synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
    anonymousChannels.remove(channel);
  }
}
