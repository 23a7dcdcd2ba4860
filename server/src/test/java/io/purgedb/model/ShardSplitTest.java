package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShardSplitTest {
  @ParameterizedTest
  @CsvSource({"1,2,24", "1,1000,24", "3,9,24", "7,35,25", "8,128,25", "341,1023,24", "8,16,16"})
  void newKeysIncludeTheKeyOfTheId(int shardCount, int newShardCount, int hashKeyLength) {
    byte[] hashKey = new byte[hashKeyLength];
    ShardSplit split = new ShardSplit(hashKey, shardCount, newShardCount);
    for (int index = 0; index < 1000; index++) {
      byte[] id = ("p" + index + ":id").getBytes(UTF_8);

      assertThat(split.listNewKeys(Routing.computeKey(hashKey, shardCount, id)))
          .contains(Routing.computeKey(hashKey, newShardCount, id));
    }
  }
}
