package io.purgedb.index;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.index.feed.SegmentPeers;
import io.purgedb.index.feed.SegmentProtocol;
import io.purgedb.index.feed.SegmentProtocol.DocumentState;
import io.purgedb.index.feed.SegmentProtocol.OpenRequest;
import io.purgedb.index.feed.SegmentProtocol.ReadRequest;
import io.purgedb.index.feed.SegmentProtocol.SelectRequest;
import io.purgedb.index.feed.SegmentProtocol.SelectResponse;
import io.purgedb.index.segment.CorruptIndexException;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.index.segment.Segment;
import io.purgedb.index.segment.SegmentExport;
import io.purgedb.index.segment.SegmentExport.Chunk;
import io.purgedb.model.DatabaseException;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Serves the {@link SegmentProtocol} from the indexes of one worker. */
final class SegmentSender {
  /** Each holds a chunk, and the memory of a merge. */
  private static final int MAX_EXPORT_COUNT = 12;

  private static final class Session {
    final FedCopy source;
    final SegmentExport export;
    final long deadlineNanos;
    long lastCallNanos;
    int chunkIndex;

    /** Is built while the previous one is in flight. */
    @Nullable CompletableFuture<Chunk> nextChunk;

    Session(FedCopy source, SegmentExport export, long deadlineNanos, long nowNanos) {
      this.source = source;
      this.export = export;
      this.deadlineNanos = deadlineNanos;
      this.lastCallNanos = nowNanos;
    }
  }

  private final IndexResources resources;
  private final IndexTable table;
  private final SegmentPeers peers;
  private final Map<Long, Session> sessions = new HashMap<>();

  SegmentSender(IndexResources resources, IndexTable table, SegmentPeers peers) {
    this.resources = resources;
    this.table = table;
    this.peers = peers;
  }

  void registerMethods() {
    peers.getRpc().register(SegmentProtocol.OPEN_EXPORT, this::openExport);
    peers.getRpc().register(SegmentProtocol.SELECT_DOCUMENTS, this::selectDocuments);
    peers.getRpc().register(SegmentProtocol.READ_CHUNK, this::readChunk);
  }

  private CompletableFuture<Long> openExport(OpenRequest request) {
    ShardStore copy = peers.findSource(request.shard());
    FedCopy source = copy == null ? null : table.findCopy(copy, request.indexId());
    if (source == null || source.feeder().getState() != IndexStatus.State.READY) {
      throw DatabaseException.createUnavailable("its index is not ready");
    }
    Analyzer analyzer = source.index().analyzer;
    if (analyzer.getTermVersion() != request.termVersion()
        || Segment.getVersion(analyzer) != request.segmentVersion()) {
      throw DatabaseException.createUnavailable("its index has another version");
    }
    long maxDurationNanos = resources.transferLimits.maxDurationNanos();
    long startNanos = resources.loop.getNanos();
    long flushNanos = Math.min(maxDurationNanos, SegmentProtocol.TIMEOUT_NANOS) / 2;
    return convertFailure(
            source, source.index().segments.startExport(source.member(), startNanos + flushNanos))
        .thenApply(
            export ->
                addSession(
                    new Session(
                        source, export, startNanos + maxDurationNanos, resources.loop.getNanos())));
  }

  private long addSession(Session session) {
    if (sessions.size() >= MAX_EXPORT_COUNT) {
      session.export.close();
      throw DatabaseException.createUnavailable("it has " + MAX_EXPORT_COUNT + " exports");
    }
    long exportId = resources.loop.getRandom().nextLong();
    sessions.put(exportId, session);
    closeWhenExpired(exportId);
    return exportId;
  }

  /** The erasure passes of the index wait for its exports. */
  private void closeWhenExpired(long exportId) {
    Session session = sessions.get(exportId);
    if (session == null) {
      return;
    }
    long nowNanos = resources.loop.getNanos();
    long remainingNanos =
        Math.min(
            session.deadlineNanos - nowNanos,
            session.lastCallNanos + SegmentProtocol.TIMEOUT_NANOS - nowNanos);
    if (remainingNanos > 0) {
      resources.loop.schedule(remainingNanos, () -> closeWhenExpired(exportId));
    } else {
      closeSession(exportId);
    }
  }

  private void closeSession(long exportId) {
    Session session = sessions.remove(exportId);
    if (session != null) {
      session.export.close();
    }
  }

  /** A copy that has lost records has new ordinals, which its former segments do not name. */
  private Session getSession(long exportId) {
    Session session = sessions.get(exportId);
    if (session == null || !session.source.feeder().checkValidity()) {
      closeSession(exportId);
      throw DatabaseException.createUnavailable("the export has ended");
    }
    session.lastCallNanos = resources.loop.getNanos();
    return session;
  }

  private CompletableFuture<SelectResponse> selectDocuments(SelectRequest request) {
    Session session = getSession(request.exportId());
    if (session.nextChunk != null) {
      throw DatabaseException.createUnavailable("the export has started its segment");
    }
    int indexedCount = 0;
    BitSet excludedIndexes = new BitSet();
    for (int index = 0; index < request.states().size(); index++) {
      DocumentState state = request.states().get(index);
      switch (session.export.selectDocument(state.key(), state.digest(), state.ordinal())) {
        case INDEXED -> indexedCount++;
        case EXCLUDED -> excludedIndexes.set(index);
        case UNKNOWN -> {}
      }
    }
    return CompletableFuture.completedFuture(new SelectResponse(indexedCount, excludedIndexes));
  }

  private CompletableFuture<Chunk> readChunk(ReadRequest request) {
    Session session = getSession(request.exportId());
    if (request.chunkIndex() != session.chunkIndex++) {
      closeSession(request.exportId());
      throw DatabaseException.createUnavailable(
          "chunk " + request.chunkIndex() + " is out of order");
    }
    if (session.nextChunk == null) {
      session.nextChunk = session.export.readChunk(request.emptySection());
    }
    return convertFailure(session.source, session.nextChunk)
        .whenComplete(
            (chunk, failure) -> {
              if (failure != null || chunk.isLast()) {
                closeSession(request.exportId());
              } else if (sessions.containsKey(request.exportId())) {
                session.nextChunk = session.export.readChunk(request.emptySection());
              }
            });
  }

  private static <T> CompletableFuture<T> convertFailure(
      FedCopy source, CompletableFuture<T> task) {
    return task.exceptionally(
        failure -> {
          Throwable cause = DatabaseException.unwrap(failure);
          if (cause instanceof CorruptIndexException) {
            source.index().handleFailure(cause);
          }
          throw cause instanceof IOException
              ? DatabaseException.createUnavailable("it cannot read its index: " + cause)
              : new CompletionException(cause);
        });
  }
}
