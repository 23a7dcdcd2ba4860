package io.purgedb.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MutationTest {
  @ParameterizedTest
  @MethodSource("io.purgedb.simulator.mutation.SourceMutation#listMutations")
  void scriptedTestFailsWithoutTheRule(SourceMutation rule) throws Exception {
    assertThat(new Mutant(rule).runScriptedTest()).as("failure of %s", rule.testName()).isPresent();
  }
}
