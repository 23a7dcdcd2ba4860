package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.RuleId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One document of an order by ids.
 *
 * @param largeSizeBytes the size of the document when it was read, or null if that was small
 * @param epoch if present, the purge covers this epoch and no later one, and names no order
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Target(DocumentKey key, @Nullable Integer largeSizeBytes, @Nullable Integer epoch) {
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

  static Target createForDocument(Document document) {
    int sizeBytes = document.getContentSizeBytes();
    return new Target(document.key(), sizeBytes > MAX_SMALL_BYTES ? sizeBytes : null, null);
  }

  /**
   * Returns a purge that changes nothing when it is repeated, however late. {@code id} may be
   * empty, because the copies supply the id of an existing document to the purge feed.
   */
  Edit createPurge(String id, RuleId orderId) {
    return epoch != null
        ? new Edit.PurgeAll(id.getBytes(UTF_8), epoch, key)
        : new Edit.PurgeAll(id.getBytes(UTF_8), Edit.PurgeAll.CURRENT_EPOCH, key, orderId);
  }
}
