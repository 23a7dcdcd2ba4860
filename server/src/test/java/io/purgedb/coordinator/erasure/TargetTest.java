package io.purgedb.coordinator.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DocumentKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TargetTest {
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
