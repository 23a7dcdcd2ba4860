package io.purgedb.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.purgedb.runtime.linux.EpollEventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.IntSupplier;

/** Answers HAProxy's agent check: it writes one line such as {@code 100%}, and reads nothing. */
public final class WeightAgent implements AutoCloseable {
  private final Channel listener;

  private WeightAgent(Channel listener) {
    this.listener = listener;
  }

  /** Binds {@code address}. Blocks, so call it outside {@code loop}. */
  public static WeightAgent start(
      InetSocketAddress address, EpollEventLoop loop, IntSupplier getWeight) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    socket
                        .writeAndFlush(
                            ByteBufUtil.writeAscii(socket.alloc(), getWeight.getAsInt() + "%\n"))
                        .addListener(ChannelFutureListener.CLOSE);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on weight_port %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    return new WeightAgent(binding.channel());
  }

  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
  }
}
