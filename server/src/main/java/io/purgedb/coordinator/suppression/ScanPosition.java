package io.purgedb.coordinator.suppression;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link LateLeafPurger} needs of a selector order whose scan has ended.
 *
 * @param entryId null for an order without a suppression entry
 * @param since a change token at or before the end of the scan
 * @param fenceNumber exceeds that of each write from before the order, and of none from after it
 *     was saved
 * @param gapCount the number of {@link HistoryGap}s at that time, which a restore increases
 * @param searchedInstance the database that the order had searched when it purged its selector
 */
public record ScanPosition(
    @Nullable String entryId,
    String since,
    @Nullable Integer fenceNumber,
    @Nullable Integer gapCount,
    @Nullable String searchedInstance) {
  public ScanPosition(@Nullable String entryId, String since, int fenceNumber, int gapCount) {
    this(entryId, since, fenceNumber, gapCount, null);
  }

  public ScanPosition withSearchedInstance(String instance) {
    return new ScanPosition(entryId, since, fenceNumber, gapCount, instance);
  }

  /** Without a number, the position was stored when every leaf had the number 0. */
  public int resolveFenceNumber() {
    return Objects.requireNonNullElse(fenceNumber, 1);
  }
}
