package io.purgedb.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MutationTest {
  @ParameterizedTest
  @EnumSource
  void scriptedTestFailsWithoutTheRule(RemovedRule rule) throws Exception {
    assertThat(new Mutant(rule).runScriptedTest()).as("failure of %s", rule.testName).isPresent();
  }
}
