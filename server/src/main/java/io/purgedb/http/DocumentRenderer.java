package io.purgedb.http;

import io.purgedb.model.Attachment;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;

/**
 * Renders a leaf as a CouchDB document. The components select the optional members.
 *
 * @param maxHistoryLength bounds {@code _revisions} and {@code _revs_info}
 */
public record DocumentRenderer(
    boolean includesRevisions,
    boolean includesRevisionsInfo,
    boolean includesConflicts,
    boolean includesDeletedConflicts,
    int maxHistoryLength) {
  /** Writes the members of an attachment that depend on how its bytes are sent. */
  @FunctionalInterface
  public interface AttachmentFormat {
    AttachmentFormat STUBS =
        (writer, attachment) -> {
          writer.writeName("digest").writeString(attachment.digest());
          writer.writeName("length").writeNumber(attachment.length());
          writer.writeName("stub").writeBoolean(true);
        };

    void writeMembers(JsonWriter writer, Attachment attachment);
  }

  /** Renders no optional member. */
  public static final DocumentRenderer PLAIN = new DocumentRenderer(false, false, false, false, 0);

  /**
   * Reads the parameters {@code revs}, {@code revs_info}, {@code conflicts}, {@code
   * deleted_conflicts} and {@code meta}.
   */
  public static DocumentRenderer create(Request request) {
    Parameters parameters = request.getParameters();
    if (parameters.getBoolean("local_seq", false)) {
      throw Parameters.createError("local_seq", "false, because each copy has its own sequence");
    }
    checkEncodingInfo(parameters);
    boolean includesMetadata = parameters.getBoolean("meta", false);
    return new DocumentRenderer(
        parameters.getBoolean("revs", false),
        parameters.getBoolean("revs_info", false) || includesMetadata,
        parameters.getBoolean("conflicts", false) || includesMetadata,
        parameters.getBoolean("deleted_conflicts", false) || includesMetadata,
        request.getDatabase().revsLimit());
  }

  /**
   * Validates {@code att_encoding_info}. It adds members only to compressed attachments, and none
   * is stored compressed.
   */
  public static void checkEncodingInfo(Parameters parameters) {
    parameters.getBoolean("att_encoding_info", false);
  }

  /** Returns whether no optional member is selected. */
  public boolean isPlain() {
    return !needsFullHistory() && !includesConflicts && !includesDeletedConflicts;
  }

  /** Returns whether {@link #render} needs the leaf's archive. */
  public boolean needsFullHistory() {
    return includesRevisions || includesRevisionsInfo;
  }

  /** Writes {@code leaf}, which belongs to {@code document}, as one JSON object. */
  public void render(JsonWriter writer, Document document, Leaf leaf) {
    render(writer, document, leaf, AttachmentFormat.STUBS);
  }

  public void render(JsonWriter writer, Document document, Leaf leaf, AttachmentFormat format) {
    writer.beginObject().writeName("_id").writeString(document.id());
    writeRevision(writer.writeName("_rev"), document.id(), leaf.revision());
    writer.writeMembers(leaf.content().body());
    if (leaf.isDeleted()) {
      writer.writeName("_deleted").writeBoolean(true);
    }
    if (includesRevisions) {
      writeHistory(writer, leaf);
    }
    if (includesRevisionsInfo) {
      writeHistoryInfo(writer, leaf);
    }
    if (includesConflicts) {
      writeOtherLeaves(writer, "_conflicts", document, leaf, false);
    }
    if (includesDeletedConflicts) {
      writeOtherLeaves(writer, "_deleted_conflicts", document, leaf, true);
    }
    if (leaf.content().hasAttachments()) {
      writer.writeName("_attachments").beginObject();
      for (Attachment attachment : Attachment.decodeAll(leaf.content())) {
        writer.writeName(attachment.name()).beginObject();
        writer.writeName("content_type").writeString(attachment.contentType());
        writer.writeName("revpos").writeNumber(attachment.getRevisionPosition(leaf));
        format.writeMembers(writer, attachment);
        writer.endObject();
      }
      writer.endObject();
    }
    writer.endObject();
  }

  /** Writes a revision of the document {@code id}. That of a local document is {@code 0-N}. */
  public static JsonWriter writeRevision(JsonWriter writer, byte[] id, Revision revision) {
    return Document.isLocalId(id)
        ? writer.writeString("0-" + revision.generation())
        : writer.writeRevision(revision);
  }

  private void writeHistory(JsonWriter writer, Leaf leaf) {
    writer.writeName("_revisions").beginObject();
    writer.writeName("start").writeNumber(leaf.revision().generation());
    writer.writeName("ids").beginArray();
    for (Revision revision : leaf.getPath(maxHistoryLength)) {
      writer.writeString(revision.formatHash());
    }
    writer.endArray().endObject();
  }

  private void writeHistoryInfo(JsonWriter writer, Leaf leaf) {
    writer.writeName("_revs_info").beginArray();
    String status = leaf.isDeleted() ? "deleted" : "available";
    for (Revision revision : leaf.getPath(maxHistoryLength)) {
      writer.beginObject().writeName("rev").writeRevision(revision);
      writer.writeName("status").writeString(status).endObject();
      status = "missing";
    }
    writer.endArray();
  }

  private static void writeOtherLeaves(
      JsonWriter writer, String name, Document document, Leaf leaf, boolean isDeleted) {
    List<Revision> revisions =
        document.leaves().stream()
            .filter(other -> other.isDeleted() == isDeleted)
            .map(Leaf::revision)
            .filter(revision -> !revision.equals(leaf.revision()))
            .toList();
    if (!revisions.isEmpty()) {
      writer.writeName(name).writeRevisions(revisions);
    }
  }
}
