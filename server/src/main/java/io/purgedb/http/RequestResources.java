package io.purgedb.http;

import io.purgedb.coordinator.fanout.QueryContext;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.memory.MemoryShare.Reservation;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.RunningQueries;
import io.purgedb.runtime.scheduler.Tenant;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The slot and the memory of one request. As an executor, it queues tasks on the connection's loop
 * in the request's work class. One thread at a time may call the other methods. Reservations are
 * created on demand, so a small point read or write takes no lock.
 */
public final class RequestResources implements Executor {

  /** The request slots bound the total of smaller buffers. */
  public static final int MAX_UNRESERVED_BYTES = 8 << 10;

  /** The reservation of a batch covers this much state of its reader. */
  private static final int MAX_UNRESERVED_STATE_BYTES = 512 << 10;

  /** The uploads that may stall count as one tenant, so together they cannot fill a share. */
  private static final Tenant UNFINISHED_UPLOADS = new Tenant(null, "_uploads");

  private final EventLoop loop;
  private final WorkClass workClass;
  private final BatchSizeEstimates estimates;
  private int estimateKey;
  private RequestSlots slots;
  private MemoryPool bufferPool;
  private MemoryPool resultPool;
  private long bufferSizeBytes;

  private long rowBufferBytes;

  /** A feed's attachment buffers, which it reserves only with a batch. */
  private long batchBufferBytes;

  private long feedStateBytes;
  private long downloadBufferBytes;
  private boolean isTransfer;
  private @Nullable Reservation buffers;
  private volatile @Nullable Reservation transfer;
  private @Nullable Reservation batch;
  private @Nullable Reservation output;
  private @Nullable Reservation readerState;
  private @Nullable Request request;
  private volatile RunningQueries.@Nullable Query query;
  private QueryContext queryContext = QueryContext.INTERNAL;
  private volatile @Nullable Runnable releaseListener;
  private boolean isReleased;

  /** Takes one of {@code slots}, or throws status 503. */
  RequestResources(
      EventLoop loop,
      WorkClass workClass,
      MemoryPool bufferPool,
      RequestSlots slots,
      BatchSizeEstimates estimates) {
    slots.acquireSlot();
    this.loop = loop;
    this.workClass = workClass;
    this.bufferPool = bufferPool;
    resultPool =
        bufferPool != MemoryPool.REQUEST && workClass == WorkClass.QUERY
            ? MemoryPool.ADMIN_RESULT
            : MemoryPool.RESULT;
    this.slots = slots;
    this.estimates = estimates;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(workClass, task);
  }

  /** Makes later reservations count against the tenant of {@code owner}. */
  void setRequest(Request owner) {
    request = owner;
  }

  /**
   * Registers the request in {@code queries} until it ends or becomes a feed. The copies charge it
   * to {@code tenantId}.
   */
  void startQuery(RunningQueries queries, Route route, long tenantId) {
    RunningQueries.Query started =
        queries.startQuery(
            Objects.requireNonNull(request).getTenant(), route.method().name(), route.pattern());
    query = started;
    queryContext =
        new QueryContext(
            this::checkNotCancelled,
            () -> route.isSheddable() && query != null && started.isSheddable(),
            tenantId);
    if (route.pattern().contains("/_view/")) {
      resultPool = MemoryPool.VIEW_RESULT;
    }
  }

  public QueryContext getQueryContext() {
    return queryContext;
  }

  /**
   * Throws status 409 if an administrator has cancelled the query, and 503 if its client has closed
   * the connection. Thread-safe.
   */
  public void checkNotCancelled() {
    if (request != null && request.isAborted()) {
      throw DatabaseException.createUnavailable("The client closed the connection.");
    }
    RunningQueries.Query running = query;
    if (running != null && running.isCancelled()) {
      throw new DatabaseException(409, "query_cancelled", "An administrator cancelled the query.");
    }
  }

