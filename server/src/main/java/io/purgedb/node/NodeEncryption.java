package io.purgedb.node;

import io.purgedb.accesslog.AccessLogWriter;
import io.purgedb.admin.EncryptionReport;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.encryption.MissingKeyException;
import io.purgedb.runtime.encryption.WrappingKey;
import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys of a node: one for each worker's directory, and one for the rest of its data directory.
 * It follows rotations of the wrapping key, and reports what remains in plaintext. Thread-safe.
 */
public final class NodeEncryption implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeEncryption.class);
  private static final long FILE_POLL_PERIOD_SECONDS = 2;
  private static final long COMMAND_POLL_PERIOD_SECONDS = 30;

  /** A rewrite of an intact key file is only a read and a sync. */
  private static final long REPAIR_PERIOD_SECONDS = 3600;

  private interface Task {
    void run() throws IOException;
  }

  private final WrappingKeySource source;
  private final Path dataDirectory;
  private final DirectoryEncryption root;
  private final List<DirectoryEncryption> workers = new ArrayList<>();
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("encryption").factory());

  /** The id of the wrapping key of all key files, or empty if encryption is off. */
  private volatile String keyId;

  /** False while a failed write may have left a key file under a former wrapping key. */
  private volatile boolean areKeysStored;

  /** Positive until the first measurement. */
  private volatile long plaintextFileBytes = 1;

  private boolean hasEncryptedAllFiles;

  /**
   * Reads the keys, and changes no file. Blocks.
   *
   * @throws ConfigException if a wrapping key is missing, wrong, or inside the data directory
   */
  public NodeEncryption(NodeConfig config, Path baseDirectory) throws IOException {
    source = new WrappingKeySource(config, baseDirectory);
    dataDirectory = baseDirectory.resolve(config.dataDirectory());
    List<WrappingKey> keys = source.readKeys();
    keyId = keys.isEmpty() ? "" : keys.getFirst().computeId();
    root = openDirectory(dataDirectory, keys);
    for (int index = 0; index < config.cluster().workerCount(); index++) {
      workers.add(openDirectory(DataDirectory.resolveWorkerDirectory(dataDirectory, index), keys));
    }
  }

  private static DirectoryEncryption openDirectory(Path directory, List<WrappingKey> keys)
      throws IOException {
    try {
      return new DirectoryEncryption(new LinuxFileSystem(), directory, keys, new SecureRandom());
    } catch (MissingKeyException failure) {
      throw new ConfigException(String.valueOf(failure.getMessage()));
    }
  }

  /** Returns the encryption of {@code path}, which is the data directory or lies in it. */
  public DirectoryEncryption getEncryption(Path path) {
    for (int index = 0; index < workers.size(); index++) {
      if (path.startsWith(DataDirectory.resolveWorkerDirectory(dataDirectory, index))) {
        return workers.get(index);
      }
    }
    return root;
  }

  /** Returns the files of the data directory, in the order of their paths. Blocks. */
  public List<Path> listFiles() throws IOException {
    return DataDirectory.listFiles(dataDirectory);
  }

  /** Returns the encryption of the metadata and the access log. */
  public DirectoryEncryption getRoot() {
    return root;
  }

  DirectoryEncryption getWorker(int workerIndex) {
    return workers.get(workerIndex);
  }

  /** Starts the background work, once every directory has stored its key. */
  void startMaintenance(List<Worker> nodeWorkers, AccessLogWriter accessLog) {
    if (keyId.isEmpty()) {
      return;
    }
    areKeysStored = areAllStoredUnder(keyId);
    for (int index = 0; index < workers.size(); index++) {
      DirectoryEncryption encryption = workers.get(index);
      Worker worker = nodeWorkers.get(index);
      boolean includesFiles = index == 0;
      worker
          .getAdminWorker()
          .setEncryptionReporter(
              () ->
                  new EncryptionReport(
                      areKeysStored ? keyId : null,
                      encryption.isEncrypting() && root.isEncrypting(),
                      worker.getStore().getPlaintextLogBytes()
                          + (includesFiles ? plaintextFileBytes : 0)));
    }
    long pollPeriodSeconds =
        source.config().encryption().keyCommand().isEmpty()
            ? FILE_POLL_PERIOD_SECONDS
            : COMMAND_POLL_PERIOD_SECONDS;
    scheduleTask("reload the wrapping key", pollPeriodSeconds, this::reloadKeys);
    scheduleTask("repair the key files", REPAIR_PERIOD_SECONDS, this::repairKeyFiles);
    scheduleTask("encrypt files", FILE_POLL_PERIOD_SECONDS, () -> measurePlaintext(accessLog));
  }

  /** Repeats {@code task}, and logs each failure that differs from the previous one. */
  private void scheduleTask(String description, long periodSeconds, Task task) {
    String[] previousFailure = {""};
    Runnable attempt =
        () -> {
          try {
            task.run();
            previousFailure[0] = "";
          } catch (IOException | RuntimeException failure) {
            if (!failure.toString().equals(previousFailure[0]) && !executor.isShutdown()) {
              LOGGER.warn("Cannot {}: {}", description, failure.getMessage());
            }
            previousFailure[0] = failure.toString();
          }
        };
    var _ =
        executor.scheduleWithFixedDelay(attempt, periodSeconds, periodSeconds, TimeUnit.SECONDS);
  }

  /** Stores all directory keys under the first key of the source, if that has changed. Blocks. */
  void reloadKeys() throws IOException {
    List<WrappingKey> keys = source.readKeys();
    List<String> ids = keys.stream().map(WrappingKey::computeId).toList();
    synchronized (this) {
      if (areKeysStored && areAllStoredUnder(ids.getFirst())) {
        return;
      }
      // A rotation lists both keys. Any other change may be the key of another node or cluster.
      if (!ids.contains(keyId)) {
        throw new ConfigException(
            "the key with id %s is in use, but the keys now have the ids %s. A start would fail"
                .formatted(keyId, ids));
      }
      areKeysStored = false;
      for (DirectoryEncryption directory : listDirectories()) {
        directory.replaceWrappingKey(keys.getFirst());
      }
      keyId = ids.getFirst();
      areKeysStored = true;
    }
    LOGGER.info("The wrapping key is now the one with id {}", keyId);
  }

  private boolean areAllStoredUnder(String wrappingKeyId) {
    return listDirectories().stream().allMatch(each -> each.isStoredUnder(wrappingKeyId));
  }

  private void repairKeyFiles() throws IOException {
    for (DirectoryEncryption directory : listDirectories()) {
      directory.storeKey();
    }
  }

  private void measurePlaintext(AccessLogWriter accessLog) throws IOException {
    if (hasEncryptedAllFiles
        || !listDirectories().stream().allMatch(DirectoryEncryption::isEncrypting)) {
      return;
    }
    long sizeBytes = PlaintextFiles.measureBytes(dataDirectory);
    // A file that was opened just before the encryption began may still have been empty.
    hasEncryptedAllFiles = sizeBytes == 0 && plaintextFileBytes == 0;
    plaintextFileBytes = sizeBytes;
    accessLog.encryptFiles();
  }

  private List<DirectoryEncryption> listDirectories() {
    List<DirectoryEncryption> directories = new ArrayList<>(workers);
    directories.add(root);
    return directories;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
