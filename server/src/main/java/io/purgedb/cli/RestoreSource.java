package io.purgedb.cli;

import io.purgedb.cli.BackupUploader.Part;
import io.purgedb.erasure.RestoredOrders;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RegistryRecords;
import io.purgedb.repository.DamagedObjectException;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.transfer.TransferFrame;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A file or repository that supplies a restore's registry, and the {@link
 * io.purgedb.model.DiscardedHistory} that the orders of that registry need.
 */
final class RestoreSource {
  private final Part registry;
  private final boolean hasHistory;
  private final List<Part> laterLeaves;
  private final Set<String> selectorOrderIds = new TreeSet<>();
  private final Set<String> runningOrderIds = new HashSet<>();

  /** The orders that preceded the restored backup, which has all the history that they need. */
  private final Set<String> earlierOrderIds = new HashSet<>();

  private final Map<String, Set<Long>> deferredIdHashesByOrderId = new HashMap<>();

  private RestoreSource(Part registry, boolean hasHistory, List<Part> laterLeaves) {
    this.registry = registry;
    this.hasHistory = hasHistory;
    this.laterLeaves = laterLeaves;
  }

  /** {@code laterLeaves} hold or mark each leaf of the source that the restored backup may lack. */
  static RestoreSource createWithHistory(Part registry, List<Part> laterLeaves) {
    return new RestoreSource(registry, true, laterLeaves);
  }

  static RestoreSource createWithoutHistory(Part registry) {
    return new RestoreSource(registry, false, List.of());
  }

  static boolean needsLeafMarkers(Rule rule) {
    return rule.selector() instanceof RuleSelector.Hashed;
  }

  void uploadRegistry(BackupUploader uploader, Instant backupTime)
      throws IOException, InterruptedException {
    uploader.uploadRegistry(
        registry, (frame, states) -> collectOrderIds(frame, states, backupTime));
  }

  private void collectOrderIds(TransferFrame frame, List<Document> states, Instant backupTime) {
    if (frame instanceof TransferFrame.Rules(RuleBatch batch)) {
      batch.rules().forEach(this::addRule);
    }
    for (Document state : states) {
      if (RegistryRecords.isReceipt(state) && !state.leaves().isEmpty()) {
        if (RestoredOrders.isRunning(state)) {
          runningOrderIds.add(RegistryRecords.getOrderId(state));
        } else if (RestoredOrders.isSavedBefore(state, backupTime)) {
          earlierOrderIds.add(RegistryRecords.getOrderId(state));
        }
      }
    }
  }

  private void addRule(Rule rule) {
    String orderId = rule.id().toString();
    if (needsLeafMarkers(rule)) {
      selectorOrderIds.add(orderId);
    }
    for (DocumentKey key : rule.deferredTargets().keys()) {
      deferredIdHashesByOrderId.computeIfAbsent(orderId, _ -> new HashSet<>()).add(key.low());
    }
  }

  /**
   * Returns the ids of the orders whose history is now complete. Call it after {@link
   * #uploadRegistry} and the upload of the documents.
   */
  Set<String> uploadHistory(BackupUploader uploader) throws IOException, InterruptedException {
    // Every released rule refuses the ancestors of a marked leaf, so only later orders get markers.
    boolean hasLaterSelector = !earlierOrderIds.containsAll(selectorOrderIds);
    Set<Long> deferredIdHashes =
        deferredIdHashesByOrderId.entrySet().stream()
            .filter(entry -> !earlierOrderIds.contains(entry.getKey()))
            .flatMap(entry -> entry.getValue().stream())
            .collect(Collectors.toSet());
    if (!hasHistory || (!hasLaterSelector && deferredIdHashes.isEmpty())) {
      return Set.of();
    }
    try {
      for (Part part : laterLeaves) {
        uploader.uploadLeafMarkers(
            part, key -> hasLaterSelector || deferredIdHashes.contains(key.low()));
      }
    } catch (DamagedObjectException damage) {
      // An intact backup must stay restorable if a later one is damaged.
      System.err.println("Warning: the latest backup is damaged: " + damage.getMessage());
      return Set.of();
    }
    // The source may have read a document before an order that was running at its start.
    Set<String> orderIds = new TreeSet<>(selectorOrderIds);
    orderIds.removeAll(runningOrderIds);
    return orderIds;
  }
}
