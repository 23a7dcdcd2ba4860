package io.purgedb.http;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Bounds the memory that connections hold outside the reservations of their requests: heads,
 * pipelined messages and unfinished login bodies. It is allocated before it can be refused, so the
 * budget closes the connections that have held it longest. An admitted request pins the memory of
 * its connection, which exempts it. Thread-safe.
 */
final class InputBudget {
  private static final int HEAP_PERCENT = 12;

  /** The connection limit bounds the total of this allowance. */
  private static final int UNCOUNTED_BYTES = 8 << 10;

  private final long limitBytes;

  // Guarded by this.
  private final SequencedSet<Usage> evictableUsages = new LinkedHashSet<>();
  private long totalBytes;
  private long totalPinnedBytes;

  /** The part of {@link #totalBytes} whose connections are being closed. */
  private long evictedBytes;

  InputBudget(long maxHeapBytes) {
    limitBytes = maxHeapBytes / 100 * HEAP_PERCENT;
  }

  Usage createUsage(Channel channel) {
    return new Usage(channel);
  }

  /** The memory of one connection. Only that connection's loop calls its methods. */
  final class Usage {
    private final Channel channel;
    private long sizeBytes;
    private long pinnedBytes;
    private boolean isEvicted;

    private Usage(Channel channel) {
      this.channel = channel;
    }

    /** Records {@code retainedBytes}, and closes connections until the rest fits the limit. */
    void recordSize(long retainedBytes) {
      long countedBytes = Math.max(0, retainedBytes - UNCOUNTED_BYTES);
      if (countedBytes != sizeBytes) {
        resizeAndEvict(countedBytes).forEach(Channel::close);
      }
    }

    /**
     * Returns false if pinned memory would leave less than a quarter of the limit for new heads.
     */
    boolean tryPinMemory() {
      return trySetPinnedBytes(sizeBytes);
    }

    void unpinMemory() {
      trySetPinnedBytes(0);
    }

    private boolean trySetPinnedBytes(long newBytes) {
      if (newBytes != pinnedBytes) {
        synchronized (InputBudget.this) {
          if (totalPinnedBytes + newBytes - pinnedBytes > limitBytes - limitBytes / 4) {
            return false;
          }
          totalPinnedBytes += newBytes - pinnedBytes;
          pinnedBytes = newBytes;
          updateEvictability();
        }
      }
      return true;
    }

    private List<Channel> resizeAndEvict(long newBytes) {
      List<Channel> evictedChannels = new ArrayList<>();
      synchronized (InputBudget.this) {
        totalBytes += newBytes - sizeBytes;
        evictedBytes += isEvicted ? newBytes - sizeBytes : 0;
        sizeBytes = newBytes;
        updateEvictability();
        // The loops of evicted connections may free their memory slower than this one allocates.
        if (totalBytes > 2 * limitBytes && evictableUsages.remove(this)) {
          evictedChannels.add(markEvicted());
        }
        while (totalBytes - evictedBytes > limitBytes && !evictableUsages.isEmpty()) {
          evictedChannels.add(evictableUsages.removeFirst().markEvicted());
        }
      }
      return evictedChannels;
    }

    private Channel markEvicted() {
      isEvicted = true;
      evictedBytes += sizeBytes;
      return channel;
    }

    private void updateEvictability() {
      if (sizeBytes > pinnedBytes && !isEvicted) {
        evictableUsages.add(this);
      } else {
        evictableUsages.remove(this);
      }
    }
  }
}