  /**
   * Completes once a scan whose last batch had no row may read the next. Any thread may call it.
   * The holder of a permit may wait for transfer memory, so the holder of that needs no permit.
   */
  CompletableFuture<Void> awaitNextScanBatch() {
    CompletableFuture<Void> completed = CompletableFuture.completedFuture(null);
    return completed.thenComposeAsync(
        _ -> {
          RunningQueries.Query running = query;
          if (running == null || batch == null) {
            return completed;
          }
          CompletableFuture<Void> permit = transfer == null ? running.awaitScanPermit() : completed;
          if (permit.isDone()) {
            return renewBatch();
          }
          releaseBatch();
          return permit.thenComposeAsync(_ -> isReleased ? completed : reserveBatch(), this);
        },
        this);
  }

  private void finishQuery() {
    RunningQueries.Query running = query;
    query = null;
    if (running != null) {
      running.finishQuery();
    }
  }

  /** Completes once the tenant may start work that takes {@code costNanos} on the workers. */
  public CompletableFuture<?> awaitCpuBalance(CpuBudget.AccountId accountId, long costNanos) {
    CompletableFuture<?> grant = loop.getCpuBudget().awaitBalance(accountId, costNanos, this);
    // A client can prolong this wait beyond the revocation of its rights.
    return grant.isDone()
        ? grant
        : grant.thenCompose(_ -> Objects.requireNonNull(request).recheckAccess());
  }

  /** Runs {@code task} on another thread. Call it on the connection's loop. */
  public <T> CompletableFuture<T> offloadTask(Callable<T> task) {
    return loop.offload(task);
  }

  /** Completes once one batch of rows may be loaded and rendered. */
  public CompletableFuture<Void> reserveBatch() {
    if (batch == null) {
      batch = createTenantReservation(resultPool);
    }
    return batch.awaitResize(this::estimateBatchBytes, loop);
  }

  private long estimateBatchBytes() {
    return estimates.getSizeBytes(estimateKey, loop.getNanos()) + batchBufferBytes;
  }

  /** Reserves the first batch of a query of {@code route}. */
  CompletableFuture<Void> reserveFirstBatch(Route route, Request request) {
    estimateKey = Objects.hash(route.pattern(), request.getSegments().getFirst());
    return RouteClasses.isWaitingPartitionFeed(route, request)
        ? CompletableFuture.completedFuture(null)
        : reserveBatch();
  }

  /** Completes once a response may produce its next chunk. A feed reserves its own batches. */
  CompletableFuture<Void> renewBatch() {
    return batch == null || resultPool == MemoryPool.FEED
        ? CompletableFuture.completedFuture(null)
        : batch.yieldAndResize(this::estimateBatchBytes, loop);
  }

  /** Reports that a batch was encoded as {@code sizeBytes}. Only its reader's state remains. */
  void finishBatch(int sizeBytes) {
    RunningQueries.Query running = query;
    if (running != null) {
      running.releaseScanPermit();
    }
    if (batch != null) {
      estimates.recordChunk(estimateKey, sizeBytes, loop.getNanos());
      long retainedBytes = BatchSizeEstimates.MIN_SIZE_BYTES + batchBufferBytes;
      // A feed's heartbeat is small, and must not change the reservation of a pending batch.
      if (sizeBytes > MAX_UNRESERVED_BYTES && batch.getSizeBytes() > retainedBytes) {
        batch.forceResize(retainedBytes);
      }
    }
  }

  public void releaseBatch() {
    releaseReservation(batch);
    batch = null;
  }

  /** Completes once the body and the handler's buffers may take {@code totalBytes}. */
  public CompletableFuture<Void> awaitBuffers(long totalBytes) {
    bufferSizeBytes = totalBytes;
    return totalBytes <= MAX_UNRESERVED_BYTES
        ? CompletableFuture.completedFuture(null)
        : getBuffers().awaitResize(totalBytes, loop);
  }

  /** Declares buffers for which the response waits. Until then it must reserve what it retains. */
  public void setDownloadBufferBytes(long sizeBytes) {
    downloadBufferBytes = sizeBytes;
  }

