package io.purgedb.coordinator.feed;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one checkpoint on every copy for each registered consumer. An attribute of the same name
 * holds three big-endian numbers of eight bytes: the registration's token, the copy's integrity id,
 * and the purge sequence after which the log has lost no record. The last two start as those of the
 * attribute {@value #INTEGRITY_ATTRIBUTE}, because a copy may lose records before it hears of a
 * registration.
 */
public final class ConsumerCheckpoints {
  private static final int ATTRIBUTE_BYTES = 3 * Long.BYTES;

  private static final String INTEGRITY_ATTRIBUTE = "purge_log_integrity";

  /** Follows the name of a checkpoint in that of the attribute with its {@link CommittedCursor}. */
  private static final String CURSOR_SUFFIX = "/cursor";

  /** As {@link #CURSOR_SUFFIX}, for the start sequence of an unfinished {@link BacklogTransfer}. */
  private static final String TRANSFER_START_SUFFIX = "/transfer";

  private ConsumerCheckpoints() {}

  /**
   * Creates and removes checkpoints. Call it on the store's loop, once its copies match {@code
   * metadata}.
   */
  public static void updateCopy(ShardStore copy, DatabaseInfo database) {
    List<Registration> registrations = Registration.listAll(database);
    PurgeLog log = copy.getPurgeLog();
    List<String> names = registrations.stream().map(Registration::formatCheckpointName).toList();
    for (PurgeCheckpoint checkpoint : log.getCheckpoints()) {
      if (checkpoint.consumer().startsWith(Registration.CHECKPOINT_PREFIX)
          && !names.contains(checkpoint.consumer())) {
        log.removeCheckpoint(checkpoint.consumer());
        copy.setAttribute(checkpoint.consumer(), new byte[0]);
        removeCursor(copy, checkpoint.consumer());
      }
    }
    long intactSequence = updateIntactSequence(copy);
    for (Registration registration : registrations) {
      if (findCheckpoint(copy, registration) == null) {
        removeCursor(copy, registration.formatCheckpointName());
        writeAttribute(copy, registration, intactSequence);
        log.registerCheckpoint(registration.formatCheckpointName(), log.getFloor());
      }
    }
  }

  /** Returns the purge sequence after which the log has lost no record since the first call. */
  private static long updateIntactSequence(ShardStore copy) {
    byte[] saved = copy.getAttribute(INTEGRITY_ATTRIBUTE);
    if (saved != null && ByteBuffer.wrap(saved).getLong() == copy.getIntegrityId()) {
      return ByteBuffer.wrap(saved).getLong(Long.BYTES);
    }
    long sequence = saved == null ? 0 : copy.getPurgeLog().getSequence();
    copy.setAttribute(
        INTEGRITY_ATTRIBUTE,
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(copy.getIntegrityId())
            .putLong(sequence)
            .array());
    return sequence;
  }

  /** Returns null unless the copy has the checkpoint of exactly this registration. */
  static @Nullable PurgeCheckpoint findCheckpoint(ShardStore copy, Registration registration) {
    byte[] attribute = copy.getAttribute(registration.formatCheckpointName());
    boolean isRegistered =
        attribute != null
            && attribute.length == ATTRIBUTE_BYTES
            && ByteBuffer.wrap(attribute).getLong() == registration.token();
    return isRegistered
        ? copy.getPurgeLog().findCheckpoint(registration.formatCheckpointName())
        : null;
  }

  /**
   * Returns the lowest sequence after which the copy has every record. The checkpoint must exist.
   */
  static long computeMinSequence(ShardStore copy, Registration registration) {
    ByteBuffer attribute =
        ByteBuffer.wrap(
            Objects.requireNonNull(copy.getAttribute(registration.formatCheckpointName())));
    long intactSequence = attribute.getLong(2 * Long.BYTES);
    if (attribute.getLong(Long.BYTES) != copy.getIntegrityId()) {
      intactSequence = copy.getPurgeLog().getSequence();
      writeAttribute(copy, registration, intactSequence);
    }
    return Math.max(intactSequence, copy.getPurgeLog().getFloor());
  }

  /** The checkpoint of {@code registration} must exist. */
  static @Nullable CommittedCursor findCursor(ShardStore copy, Registration registration) {
    byte[] json = copy.getAttribute(registration.formatCheckpointName() + CURSOR_SUFFIX);
    return json == null || json.length == 0
        ? null
        : AdminJson.MAPPER.readValue(json, CommittedCursor.class);
  }

  static void mergeCursor(ShardStore copy, Registration registration, CommittedCursor cursor) {
    CommittedCursor stored = findCursor(copy, registration);
    CommittedCursor merged = stored == null ? cursor : stored.mergeCursor(cursor);
    if (!merged.equals(stored)) {
      copy.setAttribute(
          registration.formatCheckpointName() + CURSOR_SUFFIX,
          AdminJson.MAPPER.writeValueAsBytes(merged));
    }
  }

  /** Returns the start sequence of an unfinished {@link BacklogTransfer}, or 0. */
  static long findTransferStart(ShardStore copy, Registration registration) {
    byte[] value = copy.getAttribute(registration.formatCheckpointName() + TRANSFER_START_SUFFIX);
    return value == null || value.length == 0 ? 0 : ByteBuffer.wrap(value).getLong();
  }

  static void setTransferStart(ShardStore copy, Registration registration, long sequence) {
    copy.setAttribute(
        registration.formatCheckpointName() + TRANSFER_START_SUFFIX,
        ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
  }

  private static void removeCursor(ShardStore copy, String checkpointName) {
    for (String suffix : List.of(CURSOR_SUFFIX, TRANSFER_START_SUFFIX)) {
      if (copy.getAttribute(checkpointName + suffix) != null) {
        copy.setAttribute(checkpointName + suffix, new byte[0]);
      }
    }
  }

  private static void writeAttribute(
      ShardStore copy, Registration registration, long intactSequence) {
    copy.setAttribute(
        registration.formatCheckpointName(),
        ByteBuffer.allocate(ATTRIBUTE_BYTES)
            .putLong(registration.token())
            .putLong(copy.getIntegrityId())
            .putLong(intactSequence)
            .array());
  }
}
