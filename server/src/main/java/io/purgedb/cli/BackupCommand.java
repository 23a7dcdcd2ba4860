package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.encodeBody;

import io.purgedb.cli.BackupFile.FrameType;
import io.purgedb.coordinator.backup.RuleBatch;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Chunks;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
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

    /** A plain selector holds content. */
    @Override
    Rule projectRule(Rule rule) {
      return rule.selector() instanceof RuleSelector.Plain
          ? new Rule(rule.id(), rule.phase(), new RuleSelector.None())
          : rule;
    }
  }

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Mixin DatabaseOutputOptions options = new DatabaseOutputOptions();

  StateScan.Scope getScope() {
    return StateScan.Scope.ALL;
  }

  Rule projectRule(Rule rule) {
    return rule;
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
      Set<RuleId> orderIds = ConcurrentHashMap.newKeySet();
      scanner.scanStates(
          StateScan.Scope.ERASURE_RECORDS,
          (_, records) -> {
            List<Document> receipts = records.stream().filter(RegistryRecords::isReceipt).toList();
            receipts.forEach(
                receipt -> orderIds.add(RuleId.parseId(RegistryRecords.getOrderId(receipt))));
            writePage(scanner, writer, progress, isBackup ? records : receipts);
          });
      // An order that began later does not stand in the file, because its release needs a receipt.
      writeRules(scanner, writer, orderIds);
      scanner.scanStates(
          getScope(),
          (_, states) ->
              writePage(
                  scanner,
                  writer,
                  progress,
                  states.stream()
                      .filter(state -> !RegistryRecords.isErasureRecord(state))
                      .map(state -> retainOrderIds(state, orderIds))
                      .toList()));
      writer.writeFrame(FrameType.END, new byte[0]);
      file.commitFile();
      System.out.printf(
          "Wrote %d entries of %s to %s, with every purge saved before %s.%n",
          progress.getCount(), options.database, options.path, scanner.getHeader().time());
      return 0;
    }
  }

  private static Document retainOrderIds(Document state, Set<RuleId> orderIds) {
    Covers covers = state.covers().retainOrderIds(orderIds);
    return new Document(
        state.key(), state.id(), state.leaves(), covers, state.version(), state.stemVersion());
  }

  private void writeRules(DatabaseScanner scanner, BackupFile.Writer writer, Set<RuleId> orderIds)
      throws IOException, InterruptedException {
    Set<Rule> writtenRules = ConcurrentHashMap.newKeySet();
    scanner.scanStates(
        StateScan.Scope.RULES,
        (shardIndex, records) -> {
          RuleBatch batch = RuleBatch.selectRules(shardIndex, records, writtenRules);
          List<Rule> rules =
              batch.rules().stream()
                  .filter(rule -> orderIds.contains(rule.id()))
                  .map(this::projectRule)
                  .toList();
          writer.writeFrame(
              FrameType.RULES, encodeBody(RuleBatch.CODEC, new RuleBatch(shardIndex, rules)));
          writtenRules.addAll(batch.listSelectorRules());
        });
  }

  private static void writePage(
      DatabaseScanner scanner,
      BackupFile.Writer writer,
      Progress progress,
      List<Document> documents)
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
    progress.addCount(documents.size());
  }
}
