package io.purgedb.http;

import static io.purgedb.http.QueryPacer.MIN_QUERY_COUNT;
import static io.purgedb.http.QueryPacer.MIN_READS_PER_WORKER;
import static io.purgedb.http.QueryPacer.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryPacerTest {
  private static final int WORKER_COUNT = 4;
  private static final int MIN_READ_COUNT = WORKER_COUNT * MIN_READS_PER_WORKER;

  @Test
  void alignsTheQueriesOfALoadedNode() {
    QueryPacer pacer = createPacer(MIN_READ_COUNT, MIN_QUERY_COUNT);
    assertThat(pacer.computeDelayNanos(PERIOD_NANOS + 1)).isEqualTo(PERIOD_NANOS - 1);
    assertThat(pacer.computeDelayNanos(-PERIOD_NANOS - 5)).isEqualTo(5);
  }

  @Test
  void delaysNoQueryBesideFewReadsOrFewQueries() {
    assertThat(createPacer(MIN_READ_COUNT - 1, 1000).computeDelayNanos(1)).isZero();
    assertThat(createPacer(1000, MIN_QUERY_COUNT - 1).computeDelayNanos(1)).isZero();
  }

  private static QueryPacer createPacer(int readCount, int queryCount) {
    return new QueryPacer(createUsedSlots(readCount), createUsedSlots(queryCount), WORKER_COUNT);
  }

  private static RequestSlots createUsedSlots(int usedCount) {
    RequestSlots slots = new RequestSlots(usedCount, "requests");
    for (int count = 0; count < usedCount; count++) {
      slots.acquireSlot();
    }
    return slots;
  }
}
