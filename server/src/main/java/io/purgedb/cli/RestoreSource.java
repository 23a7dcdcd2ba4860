package io.purgedb.cli;

import io.purgedb.cli.BackupUploader.Part;
import io.purgedb.coordinator.backup.RuleBatch;
import io.purgedb.coordinator.erasure.RestoredOrders;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.repository.DamagedObjectException;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A file or repository that supplies a restore's registry, and the {@link
 * io.purgedb.model.DiscardedHistory} that the selector rules of that registry need.
 */
final class RestoreSource {
  private final Part registry;
  private final boolean hasHistory;
  private final List<Part> laterLeaves;
  private final Set<String> selectorOrderIds = new TreeSet<>();
  private final Set<String> runningOrderIds = new HashSet<>();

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

  void uploadRegistry(BackupUploader uploader) throws IOException, InterruptedException {
    uploader.uploadRegistry(registry, this::collectOrderIds);
  }

  private void collectOrderIds(BackupFile.Frame frame, List<Document> states) {
    if (frame.type() == BackupFile.FrameType.RULES) {
      BackupProtocol.decodeBody(RuleBatch.CODEC, frame.payload()).rules().stream()
          .filter(RestoreSource::needsLeafMarkers)
          .forEach(rule -> selectorOrderIds.add(rule.id().toString()));
    }
    states.stream()
        .filter(state -> RegistryRecords.isReceipt(state) && !state.leaves().isEmpty())
        .filter(RestoredOrders::isRunning)
        .forEach(receipt -> runningOrderIds.add(RegistryRecords.getOrderId(receipt)));
  }

  /**
   * Returns the ids of the orders whose history is now complete. Call it after {@link
   * #uploadRegistry} and the upload of the documents.
   */
  Set<String> uploadHistory(BackupUploader uploader) throws IOException, InterruptedException {
    if (!hasHistory || selectorOrderIds.isEmpty()) {
      return Set.of();
    }
    try {
      for (Part part : laterLeaves) {
        uploader.uploadLeafMarkers(part);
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
