package io.purgedb.coordinator.suppression;

import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * What a selector order leaves in the registry.
 *
 * @param selector the result of {@link JsonHasher#hashCondition}
 * @param firstBackupNumber the number that the first order with this selector read
 * @param lastBackupNumber the entry applies to the backups up to this {@link BackupNumbers number}
 */
record SuppressionEntry(JsonNode selector, int firstBackupNumber, int lastBackupNumber) {
  /** Concurrent orders with one selector may leave conflicts, which are merged. */
  static Optional<SuppressionEntry> parseDocument(Document document) {
    return document.leaves().stream()
        .map(leaf -> AdminJson.MAPPER.readValue(leaf.content().body(), SuppressionEntry.class))
        .reduce(SuppressionEntry::mergeEntry);
  }

  SuppressionEntry mergeEntry(SuppressionEntry other) {
    return new SuppressionEntry(
        selector,
        Math.min(firstBackupNumber, other.firstBackupNumber),
        Math.max(lastBackupNumber, other.lastBackupNumber));
  }

  Content toContent() {
    return new Content(false, AdminJson.MAPPER.writeValueAsBytes(this), new byte[0]);
  }
}
