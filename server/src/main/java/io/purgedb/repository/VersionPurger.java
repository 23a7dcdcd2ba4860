package io.purgedb.repository;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.RestoreMerge;
import io.purgedb.repository.KeyTable.Version;
import io.purgedb.rule.MissingTargetRules;
import io.purgedb.rule.RuleSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies covers and rules to stored versions, as a restore would. Not thread-safe.
 *
 * @param finishPurge maps a state and what a purge leaves of it to the state to store
 * @param registry the current registry entries
 */
record VersionPurger(
    Packs packs,
    PurgeReport report,
    BinaryOperator<Document> finishPurge,
    Map<DocumentKey, Document> registry) {
  /**
   * Returns what remains of {@code version}, under a new key if it lost a leaf.
   *
   * @param entry the covers to apply, if any
   * @param rules the rules to test, if any
   */
  @Nullable Version purgeVersion(Version version, @Nullable Document entry, @Nullable RuleSet rules)
      throws IOException, InterruptedException {
    if (entry == null && rules == null) {
      return version;
    }
    try {
      Document state = packs.readState(version);
      if (rules != null && violatesRules(state, version.documentKey(), rules)) {
        report.addPurgedVersion();
        return null;
      }
      return entry == null ? version : applyEntry(version, state, entry);
    } catch (DamagedObjectException damage) {
      return report.resolveDamage(version, damage) ? null : version;
    }
  }

  private boolean violatesRules(Document state, DocumentKey key, RuleSet rules) {
    Document entry = registry.getOrDefault(key, Document.createAbsent(key));
    return new MissingTargetRules(rules)
        .addExemptions(state, entry).leaves().stream()
            .anyMatch(leaf -> !rules.findViolatedRules(state.id(), leaf).isEmpty());
  }

  /** Returns the leaves of {@code state} that {@code merge} does not prove to be purged. */
  static List<Leaf> listUnpurgedLeaves(Document state, RestoreMerge merge) {
    return state.leaves().stream()
        .filter(
            leaf ->
                merge.state().findLeaf(leaf.revision()) != null
                    || merge.droppedLeaves().stream()
                        .anyMatch(dropped -> dropped.revision().equals(leaf.revision())))
        .toList();
  }

  private @Nullable Version applyEntry(Version version, Document state, Document entry)
      throws IOException, InterruptedException {
    RestoreMerge merge = RestoreMerge.mergeStates(entry, state);
    // The database serves a current version, and a restore reports it as unresolved.
    Document remainder =
        merge.outcome() == RestoreMerge.Outcome.CLEAN
                || (!version.isCurrent() && report.resolveAmbiguity(version, state, entry.covers()))
            ? merge.state()
            : state.withLeaves(new ArrayList<>(listUnpurgedLeaves(state, merge)));
    if (remainder.leaves().size() == state.leaves().size()) {
      return version;
    }
    long[] chunkIds = Packs.listChunkIds(state);
    Version rewritten =
        remainder.leaves().isEmpty()
            ? null
            : packs.writeVersion(
                version.documentKey(),
                finishPurge.apply(state, remainder),
                version.firstBackup(),
                version.endBackup(),
                (_, id) ->
                    packs.readBlock(
                        version.key(),
                        version.extents().get(1 + Arrays.binarySearch(chunkIds, id))));
    report.addPurgedVersion();
    return rewritten;
  }
}
