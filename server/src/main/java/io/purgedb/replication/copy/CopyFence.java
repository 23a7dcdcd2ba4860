package io.purgedb.replication.copy;

import io.purgedb.model.Document;
import io.purgedb.model.Mutation;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The lowest {@link io.purgedb.model.FenceHistory fence number} with which a copy proposes or
 * accepts a write. It only grows. Each anti-entropy round carries it both ways, so a copy that has
 * passed a barrier or a recovery has every number that was durable on two copies.
 */
public final class CopyFence {
  private static final String ATTRIBUTE = "fence";

  /** A fence rises about once a second at most, and a node retains a selector for an hour. */
  private static final int MAX_RAISE_COUNT = 4096;

  private static final int MAX_REPORTED_COUNT = 64;

  private final ShardStore store;
  private final LongSupplier clock;
  private final IntList raisedNumbers = new IntArrayList(1);
  private final LongList raiseNanos = new LongArrayList(1);
  private int number;
  private int syncedNumber;

  CopyFence(ShardStore store, LongSupplier clock) {
    this.clock = clock;
    this.store = store;
    byte[] saved = store.getAttribute(ATTRIBUTE);
    number = saved == null ? 0 : ByteBuffer.wrap(saved).getInt();
    syncedNumber = number;
    recordRaise();
  }

  public int getNumber() {
    return number;
  }

  /** Returns for how long this process has known each of its latest numbers. */
  public Map<Integer, Long> getAgeNanos() {
    return getAgeNanos(0);
  }

  /** Returns the ages of the latest numbers that are at least {@code minAgeNanos} old. */
  public Map<Integer, Long> getAgeNanos(long minAgeNanos) {
    long nowNanos = clock.getAsLong();
    Map<Integer, Long> ageNanosByNumber = new TreeMap<>();
    for (int index = raisedNumbers.size() - 1;
        index >= 0 && ageNanosByNumber.size() < MAX_REPORTED_COUNT;
        index--) {
      long ageNanos = nowNanos - raiseNanos.getLong(index);
      if (ageNanos >= minAgeNanos) {
        ageNanosByNumber.put(raisedNumbers.getInt(index), ageNanos);
      }
    }
    return ageNanosByNumber;
  }

  private void recordRaise() {
    if (raisedNumbers.size() == MAX_RAISE_COUNT) {
      raisedNumbers.removeInt(0);
      raiseNanos.removeLong(0);
    }
    raisedNumbers.add(number);
    raiseNanos.add(clock.getAsLong());
  }

  /** Selector orders do not test local documents, so their writes pass with any number. */
  public boolean refusesMutation(Mutation mutation) {
    return mutation instanceof Mutation.AddLeaf write
        && write.fenceNumber() < number
        && !Document.isLocalId(write.id());
  }

  /** Completes once a number of at least {@code minNumber} is durable. The copy must be active. */
  public CompletableFuture<Void> raiseNumber(int minNumber) {
    if (minNumber > number) {
      number = minNumber;
      recordRaise();
      store.setAttribute(ATTRIBUTE, ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
    }
    return minNumber <= syncedNumber
        ? CompletableFuture.completedFuture(null)
        : store.awaitSync().thenRun(() -> syncedNumber = Math.max(syncedNumber, minNumber));
  }
}
