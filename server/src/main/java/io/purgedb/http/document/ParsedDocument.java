package io.purgedb.http.document;

import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.model.TreeMarkers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A document as a client sent it.
 *
 * @param id the valid {@code _id}, if present
 * @param path the revision that the client named and its ancestors, or no revisions
 * @param hasLocalRevision whether {@code _rev} has the form of a local document, {@code 0-N}
 * @param expectedPurgeState the value of {@code _if_purge_state}, if present
 * @param creationToken the value of {@code _creation_token}, if present
 */
record ParsedDocument(
    byte @Nullable [] id,
    List<Revision> path,
    boolean hasLocalRevision,
    Content content,
    @Nullable String expectedPurgeState,
    @Nullable String creationToken) {
  ParsedDocument withId(byte[] newId) {
    return new ParsedDocument(
        newId, path, hasLocalRevision, content, expectedPurgeState, creationToken);
  }

  /** Adds the revision from the URL or {@code If-Match}, which must agree with the body's. */
  ParsedDocument withRevision(@Nullable Revision revision) {
    if (revision == null) {
      return this;
    }
    if (path.isEmpty()) {
      return new ParsedDocument(
          id, List.of(revision), hasLocalRevision, content, expectedPurgeState, creationToken);
    }
    if (!path.getFirst().equals(revision)) {
      throw DatabaseException.createBadRequest(
          "The revision in the body differs from that in `rev` or If-Match.");
    }
    return this;
  }

  /** {@code isNewEdit} is CouchDB's {@code new_edits}. A new edit without an id gets one. */
  Edit toEdit(boolean isNewEdit) {
    if ((expectedPurgeState != null || creationToken != null)
        && (!path.isEmpty() || (id != null && Document.isLocalId(id)))) {
      throw DatabaseException.createBadRequest(
          "`%s` cannot be combined with a revision or the id of a local document."
              .formatted(expectedPurgeState != null ? "_if_purge_state" : "_creation_token"));
    }
    if (id != null && Document.isLocalId(id)) {
      if (content.hasAttachments()) {
        throw DatabaseException.createBadRequest("A local document cannot have attachments.");
      }
      return new Edit.Update(id, null, content);
    }
    if (hasLocalRevision) {
      throw DatabaseException.createBadRequest("Invalid rev format");
    }
    if (isNewEdit) {
      Revision parent = path.isEmpty() ? null : path.getFirst();
      byte[] newId = id != null ? id : DocumentIds.generate();
      return new Edit.Update(
          newId,
          parent,
          AttachmentParser.clearAssignedMembers(content),
          expectedPurgeState,
          creationToken == null ? 0 : TreeMarkers.hashCreationToken(newId, creationToken));
    }
    if (id == null || path.isEmpty()) {
      throw DatabaseException.createBadRequest(
          "With `new_edits=false`, a document needs `_id`, and `_rev` or `_revisions`.");
    }
    return new Edit.Replicate(id, path, content);
  }
}
