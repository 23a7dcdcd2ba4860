package io.purgedb.coordinator.design;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class DesignDocumentsTest {
  @Test
  void readsDefinitionsBesideALongNumberAndALongName() {
    String body =
        "{\"%s\":%s,\"nouveau\":{\"text\":{\"fields\":[%%s]}}}"
            .formatted("n".repeat(60_000), "1".repeat(2000));

    assertThatNoException()
        .isThrownBy(() -> DesignDocuments.validate(body.formatted("\"*\"").getBytes(UTF_8)));
    assertThatThrownBy(() -> DesignDocuments.validate(body.formatted("").getBytes(UTF_8)))
        .hasMessageContaining("The index `text`");
  }
}
