package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Response;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import java.util.List;

/**
 * Writes the JSON of one change feed, with CouchDB's line breaks, by which nano parses it. One
 * thread at a time may use it.
 */
final class ChangesFormat {
  private final boolean isContinuous;
  private final boolean isEventSource;
  private final boolean listsAllLeaves;
  private final RowDocuments renderer;
  private final boolean mayBlockReads;
  private boolean hasHeader;

  /**
   * Creates the format of a feed that has no rows yet.
   *
   * @param feedType the parameter {@code feed}
   * @param renderer renders each row's {@code doc}
   * @param mayBlockReads whether the feed's pending count may include blocked documents
   */
  ChangesFormat(
      String feedType, boolean listsAllLeaves, RowDocuments renderer, boolean mayBlockReads) {
    this.mayBlockReads = mayBlockReads;
    this.isEventSource = feedType.equals("eventsource");
    this.isContinuous = isEventSource || feedType.equals("continuous");
    this.listsAllLeaves = listsAllLeaves;
    this.renderer = renderer;
  }

  boolean isContinuous() {
    return isContinuous;
  }

  String getContentType() {
    return isEventSource ? "text/event-stream" : Response.JSON_CONTENT_TYPE;
  }

  byte[] formatHeartbeat() {
    return (isEventSource ? "event: heartbeat\ndata: \n\n" : "\n").getBytes(UTF_8);
  }

  /** The first call also writes the header, and must precede {@link #writeTrailer}. */
  void writeRows(JsonWriter writer, List<ChangeFeed.Row> rows) {
    if (!hasHeader && !isContinuous) {
      writer.beginObject().writeName("results").beginArray();
    }
    hasHeader = true;
    for (ChangeFeed.Row row : rows) {
      if (isEventSource) {
        writeEvent(writer, row);
      } else {
        writeRow(writer, row);
      }
    }
  }

  private void writeEvent(JsonWriter writer, ChangeFeed.Row row) {
    writeRow(writer.writeRawValue("data: ".getBytes(UTF_8)).endValue(), row);
    if (row.token() != null) {
      writer.writeRawValue(("id: " + new String(row.token(), UTF_8)).getBytes(UTF_8)).endLine();
    }
    writer.endLine();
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
    if (isEventSource) {
      return;
    }
    if (isContinuous) {
      writer.beginObject();
    } else {
      writer.endLine().endArray().beginLine();
    }
    writer.writeName("last_seq").writeSafeString(feed.formatToken());
    long pendingCount = feed.getPendingCount();
    writer
        .writeName("pending")
        .writeNumber(mayBlockReads ? Math.min(pendingCount, 1) : pendingCount);
    writer.endObject();
  }
}
