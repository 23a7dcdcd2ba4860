package io.purgedb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class MethodIdTest {
  @ParameterizedTest
  @EnumSource
  void codesOfAnEndpointAreUniqueAndFitInOneByte(MethodId.Endpoint endpoint) {
    assertThat(Arrays.stream(MethodId.values()).filter(id -> id.getEndpoint() == endpoint))
        .extracting(MethodId::getCode)
        .isNotEmpty()
        .doesNotHaveDuplicates()
        .allSatisfy(code -> assertThat(code).isBetween(0, 255));
  }
}
