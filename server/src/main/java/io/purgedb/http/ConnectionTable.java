package io.purgedb.http;

import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The open connections of a server. At the limit, a new connection replaces the oldest one that has
 * shown no valid credentials, so anonymous clients cannot exclude the users. The connections of an
 * account above 7/8 of the limit count as anonymous, as do those of the largest account while all
 * together exceed that, so no few accounts exclude the others. Thread-safe.
 */
final class ConnectionTable {
  /** How many replaced connections may still be open, because their loops close them later. */
  private static final int MAX_CLOSING_COUNT = 64;

  /** The newest anonymous connections, one in this many of the limit, get time to authenticate. */
  private static final int ANONYMOUS_SHARE_DIVISOR = 16;

  /** An account with at most this many connections keeps them, however many accounts there are. */
  private static final int MIN_PROTECTED_COUNT = 64;

  private final Set<Channel> channels = new HashSet<>();
  private final SequencedSet<Channel> anonymousChannels = new LinkedHashSet<>();
  private final Map<Channel, String> accountNamesByChannel = new HashMap<>();
  private final Map<String, SequencedSet<Channel>> channelsByAccountName = new HashMap<>();

  /** Those with over {@link #MIN_PROTECTED_COUNT} connections. */
  private final Set<String> largeAccountNames = new HashSet<>();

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
    SequencedSet<Channel> existing = channelsByAccountName.get(accountName);
    if ((existing == null ? 0 : existing.size()) >= maxAccountConnectionCount) {
      return false;
    }
    if (!anonymousChannels.remove(channel)) {
      return true;
    }
    accountNamesByChannel.put(channel, accountName);
    SequencedSet<Channel> accountChannels =
        channelsByAccountName.computeIfAbsent(accountName, _ -> new LinkedHashSet<>());
    accountChannels.add(channel);
    if (accountChannels.size() > MIN_PROTECTED_COUNT) {
      largeAccountNames.add(accountName);
    }
    if (accountNamesByChannel.size() > maxAccountConnectionCount) {
      largeAccountNames.stream()
          .map(name -> Objects.requireNonNull(channelsByAccountName.get(name)))
          .max(Comparator.comparingInt(Set::size))
          .map(SequencedSet::getLast)
          .ifPresent(
              newest -> {
                removeFromAccount(newest);
                anonymousChannels.add(newest);
              });
    }
    return !anonymousChannels.contains(channel);
  }

  synchronized int getCount() {
    return channels.size();
  }

  synchronized List<Channel> listChannels() {
    return List.copyOf(channels);
  }

  private synchronized void removeChannel(Channel channel) {
    removeFromAccount(channel);
    channels.remove(channel);
    anonymousChannels.remove(channel);
  }

  private void removeFromAccount(Channel channel) {
    String accountName = accountNamesByChannel.remove(channel);
    if (accountName == null) {
      return;
    }
    Set<Channel> accountChannels = Objects.requireNonNull(channelsByAccountName.get(accountName));
    accountChannels.remove(channel);
    if (accountChannels.size() <= MIN_PROTECTED_COUNT) {
      largeAccountNames.remove(accountName);
    }
    if (accountChannels.isEmpty()) {
      channelsByAccountName.remove(accountName);
    }
  }
}
