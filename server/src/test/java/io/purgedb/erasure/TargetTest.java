package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.Routing;
import io.purgedb.model.ShardSplit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TargetTest {
  @ParameterizedTest
  @CsvSource({"1,128,false", "2,8,true", "8,1024,false", "3,3,false"})
  void absentIdHasOnlyItsNewKeyAfterASplit(int count, int newCount, boolean isPartitioned) {
    byte[] hashKey = Routing.createHashKey(new byte[Routing.RANDOM_BYTES], isPartitioned);
    for (int index = 0; index < 2000; index++) {
      String id = "p" + index + ":a";
      Target target =
          new Target(Routing.computeKey(hashKey, count, id.getBytes(UTF_8)), null, null)
              .withRoutingBits(hashKey, id);

      assertThat(target.listSuccessors(new ShardSplit(hashKey, count, newCount)))
          .map(Target::key)
          .containsExactly(Routing.computeKey(hashKey, newCount, id.getBytes(UTF_8)));
    }
  }

  @Test
  void groupsAreBoundedInBytesAndInCount() {
    DocumentKey key = new DocumentKey(0, 0);
    Target withoutSize = new Target(key, null, null);
    List<Target> targets = new ArrayList<>(Collections.nCopies(4, new Target(key, 4 << 20, null)));
    targets.add(new Target(key, 20 << 20, null));
    targets.addAll(Collections.nCopies(300, withoutSize));
    assertThat(Target.groupBySize(targets))
        .extracting(List::size)
        .containsExactly(2, 2, 1, 256, 44);
  }
}
