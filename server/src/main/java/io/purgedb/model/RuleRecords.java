package io.purgedb.model;

import java.util.Arrays;
import java.util.List;

/**
 * The stored form of an erasure rule: a deleted local document, which no index, feed or count
 * includes, with the encoded rule in place of its attachment descriptors. Every shard stores a rule
 * under the same key. Rules replicate through the purge log only, never as documents.
 */
public final class RuleRecords {
  private static final byte[] DOCUMENT_ID = HiddenIds.createId("rule");
  private static final long KEY_SEED = 0x72756C65;

  private RuleRecords() {}

  public static DocumentKey computeKey(RuleId id) {
    return new DocumentKey(Hashing.mix(KEY_SEED, id.high()), id.mixInto(KEY_SEED));
  }

  /**
   * Returns the record of the rule {@code id}. Its digest does not depend on {@code bytes}.
   *
   * @param stateCode a positive number that differs between any two states of the rule
   */
  public static Document createDocument(RuleId id, int stateCode, byte[] bytes) {
    Content content = new Content(true, Content.TOMBSTONE.body(), bytes);
    Leaf leaf = new Leaf(new Revision(stateCode, 0, 0), 0, 1, new long[0], Archive.EMPTY, content);
    return new Document(computeKey(id), DOCUMENT_ID, List.of(leaf), Covers.NONE, 1, 0);
  }

  public static boolean isRule(Document document) {
    return Arrays.equals(document.id(), DOCUMENT_ID);
  }

  /** Returns the encoded rule of {@code document}, for which {@link #isRule} holds. */
  public static byte[] getBytes(Document document) {
    return document.leaves().getFirst().content().attachments();
  }
}
