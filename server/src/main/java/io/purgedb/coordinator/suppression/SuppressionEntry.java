package io.purgedb.coordinator.suppression;

import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.rule.JsonHasher;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * What a selector order leaves in the registry.
 *
 * @param selector the result of {@link JsonHasher#hashCondition}
 * @param firstBackupNumber the number that the first order with this selector read
 * @param lastBackupNumber the entry applies to the backups up to this {@link BackupNumbers number}
 * @param pendingNumbers by order id, the numbers of the orders that have not completed their final
 *     scan; null before 0.4.0
 */
record SuppressionEntry(
    JsonNode selector,
    int firstBackupNumber,
    int lastBackupNumber,
    Map<String, Integer> pendingNumbers) {
  SuppressionEntry {
    pendingNumbers = Objects.requireNonNullElse(pendingNumbers, Map.of());
  }

  /** Returns an entry that applies to no backup. */
  static SuppressionEntry createPending(JsonNode selector, Map<String, Integer> pendingNumbers) {
    return new SuppressionEntry(selector, Integer.MAX_VALUE, -1, pendingNumbers);
  }

  static SuppressionEntry createConfirmed(JsonNode selector, int backupNumber) {
    return new SuppressionEntry(selector, backupNumber, backupNumber, Map.of());
  }

  /** Concurrent orders with one selector may leave conflicts, which are merged. */
  static Optional<SuppressionEntry> parseDocument(Document document) {
    return document.leaves().stream()
        .map(leaf -> AdminJson.MAPPER.readValue(leaf.content().body(), SuppressionEntry.class))
        .reduce(SuppressionEntry::mergeEntry);
  }

  /** Drops the pending numbers that a confirmed one has reached. */
  SuppressionEntry mergeEntry(SuppressionEntry other) {
    int lastNumber = Math.max(lastBackupNumber, other.lastBackupNumber);
    Map<String, Integer> pending = new TreeMap<>(pendingNumbers);
    other.pendingNumbers.forEach((orderId, number) -> pending.merge(orderId, number, Math::max));
    pending.values().removeIf(number -> number <= lastNumber);
    return new SuppressionEntry(
        selector, Math.min(firstBackupNumber, other.firstBackupNumber), lastNumber, pending);
  }

  Content toContent() {
    return new Content(false, AdminJson.MAPPER.writeValueAsBytes(this), new byte[0]);
  }
}
