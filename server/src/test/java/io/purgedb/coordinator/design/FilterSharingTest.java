package io.purgedb.coordinator.design;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.script.Script;
import org.junit.jupiter.api.Test;

final class FilterSharingTest {
  private static final byte[] BODY =
      """
      {"lib":"exports.x = 1;","filters":{"a":"() => require('lib').x","b":"() => !require('lib').x"}}"""
          .getBytes(UTF_8);

  @Test
  void feedsShareOneCopyOfTheSourceAndTheModules() {
    Script first = DesignScripts.getFilter(1, "_design/app", BODY, "a");

    assertThat(DesignScripts.getFilter(2, "_design/app", BODY, "a").source())
        .isSameAs(first.source());
    assertThat(DesignScripts.getFilter(2, "_design/app", BODY, "b").modules())
        .isSameAs(first.modules());
  }
}
