package io.purgedb.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.VerifyResult.Difference;
import io.purgedb.admin.VerifyResult.Kind;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.segment.IndexAudit;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ColdPage;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One step of the verification of a local copy; see {@link VerifyResult}. Its cursor is an ordinal,
 * which a key keeps when it changes, so the steps visit each key once. After the last ordinal, the
 * cursor is {@link #FIRST_COLD_CURSOR} plus the sequence of a cold entry.
 */
final class CopyVerification {
  record Step(ShardId shard, long cursor, int runId) {}

  static final Method<Step, VerifyResult> VERIFY =
      AdminJson.createMethod(MethodId.VERIFY_COPY, Step.class, VerifyResult.class)
          .withRouting(WorkerRouting.toOwner(Step::shard));

  /** Compares digests instead of records, and reads no index. Requires feature level 7. */
  static final Method<Step, VerifyResult> VERIFY_DIGESTS =
      AdminJson.createMethod(MethodId.VERIFY_COPY_DIGESTS, Step.class, VerifyResult.class)
          .withRouting(WorkerRouting.toOwner(Step::shard));

  private static final int MAX_STEP_KEY_COUNT = IndexAudit.MAX_ORDINAL_COUNT;

  private static final long FIRST_COLD_CURSOR = 1L << Integer.SIZE;
  private static final long MAX_STEP_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int PAGE_KEY_COUNT = 2048;
  private static final int MAX_MISMATCH_COUNT = 16_384;
  private static final int MAX_RUNNING_COUNT = 16;

  /** About what a scattered read of a page costs beside a sequential one of a record. */
  private static final int MAX_PASS_BYTES_PER_DATABASE_BYTE = 16;

  private final WorkerParts parts;
  private final ShardStore copy;
  private final Map<Long, String> indexNames;
  private final long integrityId;
  private final long deadlineNanos;
  private final int firstOrdinal;
  private final int endOrdinal;
  private final RecordReader reader;
  private final PeerComparison peer;
  private final Map<String, IndexAudit> audits = new TreeMap<>();
  private final boolean isCold;
  private long coldSequence;
  private int checkedCount;
  private int nextOrdinal;
  private long inconsistentRecordCount;

  private CopyVerification(WorkerParts parts, LocalCopy local, long cursor) {
    this.parts = parts;
    copy = local.store();
    indexNames = local.getIndexNames();
    integrityId = copy.getIntegrityId();
    deadlineNanos = parts.loop().getNanos() + MAX_STEP_NANOS;
    isCold = cursor >= FIRST_COLD_CURSOR;
    coldSequence = cursor - FIRST_COLD_CURSOR;
    firstOrdinal = (int) Math.min(cursor, copy.getOrdinalCount());
    endOrdinal = firstOrdinal + Math.min(MAX_STEP_KEY_COUNT, copy.getOrdinalCount() - firstOrdinal);
    nextOrdinal = firstOrdinal;
    reader = new RecordReader(parts.loop(), copy);
    List<Integer> nodeIds = local.database().placement().get(local.getShardIndex());
    int peerNodeId = nodeIds.get((local.status().copyIndex() + 1) % nodeIds.size());
    peer = new PeerComparison(parts, copy.getShard(), reader, peerNodeId);
  }

  static void registerMethods(WorkerParts parts) {
    AtomicInteger runningCount = new AtomicInteger();
    ChecksumPasses passes = new ChecksumPasses(parts.store());
    for (Method<Step, VerifyResult> method : List.of(VERIFY, VERIFY_DIGESTS)) {
      parts
          .rpc()
          .register(
              method,
              step -> {
                LocalCopy copy = getServingCopy(parts, step.shard());
                if (runningCount.get() == MAX_RUNNING_COUNT) {
                  throw DatabaseException.createUnavailable("Too many verifications are running.");
                }
                runningCount.incrementAndGet();
                CopyVerification verification = new CopyVerification(parts, copy, step.cursor());
                return (method.equals(VERIFY)
                        ? verification.runStep(step.runId(), passes)
                        : verification.runQuickStep(passes.joinPass(step.runId())))
                    .whenComplete((_, _) -> runningCount.decrementAndGet());
              });
    }
    parts
        .rpc()
        .register(
            PeerComparison.READ_DIGESTS,
            request -> {
              ShardStore store = getServingCopy(parts, request.shard()).store();
              return completedFuture(request.keys().stream().mapToLong(store::getDigest).toArray());
            });
    parts
        .rpc()
        .register(
            PeerComparison.READ_FINGERPRINTS,
            request ->
                new RecordReader(parts.loop(), getServingCopy(parts, request.shard()).store())
                    .readFingerprints(request.keys()));
  }

  /** Probes a node that is marked as down, so that no step waits for a connection timeout. */
  static <Q, R> CompletableFuture<R> callUnlessDown(
      Rpc rpc, int nodeId, Method<Q, R> method, Q request, long timeoutNanos) {
    if (!rpc.isDown(nodeId)) {
      return rpc.call(nodeId, method, request, timeoutNanos);
    }
    return rpc.call(nodeId, AdminWorker.PING, true, PROBE_TIMEOUT_NANOS)
        .exceptionally(
            _ -> {
              throw createCopyError("Node " + nodeId + " did not respond.");
            })
        .thenCompose(_ -> rpc.call(nodeId, method, request, timeoutNanos));
  }

  private static DatabaseException createCopyError(String reason) {
    return new DatabaseException(503, VerifyResult.COPY_UNAVAILABLE_ERROR, reason);
  }

  private static LocalCopy getServingCopy(WorkerParts parts, ShardId shard) {
    String prefix = "The copy on node " + parts.rpc().getLocalNodeId();
    LocalCopy copy = parts.findCopy(shard);
    if (copy == null) {
      throw createCopyError(prefix + " does not exist.");
    }
    if (copy.status().state() != CopyStatus.State.SERVING) {
      throw createCopyError(prefix + " is not serving: " + copy.findReason() + ".");
    }
    return copy;
  }

  /**
   * The records of the ordinals are scattered over the log. One sequential pass first brings them
   * into the page cache, unless most of the log belongs to other databases.
   */
  private CompletableFuture<VerifyResult> runStep(int runId, ChecksumPasses passes) {
    if (isCold) {
      return finishStep(verifyColdPages());
    }
    // The loads below report the damage and the unreadable blocks that concern this copy.
    CompletableFuture<?> pass =
        runId != 0 && isLargeDatabase()
            ? passes.joinPass(runId).handle((_, _) -> true)
            : completedFuture(true);
    return awaitPass(pass)
        .thenCompose(
            _ ->
                pass.isDone()
                    ? finishStep(startAudits(runId).thenCompose(_ -> verifyPages()))
                    : completedFuture(createUnstartedResult()));
  }

  private boolean isLargeDatabase() {
    long databaseBytes = 0;
    long totalBytes = 0;
    for (ShardStore other : parts.store().getShards()) {
      long liveBytes = other.getStatistics().liveBytes();
      totalBytes += liveBytes;
      databaseBytes +=
          other.getShard().databaseId() == copy.getShard().databaseId() ? liveBytes : 0;
    }
    return databaseBytes * MAX_PASS_BYTES_PER_DATABASE_BYTE >= totalBytes;
  }

  private CompletableFuture<?> awaitPass(CompletableFuture<?> pass) {
    return pass.isDone() ? pass : CompletableFuture.anyOf(pass, parts.loop().delay(MAX_STEP_NANOS));
  }

  private VerifyResult createUnstartedResult() {
    return new VerifyResult(0, getTotalCount(), 0, List.of(), (long) firstOrdinal);
  }

  /** A step that ends before {@code checksumPass} returns its own cursor. */
  private CompletableFuture<VerifyResult> runQuickStep(
      CompletableFuture<Set<ShardId>> checksumPass) {
    if (isCold) {
      return finishStep(verifyColdPages());
    }
    return awaitPass(checksumPass)
        .exceptionally(
            _ -> {
              throw createCopyError(
                  "Node " + parts.rpc().getLocalNodeId() + " cannot read all of its log.");
            })
        .thenCompose(
            _ -> {
              if (!checksumPass.isDone()) {
                return completedFuture(createUnstartedResult());
              }
              if (checksumPass.resultNow().contains(copy.getShard())) {
                throw createDamageError();
              }
              return finishStep(comparePageDigests());
            });
  }

  private CompletableFuture<Void> comparePageDigests() {
    checkIntegrity();
    int[] ordinals = startPage().filter(ordinal -> copy.getFlags(ordinal) != 0).toArray();
    return peer.compareDigests(
            Arrays.stream(ordinals).mapToObj(copy::getKey).toList(),
            Arrays.stream(ordinals).mapToLong(copy::getDigest).toArray())
        .thenComposeAsync(
            _ -> isStepComplete() ? completedFuture(null) : comparePageDigests(), parts.loop());
  }

  /** Counts the keys of the next page, and returns its ordinals. */
  private IntStream startPage() {
    int pageOrdinal = nextOrdinal;
    nextOrdinal = Math.min(endOrdinal, pageOrdinal + PAGE_KEY_COUNT);
    checkedCount +=
        (int)
            IntStream.range(pageOrdinal, nextOrdinal)
                .filter(ordinal -> copy.getFlags(ordinal) != 0)
                .count();
    return IntStream.range(pageOrdinal, nextOrdinal);
  }

  private CompletableFuture<VerifyResult> finishStep(CompletableFuture<Void> comparison) {
    return comparison
        .thenCompose(_ -> peer.recheckMismatches())
        .thenCompose(_ -> peer.repairBodies())
        .thenApply(_ -> createResult());
  }

  private CompletableFuture<?> startAudits(int runId) {
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    indexNames.forEach(
        (indexId, name) ->
            reads.add(
                parts
                    .indexes()
                    .getQueries()
                    .startAudit(copy, indexId, firstOrdinal, endOrdinal, runId)
                    .exceptionallyCompose(
                        failure ->
                            CompletableFuture.failedFuture(convertAuditFailure(indexId, failure)))
                    .thenAccept(audit -> audits.put(name, audit))));
    return Futures.collectAll(reads);
  }

  private Throwable convertAuditFailure(long indexId, Throwable failure) {
    IndexStatus status = parts.indexes().findStatus(copy, indexId);
    return status != null
            && status.state() != IndexStatus.State.READY
            && DatabaseException.unwrap(failure) instanceof DatabaseException refusal
        ? createCopyError(refusal.getReason())
        : failure;
  }

  /**
   * Looks up the key of each cold entry, which also checks the filters and indexes of the files.
   */
  private CompletableFuture<Void> verifyColdPages() {
    checkIntegrity();
    return copy.readColdEntries(coldSequence, PAGE_KEY_COUNT)
        .thenCompose(
            page -> {
              List<DocumentKey> keys =
                  page.entries().stream().map(ColdEntry::state).map(Document::key).toList();
              coldSequence = page.throughSequence();
              checkedCount += keys.size();
              return peer.compareKeys(keys, reader.readFingerprints(keys));
            })
        .thenCompose(_ -> isStepComplete() ? completedFuture(null) : verifyColdPages());
  }

  private CompletableFuture<Void> verifyPages() {
    checkIntegrity();
    int pageOrdinal = nextOrdinal;
    List<DocumentKey> keys = startPage().mapToObj(copy::getKey).toList();
    long[] sequences =
        IntStream.range(pageOrdinal, nextOrdinal).mapToLong(copy::getUpdateSequence).toArray();
    long[] fingerprints = new long[keys.size()];
    CompletableFuture<Void> localRead =
        reader.readDocuments(
            keys,
            (firstIndex, documents) -> {
              checkIntegrity();
              for (int index = firstIndex; index < firstIndex + documents.size(); index++) {
                Document document = documents.get(index - firstIndex);
                fingerprints[index] = reader.computeFingerprint(document);
                checkDigest(pageOrdinal + index, sequences[index], document);
              }
              return Futures.collectAll(
                  audits.values().stream()
                      .map(audit -> audit.checkDocuments(pageOrdinal + firstIndex, documents))
                      .toList());
            });
    return peer.compareKeys(keys, localRead.thenApply(_ -> fingerprints))
        .thenCompose(_ -> isStepComplete() ? completedFuture(null) : verifyPages());
  }

  private void checkDigest(int ordinal, long sequenceBeforeLoad, Document document) {
    // A released ordinal reports the cold sequence, which can equal that of its former key.
    if (copy.getUpdateSequence(ordinal) == sequenceBeforeLoad
        && copy.getKey(ordinal).equals(document.key())
        && (copy.getDigest(ordinal) != document.computeDigest()
            || ChunkTable.lacksChunk(copy, document))) {
      inconsistentRecordCount++;
    }
  }

  private boolean isStepComplete() {
    return (isCold
            ? coldSequence == ColdPage.END || checkedCount >= MAX_STEP_KEY_COUNT
            : nextOrdinal == endOrdinal)
        || peer.getMismatchCount() >= MAX_MISMATCH_COUNT
        || parts.loop().getNanos() - deadlineNanos >= 0;
  }

  private void checkIntegrity() {
    if (copy.getIntegrityId() != integrityId) {
      throw createDamageError();
    }
  }

  private DatabaseException createDamageError() {
    return createCopyError("The copy on node " + parts.rpc().getLocalNodeId() + " is damaged.");
  }

  private long getTotalCount() {
    return copy.getOrdinalCount() + copy.estimateColdCount(0);
  }

  private VerifyResult createResult() {
    checkIntegrity();
    List<Difference> differences = new ArrayList<>();
    differences.add(peer.countDifferences(Kind.DOCUMENTS));
    differences.add(peer.countDifferences(Kind.COVERS));
    differences.add(new Difference(Kind.RECORDS, "digests", inconsistentRecordCount));
    audits.forEach(
        (name, audit) ->
            differences.add(new Difference(Kind.INDEX, name, audit.getDifferenceCount())));
    differences.removeIf(difference -> difference.count() == 0);

    return new VerifyResult(
        checkedCount,
        getTotalCount(),
        peer.countChanging()
            + audits.values().stream().mapToLong(IndexAudit::getChangedCount).sum(),
        differences,
        findNextCursor());
  }

  private @Nullable Long findNextCursor() {
    if (isCold) {
      return coldSequence == ColdPage.END ? null : FIRST_COLD_CURSOR + coldSequence;
    }
    // Keys that were created during the last step would extend the verification without end.
    if (nextOrdinal < endOrdinal || endOrdinal - firstOrdinal == MAX_STEP_KEY_COUNT) {
      return (long) nextOrdinal;
    }
    return copy.estimateColdCount(0) == 0 ? null : FIRST_COLD_CURSOR;
  }
}
