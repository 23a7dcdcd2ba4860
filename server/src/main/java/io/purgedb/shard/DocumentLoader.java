package io.purgedb.shard;

import io.purgedb.model.Archive;
import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.Leaf;
import io.purgedb.rule.HoldSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.selector.Selector;
import io.purgedb.selector.StepBudget;
import io.purgedb.storage.ShardStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads the documents of one {@link Evaluation} in order, in bounded memory and short tasks. A
 * document whose reads a legal hold blocks is absent, except in {@link #visitHistories} and {@link
 * #visitOffLoop}. A visit fails with status 503 once its call is cancelled.
 */
public final class DocumentLoader {
  /** A document and the local copy that holds it. */
  record Target(ShardStore copy, DocumentKey key) {}

  /** The size of the responses of all workers to one query. Each adds one document at most. */
  private static final int MAX_QUERY_BYTES = 2 << 20;

  private static final int MAX_GROUP_BYTES = 1 << 20;
  private static final int ESTIMATED_DOCUMENT_BYTES = 8 << 10;
  private static final int FIRST_GROUP_SIZE = 2;
  private static final int MAX_GROUP_SIZE = 64;

  /** A selector parses a larger document on another thread. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  /** A message with an expensive selector ends after this time, so that its query can yield. */
  private static final long MAX_SELECTOR_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long[] NO_HASHES = {};
  private static final Content EMPTY_CONTENT =
      new Content(false, Content.TOMBSTONE.body(), Content.TOMBSTONE.attachments());

  private final EventLoop loop;
  private final QueryTicket ticket;
  private final HoldSet holds;
  private final long maxResponseBytes;
  private long visitedBytes;

  /** {@code queryFraction} is the evaluation's share of the shards of its query. */
  DocumentLoader(EventLoop loop, QueryTicket ticket, HoldSet holds, double queryFraction) {
    this.ticket = ticket;
    this.holds = holds;
    this.loop = loop;
    this.maxResponseBytes = Math.min(MAX_GROUP_BYTES, (long) (MAX_QUERY_BYTES * queryFraction));
  }

  long getMaxResponseBytes() {
    return maxResponseBytes;
  }

  long getVisitedBytes() {
    return visitedBytes;
  }

  /**
   * Passes the document of each target to {@code visitor}, until that returns false.
   *
   * @param selector if not null, the visitor evaluates it, and may run on another thread. An
   *     expensive one may end the visit after any document
   */
  CompletableFuture<Void> visitDocuments(
      List<Target> targets, @Nullable Selector selector, Predicate<Document> visitor) {
    int maxInlineBytes =
        selector == null ? Integer.MAX_VALUE : selector.isExpensive() ? -1 : MAX_INLINE_BYTES;
    Predicate<Document> queryVisitor =
        holds.blocksReads() ? document -> visitor.test(holds.omitIfBlocked(document)) : visitor;
    Scan scan = new Scan(targets, maxInlineBytes, queryVisitor, false);
    scan.isTimeLimited = selector != null && selector.isExpensive();
    return scan.isTimeLimited && !targets.isEmpty()
        ? loop.runLongQuery(ticket, scan::startScan)
        : scan.startScan();
  }

  /** As {@link #visitDocuments}, with the full history of each document. */
  CompletableFuture<Void> visitHistories(List<Target> targets, Predicate<Document> visitor) {
    return new Scan(targets, Integer.MAX_VALUE, visitor, true).startScan();
  }

  /** As {@link #visitDocuments}, always on another thread. */
  CompletableFuture<Void> visitOffLoop(List<Target> targets, Predicate<Document> visitor) {
    return new Scan(targets, -1, visitor, false).startScan();
  }

  /** Maps the prefix of {@code targets} that fits in a response, at least the first. */
  <T> CompletableFuture<List<T>> mapPrefix(
      List<Target> targets, @Nullable Selector selector, Function<Document, T> mapper) {
    List<T> results = new ArrayList<>();
    long[] sizeBytes = {0};
    return visitDocuments(
            targets,
            selector,
            document -> {
              results.add(mapper.apply(document));
              sizeBytes[0] += document.getContentSizeBytes();
              return sizeBytes[0] < maxResponseBytes;
            })
        .thenApply(_ -> results);
  }

  /** Returns what a row shows: the id and the leaves, without history or covers. */
  static Document project(Document document, boolean includesBody) {
    return project(document, includesBody ? 1 : 0);
  }

  /** As the other overload, with the bodies of the first {@code bodyCount} leaves. */
  static Document project(Document document, int bodyCount) {
    List<Leaf> leaves = new ArrayList<>(document.leaves().size());
    for (Leaf leaf : document.leaves()) {
      Content content =
          leaves.size() < bodyCount
              ? leaf.content()
              : leaf.isDeleted() ? Content.TOMBSTONE : EMPTY_CONTENT;
      leaves.add(new Leaf(leaf.revision(), 0, 0, NO_HASHES, Archive.EMPTY, content));
    }
    return new Document(document.key(), document.id(), leaves, Covers.NONE, 0, 0);
  }

  /** Returns whether {@code document} counts as existing: it is not local, deleted or purged. */
  static boolean isLive(Document document) {
    return hasLiveWinner(document) && !document.isLocal();
  }

  public static boolean hasLiveWinner(Document document) {
    Leaf winner = document.getWinner();
    return winner != null && !winner.isDeleted();
  }

  /** One pass over a list of targets. */
  private final class Scan {
    private final List<Target> targets;
    private final int maxInlineBytes;
    private final Predicate<Document> visitor;
    private final boolean needsFullHistory;
    private final ArrayDeque<Document> loadedDocuments = new ArrayDeque<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private int loadedCount;
    private long loadedBytes;
    private long startNanos;
    private boolean isTimeLimited;
    private boolean isStopped;

    Scan(
        List<Target> targets,
        int maxInlineBytes,
        Predicate<Document> visitor,
        boolean needsFullHistory) {
      this.targets = targets;
      this.maxInlineBytes = maxInlineBytes;
      this.visitor = visitor;
      this.needsFullHistory = needsFullHistory;
    }

    CompletableFuture<Void> startScan() {
      if (targets.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      long estimatedBytes =
          Math.min(
              (long) targets.size() * ESTIMATED_DOCUMENT_BYTES, MAX_GROUP_BYTES + maxResponseBytes);
      // The last document of a group exceeds its limit by any amount.
      long maxRecordBytes = 0;
      for (Target target : targets) {
        maxRecordBytes = Math.max(maxRecordBytes, target.copy().getRecordSizeBytes(target.key()));
      }
      return loop.runWithMemory(
          MemoryPool.BATCH,
          estimatedBytes + maxRecordBytes,
          () -> {
            startNanos = loop.getNanos();
            runSteps();
            return completion;
          });
    }

    /** Iterates while the records are cached, because a recursion could overflow the stack. */
    private void runSteps() {
      while (!isStopped && (loadedCount < targets.size() || !loadedDocuments.isEmpty())) {
        CompletableFuture<?> step = loadedDocuments.isEmpty() ? loadGroup() : visitGroup();
        if (step.state() != Future.State.SUCCESS || loop.shouldYield()) {
          step.thenRunAsync(this::runSteps, loop)
              .exceptionally(
                  failure -> {
                    completion.completeExceptionally(failure);
                    return null;
                  });
          return;
        }
      }
      visitedBytes += loadedBytes;
      loadedDocuments.forEach(document -> visitedBytes -= getSizeBytes(document));
      completion.complete(null);
    }

    private CompletableFuture<Void> loadGroup() {
      if (ticket.isCancelled().getAsBoolean()) {
        return CompletableFuture.failedFuture(QueryTicket.createCancellationError());
      }
      long fittingCount = (long) MAX_GROUP_BYTES * loadedCount / (loadedBytes + 1);
      int groupSize =
          loadedCount == 0 ? FIRST_GROUP_SIZE : Math.clamp(fittingCount, 1, MAX_GROUP_SIZE);
      List<CompletableFuture<Document>> loads = new ArrayList<>(groupSize);
      long recordBytes = 0;
      for (Target target :
          targets.subList(loadedCount, Math.min(targets.size(), loadedCount + groupSize))) {
        loads.add(loadDocument(target));
        recordBytes += target.copy().getRecordSizeBytes(target.key());
        if (recordBytes >= MAX_GROUP_BYTES) {
          break;
        }
      }
      loadedCount += loads.size();
      return Futures.collectAll(loads)
          .thenAccept(
              documents -> {
                documents.forEach(document -> loadedBytes += getSizeBytes(document));
                loadedDocuments.addAll(documents);
              });
    }

    /** Only the full history tells whether a pending leaf is related to another leaf. */
    private CompletableFuture<Document> loadDocument(Target target) {
      return target
          .copy()
          .load(target.key(), needsFullHistory)
          .thenCompose(
              document ->
                  document.hasPendingLeaf() && !document.hasFullHistory()
                      ? target.copy().load(target.key(), true)
                      : CompletableFuture.completedFuture(document));
    }

    private long getSizeBytes(Document document) {
      return needsFullHistory
          ? DocumentSizes.estimateEncodedBytes(document)
          : document.getContentSizeBytes();
    }

    private CompletableFuture<?> visitGroup() {
      if (loadedDocuments.element().getContentSizeBytes() > maxInlineBytes) {
        return loop.offload(
            () -> {
              while (!isStopped && !loadedDocuments.isEmpty()) {
                StepBudget.runCancellable(ticket::checkNotCancelled, this::visitDocument);
                isStopped |= isTimeLimited && loop.getNanos() - startNanos >= MAX_SELECTOR_NANOS;
              }
              return isStopped;
            });
      }
      visitDocument();
      return CompletableFuture.completedFuture(null);
    }

    private void visitDocument() {
      isStopped = !visitor.test(loadedDocuments.remove());
    }
  }
}
