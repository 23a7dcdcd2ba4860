package io.purgedb.selector;

import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds a revision as a plain read returns it. Queries, indexes, orders and suppression entries
 * must all test this tree, or a restore could purge a document that its order did not match.
 */
public final class RevisionTrees {
  private RevisionTrees() {}

  /**
   * Returns the JSON of {@code leaf}, with the other leaves of {@code document} as its conflicts.
   */
  public static byte[] serializeLeaf(Document document, Leaf leaf) {
    ObjectNode conflicts = JsonNodeFactory.instance.objectNode();
    for (Leaf other : document.leaves()) {
      if (!other.revision().equals(leaf.revision())) {
        conflicts
            .withArrayProperty(other.isDeleted() ? "_deleted_conflicts" : "_conflicts")
            .add(other.revision().toString());
      }
    }
    return serializeRevision(
        document.id(), leaf.revision(), leaf.content(), members -> members.setAll(conflicts));
  }

  /**
   * Returns the JSON of {@link #createTree} without parsing the body. {@code editor} may change the
   * reserved members, except for {@code _id}.
   */
  public static byte[] serializeRevision(
      byte[] id, Revision revision, Content content, Consumer<ObjectNode> editor) {
    ObjectNode members =
        createTree(
            id,
            revision,
            new Content(content.isDeleted(), Content.TOMBSTONE.body(), content.attachments()),
            _ -> true);
    editor.accept(members);
    byte[] head = JsonTrees.serialize(members);
    byte[] body = content.body();
    return body.length == 2
        ? head
        : ByteBuffer.allocate(head.length + body.length - 1)
            .put(head, 0, head.length - 1)
            .put((byte) ',')
            .put(body, 1, body.length - 1)
            .array();
  }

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
