package io.purgedb.http.query;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.http.JsonWriter;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import java.util.List;

/**
 * Writes the JSON of one change feed, with CouchDB's line breaks, by which nano parses it. One
 * thread at a time may use it.
 */
final class ChangesFormat {
  private final boolean isContinuous;
  private final boolean listsAllLeaves;
  private final RowDocuments renderer;
  private boolean hasHeader;

  /**
   * Creates the format of a feed that has no rows yet.
   *
   * @param isContinuous selects one object on each line, instead of a {@code results} array
   * @param renderer renders each row's {@code doc}
   */
  ChangesFormat(boolean isContinuous, boolean listsAllLeaves, RowDocuments renderer) {
    this.isContinuous = isContinuous;
    this.listsAllLeaves = listsAllLeaves;
    this.renderer = renderer;
  }

  boolean isContinuous() {
    return isContinuous;
  }

  /** The first call also writes the header, and must precede {@link #writeTrailer}. */
  void writeRows(JsonWriter writer, List<ChangeFeed.Row> rows) {
    if (!hasHeader && !isContinuous) {
      writer.beginObject().writeName("results").beginArray();
    }
    hasHeader = true;
    rows.forEach(row -> writeRow(writer, row));
  }

  private void writeRow(JsonWriter writer, ChangeFeed.Row row) {
    Document document = row.document();
    Leaf winner = document.leaves().getFirst();
    byte[] token = row.token();
    if (!isContinuous) {
      writer.beginLine();
    }
    writer.beginObject().writeName("seq");
    if (token == null) {
      writer.writeNull();
    } else {
      writer.writeSafeString(token);
    }
    writer.writeName("id").writeString(document.id()).writeName("changes").beginArray();
    for (Leaf leaf : listsAllLeaves ? document.leaves() : List.of(winner)) {
      if (!row.rejectedLeaves().contains(leaf.revision())) {
        writer.beginObject().writeName("rev").writeRevision(leaf.revision()).endObject();
      }
    }
    writer.endArray();
    if (winner.isDeleted()) {
      writer.writeName("deleted").writeBoolean(true);
    }
    renderer.writeMember(writer, document, winner);
    writer.endObject();
    if (isContinuous) {
      writer.endLine();
    }
  }

  void writeTrailer(JsonWriter writer, ChangeFeed feed) {
    if (isContinuous) {
      writer.beginObject();
    } else {
      writer.endLine().endArray().beginLine();
    }
    writer.writeName("last_seq").writeSafeString(feed.formatToken());
    writer.writeName("pending").writeNumber(feed.getPendingCount()).endObject();
  }
}
