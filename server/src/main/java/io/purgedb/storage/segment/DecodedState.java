package io.purgedb.storage.segment;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.state.LeafPages;
import io.purgedb.storage.table.ArchiveTable;
import java.util.List;

/** The result of decoding the records of one key, which any thread may do. */
sealed interface DecodedState {
  record Intact(Document document) implements DecodedState {}

  /** {@code record} is damaged, or needs a record that is missing. */
  record Damaged(LogRecord record) implements DecodedState {}

  /** {@code records} has the record of the key's state, followed by those of {@code parts}. */
  static DecodedState decode(
      DocumentKey key,
      boolean needsFullHistory,
      List<ArchiveTable.Entry> parts,
      List<LogRecord> records) {
    for (LogRecord record : records) {
      if (record.type() == RecordType.GAP) {
        return new Damaged(record);
      }
    }
    Document document = DataRecords.readDocument(records.getFirst(), key);
    if (records.getFirst().type() == RecordType.DOCUMENT && document.leaves().isEmpty()) {
      long[] pageIds = DataRecords.readPageIds(records.getFirst());
      document = LeafPages.addLeaves(document, pageIds, parts, records.subList(1, records.size()));
      if (document == null) {
        return new Damaged(records.getFirst());
      }
    }
    if (needsFullHistory && !document.hasFullHistory()) {
      document = DataRecords.addArchives(document, parts, records.subList(1, records.size()));
      if (!document.hasFullHistory()) {
        return new Damaged(records.getFirst());
      }
    }
    return new Intact(document);
  }
}
