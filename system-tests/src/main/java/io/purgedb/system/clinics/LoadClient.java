package io.purgedb.system.clinics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.purgedb.system.harness.HttpEndpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens the HTTP connections of one scenario. The JDK's client needs more CPU for a request than
 * the server does. Thread-safe.
 */
public final class LoadClient implements AutoCloseable {
  private static final long RETRY_DELAY_MILLIS = 50;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 4), EpollIoHandler.newFactory());
  private final List<InetSocketAddress> addresses;
  private final String adminAuthorization;
  private final ClinicUsers users;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final Map<String, LongAdder> retryCounts = new ConcurrentSkipListMap<>();

  public LoadClient(List<HttpEndpoint> endpoints, ClinicUsers users) {
    this.users = users;
    adminAuthorization = endpoints.getFirst().getAuthorization();
    addresses =
        endpoints.stream()
            .map(endpoint -> URI.create(endpoint.getUrl()))
            .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort()))
            .toList();
  }

  /** Returns the number of retries since the last call, by their cause. */
  public Map<String, LongAdder> takeRetryCounts() {
    Map<String, LongAdder> counts = new TreeMap<>(retryCounts);
    retryCounts.clear();
    return counts;
  }

  Connection createConnection() {
    return new Connection();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** One request at a time to one node. After a failure it connects to a random other node. */
  final class Connection implements AutoCloseable {
    private final EventLoop loop = loops.next();
    final int firstNodeIndex = connectionCount.getAndIncrement() % addresses.size();
    private int nodeIndex = firstNodeIndex;
    private @Nullable ChannelFuture connecting;
    private CompletableFuture<Void> completion = completedFuture(null);
    private Consumer<ByteBuf> contentConsumer = _ -> {};
    private Runnable attempt = () -> {};
    private boolean isRetryScheduled;

    /** Repeats the request until it succeeds, and returns its response. Blocks. */
    JsonNode fetchJson(HttpMethod method, String path, String body) {
      ByteBuf content = Unpooled.buffer(0);
      sendRequest(
              method,
              () -> {
                content.clear();
                return path;
              },
              body,
              content::writeBytes)
          .join();
      return JsonMapper.shared()
          .readTree(content.array(), content.arrayOffset(), content.readableBytes());
    }

    /**
     * Repeats a request after status 5xx or a lost connection, and fails after status 4xx.
     *
     * @param startAttempt returns the path of each attempt
     * @param consumer gets the parts of a successful response, on the connection's loop
     */
    CompletableFuture<Void> sendRequest(
        HttpMethod method, Supplier<String> startAttempt, String body, Consumer<ByteBuf> consumer) {
      CompletableFuture<Void> result = new CompletableFuture<>();
      loop.execute(
          () -> {
            completion = result;
            contentConsumer = consumer;
            attempt = () -> writeRequest(method, startAttempt.get(), body.getBytes(UTF_8));
            attempt.run();
          });
      return result;
    }

    @Override
    public void close() {
      loop.execute(
          () -> {
            if (connecting != null) {
              connecting.channel().close();
            }
          });
    }

    private void writeRequest(HttpMethod method, String path, byte[] body) {
      FullHttpRequest request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
      request
          .headers()
          .set(HttpHeaderNames.HOST, "localhost")
          .set(
              HttpHeaderNames.AUTHORIZATION,
              users.findAuthorization(path).orElse(adminAuthorization))
          .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
      if (connecting == null || !connecting.channel().isOpen()) {
        connecting = openChannel();
      }
      Channel channel = connecting.channel();
      connecting.addListener(_ -> channel.writeAndFlush(request));
    }

    private ChannelFuture openChannel() {
      ChannelFuture future =
          new Bootstrap()
              .group(loop)
              .channel(EpollSocketChannel.class)
              .handler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel.pipeline().addLast(new HttpClientCodec(), new ResponseHandler());
                    }
                  })
              .connect(addresses.get(nodeIndex));
      future
          .channel()
          .closeFuture()
          .addListener(
              _ -> {
                nodeIndex =
                    (nodeIndex + ThreadLocalRandom.current().nextInt(1, addresses.size()))
                        % addresses.size();
                scheduleRetry("connection lost");
              });
      return future;
    }

    private void scheduleRetry(String cause) {
      if (!completion.isDone() && !isRetryScheduled && !loop.isShuttingDown()) {
        isRetryScheduled = true;
        retryCounts.computeIfAbsent(cause, _ -> new LongAdder()).increment();
        loop.schedule(
            () -> {
              isRetryScheduled = false;
              attempt.run();
            },
            RETRY_DELAY_MILLIS,
            TimeUnit.MILLISECONDS);
      }
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
      private int status;
      private String errorText = "";

      @Override
      protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpResponse response) {
          status = response.status().code();
          errorText = "";
        }
        if (message instanceof HttpContent part && status < 300) {
          contentConsumer.accept(part.content());
        } else if (message instanceof HttpContent part) {
          errorText += part.content().toString(UTF_8).strip();
        }
        if (message instanceof LastHttpContent) {
          finishResponse();
        }
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof PrematureChannelClosureException)) {
          completion.completeExceptionally(cause);
        }
        context.close();
      }

      private void finishResponse() {
        if (status < 300) {
          completion.complete(null);
        } else if (status < 500) {
          completion.completeExceptionally(
              new AssertionError("status " + status + ": " + errorText));
        } else {
          scheduleRetry(errorText);
        }
      }
    }
  }
}
