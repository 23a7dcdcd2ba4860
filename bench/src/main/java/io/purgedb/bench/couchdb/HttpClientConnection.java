package io.purgedb.bench.couchdb;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.purgedb.bench.driver.DriverConnection;
import io.purgedb.bench.driver.DriverRequest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One keep-alive HTTP/1.1 connection, without pipelining. */
final class HttpClientConnection extends SimpleChannelInboundHandler<HttpObject>
    implements DriverConnection {
  private static final int MAX_RESPONSE_BYTES = 64 << 20;

  private final RequestEncoder encoder;
  private final ResponseDecoder decoder;
  private final Listener listener;
  private final ByteBuf body = Unpooled.buffer(4096, MAX_RESPONSE_BYTES);
  private @Nullable Channel channel;
  private @Nullable DriverRequest request;
  private int status;
  private boolean isKeepAlive;
  private boolean isClosed;

  HttpClientConnection(RequestEncoder encoder, ResponseDecoder decoder, Listener listener) {
    this.encoder = encoder;
    this.decoder = decoder;
    this.listener = listener;
  }

  void attachChannel(ChannelFuture connectFuture) {
    Channel connectingChannel = connectFuture.channel();
    channel = connectingChannel;
    connectFuture.addListener(
        future -> {
          if (future.isSuccess()) {
            listener.onReady();
          } else {
            close("connect failed");
          }
        });
  }

  @Override
  public void send(DriverRequest request) {
    this.request = request;
    Channel openChannel = Objects.requireNonNull(channel);
    // A failed write closes the channel, and Netty reports that in a later task.
    openChannel.writeAndFlush(encoder.encodeRequest(request, openChannel.alloc()));
  }

  @Override
  public void close(String reason) {
    if (!isClosed) {
      isClosed = true;
      Objects.requireNonNull(channel).close();
      listener.onClosed(reason);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    DriverRequest pendingRequest = request;
    if (isClosed || pendingRequest == null || message.decoderResult().isFailure()) {
      close("malformed HTTP response");
      return;
    }
    if (message instanceof HttpResponse response) {
      status = response.status().code();
      isKeepAlive = HttpUtil.isKeepAlive(response);
      body.clear();
    }
    if (message instanceof HttpContent content) {
      body.writeBytes(content.content());
    }
    if (message instanceof LastHttpContent) {
      request = null;
      listener.onResponse(decoder.decodeResponse(pendingRequest, status, body));
      if (isKeepAlive) {
        listener.onReady();
      } else {
        listener.onCloseAnnounced();
        close("connection closed");
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.getClass().getSimpleName());
  }
}
