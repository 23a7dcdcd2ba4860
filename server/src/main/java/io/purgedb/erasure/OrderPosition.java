package io.purgedb.erasure;

import org.jspecify.annotations.Nullable;

/**
 * A value of the counter that the orders of a partitioned database raise after their purges are
 * saved. It orders those purges and the checks of devices without a clock.
 *
 * @param databaseInstance identifies the counter, which starts at 0 in a restored database
 */
public record OrderPosition(String databaseInstance, long sequence) {
  /**
   * Returns whether the purges of an order were saved before this position was read.
   *
   * @param order null if the order was saved before positions existed
   * @param currentInstance that of the present database, which received the orders of every other
   *     instance before it served
   */
  public boolean includesOrder(@Nullable OrderPosition order, String currentInstance) {
    return (order != null && order.databaseInstance.equals(databaseInstance))
        ? order.sequence <= sequence
        : databaseInstance.equals(currentInstance);
  }
}
