package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoutingTest {
  private static final byte[] RANDOM_BYTES =
      HexFormat.of().parseHex("ab".repeat(16) + "0123456789abcdef");

  /** The expected values are those of {@code computeShardIndex} in {@code clients/node}. */
  @ParameterizedTest
  @CsvSource({
    "p1, false, 128, 88",
    "Zoë, false, 128, 30",
    "clinic:p1, false, 128, 71",
    "clinic:p1, true, 128, 28",
    "clinic:a:b, true, 1000, 222",
    "_local/a:b, true, 7, 0",
    "p1, false, 1, 0"
  })
  void shardFollowsTheDocumentedHash(
      String id, boolean isPartitioned, int shardCount, int expectedShard) {
    byte[] hashKey = Routing.createHashKey(RANDOM_BYTES, isPartitioned);
    assertThat(
            Routing.computeKey(hashKey, shardCount, id.getBytes(UTF_8)).getShardIndex(shardCount))
        .isEqualTo(expectedShard);
  }

  @Test
  void keysOfOnePartitionShareTheirShardAndHaveDistinctHighWords() {
    byte[] hashKey = Routing.createHashKey(RANDOM_BYTES, true);
    var keys =
        IntStream.range(0, 300_000)
            .mapToObj(
                index -> Routing.computeKey(hashKey, 1000, ("clinic:" + index).getBytes(UTF_8)))
            .toList();
    assertThat(keys.stream().map(key -> key.getShardIndex(1000)).distinct()).hasSize(1);
    assertThat(keys.stream().mapToLong(DocumentKey::high).distinct().count())
        .isEqualTo(keys.size());
  }
}
