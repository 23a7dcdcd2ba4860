package io.purgedb.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.RunningQueries;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts HTTP connections and assigns them to the workers' {@link HttpLoops} in rotation. */
public final class HttpServer implements AutoCloseable {
  /**
   * Without this limit, one write copies several MiB into the kernel, outside the memory budget,
   * for each client that does not read.
   */
  private static final long MAX_UNSENT_SOCKET_BYTES = 128 << 10;

  /** Large enough that a typical write request takes one system call. */
  private static final int MIN_READ_BYTES = 4 << 10;

  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long DRAIN_POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final List<MemoryPool> REQUEST_POOLS =
      List.of(
          MemoryPool.REQUEST, MemoryPool.DATABASE_ADMIN_REQUEST, MemoryPool.SERVER_ADMIN_REQUEST);

  final Authorizer authorizer;
  final HttpLimits limits;
  final RequestSlots feedSlots;
  final RunningQueries runningQueries;
  final BatchSizeEstimates batchSizeEstimates = new BatchSizeEstimates();

  final ConnectionTable connections = new ConnectionTable();
  final ClientSteering steering = new ClientSteering();
  final InputBudget inputBudget;
  final QueryPacer queryPacer;

  /** For each of {@link #REQUEST_POOLS}, by the index of the work class. */
  private final List<RequestSlots> requestSlots;

  /** Runs the handlers of large bodies. The memory budget bounds its queue. */
  final ExecutorService backgroundExecutor;

  private final List<HttpLoops> loops;

  /** By the index of the worker. */
  private final List<LoadShedder> shedders;

  private final List<ReadStartQueue> readStartQueues;

  private final @Nullable Supplier<SslContext> tls;
  private final DescriptorLimit descriptorLimit = DescriptorLimit.createForProcess();
  private final ChannelFuture binding;

  /** On a busy worker, a new connection would wait for seconds behind a burst of others. */
  private final EventLoopGroup acceptor =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http-accept", true), EpollIoHandler.newFactory());

  private int nextLoopIndex;

  /** Whether each response ends its connection. */
  volatile boolean isStopping;

