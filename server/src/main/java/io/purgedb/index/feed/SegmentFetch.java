package io.purgedb.index.feed;

import io.purgedb.index.feed.SegmentProtocol.DocumentState;
import io.purgedb.index.feed.SegmentProtocol.OpenRequest;
import io.purgedb.index.feed.SegmentProtocol.ReadRequest;
import io.purgedb.index.feed.SegmentProtocol.SelectRequest;
import io.purgedb.index.feed.SegmentProtocol.SelectResponse;
import io.purgedb.index.segment.IndexConsumer.Action;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.index.segment.SegmentImport;
import io.purgedb.model.DatabaseException;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt to get the changes after an index's position from one peer, as a segment.
 *
 * <p>The segment has only states that this copy held during the attempt, so it equals the result of
 * a batch: a later change or purge has a higher sequence, and the feeder applies it afterwards.
 */
final class SegmentFetch {
  /** Bounds the stored size of a segment's documents, and so the duration of its transfer. */
  private static final long MAX_RECORD_BYTES = 1L << 30;

  private final IndexResources resources;
  private final IndexFeeder feeder;
  private final IndexMember member;
  private final ShardStore copy;
  private final Rpc rpc;
  private final int nodeId;
  private final OpenRequest request;
  private final long deadlineNanos;

  /** An ordinal occurs once up to it, because its next change has a higher sequence. */
  private final long maxSequence;

  private final long maxDocumentCount;
  private final IntList staleOrdinals = new IntArrayList();
  private final BitSet excludedOrdinals = new BitSet();
  private long exportId;
  private long scannedSequence;
  private int scannedCount;
  private int requestedCount;
  private int matchCount;
  private int chunkIndex;

  SegmentFetch(
      IndexResources resources,
      IndexFeeder feeder,
      IndexMember member,
      Rpc rpc,
      int nodeId,
      OpenRequest request,
      long deadlineNanos) {
    this.resources = resources;
    this.feeder = feeder;
    this.member = member;
    this.copy = member.copy;
    this.rpc = rpc;
    this.nodeId = nodeId;
    this.request = request;
    this.deadlineNanos = deadlineNanos;
    scannedSequence = member.position.updateSequence();
    maxSequence = copy.getUpdateSequence();
    long meanBytes = 1 + copy.getStatistics().liveBytes() / Math.max(1, copy.getOrdinalCount());
    maxDocumentCount =
        Math.min(resources.transferLimits.maxDocumentCount(), MAX_RECORD_BYTES / meanBytes);
  }

  long getScannedSequence() {
    return scannedSequence;
  }

  /** Completes with the number of documents in the segment, once that is a part of the index. */
  CompletableFuture<Integer> start() {
    return callSource(SegmentProtocol.OPEN_EXPORT, request)
        .thenCompose(
            id -> {
              exportId = id;
              return selectRemainingPages();
            })
        .thenCompose(_ -> readSegment());
  }

  private CompletableFuture<Void> selectRemainingPages() {
    if (scannedSequence == maxSequence || scannedCount >= maxDocumentCount) {
      return CompletableFuture.completedFuture(null);
    }
    List<DocumentState> states = feeder.checkValidity() ? scanPage() : List.of();
    return callSource(
            SegmentProtocol.SELECT_DOCUMENTS, new SelectRequest(request.shard(), exportId, states))
        .thenCompose(
            response -> {
              recordMatches(states, response);
              return selectRemainingPages();
            });
  }

  private List<DocumentState> scanPage() {
    List<DocumentState> states = new ArrayList<>();
    int endCount = scannedCount + resources.transferLimits.pageDocumentCount();
    copy.scanTable(
        scannedSequence,
        (sequence, ordinal) -> {
          if (sequence > maxSequence) {
            return false;
          }
          Action action = member.classifyChange(ordinal, copy.getFlags(ordinal));
          if (action != Action.SKIP && member.locations.containsOrdinal(ordinal)) {
            staleOrdinals.add(ordinal);
          }
          if (action == Action.REINDEX) {
            states.add(new DocumentState(copy.getKey(ordinal), copy.getDigest(ordinal), ordinal));
          }
          scannedSequence = sequence;
          return ++scannedCount < endCount;
        });
    scannedSequence = scannedCount < endCount ? maxSequence : scannedSequence;
    return states;
  }

  private void recordMatches(List<DocumentState> states, SelectResponse response) {
    response.excludedIndexes().stream()
        .forEach(index -> excludedOrdinals.set(states.get(index).ordinal()));
    requestedCount += states.size();
    matchCount += response.indexedCount() + response.excludedIndexes().cardinality();
  }

  private CompletableFuture<Integer> readSegment() {
    if (matchCount < requestedCount / 2) {
      throw DatabaseException.createUnavailable(
          "it has indexed " + matchCount + " of " + requestedCount + " documents");
    }
    Section section = member.createEmptySection(scannedSequence);
    return member
        .createImport()
        .importSegment(
            new SegmentImport.Changes(section, staleOrdinals, excludedOrdinals),
            () ->
                callSource(
                    SegmentProtocol.READ_CHUNK,
                    new ReadRequest(request.shard(), exportId, chunkIndex++, section)),
            feeder::suspendReads);
  }

  private <Q, R> CompletableFuture<R> callSource(Method<Q, R> method, Q argument) {
    long remainingNanos = deadlineNanos - resources.loop.getNanos();
    if (remainingNanos <= 0 || !feeder.checkValidity()) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("the transfer timed out, or its index was closed"));
    }
    return rpc.call(
        nodeId, method, argument, Math.min(remainingNanos, SegmentProtocol.TIMEOUT_NANOS));
  }
}
