package io.purgedb.selector;

import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Revision;
import java.nio.charset.StandardCharsets;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds a revision as a plain read returns it. Queries, indexes, orders and suppression entries
 * must all test this tree, or a restore could purge a document that its order did not match.
 */
public final class RevisionTrees {
  private RevisionTrees() {}

  /** The result has at least those top-level members whose names {@code isIncluded} accepts. */
  public static ObjectNode createTree(
      byte[] id, Revision revision, Content content, Predicate<String> isIncluded) {
    ObjectNode tree = JsonTrees.parseMembers(content.body(), isIncluded);
    tree.put("_id", new String(id, StandardCharsets.UTF_8));
    if (isIncluded.test("_rev")) {
      tree.put("_rev", revision.toString());
    }
    if (content.isDeleted()) {
      tree.put("_deleted", true);
    }
    if (content.hasAttachments() && isIncluded.test("_attachments")) {
      ObjectNode stubs = tree.putObject("_attachments");
      for (Attachment attachment : Attachment.decodeAll(content)) {
        stubs
            .putObject(attachment.name())
            .put("content_type", attachment.contentType())
            .put("revpos", attachment.getRevisionPosition(revision))
            .put("digest", attachment.digest())
            .put("length", attachment.length())
            .put("stub", true);
      }
    }
    return tree;
  }
}
