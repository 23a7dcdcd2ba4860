package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.purgedb.cluster.load.LoadReport;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.users.Account;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response: routing, authorization, the request body, the handler, and the
 * write. A refusal skips to the write, and the rest of the request body is then discarded. All
 * methods run on the connection's loop.
 */
final class Exchange {
  /** The request body arrives independently of the phase, and the connection may close in any. */
  private enum Phase {
    /** Authorization, and the waits for memory and for a buffered body. */
    ADMISSION,
    /** The handler may use the resources, on any thread. */
    HANDLER,
    /** The response waits for memory or for the socket. A refusal skips to this phase. */
    RESPONSE,
    /** The socket has accepted the whole response. */
    WRITTEN
  }

  /** A point read with a larger response is refused while unread responses fill its share. */
  private static final int MAX_UNRESERVED_RESPONSE_BYTES = 64 << 10;

  private final HttpServer server;
  private final HttpConnection connection;
  private final HttpRequest head;
  private final RequestAccounting accounting;

  private @Nullable RequestResources resources;
  private @Nullable StalledClientMonitor stallMonitor;
  private @Nullable MemoryWait memoryWait;
  private @Nullable Route route;
  private @Nullable Request request;
  private @Nullable BodyReceiver receiver;
  private @Nullable ResponseStreamer streamer;
  private RequestFraming framing = RequestFraming.UNKNOWN_LENGTH;
  private Phase phase = Phase.ADMISSION;
  private int unreservedBodyBytes;
  private boolean isRequestComplete;
  private boolean isAborted;

  Exchange(HttpServer server, HttpConnection connection, HttpRequest head) {
    this.server = server;
    this.connection = connection;
    this.head = head;
    accounting =
        new RequestAccounting(server.authorizer.getObserver(), connection.estimateArrivalNanos());
  }

  void start() {
    CompletableFuture<Route> admission;
    try {
      framing = RequestFraming.parseHead(head);
      request = new Request(head, connection.getLoop());
      request.client = connection.getClient();
      admission = server.authorizer.admit(request);
    } catch (RuntimeException failure) {
      respondWithFailure(failure);
      return;
    }
    if (Futures.isSuccessful(admission)) {
      finishAdmission(admission.join(), null);
    } else {
      continueOnLoop(admission, this::finishAdmission);
    }
  }

  private <T> void continueOnLoop(
      CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> nextStep) {
    WorkClass workClass = getWorkClass();
    future.whenComplete(
        (value, failure) -> connection.runOnLoop(workClass, () -> nextStep.accept(value, failure)));
  }

  WorkClass getWorkClass() {
    return route == null ? WorkClass.CONTROL : route.workClass();
  }

  /** Returns whether {@link #handleContent} may be called now. */
  boolean acceptsContent() {
    return !isRequestComplete
        && (phase == Phase.WRITTEN || (receiver != null && receiver.isReady()));
  }

  /** Returns whether the next request of the connection may start. */
  boolean isComplete() {
    return isRequestComplete && phase == Phase.WRITTEN;
  }

  void handleContent(HttpContent content) {
    boolean isValid = content.decoderResult().isSuccess();
    isRequestComplete = isValid && content instanceof LastHttpContent;
    BodyReceiver currentReceiver = receiver;
    if (currentReceiver == null) {
      if (!isValid) {
        connection.closeGracefully();
      }
      return;
    }
    try {
      if (!isValid) {
        framing = RequestFraming.UNKNOWN_LENGTH;
        throw Failures.toProtocolError(content.decoderResult().cause());
      }
      currentReceiver.receive(content.content(), isRequestComplete);
    } catch (DatabaseException error) {
      abortReceiver(error);
      if (currentReceiver instanceof BufferedBody) {
        respondWithFailure(error);
      }
      return;
    }
    if (isRequestComplete && currentReceiver instanceof BufferedBody body) {
      receiver = null;
      if (resources == null) {
        runStep(() -> reserveReceivedBody(body));
      } else {
        finishBody(body);
      }
    }
  }

  /** Returns the size of a body that is being received before its reservation. */
  int getUnreservedBodyBytes() {
    return unreservedBodyBytes;
  }

  private void reserveReceivedBody(BufferedBody body) {
    Route admitted = Objects.requireNonNull(route);
    awaitMemory(
        acquireResources(admitted, Objects.requireNonNull(request))
            .awaitBuffers((long) unreservedBodyBytes * admitted.bodyExpansionFactor()),
        () -> finishBody(body));
  }

