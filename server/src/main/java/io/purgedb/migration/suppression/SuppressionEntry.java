package io.purgedb.migration.suppression;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.purgedb.admin.AdminJson;
import io.purgedb.model.Document;
import io.purgedb.rule.JsonHasher;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * The stored form of an entry. Its pending numbers are ignored, because an unfinished order resumes
 * with a rule.
 *
 * @param selector the result of {@link JsonHasher#hashCondition}
 * @param firstBackupNumber the number of the first order with this selector
 * @param lastBackupNumber that of the last one, or -1 if none has completed its scan
 */
@JsonIgnoreProperties(ignoreUnknown = true)
record SuppressionEntry(JsonNode selector, int firstBackupNumber, int lastBackupNumber) {
  /** Concurrent orders with one selector may leave conflicts, which are merged. */
  static Optional<SuppressionEntry> parseDocument(Document document) {
    return document.leaves().stream()
        .map(leaf -> AdminJson.MAPPER.readValue(leaf.content().body(), SuppressionEntry.class))
        .reduce(SuppressionEntry::mergeEntry);
  }

  private SuppressionEntry mergeEntry(SuppressionEntry other) {
    return new SuppressionEntry(
        selector,
        Math.min(firstBackupNumber, other.firstBackupNumber),
        Math.max(lastBackupNumber, other.lastBackupNumber));
  }
}
