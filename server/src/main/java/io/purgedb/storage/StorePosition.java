package io.purgedb.storage;

/** A log position that a store had synced while it had {@code continuityId}. */
public record StorePosition(long continuityId, long logPosition) {
  /** Parses a result of {@link #formatValue}. */
  public static StorePosition parseValue(String value) {
    int separatorIndex = value.indexOf(':');
    return new StorePosition(
        Long.parseLong(value.substring(0, separatorIndex)),
        Long.parseLong(value.substring(separatorIndex + 1)));
  }

  public String formatValue() {
    return continuityId + ":" + logPosition;
  }
}