  private void finishBody(BufferedBody body) {
    if (Objects.requireNonNull(route).isSheddable()) {
      accounting.enterLimit(connection.shedder.getLimit(route.workClass()));
    }
    if (route.loadsBatches()) {
      Objects.requireNonNull(resources)
          .startQuery(
              server.runningQueries,
              route,
              server.authorizer.findTenantId(Objects.requireNonNull(request)));
      awaitMemory(
          resources.reserveFirstBatch(route, Objects.requireNonNull(request)),
          () -> confirmAdmission(body));
    } else {
      confirmAdmission(body);
    }
  }

  /** The caller may have lost its rights while the request waited for its body or for memory. */
  private void confirmAdmission(BufferedBody body) {
    phase = Phase.HANDLER;
    if (!framing.mayHaveBody() && memoryWait == null) {
      startHandler(body);
      return;
    }
    continueOnLoop(
        server.authorizer.readmitRequest(
            Objects.requireNonNull(route), Objects.requireNonNull(request)),
        (_, failure) -> {
          if (failure == null) {
            startHandler(body);
          } else {
            respondWithFailure(failure);
          }
        });
  }

  private void startHandler(BufferedBody body) {
    if (body.needsBackgroundThread()) {
      server.backgroundExecutor.execute(
          () -> {
            getWorkClass().makeCurrent();
            runHandler(body);
          });
    } else {
      connection.startRequest(Objects.requireNonNull(route), () -> runHandler(body));
    }
  }

