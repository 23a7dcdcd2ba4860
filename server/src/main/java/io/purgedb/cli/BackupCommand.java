package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.encodeBody;

import io.purgedb.cli.BackupFile.FrameType;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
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

  StateScan.Scope getScope() {
    return StateScan.Scope.ALL;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient();
        OutputFile file = options.openFile()) {
      NodeVersion.checkVersion(client);
      DatabaseScanner scanner = new DatabaseScanner(client, options.database);
      BackupFile.Writer writer = new BackupFile.Writer(file.getStream());
      boolean isBackup = getScope() == StateScan.Scope.ALL;
      writer.writeFrame(
          isBackup ? FrameType.BACKUP_HEADER : FrameType.REGISTRY_HEADER,
          encodeBody(
              BackupProtocol.HEADER, isBackup ? scanner.startBackup() : scanner.getHeader()));
      Progress progress = new Progress("Entries written");
      // A record is read before the purges that it reports, so the file holds those too.
      writeStates(
          scanner,
          writer,
          progress,
          StateScan.Scope.ERASURE_RECORDS,
          state -> isBackup || RegistryRecords.isReceipt(state));
      writeStates(
          scanner, writer, progress, getScope(), state -> !RegistryRecords.isErasureRecord(state));
      if (isBackup) {
        writer.writeFrame(
            FrameType.END_NUMBER,
            encodeBody(BackupProtocol.NUMBER, scanner.allocateBackupNumber()));
      }
      writer.writeFrame(FrameType.END, new byte[0]);
      file.commitFile();
      System.out.printf(
          "Wrote %d entries of %s to %s, with every purge saved before %s.%n",
          progress.getCount(), options.database, options.path, scanner.getHeader().time());
      return 0;
    }
  }

  private static void writeStates(
      DatabaseScanner scanner,
      BackupFile.Writer writer,
      Progress progress,
      StateScan.Scope scope,
      Predicate<Document> filter)
      throws IOException, InterruptedException {
    scanner.scanStates(
        scope,
        page -> {
          List<Document> documents = page.stream().filter(filter).toList();
          writePage(scanner, writer, documents);
          progress.addCount(documents.size());
        });
  }

  private static void writePage(
      DatabaseScanner scanner, BackupFile.Writer writer, List<Document> documents)
      throws IOException, InterruptedException {
    List<Document> withoutChunks = new ArrayList<>();
    for (Document document : documents) {
      long[] chunkIds = Chunks.collectIds(document).toLongArray();
      if (chunkIds.length == 0) {
        withoutChunks.add(document);
        continue;
      }
      byte[] owner = encodeBody(BackupProtocol.DOCUMENT, document);
      writer.writeFrame(FrameType.OWNER_START, owner);
      for (long chunkId : chunkIds) {
        byte[] bytes = scanner.readChunk(document.key(), chunkId);
        if (!Chunks.matchesLeaves(document, chunkId, bytes)) {
          throw new IOException(
              "A chunk of an attachment does not match its checksum. Run the backup through another node.");
        }
        writer.writeFrame(
            FrameType.CHUNK,
            encodeBody(BackupProtocol.CHUNK, new BackupProtocol.Chunk(document.key(), bytes)));
      }
      writer.writeFrame(FrameType.OWNER_END, owner);
    }
    writer.writeFrame(FrameType.STATES, encodeBody(StateScan.DOCUMENTS, withoutChunks));
  }
}