  /** Declares the attachment buffers for which a response with rows waits. */
  public void setRowBufferBytes(long sizeBytes) {
    rowBufferBytes = sizeBytes;
  }

  /** Completes once a request that holds its body or buffers may take {@code totalBytes} more. */
  public CompletableFuture<Void> awaitTransferMemory(long totalBytes) {
    Reservation reservation = transfer;
    if (reservation == null) {
      reservation = createTenantReservation(MemoryPool.TRANSFER);
      transfer = reservation;
    }
    return reservation.awaitResize(totalBytes, loop);
  }

  public void shrinkTransferMemory(long totalBytes) {
    Objects.requireNonNull(transfer).forceResize(totalBytes);
  }

  boolean blocksOtherTransfers() {
    Reservation reservation = transfer;
    return reservation != null
        && reservation.getSizeBytes() > 0
        && getShare(MemoryPool.TRANSFER).getStatistics().waitingCount() > 0;
  }

  /** The batch is in a later pool, so a wait with it could deadlock. */
  private CompletableFuture<Void> awaitTransferWithoutBatch(long totalBytes) {
    CompletableFuture<Void> grant = awaitTransferMemory(totalBytes);
    if (grant.isDone()) {
      return grant;
    }
    releaseBatch();
    return grant.thenCompose(_ -> transfer == null ? grant : reserveBatch());
  }

  CompletableFuture<Void> awaitDownloadBuffers() {
    if (rowBufferBytes > 0) {
      return awaitTransferWithoutBatch(rowBufferBytes);
    }
    return downloadBufferBytes == 0
        ? CompletableFuture.completedFuture(null)
        : awaitTransferBuffers(downloadBufferBytes);
  }

  /** Completes once the transfer of an attachment may take {@code sizeBytes}. */
  public CompletableFuture<Void> awaitTransferBuffers(long sizeBytes) {
    isTransfer = true;
    return awaitBuffers(bufferSizeBytes + sizeBytes);
  }

  /** As {@link #awaitTransferBuffers}, for an upload that holds no memory yet and may stall. */
  public CompletableFuture<Void> awaitUploadBuffers(long sizeBytes) {
    releaseReservation(buffers);
    buffers = getShare(bufferPool).createReservation(UNFINISHED_UPLOADS);
    return awaitTransferBuffers(sizeBytes);
  }

  /** Replaces the reservation of {@link #awaitUploadBuffers} once the whole body has arrived. */
  public CompletableFuture<Void> awaitBuffersOfReceivedUpload() {
    releaseReservation(buffers);
    buffers = createTenantReservation(bufferPool);
    return awaitBuffers(bufferSizeBytes);
  }

  boolean isAttachmentTransfer() {
    return isTransfer;
  }

  /** Reserves {@code sizeBytes} more for the body or a buffer, or throws status 503. */
  void reserveBytes(long sizeBytes) {
    long totalBytes = bufferSizeBytes + sizeBytes;
    if (totalBytes > MAX_UNRESERVED_BYTES && !getBuffers().tryResize(totalBytes)) {
      throw createMemoryError();
    }
    bufferSizeBytes = totalBytes;
  }

  /**
   * Completes once a reader may retain {@code totalBytes} between batches. Fails with status 503 if
   * no reservation can be that large. Any thread may call it, also after the request has ended.
   */
  public CompletableFuture<Void> awaitReaderState(long totalBytes) {
    CompletableFuture<Void> completed = CompletableFuture.completedFuture(null);
    return totalBytes <= MAX_UNRESERVED_STATE_BYTES
        ? completed
        : completed.thenComposeAsync(
            _ -> isReleased ? completed : growReaderState(totalBytes), this);
  }