  /**
   * Runs {@code nextStep} once {@code grant} completes, or answers 503 after the timeout or in an
   * overload.
   */
  private void awaitMemory(CompletableFuture<Void> grant, Runnable nextStep) {
    if (grant.isDone()) {
      runStep(nextStep);
      return;
    }
    memoryWait =
        new MemoryWait(
            connection,
            this::isShed,
            Objects.requireNonNull(resources),
            server.limits.memoryTimeout(),
            this::respondWithFailure);
    memoryWait.runAfterGrant(grant, () -> runStep(nextStep));
  }

  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (DatabaseException error) {
      respondWithFailure(error);
    }
    connection.processInbound();
  }

  /** Asks a response that waits for events to end. */
  void announceStop() {
    Runnable listener = request == null ? null : request.stopListener;
    if (listener != null) {
      listener.run();
    }
  }

  /** Reports that the connection is closed. A running handler keeps its resources. */
  void abort() {
    isAborted = true;
    if (request != null) {
      request.isAborted = true;
    }
    accounting.reportResponse(route);
    if (receiver != null) {
      abortReceiver(DatabaseException.createBadRequest("The request body is incomplete."));
    }
    if (streamer != null) {
      streamer.close();
    }
    if (phase != Phase.HANDLER) {
      releaseResources();
    }
  }

  void respond(Response response) {
    phase = Phase.RESPONSE;
    accounting.startResponse(route, response);
    if (request != null) {
      server.authorizer.addHeaders(request, response);
    }

    boolean mayKeepAlive =
        (isRequestComplete || framing.canDiscardBody())
            && HttpUtil.isKeepAlive(head)
            && !server.isStopping
            && !(isRequestComplete && connection.shouldCloseForSteering());
    int weight = server.steering.getWeight();
    if (weight < LoadReport.FULL_WEIGHT) {
      response.addHeader(ClientSteering.WEIGHT_HEADER, Integer.toString(weight));
    }
    ResponseEncoder encoder =
        new ResponseEncoder(connection.getAllocator(), head, response, mayKeepAlive);
    if (response.source != null) {
      BodySource source =
          server.authorizer.guardStream(
              Objects.requireNonNull(route), Objects.requireNonNull(request), response.source);
      streamer = new ResponseStreamer(this, connection, encoder, source);
    }
    if (isAborted) {
      abort();
    } else if (response.source != null) {
      Objects.requireNonNull(streamer).start();
    } else {
      writeResponse(encoder.encodeResponse(), encoder.keepsAlive());
    }
  }

  private void writeResponse(ByteBuf buffer, boolean keepsAlive) {
    if (buffer.readableBytes() > MAX_UNRESERVED_RESPONSE_BYTES
        && getWorkClass() == WorkClass.READ
        && resources != null
        && !resources.getOutput().tryResize(buffer.readableBytes())) {
      buffer.release();
      respondWithFailure(resources.createMemoryError());
    } else {
      writeLast(buffer, keepsAlive);
    }
  }

  /**
   * Writes part of the response. Runs {@code readNextChunk} once it is sent and the next has
   * memory.
   */
  void writeChunk(ByteBuf buffer, Runnable readNextChunk) {
    RequestResources held = Objects.requireNonNull(resources);
    held.finishBatch(buffer.readableBytes());
    writeBytes(
        buffer,
        () -> {
          if (!isAborted) {
            held.renewBatch().thenRun(() -> connection.runOnLoop(getWorkClass(), readNextChunk));
          }
        });
  }

  /** {@code buffer} holds memory until the socket has accepted it. */
  private void writeBytes(ByteBuf buffer, Runnable onWritten) {
    accounting.leaveLimit();
    int sizeBytes = buffer.readableBytes();
    connection.write(
        buffer,
        () -> {
          setUnsentBytes(0);
          onWritten.run();
        });
    if (connection.hasPendingWrite()) {
      monitorClient();
      setUnsentBytes(sizeBytes);
    }
  }

  private void setUnsentBytes(int sizeBytes) {
    if (resources != null && stallMonitor != null) {
      resources.getOutput().forceResize(sizeBytes);
    }
  }

  private void monitorClient() {
    if (resources != null && stallMonitor == null) {
      stallMonitor = new StalledClientMonitor(connection, resources);
    }
  }

  /** Writes the last bytes of the response. */
  void writeLast(ByteBuf buffer, boolean keepsAlive) {
    accounting.reportResponse(route);
    if (resources != null) {
      Objects.requireNonNull(request).discardBody();
      streamer = null;
      resources.finishBatch(buffer.readableBytes());
      resources.releaseInput();
    }
    writeBytes(buffer, () -> finishResponse(keepsAlive));
  }

  private void finishAdmission(Route admitted, @Nullable Throwable failure) {
    if (isAborted) {
      return;
    }
    if (failure != null) {
      respondWithFailure(failure);
      return;
    }
    route = admitted;
    Account account = Objects.requireNonNull(request).caller.account();
    if (account != null) {
      connection.markAuthenticated(account.name());
    }
    if (admitted.isSheddable()) {
      connection.sampleRequest(request);
    }
    if (admitted.isSheddable()
        && !connection.shedder.admitRequest(admitted.workClass(), System.nanoTime())
        && !isBelowFairShare()) {
      connection.recordShedRequest();
      refuseForOverload(admitted, Objects.requireNonNull(request));
      return;
    }
    runStep(() -> reserveBody(admitted, Objects.requireNonNull(request)));
  }

  /** An overload by the queries of other tenants sheds no query of this one. */
  private boolean isBelowFairShare() {
    return Objects.requireNonNull(route).loadsBatches()
        && server.runningQueries.isBelowFairShare(Objects.requireNonNull(request).getTenant());
  }

  private boolean isShed() {
    return Objects.requireNonNull(route).isSheddable()
        && connection.shedder.isShedding(getWorkClass(), System.nanoTime())
        && !isBelowFairShare();
  }

  /**
   * CouchDB's replicator stalls if the response to a multipart upload precedes the end of its body.
   */
  private void refuseForOverload(Route route, Request request) {
    Runnable sendRefusal = () -> respondWithFailure(Failures.createOverloadError());
    int maxStreamedBytes =
        route.workClass() == WorkClass.WRITE ? route.handler().getMaxStreamedBytes(request) : 0;
    if (maxStreamedBytes == 0 || HttpUtil.is100ContinueExpected(head)) {
      sendRefusal.run();
    } else {
      runStep(() -> receiver = new DiscardedBody(maxStreamedBytes, sendRefusal));
    }
  }

  /** The socket is not read until the body has its memory. */
  private void reserveBody(Route route, Request request) {

    int maxStreamedBytes =
        route.streamsBody() ? route.maxBodyBytes() : route.handler().getMaxStreamedBytes(request);
    BodyReceiver.checkSize(
        framing.contentLength(), Math.max(route.maxBodyBytes(), maxStreamedBytes));
    if (!route.access().admitsEveryCaller()) {
      connection.pinInputMemory();
    } else if (maxStreamedBytes == 0 && route.maxBodyBytes() <= RouteTable.MAX_PUBLIC_BODY_BYTES) {
      // A client without credentials holds no slot and no reservation while it sends its body.
      startBody(route, request, 0);
      return;
    }
    RequestResources acquired = acquireResources(route, request);
    if (framing.contentLength() == 0 || maxStreamedBytes > 0) {
      startBody(route, request, maxStreamedBytes);
    } else {
      awaitMemory(
          acquired.awaitBuffers(framing.contentLength() * route.bodyExpansionFactor()),
          () -> startBody(route, request, 0));
    }
  }

  /** Runs after the admission, so that requests which await a password hash hold no slot. */
  private RequestResources acquireResources(Route route, Request request) {
    resources =
        connection.acquireResources(
            route.workClass(), RouteClasses.selectRequestPool(route, request));
    resources.setRequest(request);
    request.resources = resources;
    return resources;
  }

  private void reserveBodyGrowth(Route route, Request request, int sizeBytes) {
    if (request.resources == null) {
      unreservedBodyBytes += sizeBytes;
    } else {
      request.resources.reserveBytes((long) sizeBytes * route.bodyExpansionFactor());
    }
  }

  private void startBody(Route route, Request request, int maxStreamedBytes) {
    if (framing.contentLength() * route.bodyExpansionFactor()
            > RequestResources.MAX_UNRESERVED_BYTES
        || !framing.canDiscardBody()) {
      monitorClient();
    }
    if (maxStreamedBytes > 0) {
      StreamedBody body = new StreamedBody(maxStreamedBytes, connection, getWorkClass());
      request.bodySource = server.authorizer.guardStream(route, request, body);
      receiver = body;
    } else {
      receiver =
          new BufferedBody(
              resources == null ? 0 : (int) framing.contentLength(),
              route.maxBodyBytes(),
              request.findHeader(HttpHeaderNames.CONTENT_ENCODING),
              sizeBytes -> reserveBodyGrowth(route, request, sizeBytes));
    }
    if (!framing.canDiscardBody() && HttpUtil.is100ContinueExpected(head)) {
      connection.write(Unpooled.wrappedBuffer(ResponseEncoder.CONTINUE), () -> {});
    }
    if (maxStreamedBytes > 0) {
      phase = Phase.HANDLER;
      connection.startRequest(route, () -> runHandler(null));
    }
  }

  /** The only method that may run on a background thread. */
  private void runHandler(@Nullable BufferedBody body) {
    CompletableFuture<Response> result;
    try {
      Request admitted = Objects.requireNonNull(request);
      if (body != null) {
        admitted.body = body.decode(admitted.findHeader(HttpHeaderNames.CONTENT_MD5));
      }
      Route matched = Objects.requireNonNull(route);
      RouteParameters.checkQuery(matched, admitted.getParameters());
      ReplicationJobs.refuseJob(matched, admitted);
      result = matched.handler().handle(admitted);
    } catch (RuntimeException | VirtualMachineError failure) {
      result = CompletableFuture.failedFuture(failure);
    }
    continueOnLoop(result, this::confirmOutcome);
  }

  /** The handler's messages may have shown that the lease of its admission was void. */
  private void confirmOutcome(Response response, @Nullable Throwable failure) {
    if (!server.authorizer.isFenced(Objects.requireNonNull(request))) {
      finishHandler(response, failure);
    } else {
      continueOnLoop(
          request.recheckAccess(),
          (_, refusal) -> {
            if (refusal != null && failure == null && response.source != null) {
              response.source.close();
            }
            finishHandler(response, refusal == null ? failure : Failures.createLostAccessError());
          });
    }
  }

  private void finishHandler(Response response, @Nullable Throwable failure) {
    phase = Phase.RESPONSE;
    if (failure != null) {
      respondWithFailure(failure);
    } else if (response.source != null && response.source.isFeed()) {
      respondWithFeed(response, response.source);
    } else if (response.source != null && !isAborted) {
      respondWithStream(response);
    } else {
      respond(response);
    }
  }

  /**
   * The wait has no timeout, because a replicator starts all downloads of a batch at once, and
   * discards the batch if one fails. Stalled clients lose their buffers.
   */
  private void respondWithStream(Response response) {
    if (response.source instanceof RowStream rows) {
      rows.setResources(Objects.requireNonNull(resources));
    }
    CompletableFuture<Void> grant = Objects.requireNonNull(resources).awaitDownloadBuffers();
    if (!grant.isDone()) {
      accounting.leaveLimit();
    }
    grant.thenRun(() -> respond(response));
  }

  private void respondWithFeed(Response response, BodySource source) {
    try {
      Objects.requireNonNull(resources).convertToFeed(server.feedSlots);
    } catch (DatabaseException refusal) {
      source.close();
      respondWithFailure(refusal);
      return;
    }
    Objects.requireNonNull(request).discardBody();
    // Otherwise nginx holds the rows and heartbeats back until its buffer is full.
    respond(response.addHeader("X-Accel-Buffering", "no"));
  }

  void respondWithFailure(Throwable failure) {
    respond(Response.createError(server.authorizer.convertFailure(request, failure)));
  }

  private void finishResponse(boolean keepsAlive) {
    phase = Phase.WRITTEN;
    if (receiver != null) {
      abortReceiver(DatabaseException.createBadRequest("The response is already complete."));
    }
    releaseResources();
    if (keepsAlive) {
      connection.processInbound();
    } else {
      connection.closeGracefully();
    }
  }

  private void abortReceiver(DatabaseException cause) {
    BodyReceiver aborted = Objects.requireNonNull(receiver);
    receiver = null;
    aborted.abort(cause);
  }

  private void releaseResources() {
    accounting.leaveLimit();
    if (memoryWait != null) {
      memoryWait.cancelTimer();
    }
    if (stallMonitor != null) {
      stallMonitor.cancelTimer();
    }
    if (resources != null) {
      resources.releaseAll();
      resources = null;
    }
  }
}
