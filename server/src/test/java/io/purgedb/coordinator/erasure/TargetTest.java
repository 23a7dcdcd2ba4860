package io.purgedb.coordinator.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.admin.AdminJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TargetTest {
  @Test
  void groupsAreBoundedInBytesAndInCount() {
    Target withoutSize = AdminJson.MAPPER.readValue("{\"id\":\"a\",\"epoch\":0}", Target.class);
    List<Target> targets =
        new ArrayList<>(Collections.nCopies(4, new Target("b", 0, 4 << 20, null)));
    targets.add(new Target("c", 0, 20 << 20, null));
    targets.addAll(Collections.nCopies(300, withoutSize));
    assertThat(Target.groupBySize(targets))
        .extracting(List::size)
        .containsExactly(2, 2, 1, 256, 44);
  }
}
