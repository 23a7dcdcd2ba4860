package io.purgedb.bench.check;

import io.purgedb.bench.check.SlotTable.Slot;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.RevisionId;
import io.purgedb.bench.driver.DocumentRevision;
import io.purgedb.bench.driver.DriverRequest.Edit;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What the database may contain. Each slot has a current incarnation, all lower ones being purged,
 * and the last confirmed revision of it. At most one write or purge of a slot is unresolved, so a
 * document's history is linear, and a correct answer lies between its <em>minimum generation</em>,
 * confirmed before the request was sent, and the last change sent before the answer arrived.
 *
 * <p>The {@code check} methods return a description of the violation, or null if there is none.
 */
public final class ExpectedState {
  /** The minimum generation of a document whose purge is saved. */
  static final int PURGED = Integer.MAX_VALUE;

  /** Each invocation starts the incarnations of its empty slots at a new multiple of this. */
  public static final int INCARNATION_STRIDE = 1_000;

  /** An operation owns the slot. */
  private static final int CLAIMED = 1;

  /** The generation after the confirmed one may exist. */
  private static final int WRITE_SENT = 2;

  /** The document may be absent. */
  private static final int PURGE_SENT = 4;

  /** A write had an unknown outcome. If it ran after a purge it would be a legitimate create. */
  private static final int PURGE_EXCLUDED = 8;

  private final SlotTable table = new SlotTable();
  private final AtomicInteger slotCount = new AtomicInteger();
  private final Queue<Integer> emptySlots = new ConcurrentLinkedQueue<>();

  /**
   * Exceeds the incarnations that earlier runs purged, whose new roots may not have generation 1.
   */
  private final AtomicInteger firstIncarnation = new AtomicInteger();

  private final long startNanos = System.nanoTime();

  /** Returns the exclusive upper bound of the slots in use. */
  public int getSlotCount() {
    return slotCount.get();
  }

  /** Returns the id of the document that {@code slot} holds, or will hold next if it is empty. */
  public DocumentId getCurrentId(int slot) {
    synchronized (table.getLock(slot)) {
      return new DocumentId(slot, table.getSlot(slot).getIncarnation());
    }
  }

  public boolean isLive(int slot) {
    synchronized (table.getLock(slot)) {
      return table.getSlot(slot).getGeneration() > 0;
    }
  }

  /** Returns whether a write or purge of the slot was confirmed after {@code millis}. */
  public boolean isChangedAfter(int slot, int millis) {
    synchronized (table.getLock(slot)) {
      Slot state = table.getSlot(slot);
      return Math.max(state.getWriteMillis(), state.getPurgeMillis()) > millis;
    }
  }

  /** Returns the time on the clock that stamps confirmations. It starts at 1. */
  public int getNowMillis() {
    return (int) ((System.nanoTime() - startNanos) / 1_000_000) + 1;
  }

  /** Offers every empty slot to {@link #claimCreate()}. Call once, with no request in flight. */
  public void collectEmptySlots() {
    for (int slot = 0; slot < slotCount.get(); slot++) {
      if (!isLive(slot)) {
        emptySlots.add(slot);
      }
    }
  }

  /** Claims the slot that has been empty for the longest time, or a new one. */
  public Edit claimCreate() {
    while (true) {
      Integer emptySlot = emptySlots.poll();
      Edit edit = claimCreate(emptySlot != null ? emptySlot : slotCount.getAndIncrement());
      if (edit != null) {
        return edit;
      }
    }
  }

  /** Returns null if the slot is live or claimed. */
  public @Nullable Edit claimCreate(int slot) {
    slotCount.accumulateAndGet(slot + 1, Math::max);
    return claimWrite(slot, false);
  }

  /** Returns null if the slot is empty or claimed. */
  public @Nullable Edit claimUpdate(int slot) {
    return claimWrite(slot, true);
  }

  private @Nullable Edit claimWrite(int slot, boolean isUpdate) {
    synchronized (table.getLock(slot)) {
      Slot state = table.getSlot(slot);
      if (state.hasAnyFlag(CLAIMED) || (state.getGeneration() > 0) != isUpdate) {
        return null;
      }
      if (!isUpdate && state.getIncarnation() == 0) {
        state.setIncarnation(firstIncarnation.get(), 0);
      }
      state.setFlags(CLAIMED | WRITE_SENT);
      return new Edit(new DocumentId(slot, state.getIncarnation()), state.getRevision());
    }
  }

  /** Returns null if the slot is empty, claimed or excluded from purges. */
  public @Nullable DocumentRevision claimPurge(int slot) {
    synchronized (table.getLock(slot)) {
      Slot state = table.getSlot(slot);
      RevisionId revision = state.getRevision();
      if (revision == null || state.hasAnyFlag(CLAIMED | PURGE_EXCLUDED)) {
        return null;
      }
      state.setFlags(CLAIMED | PURGE_SENT);
      return new DocumentRevision(new DocumentId(slot, state.getIncarnation()), revision);
    }
  }

