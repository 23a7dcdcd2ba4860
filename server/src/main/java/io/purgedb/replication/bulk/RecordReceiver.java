package io.purgedb.replication.bulk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.RecordBatch;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Gives a recovering copy the stored records of the keys that it has no state of.
 *
 * <p>A transfer divides its keys among a few streams. Each has one response of bounded size in
 * flight or waiting for its permits, so the window is 2 MiB by default.
 */
public final class RecordReceiver {
  private static final int STREAM_COUNT = 4;

  /** The size of a response, for each unit of {@link ReplicationConfig#syncBatchCount}. */
  private static final int RESPONSE_BYTES_PER_CHANGE = 512;

  private final Rpc rpc;
  private final CopyWriter writer;
  private final BooleanSupplier hasLevel7;
  private final int minStreamKeyCount;
  private final int maxResponseBytes;
  private long appendedRecordCount;

  public RecordReceiver(
      Rpc rpc, CopyWriter writer, ReplicationConfig config, BooleanSupplier hasLevel7) {
    this.rpc = rpc;
    this.writer = writer;
    this.hasLevel7 = hasLevel7;
    minStreamKeyCount = Math.ceilDiv(config.syncBatchCount(), STREAM_COUNT);
    maxResponseBytes = config.syncBatchCount() * RESPONSE_BYTES_PER_CHANGE;
  }

  /** Returns the number of records that the copies of this worker have stored without a merge. */
  public long getAppendedRecordCount() {
    return appendedRecordCount;
  }

  /** Completes with those of {@code keys} whose documents the copy must still fetch and merge. */
  public CompletableFuture<List<DocumentKey>> transferRecords(
      PeerLink link, List<DocumentKey> keys, MergePolicy policy) {
    if (!link.copy.isRecovering() || !hasLevel7.getAsBoolean()) {
      return completedFuture(keys);
    }
    Transfer transfer = new Transfer(link, policy);
    List<DocumentKey> newKeys = new ArrayList<>(keys.size());
    for (DocumentKey key : keys) {
      // The source must learn of a purge before it reads, so that it never sends the body.
      (link.copy.store.mayContainKey(key) ? transfer.remainingKeys : newKeys).add(key);
    }
    int streamKeyCount = Math.max(minStreamKeyCount, Math.ceilDiv(newKeys.size(), STREAM_COUNT));
    List<CompletableFuture<?>> streams = new ArrayList<>();
    for (int index = 0; index < newKeys.size(); index += streamKeyCount) {
      streams.add(
          transfer.fetchRecords(
              newKeys.subList(index, Math.min(newKeys.size(), index + streamKeyCount))));
    }
    return Futures.awaitAll(streams).thenApply(_ -> transfer.remainingKeys);
  }

  private final class Transfer {
    final List<DocumentKey> remainingKeys = new ArrayList<>();
    private final PeerLink link;
    private final ShardCopy copy;
    private final MergePolicy policy;
    private final int sourceIncarnation;
    private final long ruleStateDigest;

    Transfer(PeerLink link, MergePolicy policy) {
      this.link = link;
      this.copy = link.copy;
      this.policy = policy;
      sourceIncarnation = link.getIncarnation();
      ruleStateDigest = copy.rules.getRuleSet().getStateDigest();
    }

    CompletableFuture<Void> fetchRecords(List<DocumentKey> keys) {
      if (keys.isEmpty()) {
        return completedFuture(null);
      }
      RecordProtocol.Request request =
          new RecordProtocol.Request(copy.getShard(), ruleStateDigest, maxResponseBytes, keys);
      return rpc.call(
              link.getNodeId(), RecordProtocol.FETCH_RECORDS, request, SyncProtocol.TIMEOUT_NANOS)
          .thenCompose(
              prefix ->
                  policy
                      .acquirePermits(copy, prefix.batch().entries().size())
                      .thenCompose(_ -> appendRecords(prefix.batch()))
                      .thenCompose(
                          appendedKeys -> {
                            addRemainingKeys(keys.subList(0, prefix.keyCount()), appendedKeys);
                            return fetchRecords(keys.subList(prefix.keyCount(), keys.size()));
                          }));
    }

    /** The checks hold in the task that appends. */
    private CompletableFuture<List<DocumentKey>> appendRecords(RecordBatch batch) {
      // A lost disk may have held an unsaved write that no erasure order can find.
      if (link.getIncarnation() != sourceIncarnation) {
        throw Refusals.createCopyUnavailable("The source took a new incarnation during a fetch.");
      }
      if (batch.entries().isEmpty()
          || copy.rules.getRuleSet().getStateDigest() != ruleStateDigest) {
        return completedFuture(List.of());
      }
      CompletableFuture<Void> allocation = writer.allocateBatchSpace(batch);
      return allocation == null
          ? completedFuture(writer.ingestRecords(copy, batch))
          : allocation.thenCompose(_ -> appendRecords(batch));
    }

    /** {@code appendedKeys} is a subsequence of {@code keys}. */
    private void addRemainingKeys(List<DocumentKey> keys, List<DocumentKey> appendedKeys) {
      appendedRecordCount += appendedKeys.size();
      int appendedIndex = 0;
      for (DocumentKey key : keys) {
        if (appendedIndex < appendedKeys.size() && key.equals(appendedKeys.get(appendedIndex))) {
          appendedIndex++;
        } else {
          remainingKeys.add(key);
        }
      }
    }
  }
}
