package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.purgedb.http.auth.Client;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the decoded messages of one socket to one {@link Exchange} at a time, so pipelined requests
 * take effect and are answered in order. The socket is not read while messages are queued.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter
    implements StalledClientMonitor.Connection {
  /** A periodic check counts idle time, so that no request reads the clock or sets a timer. */
  private static final int IDLE_CHECKS_PER_TIMEOUT = 8;

  /** The user events of a stopping server. */
  enum StopEvent {
    /** Closes a connection without a request, and ends a feed. */
    DRAIN,
    /** Resets a connection with a request, so that a partial response cannot look complete. */
    DEADLINE
  }

  /** The kernel measures the age of input in ticks of up to this length. */
  private static final long MIN_INPUT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long LINGER_SECONDS = 5;
  private static final int MIN_PROGRESSIVE_WRITE_BYTES = 64 << 10;

  final LoadShedder shedder;

  private final HttpServer server;
  private final SocketChannel channel;
  private final RequestDecoder decoder;
  private final InputBudget.Usage inputUsage;
  private final HttpLoops loops;
  private final Queue<Object> inbound = new ArrayDeque<>(4);

  /** Follows {@link #targetLoop} and {@link HttpLoops#selectLoop} between two exchanges. */
  private volatile EpollEventLoop loop;

  private EpollEventLoop targetLoop;

  /** The loop that the requests since the last idle check required, and so the next target. */
  private EpollEventLoop requiredLoop;

  private @Nullable Client client;
  private @Nullable Exchange exchange;
  private @Nullable Future<?> idleTimer;
  private int seenRefusalCount;
  private int idleCheckCount;
  private int pendingWriteCount;
  private long progressCount;
  private long lastResponseNanos = System.nanoTime();
  private boolean hasPipelined;
  private boolean isAuthenticated;
  private boolean isProcessing;
  private boolean isMoving;
  private boolean isClosing;

  HttpConnection(
      HttpServer server,
      SocketChannel channel,
      RequestDecoder decoder,
      HttpLoops loops,
      LoadShedder shedder) {
    this.shedder = shedder;
    this.loops = loops;
    seenRefusalCount = shedder.refusalCount.get();
    loop = loops.worker();
    targetLoop = loop;
    requiredLoop = loop;
    this.server = server;
    this.channel = channel;
    this.decoder = decoder;
    inputUsage = server.inputBudget.createUsage(channel);
    channel.closeFuture().addListener(_ -> releaseInputMemory());
  }

  @Override
  public EventLoop getLoop() {
    return loop.getNettyLoop();
  }

  /** Takes a request slot of {@code workClass}, or throws status 503. */
  RequestResources acquireResources(WorkClass workClass, MemoryPool requestPool) {
    return new RequestResources(
        loop,
        workClass,
        requestPool,
        server.getRequestSlots(requestPool, workClass),
        server.batchSizeEstimates);
  }

  /** Exempts the connection from replacement by new ones. */
  void markAuthenticated(String accountName) {
    if (!isAuthenticated) {
      isAuthenticated = server.connections.markAuthenticated(channel, accountName);
    }
  }

  /**
   * Returns when the latest input reached the socket. Only a loop that was idle or delayed asks the
   * kernel, so a busy one pays for no system call.
   */
  long estimateArrivalNanos() {
    long nowNanos = System.nanoTime();
    long maxAgeNanos = loop.getMaxInputAgeNanos(nowNanos);
    if (maxAgeNanos <= MIN_INPUT_AGE_NANOS || !channel.isActive()) {
      return nowNanos;
    }
    long ageNanos =
        TimeUnit.MILLISECONDS.toNanos(((EpollSocketChannel) channel).tcpInfo().lastDataRecv());
    return ageNanos <= MIN_INPUT_AGE_NANOS ? nowNanos : nowNanos - Math.min(ageNanos, maxAgeNanos);
  }

  /** Call it once for each response. A close would lose the later requests of a pipeline. */
  boolean shouldCloseForSteering() {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - lastResponseNanos;
    lastResponseNanos = nowNanos;
    hasPipelined |= !inbound.isEmpty() || decoder.getUndecodedBytes() > 0;
    return !hasPipelined && server.steering.shouldClose(elapsedNanos, loop.getRandom());
  }

  /** Exempts the head from eviction until the exchange is complete, or throws status 503. */
  void pinInputMemory() {
    recordInputSize(0);
    if (!inputUsage.tryPinMemory()) {
      throw DatabaseException.createUnavailable(
          "The node's memory for large request heads is in use.");
    }
  }

  private void recordInputSize(long queuedBytes) {
    if (channel.isOpen()) {
      inputUsage.recordSize(decoder.estimateRetainedBytes() + queuedBytes);
    }
  }

  private void releaseInputMemory() {
    inputUsage.unpinMemory();
    inputUsage.recordSize(0);
  }

  Client getClient() {
    if (client == null) {
      client = new Client(channel.remoteAddress().getAddress());
    }
    return client;
  }

  ByteBufAllocator getAllocator() {
    return channel.alloc();
  }

  /**
   * Runs {@code task} now if this is the connection's loop, and otherwise queues it. Thread-safe.
   */
  void runOnLoop(WorkClass workClass, Runnable task) {
    if (!getLoop().inEventLoop()) {
      execute(workClass, task);
    } else if (workClass == loop.getWorkClass()) {
      runOrClose(task);
    } else {
      loop.runAs(workClass, () -> runOrClose(task));
    }
  }

  /** Queues {@code task} on the connection's loop. Thread-safe. */
  void execute(WorkClass workClass, Runnable task) {
    loop.execute(workClass, () -> runOnLoop(workClass, task));
  }

  void recordShedRequest() {
    shedder.refusalCount.incrementAndGet();
    requireLoop(loops.refusal());
  }

  /** Selects {@code other} until a period of the idle check passes without another call. */
  private void requireLoop(EpollEventLoop other) {
    requiredLoop = requiredLoop == loops.refusal() ? requiredLoop : other;
    targetLoop = targetLoop == loops.refusal() ? targetLoop : other;
  }

  /** Runs or queues the first step of a request. A write waits on its shard's worker instead. */
  void startRequest(Route route, Runnable task) {
    WorkClass workClass = route.workClass();
    if (workClass.runsOnArrival()) {
      runOnLoop(workClass, task);
    } else if (workClass == WorkClass.WRITE) {
      execute(workClass, task);
    } else {
      queueRequest(workClass, () -> runOrClose(task));
    }
  }

  /** Lets the CPU budget know which tenants send the node's requests. */
  void sampleRequest(Request request) {
    if (request.database != null && loop.getRandom().nextInt(CpuBudget.SAMPLING_PERIOD) == 0) {
      loop.getCpuBudget().recordSampledRequest(request.computeTenantId());
    }
  }

  private void queueRequest(WorkClass workClass, Runnable task) {
    long delayNanos =
        workClass == WorkClass.QUERY ? server.queryPacer.computeDelayNanos(loop.getNanos()) : 0;
    if (delayNanos == 0) {
      loop.executeRequest(workClass, task);
    } else {
      loop.schedule(WorkClass.CONTROL, delayNanos, () -> loop.executeRequest(workClass, task));
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startIdleTimer();
  }

  private void startIdleTimer() {
    long periodNanos = server.limits.idleTimeout().toNanos() / IDLE_CHECKS_PER_TIMEOUT;
    idleTimer =
        getLoop()
            .scheduleWithFixedDelay(
                this::checkIdleTimeout, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isClosing) {
      ReferenceCountUtil.release(message);
    } else {
      inbound.add(message);
      processInbound();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long queuedBytes = exchange == null ? 0 : exchange.getUnreservedBodyBytes();
    for (Object message : inbound) {
      queuedBytes += RequestDecoder.estimateMessageBytes(message);
    }
    recordInputSize(queuedBytes + decoder.getUndecodedBytes());
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardInbound();
    if (idleTimer != null) {
      idleTimer.cancel(false);
    }
    if (exchange != null) {
      exchange.abort();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof StopEvent stop)) {
      return;
    }
    if (exchange == null || exchange.isComplete()) {
      if (inbound.isEmpty()) {
        channel.close();
      }
    } else if (stop == StopEvent.DRAIN) {
      exchange.announceStop();
    } else {
      resetConnection();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(cause);
  }

  /** Passes on the queued messages that the current exchange accepts. */
  void processInbound() {
    if (isProcessing || isMoving) {
      return;
    }
    isProcessing = true;
    try {
      while (!inbound.isEmpty() && isWaitingForInput()) {
        recordProgress();
        processMessage(inbound.remove());
      }
    } finally {
      isProcessing = false;
    }
    if (exchange != null && exchange.isComplete()) {
      // An idle connection must not retain the bodies of its last request.
      exchange = null;
      inputUsage.unpinMemory();
      recordInputSize(0);
      if (shedder.refusalCount.get() != seenRefusalCount) {
        seenRefusalCount = shedder.refusalCount.get();
        requireLoop(loops.overflow());
      }
    }
    EpollEventLoop selectedLoop = loops.selectLoop(targetLoop);
    if (selectedLoop != loop && exchange == null && !isClosing && !server.isStopping) {
      moveToLoop(selectedLoop);
    }
  }

  /** Messages that are decoded before the channel leaves its loop wait in {@link #inbound}. */
  private void moveToLoop(EpollEventLoop selectedLoop) {
    isMoving = true;
    Objects.requireNonNull(idleTimer).cancel(false);
    channel
        .deregister()
        .addListener(
            _ -> {
              if (channel.isOpen()) {
                loop = selectedLoop;
                getLoop().register(channel).addListener(_ -> runOrClose(this::finishMove));
              }
            });
  }

  private void finishMove() {
    isMoving = false;
    if (channel.isOpen()) {
      startIdleTimer();
      processInbound();
    }
  }

  /** Queues {@code buffer} for the next {@link #write}. */
  void enqueueWrite(ByteBuf buffer) {
    channel.write(buffer);
  }

  /** Writes {@code buffer}, and runs {@code onWritten} once the socket has accepted all of it. */
  void write(ByteBuf buffer, Runnable onWritten) {
    ChannelFuture write = channel.writeAndFlush(buffer, createWritePromise(buffer));
    recordProgress();
    if (write.isSuccess()) {
      onWritten.run();
      return;
    }
    pendingWriteCount++;
    write.addListener(
        _ -> {
          pendingWriteCount--;
          recordProgress();
          runOrClose(write.isSuccess() ? onWritten : channel::close);
        });
  }

  /**
   * Ends the output and discards the input until the client closes. Closing with unread input would
   * reset the connection, and the client could lose the response.
   */
  void closeGracefully() {
    discardInbound();
    channel.config().setAutoRead(true);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      channel.shutdownOutput();
    } else {
      tls.closeOutbound().addListener(_ -> channel.shutdownOutput());
    }
    Future<?> timer = getLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  @Override
  public void closeImmediately() {
    channel.close();
  }

  /** Closes the connection with a TCP reset, which no client takes for the end of a body. */
  @Override
  public void resetConnection() {
    if (channel.isOpen()) {
      channel.config().setSoLinger(0);
      // The first handler may be that of TLS, which would announce an orderly end.
      channel.pipeline().firstContext().close();
    }
  }

  @Override
  public boolean hasPendingWrite() {
    return pendingWriteCount > 0;
  }

  @Override
  public boolean isWaitingForClient() {
    return hasPendingWrite() || isWaitingForInput();
  }

  /** A slow reader can take far longer to free the socket's buffer for the next write. */
  @Override
  public boolean hasSentWithin(Duration period) {
    return channel.isActive()
        && ((EpollSocketChannel) channel).tcpInfo().lastDataSent() < period.toMillis();
  }

  /** Unlike the progress count, this ignores when the node read what it had received. */
  @Override
  public boolean hasReceivedWithin(Duration period) {
    return channel.isActive()
        && ((EpollSocketChannel) channel).tcpInfo().lastDataRecv() < period.toMillis();
  }

  /** Returns a number that changes whenever the client sends or reads. */
  @Override
  public long getProgressCount() {
    return progressCount;
  }

  @Override
  public boolean isWaitingForInput() {
    return exchange == null || exchange.isComplete() || exchange.acceptsContent();
  }

  private void processMessage(Object message) {
    try {
      if (exchange == null || exchange.isComplete()) {
        exchange = new Exchange(server, this, (HttpRequest) message);
        exchange.start();
      } else {
        exchange.handleContent((HttpContent) message);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private ChannelPromise createWritePromise(ByteBuf buffer) {
    if (buffer.readableBytes() < MIN_PROGRESSIVE_WRITE_BYTES) {
      return channel.newPromise();
    }
    return channel
        .newProgressivePromise()
        .addListener(
            new ChannelProgressiveFutureListener() {
              @Override
              public void operationProgressed(
                  ChannelProgressiveFuture future, long progress, long total) {
                recordProgress();
              }

              @Override
              public void operationComplete(ChannelProgressiveFuture future) {}
            });
  }

  private void recordProgress() {
    idleCheckCount = 0;
    progressCount++;
  }

  private void checkIdleTimeout() {
    targetLoop = requiredLoop;
    requiredLoop = loops.worker();
    if (!isWaitingForClient()) {
      recordProgress();
    } else if (++idleCheckCount > IDLE_CHECKS_PER_TIMEOUT) {
      channel.close();
    }
  }

  private void runOrClose(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | OutOfMemoryError failure) {
      closeAfterFailure(failure);
    }
  }

  private void closeAfterFailure(Throwable failure) {
    if (!(failure instanceof IOException || failure.getCause() instanceof SSLException)) {
      Failures.logDefect(failure);
    }
    discardInbound();
    channel.close();
  }

  private void discardInbound() {
    isClosing = true;
    while (!inbound.isEmpty()) {
      ReferenceCountUtil.release(inbound.remove());
    }
  }
}
