package io.purgedb.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class DatabaseLabelsTest {
  @Test
  void namesAlertingAndLargeDatabases() {
    Map<String, Long> sizes =
        LongStream.range(0, 1000)
            .boxed()
            .collect(Collectors.toMap(size -> "db" + size, size -> size));

    DatabaseLabels labels = new DatabaseLabels(sizes, Set.of("db1"));

    assertThat(sizes.keySet().stream().map(labels::getLabel).distinct())
        .hasSize(DatabaseLabels.MAX_NAME_COUNT + 1)
        .contains("db1", "db999", "db901", DatabaseLabels.OTHER_LABEL);
  }
}
