package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One id of an order. Its purge covers {@code epoch} and no later one, so repeating the purge,
 * however late, changes nothing and spares a document that was created anew.
 *
 * @param largeSizeBytes the size of the document when it was read, or null if that was small
 */
record Target(
    String id,
    int epoch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer largeSizeBytes) {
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

  static Target createForDocument(String id, Document document) {
    int sizeBytes = document.getContentSizeBytes();
    return new Target(
        id, document.covers().getRootEpoch(), sizeBytes > MAX_SMALL_BYTES ? sizeBytes : null);
  }

  Edit createPurge() {
    return new Edit.PurgeAll(id.getBytes(UTF_8), epoch);
  }
}
