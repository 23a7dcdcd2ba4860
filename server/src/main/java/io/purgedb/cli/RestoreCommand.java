package io.purgedb.cli;

import io.purgedb.cli.BackupUploader.Part;
import io.purgedb.erasure.RestoredOrders;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.model.ShardSplit;
import io.purgedb.node.ConfigException;
import io.purgedb.runtime.encryption.WrappingKey;
import io.purgedb.transfer.TransferFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores a backup file. */
@Command(
    name = "restore",
    description = "Restore a backup without the documents that were purged since.",
    footer = "It needs --replace if the database still exists, and otherwise --registry.")
final class RestoreCommand implements Callable<Integer> {

  private static final int MAX_REQUEST_COUNT = 48;

  @Mixin RestoreUpload upload = new RestoreUpload();
  @Mixin BackupKeyOptions keyOptions = new BackupKeyOptions();

  @Parameters(paramLabel = "FILE", description = "The backup.")
  Path path = Path.of("");

  @Option(
      names = "--registry",
      paramLabel = "FILE",
      description = "The latest registry export or backup of the database.")
  @Nullable Path registryPath;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<WrappingKey> keys = keyOptions.readKeys();
    BackupFile.Frame headerFrame = BackupFile.verifyFile(path, keys);
    if (headerFrame.type() != BackupFile.FrameType.BACKUP_HEADER) {
      throw new ConfigException(path + " is a registry export, not a backup");
    }
    BackupProtocol.Header header = decodeHeader(headerFrame);
    if (registryPath != null && !registryPath.equals(path)) {
      BackupFile.verifyFile(registryPath, keys);
    }
    try (BackupFile.Reader backup = new BackupFile.Reader(path, keys);
        BackupFile.Reader secondPass = new BackupFile.Reader(path, keys);
        BackupFile.Reader registry =
            registryPath == null ? null : new BackupFile.Reader(registryPath, keys);
        BackupFile.Reader secondRegistryPass =
            registryPath == null ? null : new BackupFile.Reader(registryPath, keys)) {
      if (!Arrays.equals(backup.readHeader().payload(), headerFrame.payload())
          || !Arrays.equals(secondPass.readHeader().payload(), headerFrame.payload())) {
        throw new IOException(path + " changed while it was read");
      }
      BackupFile.Frame registryFrame = registry == null ? null : registry.readHeader();
      BackupProtocol.Header registryHeader =
          registryFrame == null ? null : decodeHeader(registryFrame);
      checkRegistry(header, registryHeader);
      List<RestoreSource> sources =
          new ArrayList<>(
              List.of(
                  RestoreSource.createWithHistory(createRegistryPart(header, backup), List.of())));
      if (registry != null
          && secondRegistryPass != null
          && registryFrame != null
          && !path.equals(registryPath)) {
        sources.addFirst(createRegistrySource(registryFrame, registry, secondRegistryPass));
      }
      upload.restoreDatabase(
          mergeHeaders(header, registryHeader, keys),
          sources,
          (target, cluster) ->
              List.of(
                  target.uploadDocuments(
                      secondPass,
                      header.shardCount(),
                      MAX_REQUEST_COUNT,
                      cluster,
                      new Progress("Entries restored")::addCount)),
          null);
      return 0;
    }
  }

  private BackupProtocol.Header mergeHeaders(
      BackupProtocol.Header backup,
      BackupProtocol.@Nullable Header registry,
      List<WrappingKey> keys)
      throws IOException, InterruptedException {
    if (registry == null || registryPath == null) {
      return backup;
    }
    // The registry is the newer file, so its security object has the later revocations.
    BackupProtocol.Header merged = backup.withRestrictionsOf(registry);
    // A replacement keeps the repositories of the serving database.
    return upload.replacesDatabase || registryPath.equals(path)
        ? merged
        : new FileRepositoryTimes(path, registryPath, registry, keys).limitTimes(merged);
  }

  private RestoreSource createRegistrySource(
      BackupFile.Frame headerFrame, BackupFile.Reader firstPass, BackupFile.Reader secondPass)
      throws IOException {
    if (!Arrays.equals(secondPass.readHeader().payload(), headerFrame.payload())) {
      throw new IOException(registryPath + " changed while it was read");
    }
    BackupProtocol.Header header = decodeHeader(headerFrame);
    Part registry = createRegistryPart(header, firstPass);
    return headerFrame.type() == BackupFile.FrameType.BACKUP_HEADER || firstPass.hasLeafMarkers()
        ? RestoreSource.createWithHistory(
            registry, List.of(new Part(header.shardCount(), secondPass)))
        : RestoreSource.createWithoutHistory(registry);
  }

  /** An order that was saved while the file was written is unfinished, unless a source is newer. */
  private static Part createRegistryPart(BackupProtocol.Header header, BackupFile.Reader reader) {
    return new Part(
        header.shardCount(),
        consumer ->
            reader.readFrames(
                frame ->
                    consumer.acceptFrame(
                        reader.mayHaveLateReceipts()
                                && frame instanceof TransferFrame.States(List<Document> states)
                            ? resetLateReceipts(header, states)
                            : frame)));
  }

  private static TransferFrame resetLateReceipts(
      BackupProtocol.Header header, List<Document> states) {
    return new TransferFrame.States(
        states.stream()
            .map(state -> RestoredOrders.resetIfSavedAfter(state, header.time(), header.hashKey()))
            .toList());
  }

  private void checkRegistry(
      BackupProtocol.Header backup, BackupProtocol.@Nullable Header registry) {
    if (registry == null) {
      if (upload.confirmedTime != null) {
        throw new ConfigException(
            "--confirm-registry-time needs --registry with the file of that time");
      }
      if (!upload.replacesDatabase) {
        throw new ConfigException(
            "a restore needs the purges since %s: use --replace if %s still exists, or else --registry with its latest registry export or backup"
                .formatted(backup.time(), backup.name()));
      }
    } else if (!Arrays.equals(registry.hashKey(), backup.hashKey())) {
      throw new ConfigException(
          "%s has another hash key than %s, so it belongs to another database"
              .formatted(registryPath, path));
    } else if (registry.shardCount() != backup.shardCount()
        && !ShardSplit.canSplit(backup.shardCount(), registry.shardCount())
        && !ShardSplit.canSplit(registry.shardCount(), backup.shardCount())) {
      throw new ConfigException(
          "%s has another q than %s, so its purges cannot be applied"
              .formatted(registryPath, path));
    } else if (!upload.replacesDatabase && registry.time().isBefore(backup.time())) {
      throw new ConfigException(
          "%s of %s is older than the backup of %s; if nothing is newer, pass the backup as --registry"
              .formatted(registryPath, registry.time(), backup.time()));
    } else {
      upload.checkConfirmedTime(String.valueOf(registryPath), registry);
    }
  }

  private static BackupProtocol.Header decodeHeader(BackupFile.Frame frame) {
    return BackupProtocol.decodeBody(BackupProtocol.HEADER, frame.payload());
  }
}
