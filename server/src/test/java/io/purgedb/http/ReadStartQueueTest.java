package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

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
  private final CompletableFuture<List<Long>> result = new CompletableFuture<>();

  @Test
  void burstOfConnectionsStartsOverSeveralIterations() {
    channels.forEach(channel -> channel.config().setAutoRead(false));
    try (EpollEventLoop loop = new EpollEventLoop("test", result::completeExceptionally)) {
      loop.execute(
          () -> {
            channels.forEach(new ReadStartQueue(loop)::addChannel);
            recordReadingCounts(loop, new ArrayList<>());
          });
      assertThat(result)
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(List.of(0L, 16L, 32L, 40L));
    }
  }

  private void recordReadingCounts(EpollEventLoop loop, List<Long> counts) {
    counts.add(channels.stream().filter(channel -> channel.config().isAutoRead()).count());
    if (counts.getLast() == channels.size()) {
      result.complete(counts.stream().distinct().toList());
    } else {
      loop.executeAfterIteration(() -> loop.execute(() -> recordReadingCounts(loop, counts)));
    }
  }
}