  /**
   * Readers that all wait to grow would deadlock. So one that does not fit beside the bodies waits
   * once, for the largest reservation of a later pool.
   */
  private CompletableFuture<Void> growReaderState(long totalBytes) {
    Reservation largest = transfer;
    if (largest != null) {
      return totalBytes <= largest.getSizeBytes()
          ? CompletableFuture.completedFuture(null)
          : CompletableFuture.failedFuture(createMemoryError());
    }
    MemoryShare share = getShare(bufferPool);
    Reservation state = Objects.requireNonNullElseGet(readerState, share::createReservation);
    readerState = state;
    if (share.getStatistics().reservedBytes() < share.getLimitBytes() / 2
        && state.tryResize(totalBytes)) {
      return CompletableFuture.completedFuture(null);
    }
    return awaitTransferWithoutBatch(Long.MAX_VALUE).thenRun(state::release);
  }

  /** Reserves a response of {@code sizeBytes} before it is rendered, or throws status 503. */
  public void reserveResponse(int sizeBytes) {
    if (!getOutput().tryResize(sizeBytes)) {
      throw createMemoryError();
    }
  }

  /** Returns the reservation for response bytes that the socket has not accepted. */
  Reservation getOutput() {
    if (output == null) {
      output = getShare(resultPool).createReservation();
    }
    return output;
  }

  /** Declares the memory that the request retains if it becomes a waiting change feed. */
  public void setFeedStateBytes(long sizeBytes) {
    feedStateBytes = sizeBytes;
  }

  boolean usesDatabaseAdminPool() {
    return bufferPool == MemoryPool.DATABASE_ADMIN_REQUEST;
  }

  /**
   * Counts the request as a change feed, which reserves its state instead of its body, and each
   * batch. Throws status 503 at a limit.
   */
  void convertToFeed(RequestSlots feedSlots) {
    feedSlots.acquireSlot();
    slots.releaseSlot();
    slots = feedSlots;
    finishQuery();
    releaseInput();
    resultPool = MemoryPool.FEED;
    batchBufferBytes = rowBufferBytes;
    bufferPool = MemoryPool.FEED_STATE;
    bufferSizeBytes = 0;
    reserveBytes(feedStateBytes);
  }

  /** Returns the share in which a client that neither sends nor reads holds memory. */
  MemoryShare getClientShare() {
    boolean holdsResults = buffers == null || batch != null || resultPool == MemoryPool.FEED;
    return getShare(output != null && holdsResults ? resultPool : bufferPool);
  }

  DatabaseException createMemoryError() {
    return DatabaseException.createUnavailable(
        "The node's memory for " + workClass.getLabel() + " requests is in use.");
  }

  /** Cancels a pending wait, and releases the memory of the body and the batch. */
  void releaseInput() {
    releaseReservation(buffers);
    buffers = null;
    releaseReservation(transfer);
    transfer = null;
    releaseBatch();
  }

  /** Sets what runs when the request has ended. Call it before the handler completes. */
  public void setReleaseListener(Runnable listener) {
    releaseListener = listener;
  }

  /** Must be called exactly once. */
  void releaseAll() {
    slots.releaseSlot();
    releaseInput();
    releaseReservation(output);
    isReleased = true;
    finishQuery();
    releaseReservation(readerState);
    Runnable listener = releaseListener;
    if (listener != null) {
      listener.run();
    }
  }

  private Reservation getBuffers() {
    if (buffers == null) {
      buffers = createTenantReservation(bufferPool);
    }
    return buffers;
  }

  /**
   * The feeds of one database queue for their batches as one tenant, because each device may be a
   * user. Their states have no tenant, so that one database may hold all feeds.
   */
  private Reservation createTenantReservation(MemoryPool pool) {
    Tenant tenant = request == null ? null : request.getTenant();
    if (tenant != null && resultPool == MemoryPool.FEED) {
      tenant = pool == MemoryPool.FEED ? new Tenant(null, tenant.databaseName()) : null;
    }
    return getShare(pool).createReservation(tenant);
  }

  private MemoryShare getShare(MemoryPool pool) {
    return loop.getMemoryBudget().getShare(pool, workClass);
  }

  private static void releaseReservation(@Nullable Reservation reservation) {
    if (reservation != null) {
      reservation.release();
    }
  }
}
