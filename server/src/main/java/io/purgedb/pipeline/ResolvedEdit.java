package io.purgedb.pipeline;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a validation sees of a write: the content with the attachments that would be stored, and the
 * revision that it replaces. None exists for a document under a legal hold, so no validation can
 * reveal one.
 */
final class ResolvedEdit {
  private final Edit edit;
  private final List<Revision> path;
  private final @Nullable Leaf oldLeaf;
  private final Content content;

  /**
   * Throws status 403 if a hold covers {@code stored}, 409 for a conflict, and 412 for an unknown
   * stub.
   *
   * @param stored the current state of the document, or null if no validation reads {@code oldDoc}
   *     and {@code write} has no stub
   */
  ResolvedEdit(DatabaseInfo database, @Nullable Document stored, Edit write) {
    path =
        write instanceof Edit.Replicate replicate
            ? replicate.path()
            : Stream.ofNullable(((Edit.Update) write).parent()).toList();
    List<Attachment> attachments = Attachment.decodeAll(AttachmentService.getContent(write));
    if (stored == null) {
      oldLeaf = null;
    } else {
      AttachmentService.checkHolds(database, stored);
      oldLeaf = findOldLeaf(stored, write, path);
      attachments = AttachmentService.resolveStubs(stored, write, attachments);
    }
    edit = attachments.isEmpty() ? write : AttachmentService.withAttachments(write, attachments);
    int generation =
        write instanceof Edit.Replicate
            ? path.getFirst().generation()
            : 1 + (oldLeaf != null ? oldLeaf.revision().generation() : getParentGeneration(path));
    List<Attachment> oldAttachments =
        oldLeaf == null || attachments.isEmpty()
            ? List.of()
            : Attachment.decodeAll(oldLeaf.content());
    content =
        AttachmentService.getContent(write)
            .withAttachments(
                attachments.stream()
                    .map(each -> describeAttachment(each, generation, oldAttachments))
                    .toList());
  }

  /** Returns whether {@code write} needs the stored document to resolve its attachments. */
  static boolean hasStubs(Edit write) {
    return Attachment.decodeAll(AttachmentService.getContent(write)).stream()
        .anyMatch(each -> each.location() instanceof Attachment.Stub);
  }

  /** Returns false if only the parts of a multipart request can give a length or a digest. */
  static boolean isResolvable(Edit write) {
    return Attachment.decodeAll(AttachmentService.getContent(write)).stream()
        .noneMatch(
            each ->
                each.location() instanceof Attachment.Following(boolean isCompressed)
                    && (isCompressed || each.length() < 0 || each.digest().isEmpty()));
  }

  /** Returns the write with the attachments in place of its stubs. */
  Edit getEdit() {
    return edit;
  }

  /** Returns the {@code _rev} of {@code newDoc} and its ancestors, which an update may lack. */
  List<Revision> getPath() {
    return path;
  }

  /** Returns the content of {@code newDoc}. Its attachments have no bytes. */
  Content getContent() {
    return content;
  }

  /** Returns {@code oldDoc}, or null for a new document. */
  @Nullable Leaf getOldLeaf() {
    return oldLeaf;
  }

  private static int getParentGeneration(List<Revision> path) {
    return path.isEmpty() ? 0 : path.getFirst().generation();
  }

  /** Returns the named parent, also a tombstone, or else the undeleted winner. */
  private static @Nullable Leaf findOldLeaf(Document stored, Edit write, List<Revision> path) {
    Leaf parent =
        path.stream().map(stored::findLeaf).filter(Objects::nonNull).findFirst().orElse(null);
    if (parent != null) {
      return parent;
    }
    Leaf winner = stored.getWinner();
    Leaf liveWinner = winner == null || winner.isDeleted() ? null : winner;
    // Otherwise a parent that arrives after this check would escape it.
    if (write instanceof Edit.Update && (!path.isEmpty() || liveWinner != null)) {
      throw DatabaseException.createConflict();
    }
    return liveWinner;
  }

  private static Attachment describeAttachment(
      Attachment declared, int generation, List<Attachment> oldAttachments) {
    Attachment measured =
        declared.length() < 0 && declared.location() instanceof Attachment.Inline(byte[] bytes)
            ? AttachmentUpload.measureInlineData(declared, bytes)
            : declared;
    return new Attachment(
        measured.name(),
        measured.contentType(),
        measured.revisionPosition() != 0 ? measured.revisionPosition() : generation,
        oldAttachments.stream().anyMatch(old -> claimsDigestOf(measured, old))
            ? ""
            : measured.digest(),
        measured.hasForeignDigest(),
        measured.length(),
        new Attachment.Stub());
  }

  /** A replicator's digest is unverified, so it could make new bytes look like unchanged ones. */
  private static boolean claimsDigestOf(Attachment attachment, Attachment old) {
    return attachment.hasForeignDigest()
        && attachment.digest().equals(old.digest())
        && (!old.hasForeignDigest() || old.length() != attachment.length());
  }
}
