package io.purgedb.http;

import static io.purgedb.runtime.scheduler.WorkClass.QUERY;
import static io.purgedb.runtime.scheduler.WorkClass.READ;
import static io.purgedb.runtime.scheduler.WorkClass.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.runtime.scheduler.ConcurrencyLimit;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadShedderTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos;
  private final LoadShedder shedder =
      new LoadShedder(
          Stream.of(WorkClass.values()).map(_ -> new AtomicInteger()).toList(), nowNanos);

  @Test
  void restrictsOnlyLowerClassesAndOnlyUntilShortlyAfterWritesAreShed() {
    for (int step = 0; step < 2000; step++) {
      nowNanos += MILLISECOND;
      countAdmittedRequests(WRITE, 1);
    }

    assertThat(countAdmittedRequests(WRITE, 100)).isZero();
    assertThat(countAdmittedRequests(READ, 100)).isEqualTo(100);
    assertThat(countAdmittedRequests(QUERY, 100)).isEqualTo(LoadShedder.RESERVED_REQUEST_COUNT);
    nowNanos += 1000 * MILLISECOND;
    assertThat(countAdmittedRequests(QUERY, 100))
        .isEqualTo(LoadShedder.RECOVERY_REQUEST_COUNT - LoadShedder.RESERVED_REQUEST_COUNT);
    nowNanos += 4000 * MILLISECOND;
    assertThat(countAdmittedRequests(QUERY, 100)).isEqualTo(100);
  }

  @Test
  void admitsEveryRequestWhileAllConnectionsAreFewerThanTheLimit() {
    List<WorkClass> workClasses = List.of(READ, WRITE, QUERY);
    for (int index = 0; index < ConcurrencyLimit.MIN_COUNT; index++) {
      nowNanos += index == workClasses.size() ? 60_000 * MILLISECOND : 100 * MILLISECOND;
      assertThat(countAdmittedRequests(workClasses.get(index % workClasses.size()), 1)).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/{db}/_purge, false",
    "/{db}/_erasures, false",
    "/_session, false",
    "/{db}, true",
    "/{db}/_find, true"
  })
  void neverShedsPurgesOrControlRequests(String pattern, boolean isSheddable) {
    Route route = new Route(HttpMethod.POST, pattern, Access.USER, 0, false, _ -> null);

    assertThat(route.isSheddable()).isEqualTo(isSheddable);
  }

  /** Offers {@code requestCount} requests, which never finish. */
  private long countAdmittedRequests(WorkClass workClass, int requestCount) {
    long admittedCount = 0;
    for (int index = 0; index < requestCount; index++) {
      if (shedder.admitRequest(workClass, nowNanos)) {
        shedder.getLimit(workClass).startRequest(nowNanos);
        admittedCount++;
      }
    }
    return admittedCount;
  }
}
