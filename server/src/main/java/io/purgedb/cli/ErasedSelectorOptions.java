package io.purgedb.cli;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.erasure.RestoredOrders.ErasedSelector;
import io.purgedb.model.Partition;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.node.ConfigException;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.JsonHasher;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.selector.Selector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a restore does about the erased {@code leaves_only} orders that its backup precedes. */
final class ErasedSelectorOptions {
  @Option(
      names = "--selector",
      paramLabel = "FILE",
      description =
          "The selector of a later leaves_only order, whose matches are omitted. Repeatable.")
  List<Path> selectorPaths = new ArrayList<>();

  @Option(
      names = "--confirm-erased-selectors",
      description = "Restore the matches of the later leaves_only orders that have no --selector.")
  boolean isConfirmed;

  /**
   * Returns the rules of {@code orders}. Throws if one has neither its selector nor a confirmation.
   *
   * @param partition the only one that is restored, or null. Orders of other partitions need
   *     neither
   */
  List<Rule> createRules(byte[] hashKey, List<ErasedSelector> orders, @Nullable Partition partition)
      throws IOException {
    Map<String, Rule> rulesByOrderId = new LinkedHashMap<>();
    for (Path path : selectorPaths) {
      Selector selector = VerifyReceiptCommand.readSelector(path);
      List<ErasedSelector> matches =
          orders.stream().filter(order -> hasSelector(order, hashKey, selector)).toList();
      if (matches.isEmpty()) {
        throw new ConfigException(
            "nothing was restored, because %s is the selector of no erased leaves_only order after the backup"
                .formatted(path));
      }
      for (ErasedSelector order : matches) {
        rulesByOrderId.put(
            order.id(),
            new Rule(
                RuleId.parseId(order.id()),
                RulePhase.ENFORCED,
                new RuleSelector.Plain(selector.getJson()),
                order.partitionHash(),
                DeferredTargets.fromKeys(order.deferredKeys().stream())));
      }
    }
    List<ErasedSelector> missing =
        orders.stream()
            .filter(order -> !rulesByOrderId.containsKey(order.id()))
            .filter(order -> partition == null || appliesTo(order, hashKey, partition))
            .toList();
    missing.forEach(
        order ->
            System.err.println(
                TextTable.removeControls(
                    "The leaves_only order %s (%s) has erased its selector."
                        .formatted(order.id(), order.reference()))));
    if (!missing.isEmpty() && !isConfirmed) {
      throw new ConfigException(
          "nothing was restored, because the backup precedes the orders above and may hold matches that were not their targets; pass each selector with --selector FILE, or restore those matches with --confirm-erased-selectors");
    }
    return List.copyOf(rulesByOrderId.values());
  }

  private static boolean appliesTo(ErasedSelector order, byte[] hashKey, Partition partition) {
    return order.partitionHash() == Rule.ALL_PARTITIONS
        || order.partitionHash()
            == new JsonHasher(hashKey).hashPartition(partition.getLowerBound());
  }

  private static boolean hasSelector(ErasedSelector order, byte[] hashKey, Selector selector) {
    String digest = order.selectorDigest();
    return digest != null
        && DigestKey.deriveForOrder(hashKey, order.id()).matchesSelector(selector, digest);
  }
}
