package io.purgedb.users;

import io.purgedb.model.Content;
import io.purgedb.model.Leaf;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Names the revision that the cookies of a user are signed for. A replicated history may hide a
 * deletion, so that is the leaf itself, unless its edit recorded that it replaced a live leaf. The
 * record names that parent, and is therefore void in a body that was copied to another revision.
 */
final class SessionOrigin {
  private static final String MEMBER = "session_origin";

  private SessionOrigin() {}

  /** {@code body} is that of {@code leaf}. */
  static String getRevision(Leaf leaf, JsonNode body) {
    JsonNode origin = body.path(MEMBER);
    String ownRevision = leaf.revision().toString();
    return leaf.getAncestorCount() > 0
            && leaf.getAncestor(1).toString().equals(origin.path("parent").stringValue(""))
        ? origin.path("rev").stringValue(ownRevision)
        : ownRevision;
  }

  /** Returns {@code content} with the record that a child of {@code parent} needs, if any. */
  static Content recordParent(Content content, @Nullable Leaf parent) {
    ObjectNode submittedBody = UserDocuments.parseBody(content);
    ObjectNode body = submittedBody.deepCopy().without(MEMBER);
    if (parent != null && !parent.isDeleted()) {
      ObjectNode parentBody = UserDocuments.parseBody(parent.content());
      // A new password ends the sessions anyway.
      if (body.has("derived_key")
          && body.get("derived_key").equals(parentBody.get("derived_key"))) {
        body.putObject(MEMBER)
            .put("parent", parent.revision().toString())
            .put("rev", getRevision(parent, parentBody));
      }
    }
    return body.equals(submittedBody) ? content : UserDocuments.replaceBody(content, body);
  }
}
