package io.purgedb.rule;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;

/** A revision to test against erasure rules. */
public record IncomingRevision(byte[] id, Revision revision, Content content) {
  public IncomingRevision(Document document, Leaf leaf) {
    this(document.id(), leaf.revision(), leaf.content());
  }

  /** Returns whether selector orders test the document {@code id}. */
  public static boolean isSelectable(byte[] id) {
    return !Document.isLocalId(id) && !Document.isDesignId(id);
  }
}
