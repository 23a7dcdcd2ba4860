package io.purgedb.model;

import java.util.List;

/**
 * What a client stores in one revision.
 *
 * @param body a validated UTF-8 JSON object without the reserved members; it starts with an opening
 *     brace, and is exactly two bytes long if it has no member
 * @param attachments the result of {@link Attachment#encodeAll}
 */
public record Content(boolean isDeleted, byte[] body, byte[] attachments) {
  /** The content of a deletion that has no body. */
  public static final Content TOMBSTONE = new Content(true, new byte[] {'{', '}'}, new byte[0]);

  public boolean hasAttachments() {
    return attachments.length > 0;
  }

  public Content withAttachments(List<Attachment> newAttachments) {
    return new Content(isDeleted, body, Attachment.encodeAll(newAttachments));
  }

  boolean isEmptyTombstone() {
    return isDeleted && getSizeBytes() <= TOMBSTONE.getSizeBytes();
  }

  public int getSizeBytes() {
    return body.length + attachments.length;
  }
}
