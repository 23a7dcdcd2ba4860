package io.purgedb.cli;

import io.purgedb.cli.BackupFile.FrameType;
import io.purgedb.runtime.encryption.PortableFile;
import io.purgedb.runtime.encryption.WrappingKey;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.TransferFrame;
import java.io.IOException;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Writes a {@link BackupFile} from a serving database. */
@Command(name = "backup", description = "Write a backup of a database while it serves.")
class BackupCommand implements Callable<Integer> {
  @Command(
      name = "export-registry",
      description =
          "Write the purge registry and erasure receipts of a database, which hold no id and no content.")
  static final class RegistryExport extends BackupCommand {
    @Override
    StateScan.Scope getScope() {
      return StateScan.Scope.REGISTRY;
    }
  }

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Mixin DatabaseOutputOptions options = new DatabaseOutputOptions();
  @Mixin BackupKeyOptions keyOptions = new BackupKeyOptions();

  StateScan.Scope getScope() {
    return StateScan.Scope.ALL;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<WrappingKey> keys = keyOptions.readKeys();
    try (ApiClient client = connection.createClient();
        OutputFile file = options.openFile()) {
      NodeVersion.checkVersion(client);
      DatabaseScanner scanner = new DatabaseScanner(client, options.database);
      boolean hasLeafMarkers =
          getScope() == StateScan.Scope.REGISTRY && scanner.getHeader().supportsLeafMarkers();
      OutputStream output =
          keys.isEmpty()
              ? file.getStream()
              : PortableFile.encryptFile(file.getStream(), keys.getFirst(), new SecureRandom());
      BackupFile.Writer writer =
          new BackupFile.Writer(output, hasLeafMarkers, scanner.getHeader().supportsHeldLeaves());
      Progress progress = new Progress("Entries written");
      BackupPreamble preamble =
          BackupPreamble.writeFrames(scanner, writer, getScope() == StateScan.Scope.ALL, progress);
      // A document that a purge removes before this scan has its covers in the next one.
      if (hasLeafMarkers
          && (preamble.rules().hasDeferredTargets()
              || preamble.rules().listRules().stream().anyMatch(RestoreSource::needsLeafMarkers))) {
        scanner.scanStates(
            StateScan.Scope.LEAF_MARKERS,
            (_, entries) -> {
              writer.acceptFrame(new TransferFrame.LeafMarkers(entries));
              progress.addCount(entries.size());
            });
      }
      scanner.scanStates(
          getScope(),
          (_, states) ->
              BackupPreamble.writePage(scanner, writer, progress, preamble.selectStates(states)));
      preamble.writeOrderProgress(scanner, writer, progress);
      writer.writeFrame(FrameType.END, new byte[0]);
      file.commitFile();
      scanner.reportCompletion(getScope() == StateScan.Scope.REGISTRY);
      System.out.printf(
          "Wrote %d entries of %s to %s, with every purge saved before %s.%n",
          progress.getCount(), options.database, options.path, scanner.getHeader().time());
      return 0;
    }
  }
}
