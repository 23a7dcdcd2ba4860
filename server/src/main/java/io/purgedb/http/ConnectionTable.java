package io.purgedb.http;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The open connections of a server. At the limit, a new connection replaces the oldest one that has
 * shown no valid credentials, so anonymous clients cannot exclude the users. The connections of an
 * account above 7/8 of the limit count as anonymous, so no account excludes the others.
 * Thread-safe.
 */
final class ConnectionTable {
  /** How many replaced connections may still be open, because their loops close them later. */
  private static final int MAX_CLOSING_COUNT = 64;

  /** The newest anonymous connections, one in this many of the limit, get time to authenticate. */
  private static final int ANONYMOUS_SHARE_DIVISOR = 16;

  private final Set<Channel> channels = new HashSet<>();
  private final SequencedSet<Channel> anonymousChannels = new LinkedHashSet<>();
  private final Map<Channel, String> accountNamesByChannel = new HashMap<>();
  private final Map<String, Integer> countsByAccountName = new HashMap<>();
  private int maxAccountConnectionCount;

  /** Returns false if {@code maxCount} connections are open and none can be replaced. */
  boolean tryEnsureCapacity(int maxCount) {
    Channel replaced;
    synchronized (this) {
      int anonymousShare = Math.ceilDiv(maxCount, ANONYMOUS_SHARE_DIVISOR);
      maxAccountConnectionCount = maxCount - 2 * anonymousShare;
      if (channels.size() < maxCount) {
        return true;
      }
      if (anonymousChannels.size() <= anonymousShare) {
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

  /**
   * Returns false if {@code channel} stays replaceable, because its account has too many others.
   */
  synchronized boolean markAuthenticated(Channel channel, String accountName) {
    if (countsByAccountName.getOrDefault(accountName, 0) >= maxAccountConnectionCount) {
      return false;
    }
    if (anonymousChannels.remove(channel)) {
      accountNamesByChannel.put(channel, accountName);
      countsByAccountName.merge(accountName, 1, Integer::sum);
    }
    return true;
  }

  synchronized int getCount() {
    return channels.size();
  }

  synchronized List<Channel> listChannels() {
    return List.copyOf(channels);
  }

  private synchronized void removeChannel(Channel channel) {
    String accountName = accountNamesByChannel.remove(channel);
    if (accountName != null) {
      countsByAccountName.computeIfPresent(accountName, (_, count) -> count > 1 ? count - 1 : null);
    }
    channels.remove(channel);
    anonymousChannels.remove(channel);
  }
}
