package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;
import java.util.stream.Stream;

/**
 * The source patches that remove one safety rule, and the scripted test that must then fail.
 *
 * @param testName the test's class in the package {@code scenario}, a {@code #}, and its method
 */
public record SourceMutation(String name, String testName, List<Patch> patches) {
  SourceMutation(String name, String testName, Patch... patches) {
    this(name, testName, List.of(patches));
  }

  public static List<SourceMutation> listMutations() {
    List<SourceMutation> removedRules =
        Stream.of(RemovedRule.values())
            .map(rule -> new SourceMutation(rule.name(), rule.testName, rule.patches))
            .toList();
    return Stream.of(
            removedRules,
            CopyRuleMutations.MUTATIONS,
            RuleSyncMutations.MUTATIONS,
            NoticeMutations.MUTATIONS,
            TransferMutations.MUTATIONS,
            SegmentMutations.MUTATIONS,
            BatchPathMutations.MUTATIONS,
            HoldMutations.MUTATIONS,
            OrderMutations.MUTATIONS)
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public String toString() {
    return name;
  }
}
