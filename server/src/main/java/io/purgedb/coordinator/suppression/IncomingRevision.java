package io.purgedb.coordinator.suppression;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;

/** A revision to test against the suppression entries. */
record IncomingRevision(byte[] id, Revision revision, Content content) {
  IncomingRevision(Document document, Leaf leaf) {
    this(document.id(), leaf.revision(), leaf.content());
  }

  static List<IncomingRevision> listLeaves(List<Document> documents) {
    return documents.stream()
        .flatMap(each -> each.leaves().stream().map(leaf -> new IncomingRevision(each, leaf)))
        .toList();
  }

  /** Returns whether selector orders test the document {@code id}. */
  static boolean isSelectable(byte[] id) {
    return !Document.isLocalId(id) && !Document.isDesignId(id);
  }
}
