package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.purgedb.runtime.linux.EpollEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadStartQueueTest {
  private final List<EmbeddedChannel> channels =
      Stream.generate(EmbeddedChannel::new).limit(40).toList();
  private final List<Long> readingCounts = new ArrayList<>();
  private final CompletableFuture<List<Long>> result = new CompletableFuture<>();

  @Test
  void burstOfConnectionsStartsOverSeveralIterations() {
    try (EpollEventLoop loop = new EpollEventLoop("test", result::completeExceptionally)) {
      for (EmbeddedChannel channel : channels) {
        channel.config().setAutoRead(false);
        channel
            .pipeline()
            .addLast(
                new ChannelOutboundHandlerAdapter() {
                  @Override
                  public void read(ChannelHandlerContext context) {
                    // Netty's own queue runs after the next poll and before any scheduled task.
                    loop.getNettyLoop().execute(() -> recordReadingCount());
                  }
                });
      }
      loop.execute(
          () -> {
            channels.forEach(new ReadStartQueue(loop)::addChannel);
            recordReadingCount();
          });
      assertThat(result)
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(List.of(0L, 16L, 32L, 40L));
    }
  }

  private void recordReadingCount() {
    readingCounts.add(channels.stream().filter(channel -> channel.config().isAutoRead()).count());
    if (readingCounts.getLast() == channels.size()) {
      result.complete(readingCounts.stream().distinct().toList());
    }
  }
}