  private HttpServer(
      InetSocketAddress address,
      List<HttpLoops> loops,
      Authorizer authorizer,
      @Nullable Supplier<SslContext> tls,
      HttpLimits limits,
      RunningQueries runningQueries) {
    this.loops = loops;
    this.readStartQueues = loops.stream().map(HttpLoops::worker).map(ReadStartQueue::new).toList();
    this.tls = tls;
    this.authorizer = authorizer;
    this.limits = limits;
    this.runningQueries = runningQueries;
    feedSlots = new RequestSlots(limits.getMaxFeedCount(), "open change feeds");
    inputBudget = new InputBudget(loops.getFirst().worker().getMemoryBudget().getMaxHeapBytes());
    requestSlots =
        REQUEST_POOLS.stream()
            .flatMap(_ -> Arrays.stream(WorkClass.values()))
            .map(
                each ->
                    new RequestSlots(
                        limits.maxInFlightRequestCount(), each.getLabel() + " requests in flight"))
            .toList();
    queryPacer =
        new QueryPacer(
            getRequestSlots(MemoryPool.REQUEST, WorkClass.READ),
            getRequestSlots(MemoryPool.REQUEST, WorkClass.QUERY),
            loops.size());
    List<AtomicInteger> inFlightCounts =
        Arrays.stream(WorkClass.values()).map(_ -> new AtomicInteger()).toList();
    shedders = loops.stream().map(_ -> new LoadShedder(inFlightCounts, System.nanoTime())).toList();
    // The steps of a single request have no other events to share a poll with.
    loops.stream()
        .flatMap(HttpLoops::streamLoops)
        .forEach(
            each ->
                each.setPacingCondition(
                    () -> requestSlots.stream().mapToInt(RequestSlots::getUsedCount).sum() > 1));
    backgroundExecutor =
        Executors.newFixedThreadPool(loops.size(), new DefaultThreadFactory("http-body", true));
    binding =
        new ServerBootstrap()
            .group(acceptor)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void channelRead(ChannelHandlerContext context, Object socket) {
                    registerConnection((SocketChannel) socket);
                  }
                })
            // The bootstrap's acceptor gets no sockets; it only pauses accepting after an error.
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(address);
  }

  /** Binds {@code address}. Blocks, so call it outside {@code loops}. */
  public static HttpServer start(
      InetSocketAddress address,
      List<HttpLoops> loops,
      Authorizer authorizer,
      @Nullable Supplier<SslContext> tls,
      HttpLimits limits,
      RunningQueries runningQueries)
      throws IOException {
    HttpServer server = new HttpServer(address, loops, authorizer, tls, limits, runningQueries);
    if (!server.binding.awaitUninterruptibly().isSuccess()) {
      server.acceptor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      loops.forEach(HttpLoops::closeOwnLoops);
      Throwable cause = server.binding.cause();
      throw new IOException(
          "cannot listen for HTTP on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), cause.getMessage()),
          cause);
    }
    return server;
  }

  public List<Route> getRoutes() {
    return authorizer.getRoutes();
  }

  public int getConnectionCount() {
    return connections.getCount();
  }

  /** Sets the weight that responses publish, and by which they end their connections. */
  public void applyLoad(ClusterLoad load) {
    steering.applyLoad(load, getConnectionCount(), System.nanoTime());
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) binding.channel().localAddress();
  }

  /**
   * Closes the listener, lets the requests in flight finish for a bounded time, and closes every
   * connection. Call it outside the loops, before they stop.
   */
  @Override
  public void close() {
    binding.channel().close().awaitUninterruptibly();
    acceptor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    isStopping = true;
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT_NANOS;
    do {
      // The first delay lets busy clients learn of the stop from a response, not from a reset.
      LockSupport.parkNanos(connections.getCount() == 0 ? 0 : DRAIN_POLL_PERIOD_NANOS);
      connections
          .listChannels()
          .forEach(
              socket -> socket.pipeline().fireUserEventTriggered(HttpConnection.StopEvent.DRAIN));
    } while (connections.getCount() > 0 && System.nanoTime() - deadlineNanos < 0);
    for (Channel connection : connections.listChannels()) {
      connection.pipeline().fireUserEventTriggered(HttpConnection.StopEvent.DEADLINE);
      connection.close().awaitUninterruptibly();
    }
    loops.forEach(HttpLoops::closeOwnLoops);
    backgroundExecutor.shutdown();
  }

  RequestSlots getRequestSlots(MemoryPool requestPool, WorkClass workClass) {
    int classCount = requestSlots.size() / REQUEST_POOLS.size();
    return requestSlots.get(REQUEST_POOLS.indexOf(requestPool) * classCount + workClass.getIndex());
  }

  private void registerConnection(SocketChannel socket) {
    long maxCount = descriptorLimit.computeMaxConnectionCount(connections.getCount());
    if (!connections.tryEnsureCapacity(Math.clamp(maxCount, 0, limits.maxConnectionCount()))) {
      socket.unsafe().closeForcibly();
      return;
    }
    socket
        .config()
        .setKeepAlive(true)
        .setAutoRead(false)
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(
                MIN_READ_BYTES, MIN_READ_BYTES, RequestDecoder.MAX_READ_BYTES));
    socket.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
    EpollEventLoop loop = loops.get(nextLoopIndex).worker();
    RequestDecoder decoder = new RequestDecoder();
    socket
        .pipeline()
        .addLast(
            decoder,
            new HttpConnection(
                this, socket, decoder, loops.get(nextLoopIndex), shedders.get(nextLoopIndex)));
    if (tls != null) {
      socket.pipeline().addFirst(tls.get().newHandler(socket.alloc()));
    }
    ReadStartQueue readStartQueue = readStartQueues.get(nextLoopIndex);
    ChannelFuture registration = loop.getNettyLoop().register(socket);
    // Reading starts last: the table must list the socket before a request authenticates it.
    connections.addChannel(socket);
    registration.addListener(_ -> readStartQueue.addChannel(socket));
  }
}
