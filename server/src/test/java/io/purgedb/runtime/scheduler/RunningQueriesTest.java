package io.purgedb.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunningQueriesTest {
  private final RunningQueries queries = new RunningQueries(() -> 0, 1);

  @Test
  void backlogShedsNeitherTheOnlyQueryOfADatabaseNorAFairShare() {
    assertThat(startQuery("batch", "patients").isSheddable()).isFalse();
    assertThat(startQuery("batch", "orders").isSheddable()).isFalse();
    for (int count = 0; count < 10; count++) {
      assertThat(startQuery("batch", "patients").isSheddable()).isTrue();
    }

    assertThat(startQuery("clinic", "patients").isSheddable()).isFalse();
  }

  private RunningQueries.Query startQuery(String userName, String databaseName) {
    return queries.startQuery(new Tenant(userName, databaseName), "GET", "/{db}/_find");
  }
}
