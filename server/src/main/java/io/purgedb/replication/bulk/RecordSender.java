package io.purgedb.replication.bulk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Document;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.rule.RuleSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.RecordBatch;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the {@link RecordProtocol}. It omits each record that a merge on the target might change,
 * or that needs chunks, and never changes its own copy.
 */
public final class RecordSender {
  private final EventLoop loop;
  private final LocalCopies copies;

  public RecordSender(EventLoop loop, LocalCopies copies) {
    this.loop = loop;
    this.copies = copies;
  }

  public void registerMethods(Rpc rpc) {
    rpc.register(RecordProtocol.FETCH_RECORDS, this::readRecords);
  }

  private CompletableFuture<RecordBatch.Prefix> readRecords(RecordProtocol.Request request) {
    ShardCopy copy = copies.findCopy(request.shard());
    if (copy == null || !copy.isActive()) {
      throw copies.createRefusal(request.shard());
    }
    WorkClass workClass = loop.getWorkClass();
    return copy.store
        .readRecordBatch(request.keys(), request.maxBytes())
        .thenCompose(
            prefix ->
                new RuleTest(copy, request, selectWithoutChunks(copy, prefix.batch()), workClass)
                    .testRemainingRecords()
                    .thenApply(batch -> new RecordBatch.Prefix(prefix.keyCount(), batch)));
  }

  /** {@code batch} must be current. After damage, the copy may lack all chunks of a leaf. */
  private static RecordBatch selectWithoutChunks(ShardCopy copy, RecordBatch batch) {
    return copy.chunks.needsRepair()
        ? RecordBatch.EMPTY
        : batch.selectEntries(entry -> !copy.chunks.mayHaveChunks(entry.key()));
  }

  /** Selects the records that the target's rules leave unchanged, in as many tasks as it needs. */
  private final class RuleTest {
    private final ShardCopy copy;
    private final long ruleStateDigest;
    private final RecordBatch batch;
    private final WorkClass workClass;
    private final Iterator<RecordBatch.Entry> untestedEntries;
    private final List<RecordBatch.Entry> passedEntries = new ArrayList<>();

    RuleTest(
        ShardCopy copy, RecordProtocol.Request request, RecordBatch batch, WorkClass workClass) {
      this.copy = copy;
      this.ruleStateDigest = request.ruleStateDigest();
      this.batch = batch;
      this.workClass = workClass;
      untestedEntries = batch.entries().iterator();
    }

    CompletableFuture<RecordBatch> testRemainingRecords() {
      RuleSet rules = copy.rules.getRuleSet();
      if (rules.getStateDigest() != ruleStateDigest) {
        return completedFuture(RecordBatch.EMPTY);
      }
      if (!rules.hasSelector()) {
        return completedFuture(batch);
      }
      while (untestedEntries.hasNext()) {
        RecordBatch.Entry entry = untestedEntries.next();
        Document merged =
            rules
                .mergeDocuments(Document.createAbsent(entry.key()), copy.store.decodeRecord(entry))
                .document();
        if (merged.computeDigest() == entry.digest()) {
          passedEntries.add(entry);
        }
        if (loop.shouldYield()) {
          return completedFuture(this)
              .thenComposeAsync(
                  RuleTest::testRemainingRecords, task -> loop.execute(workClass, task));
        }
      }
      return completedFuture(new RecordBatch(passedEntries));
    }
  }
}
