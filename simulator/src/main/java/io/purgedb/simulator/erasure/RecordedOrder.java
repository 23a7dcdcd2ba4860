package io.purgedb.simulator.erasure;

import static io.purgedb.simulator.history.History.NEVER;

import io.purgedb.erasure.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One order of the workload, for the documents of {@code patient} or else for {@code ids}. */
final class RecordedOrder {
  final @Nullable String patient;
  final List<String> ids;
  final boolean isLeavesOnly;
  final long startTime;

  /** When a receipt first showed the order as saved. */
  long savedTime = NEVER;

  /** When the first request started that may release the order. */
  long releaseTime;

  /** The latest receipt, or null if the order is not known to exist. */
  @Nullable Receipt receipt;

  RecordedOrder(
      @Nullable String patient,
      List<String> ids,
      boolean isLeavesOnly,
      boolean isStanding,
      long startTime) {
    this.patient = patient;
    this.ids = ids;
    this.isLeavesOnly = isLeavesOnly;
    this.startTime = startTime;
    releaseTime = isStanding ? NEVER : startTime;
  }

  String getReference() {
    return "order #" + startTime;
  }

  boolean hasState(Receipt.State state) {
    return receipt != null && receipt.state() == state;
  }

  boolean matchesWrite(RecordedWrite write) {
    return write.patient.equals(patient) || ids.contains(write.documentId);
  }

  /** Returns the time from which a matching write may be admitted again. */
  long getAdmissionTime() {
    return isLeavesOnly ? startTime : releaseTime;
  }

  @Override
  public String toString() {
    return getReference()
        + " ("
        + (patient == null ? ids : patient)
        + (isLeavesOnly ? ", leaves only)" : ")");
  }
}
