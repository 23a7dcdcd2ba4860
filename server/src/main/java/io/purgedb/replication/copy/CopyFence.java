package io.purgedb.replication.copy;

import io.purgedb.model.Document;
import io.purgedb.model.Mutation;
import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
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
  private static final int MAX_RAISE_COUNT = 64;

  private final ShardStore store;
  private final LongSupplier clock;
  private final NavigableMap<Integer, Long> raiseNanosByNumber = new TreeMap<>();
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
    long nowNanos = clock.getAsLong();
    Map<Integer, Long> ageNanosByNumber = new TreeMap<>(raiseNanosByNumber);
    ageNanosByNumber.replaceAll((_, raiseNanos) -> nowNanos - raiseNanos);
    return ageNanosByNumber;
  }

  private void recordRaise() {
    raiseNanosByNumber.put(number, clock.getAsLong());
    if (raiseNanosByNumber.size() > MAX_RAISE_COUNT) {
      raiseNanosByNumber.pollFirstEntry();
    }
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
