package io.purgedb.bench.workload;

import io.purgedb.bench.check.ExpectedState;
import io.purgedb.bench.check.ReadOperations;
import io.purgedb.bench.check.WriteOperations;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.driver.DriverRequest.Edit;
import java.util.ArrayList;
import java.util.List;

/** Creates the phases that visit every slot: scan, load and verification. */
public record Sweeps(ExpectedState state, ReadOperations reads, WriteOperations writes) {
  public static final int LIST_SLOT_COUNT = 5_000;

  private static final int LOAD_BATCH_BYTES = 1_500_000;
  private static final int MAX_LOAD_BATCH_SIZE = 1_000;
  private static final int SLOTS_PER_QUERY = 100;

  /** Adopts the documents that earlier runs left in the slots. */
  public SlotSweep createScan(int startSlot, int endSlot) {
    return new SlotSweep(
        startSlot,
        endSlot,
        LIST_SLOT_COUNT,
        (start, end, output) -> output.accept(reads.createScan(start, end).withRetries()));
  }

  /** Creates a document in each empty slot below {@code documentCount}. */
  public SlotSweep createLoad(int documentCount, int meanBodyBytes) {
    return new SlotSweep(
        0,
        documentCount,
        Math.clamp(LOAD_BATCH_BYTES / meanBodyBytes, 1, MAX_LOAD_BATCH_SIZE),
        (start, end, output) -> {
          List<Edit> edits = new ArrayList<>();
          for (int slot = start; slot < end; slot++) {
            Edit edit = state.claimCreate(slot);
            if (edit != null) {
              edits.add(edit);
            }
          }
          if (!edits.isEmpty()) {
            output.accept(writes.createWrite(edits));
          }
        });
  }

  /** Compares the listing of all slots with the expected state. */
  public SlotSweep createListVerification() {
    return new SlotSweep(
        0,
        state.getSlotCount(),
        LIST_SLOT_COUNT,
        (start, end, output) -> output.accept(reads.createListing(start, end).withRetries()));
  }

  /**
   * Reads the current and the purged documents of each slot that changed after {@code sinceMillis}.
   * If {@code withQueries}, also queries the unique terms of 1% of those slots.
   */
  public SlotSweep createReadVerification(int sinceMillis, boolean withQueries) {
    return new SlotSweep(
        0,
        state.getSlotCount(),
        1,
        (slot, _, output) -> {
          if (!state.isChangedAfter(slot, sinceMillis)) {
            return;
          }
          int lastIncarnation = state.getCurrentId(slot).incarnation();
          int firstIncarnation =
              lastIncarnation - lastIncarnation % ExpectedState.INCARNATION_STRIDE;
          for (int incarnation = firstIncarnation; incarnation <= lastIncarnation; incarnation++) {
            DocumentId id = new DocumentId(slot, incarnation);
            output.accept(reads.createRead(id).withRetries());
            if (withQueries && slot % SLOTS_PER_QUERY == 0) {
              output.accept(reads.createUniqueQuery(id).withRetries());
            }
          }
        });
  }
}
