package io.purgedb.storage;

import io.purgedb.runtime.io.Marker;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in a store that its worker once ran on another directory, which may still hold documents
 * that no purge reaches.
 */
public final class ReplacedDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplacedDirectory.class);
  private static final String FLAG_ATTRIBUTE = "replaced_directory";
  private static final String ID_ATTRIBUTE = "directory_id";
  private static final int ID_FIELD = 0;

  private ReplacedDirectory() {}

  public static boolean isRecorded(Store store) {
    return store.getAttribute(FLAG_ATTRIBUTE) != null;
  }

  /**
   * Returns an id of {@code store} that also differs in a copy of its directory. Call it after
   * {@link #checkDirectoryId}.
   */
  public static long computeInstanceId(Store store) {
    byte[] directoryId = store.getAttribute(ID_ATTRIBUTE);
    return store.getStoreId() ^ (directoryId == null ? 0 : ByteBuffer.wrap(directoryId).getLong());
  }

  public static void recordReplacement(Store store) {
    if (!isRecorded(store)) {
      LOGGER.warn("This node has run on another data directory, which no purge erases");
      store.setAttribute(FLAG_ATTRIBUTE, new byte[] {1});
    }
  }

  /** Records a replacement by a directory whose files may have been copied at different times. */
  public static void recordRollback(Store store) {
    recordReplacement(store);
    store.rewriteReplayedRecords();
  }

  /**
   * Records a replacement if {@code store} is a copy of another directory, or if {@code marker}
   * shows that the worker has used another one since.
   *
   * @param directoryId a nonzero value that differs in a copy of the directory
   */
  public static void checkDirectoryId(Store store, Marker marker, long directoryId) {
    byte[] storedId = store.getAttribute(ID_ATTRIBUTE);
    long lastUsedId = marker.get(ID_FIELD);
    boolean isCopy = storedId != null && ByteBuffer.wrap(storedId).getLong() != directoryId;
    if (isCopy) {
      recordRollback(store);
    } else if (storedId != null && lastUsedId != 0 && lastUsedId != directoryId) {
      recordReplacement(store);
    }
    if (storedId == null || isCopy) {
      store.setAttribute(
          ID_ATTRIBUTE, ByteBuffer.allocate(Long.BYTES).putLong(directoryId).array());
    }
    // Until the flag is durable, the marker is the only evidence.
    store.awaitSync().thenRun(() -> marker.set(ID_FIELD, directoryId));
  }
}
