package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.encodeBody;

import io.purgedb.backup.ScannedRules;
import io.purgedb.cli.BackupFile.FrameType;
import io.purgedb.erasure.RestoredOrders;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.transfer.ShardScan;
import io.purgedb.transfer.TransferFrame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The header, erasure records and rules, which a backup reads before its other states.
 *
 * @param runningIds the orders among {@code orderIds} that a backup must read again
 */
record BackupPreamble(
    BackupProtocol.Header header,
    Set<RuleId> orderIds,
    Set<RuleId> runningIds,
    ScannedRules rules) {
  /** Unless {@code isBackup}, the frames are those of a registry export, and hold no content. */
  static BackupPreamble writeFrames(
      DatabaseScanner scanner, BackupFile.Writer writer, boolean isBackup, Progress progress)
      throws IOException, InterruptedException {
    BackupProtocol.Header header = isBackup ? scanner.startBackup() : scanner.getHeader();
    writer.writeFrame(
        isBackup ? FrameType.BACKUP_HEADER : FrameType.REGISTRY_HEADER,
        encodeBody(BackupProtocol.HEADER, header));
    // A record is read before the purges that it reports, so the file holds those too.
    Set<RuleId> orderIds = ConcurrentHashMap.newKeySet();
    Set<RuleId> runningIds = ConcurrentHashMap.newKeySet();
    Set<RuleId> standingIds = ConcurrentHashMap.newKeySet();
    scanner.scanStates(
        StateScan.Scope.ERASURE_RECORDS,
        (_, records) -> {
          orderIds.addAll(listOrderIds(records, _ -> true));
          standingIds.addAll(listOrderIds(records, RestoredOrders::isSavedAndStanding));
          if (isBackup) {
            runningIds.addAll(listOrderIds(records, RestoredOrders::isRunning));
          }
          writePage(
              scanner,
              writer,
              progress,
              isBackup ? records : records.stream().filter(RegistryRecords::isPermanent).toList());
        });
    // An order that began later does not stand in the file, because its release needs a receipt.
    ScannedRules rules = writeRules(scanner, writer, orderIds, isBackup);
    standingIds.removeIf(id -> rules.findPhase(id) != RulePhase.RELEASED);
    if (!standingIds.isEmpty()) {
      Set<RuleId> releasedIds = Set.copyOf(standingIds);
      writeReleases(scanner, writer, progress, standingIds);
      // The first scan may have read some shards before the release.
      writeRules(scanner, writer, releasedIds, isBackup);
    }
    return new BackupPreamble(header, orderIds, runningIds, rules);
  }

  /**
   * Writes the release of each of {@code pendingIds}, whose rules were released after the first
   * scan: its receipt, or its request if some shard has yet to save it. A receipt that release
   * 0.5.0 has restored may have neither.
   */
  private static void writeReleases(
      DatabaseScanner scanner, BackupFile.Writer writer, Progress progress, Set<RuleId> pendingIds)
      throws IOException, InterruptedException {
    // If a request is purged before the first pass reads it, the second reads the released receipt.
    for (int passIndex = 0; passIndex < 2 && !pendingIds.isEmpty(); passIndex++) {
      scanner.scanStates(
          StateScan.Scope.ERASURE_RECORDS,
          (_, records) -> {
            List<Document> releases =
                records.stream()
                    .filter(state -> findReleasedId(state).filter(pendingIds::contains).isPresent())
                    .toList();
            writePage(scanner, writer, progress, releases);
            releases.forEach(state -> findReleasedId(state).ifPresent(pendingIds::remove));
          });
    }
  }

  private static Optional<RuleId> findReleasedId(Document erasureRecord) {
    return RegistryRecords.isReceipt(erasureRecord)
            && !RestoredOrders.isSavedAndStanding(erasureRecord)
        ? Optional.of(parseOrderId(erasureRecord))
        : RestoredOrders.findReleasedOrderId(erasureRecord);
  }

  private static RuleId parseOrderId(Document receipt) {
    return RuleId.parseId(RegistryRecords.getOrderId(receipt));
  }

  /**
   * Writes the progress that the running orders made during the scan of the states, which may have
   * read some of their purges, and that of their requests. A restore could then neither resume such
   * an order nor count its targets.
   */
  void writeOrderProgress(DatabaseScanner scanner, BackupFile.Writer writer, Progress progress)
      throws IOException, InterruptedException {
    if (runningIds.isEmpty()) {
      return;
    }
    Set<String> idTexts = runningIds.stream().map(RuleId::toString).collect(Collectors.toSet());
    Set<RuleId> savedIds = ConcurrentHashMap.newKeySet();
    // If a decision is purged before the first pass reads it, the second reads the saved receipt.
    for (int passIndex = 0; passIndex < 2; passIndex++) {
      scanner.scanStates(
          StateScan.Scope.ERASURE_RECORDS,
          (_, records) -> {
            List<Document> selected =
                records.stream().filter(state -> belongsToOrder(state, idTexts)).toList();
            savedIds.addAll(listOrderIds(selected, receipt -> !RestoredOrders.isRunning(receipt)));
            writePage(scanner, writer, progress, selected);
          });
    }
    if (savedIds.isEmpty()) {
      return;
    }
    writeRules(scanner, writer, savedIds, true);
    scanner.scanStates(
        StateScan.Scope.REGISTRY,
        (_, entries) ->
            writePage(
                scanner,
                writer,
                progress,
                selectStates(entries).stream()
                    .filter(entry -> !Collections.disjoint(savedIds, entry.covers().orderIds()))
                    .toList()));
  }

  private static boolean belongsToOrder(Document erasureRecord, Set<String> orderIds) {
    return Arrays.stream(HiddenIds.getName(erasureRecord.id()).split("/"))
        .anyMatch(orderIds::contains);
  }

  private static List<RuleId> listOrderIds(List<Document> records, Predicate<Document> isSelected) {
    return records.stream()
        .filter(RegistryRecords::isReceipt)
        .filter(isSelected)
        .map(BackupPreamble::parseOrderId)
        .toList();
  }

  /** Returns {@code states} as they follow this preamble. */
  List<Document> selectStates(List<Document> states) {
    return states.stream()
        .filter(state -> !RegistryRecords.isErasureRecord(state))
        .map(state -> state.retainOrderIds(orderIds))
        .toList();
  }

  /** Returns the orders that have a receipt and are not released. */
  Set<RuleId> collectStandingOrderIds() {
    return orderIds.stream()
        .filter(id -> rules.findPhase(id) != RulePhase.RELEASED)
        .collect(Collectors.toSet());
  }

  /** A plain selector holds content. */
  private static Rule removePlainSelector(Rule rule) {
    return rule.selector() instanceof RuleSelector.Plain
        ? new Rule(rule.id(), rule.phase(), new RuleSelector.None())
            .withDeferredTargets(rule.deferredTargets())
        : rule;
  }

  private static ScannedRules writeRules(
      DatabaseScanner scanner, BackupFile.Writer writer, Set<RuleId> orderIds, boolean isBackup)
      throws IOException, InterruptedException {
    ScannedRules writtenRules = new ScannedRules();
    ShardScan.PageConsumer consumer =
        (shardIndex, records) -> {
          RuleBatch batch = writtenRules.selectRules(shardIndex, records);
          List<Rule> rules =
              batch.rules().stream()
                  .filter(rule -> orderIds.contains(rule.id()))
                  .map(rule -> isBackup ? rule : removePlainSelector(rule))
                  .toList();
          RuleBatch written = new RuleBatch(shardIndex, rules);
          writer.acceptFrame(new TransferFrame.Rules(written));
          writtenRules.addBatch(written);
        };
    scanner.scanStates(StateScan.Scope.RULES, consumer);
    // If the scan found a rule in only some shards, shard 0 has the deferred targets of the others.
    scanner.scanShard(0, StateScan.Scope.RULES, consumer);
    return writtenRules;
  }

  static void writePage(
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
      writer.acceptFrame(new TransferFrame.OwnerStart(document));
      for (long chunkId : chunkIds) {
        writer.acceptFrame(
            new TransferFrame.Chunk(document.key(), scanner.readChunk(document, chunkId)));
      }
      writer.acceptFrame(new TransferFrame.OwnerEnd(document));
    }
    writer.acceptFrame(new TransferFrame.States(withoutChunks));
    progress.addCount(documents.size());
  }
}
