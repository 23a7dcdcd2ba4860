package io.purgedb.replication.copy;

import io.purgedb.model.ShardId;
import it.unimi.dsi.fastutil.objects.ObjectListIterator;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cost of periodic work independent of the number of idle copies. It tracks which copies
 * are <em>busy</em>, and in which order they changed, so that a peer pulls only from those.
 */
public final class CopyActivity {
  private final Set<ShardCopy> busyCopies = new ReferenceLinkedOpenHashSet<>();
  private final ReferenceLinkedOpenHashSet<ShardCopy> changeOrder =
      new ReferenceLinkedOpenHashSet<>();

  /** Random, so that a version from another process is recognized. */
  private final long firstVersion;

  private long version;
  private long changeCount;
  private Runnable recoveryListener = () -> {};
  private Consumer<ShardId> changeListener = _ -> {};

  CopyActivity(RandomGenerator random) {
    firstVersion = random.nextLong(1, Long.MAX_VALUE / 2);
    version = firstVersion;
  }

  public List<ShardCopy> listBusyCopies() {
    return List.copyOf(busyCopies);
  }

  public void removeSettledCopies() {
    for (ShardCopy copy : listBusyCopies()) {
      if (copy.isSettled()) {
        copy.isBusy = false;
        busyCopies.remove(copy);
      }
    }
  }

  /** Returns the shards that changed in or after {@code startVersion}, or null if it is unknown. */
  public @Nullable List<ShardId> listChangedShards(long startVersion) {
    if (startVersion < firstVersion || startVersion > version) {
      return null;
    }
    List<ShardId> shards = new ArrayList<>();
    if (!changeOrder.isEmpty()) {
      ObjectListIterator<ShardCopy> iterator = changeOrder.iterator(changeOrder.last());
      while (iterator.hasPrevious()) {
        ShardCopy copy = iterator.previous();
        if (copy.changeVersion < startVersion) {
          break;
        }
        shards.add(copy.getShard());
      }
    }
    return shards;
  }

  /** Returns how often {@link #recordChange} was called. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns a version that all later changes have or exceed, and no earlier one. */
  public long startVersion() {
    return ++version;
  }

  /** {@code listener} runs now if a copy is recovering, and whenever one starts to. */
  public void setRecoveryListener(Runnable listener) {
    recoveryListener = listener;
    if (busyCopies.stream().anyMatch(ShardCopy::isRecovering)) {
      listener.run();
    }
  }

  public void setChangeListener(Consumer<ShardId> listener) {
    changeListener = listener;
  }

  void reportRecovery() {
    recoveryListener.run();
  }

  void markBusy(ShardCopy copy) {
    if (!copy.isBusy) {
      copy.isBusy = true;
      busyCopies.add(copy);
    }
  }

  void recordChange(ShardCopy copy) {
    markBusy(copy);
    changeCount++;
    changeListener.accept(copy.getShard());
    if (copy.changeVersion < version) {
      copy.changeVersion = version;
      changeOrder.addAndMoveToLast(copy);
    }
  }

  /** The field values keep later calls from adding {@code copy} again. */
  void removeCopy(ShardCopy copy) {
    copy.isBusy = true;
    copy.changeVersion = Long.MAX_VALUE;
    busyCopies.remove(copy);
    changeOrder.remove(copy);
  }
}
