package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One id of an order. Its purge covers {@code epoch} and no later one, so repeating the purge,
 * however late, changes nothing and spares a document that was created anew.
 *
 * @param id empty in a stored order if there is a {@code key}
 * @param key the document's key in Base64, or null if the purge needs {@code id}
 * @param largeSizeBytes the size of the document when it was read, or null if that was small
 */
record Target(
    String id,
    int epoch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer largeSizeBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String key) {
  private static final int MAX_SMALL_BYTES = 32 << 10;

  /** Each copy loads a document to purge it. A group has at most 256 small documents. */
  private static final int MAX_GROUP_BYTES = 256 * MAX_SMALL_BYTES;

  /** Divides {@code targets} into consecutive groups whose purges may run concurrently. */
  static List<List<Target>> groupBySize(List<Target> targets) {
    List<List<Target>> groups = new ArrayList<>();
    long remainingBytes = 0;
    for (Target target : targets) {
      int sizeBytes = Objects.requireNonNullElse(target.largeSizeBytes, MAX_SMALL_BYTES);
      if (sizeBytes > remainingBytes) {
        groups.add(new ArrayList<>());
        remainingBytes = MAX_GROUP_BYTES;
      }
      groups.getLast().add(target);
      remainingBytes -= sizeBytes;
    }
    return groups;
  }

  /** The copies supply the id of an existing document to the purge feed. */
  static Target createForDocument(String id, Document document) {
    int sizeBytes = document.getContentSizeBytes();
    return new Target(
        id,
        document.covers().getRootEpoch(),
        sizeBytes > MAX_SMALL_BYTES ? sizeBytes : null,
        document.leaves().isEmpty() ? null : formatKey(document.key()));
  }

  /**
   * Returns the form to store, which must not retain the id if its order stalls after the purge.
   */
  Target omitId() {
    return key == null ? this : new Target("", epoch, largeSizeBytes, key);
  }

  DocumentKey computeKey(DatabaseInfo database) {
    return key == null ? database.computeKey(id.getBytes(UTF_8)) : parseKey(key);
  }

  Edit createPurge() {
    return new Edit.PurgeAll(id.getBytes(UTF_8), epoch, key == null ? null : parseKey(key));
  }

  private static String formatKey(DocumentKey documentKey) {
    return Base64.getEncoder()
        .withoutPadding()
        .encodeToString(
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(documentKey.high())
                .putLong(documentKey.low())
                .array());
  }

  private static DocumentKey parseKey(String text) {
    ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(text));
    return new DocumentKey(buffer.getLong(), buffer.getLong());
  }
}