  void excludeFromPurges(int slot) {
    synchronized (table.getLock(slot)) {
      table.getSlot(slot).setFlags(PURGE_EXCLUDED);
    }
  }

  /** Releases the claim of {@code edit} if its revision is confirmed, and returns whether it is. */
  boolean releaseIfConfirmed(Edit edit) {
    synchronized (table.getLock(edit.id().slot())) {
      Slot state = table.getSlot(edit.id().slot());
      boolean isConfirmed = state.getGeneration() == edit.getGeneration();
      if (isConfirmed) {
        state.clearFlags(CLAIMED);
      }
      return isConfirmed;
    }
  }

  void confirmPurge(DocumentId id) {
    synchronized (table.getLock(id.slot())) {
      table.getSlot(id.slot()).setIncarnation(id.incarnation() + 1, getNowMillis());
    }
    emptySlots.add(id.slot());
  }

  /** Records a document of an earlier run. */
  @Nullable String adoptDocument(DocumentRevision row) {
    int slot = row.id().slot();
    int strideCount = Math.round((float) row.id().incarnation() / INCARNATION_STRIDE) + 1;
    firstIncarnation.accumulateAndGet(strideCount * INCARNATION_STRIDE, Math::max);
    slotCount.accumulateAndGet(slot + 1, Math::max);
    synchronized (table.getLock(slot)) {
      Slot state = table.getSlot(slot);
      if (state.getGeneration() > 0) {
        return "listed together with incarnation " + state.getIncarnation() + " of its slot";
      }
      state.setIncarnation(row.id().incarnation(), 0);
      state.setRevision(row.revision(), 0);
      return null;
    }
  }

  /** Returns the minimum generation for a request that is about to be sent. */
  public int getMinGeneration(DocumentId id) {
    return getMinGeneration(id, Integer.MAX_VALUE);
  }

  /**
   * Returns a lower bound of the minimum generation for a request sent at {@code sentMillis}. It is
   * 0 if the slot has changed since then.
   */
  int getMinGeneration(DocumentId id, int sentMillis) {
    synchronized (table.getLock(id.slot())) {
      Slot state = table.getSlot(id.slot());
      if (id.incarnation() < state.getIncarnation()) {
        return state.getPurgeMillis() < sentMillis ? PURGED : 0;
      }
      return state.getWriteMillis() < sentMillis ? state.getGeneration() : 0;
    }
  }

  /**
   * Checks a returned revision. If {@code isConfirmation}, every later request must see it: that
   * holds after a write's acknowledgement or a document read, but not after a hit or a row.
   */
  @Nullable String checkPresent(
      DocumentId id, RevisionId revision, int minGeneration, boolean isConfirmation) {
    if (minGeneration == PURGED) {
      return "purged revision " + revision + " was returned";
    }
    if (revision.generation() < Math.max(minGeneration, 1)) {
      return "stale revision " + revision + "; generation " + minGeneration + " was confirmed";
    }
    synchronized (table.getLock(id.slot())) {
      Slot state = table.getSlot(id.slot());
      if (id.incarnation() < state.getIncarnation()) {
        return null;
      }
      int generation = state.getGeneration();
      int maxGeneration = generation + (state.hasAnyFlag(WRITE_SENT) ? 1 : 0);
      if (id.incarnation() > state.getIncarnation() || revision.generation() > maxGeneration) {
        return "revision " + revision + " was never written";
      }
      if (revision.generation() == generation && !revision.equals(state.getRevision())) {
        return "revision " + revision + " differs from confirmed revision " + state.getRevision();
      }
      if (revision.generation() > generation && isConfirmation) {
        state.setRevision(revision, getNowMillis());
        state.clearFlags(WRITE_SENT);
      }
      return null;
    }
  }

  /** Returns whether {@code generation} is confirmed, and no later write or purge was sent. */
  boolean isUnchanged(DocumentId id, int generation) {
    synchronized (table.getLock(id.slot())) {
      Slot state = table.getSlot(id.slot());
      return generation > 0
          && state.getIncarnation() == id.incarnation()
          && state.getGeneration() == generation
          && !state.hasAnyFlag(WRITE_SENT | PURGE_SENT);
    }
  }

  @Nullable String checkAbsent(DocumentId id, int minGeneration) {
    if (minGeneration == 0 || minGeneration == PURGED) {
      return null;
    }
    synchronized (table.getLock(id.slot())) {
      Slot state = table.getSlot(id.slot());
      return id.incarnation() < state.getIncarnation() || state.hasAnyFlag(PURGE_SENT)
          ? null
          : "missing, although generation " + minGeneration + " was confirmed";
    }
  }
}
