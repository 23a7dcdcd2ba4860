package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StalledClientMonitorTest {
  private static final int UPLOADS_PER_SHARE = 50;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("http").createLoop();
  private final EmbeddedChannel timerChannel = new EmbeddedChannel();
  private long elapsedSeconds;

  @BeforeEach
  void freezeClock() {
    timerChannel.freezeTime();
  }

  @Test
  void stalledUploadStaysOpenWhileNoRequestNeedsMemory() {
    List<StalledUpload> uploads = startUploads(UPLOADS_PER_SHARE);

    advanceClock(100);

    assertThat(uploads).noneMatch(upload -> upload.isClosed);
  }

  @Test
  void uploadMayPauseFor30SecondsWhileOthersWait() {
    List<StalledUpload> uploads = startUploads(2 * UPLOADS_PER_SHARE);

    advanceClock(29);
    assertThat(uploads).noneMatch(upload -> upload.isClosed);

    advanceClock(1);
    assertThat(uploads.getFirst().isClosed).isTrue();
  }

  @Test
  void uploadMayPauseFor30SecondsInALargeJsonPart() {
    StalledUpload upload = new StalledUpload();
    assertThat(upload.resources.awaitTransferMemory(Long.MAX_VALUE)).isCompleted();
    CompletableFuture<Void> nextGrant = createResources().awaitTransferMemory(Long.MAX_VALUE);

    advanceClock(29);
    assertThat(upload.isClosed).isFalse();
    assertThat(nextGrant).isNotDone();

    advanceClock(1);
    assertThat(upload.isClosed).isTrue();
    assertThat(nextGrant).isCompleted();
  }

  @Test
  void uploadPauseIncludesTheWaitForBuffers() {
    StalledUpload queuedUpload = startUploads(3 * UPLOADS_PER_SHARE).get(UPLOADS_PER_SHARE);

    advanceClock(29);
    assertThat(queuedUpload.bufferGrant).isNotDone();

    advanceClock(5);
    assertThat(queuedUpload.bufferGrant).isCompleted();
    assertThat(queuedUpload.isClosed).isFalse();

    advanceClock(1);
    assertThat(queuedUpload.isClosed).isTrue();
  }

  @Test
  void uploadBehind300StalledUploadsGetsTheirBuffersWithinAMinute() {
    startUploads(300);
    CompletableFuture<Void> grant = reserveUploadBuffers(createResources());

    advanceClock(60);
    assertThat(grant).isCompleted();
  }

  private void advanceClock(int seconds) {
    for (int second = 0; second < seconds; second++) {
      elapsedSeconds++;
      timerChannel.advanceTimeBy(1, TimeUnit.SECONDS);
      timerChannel.runScheduledPendingTasks();
      scheduler.runFor(Duration.ofSeconds(1));
    }
  }

  private List<StalledUpload> startUploads(int uploadCount) {
    return Stream.generate(StalledUpload::new).limit(uploadCount).toList();
  }

  private RequestResources createResources() {
    return new RequestResources(
        loop,
        WorkClass.WRITE,
        MemoryPool.REQUEST,
        new RequestSlots(1, "requests"),
        new BatchSizeEstimates());
  }

  private CompletableFuture<Void> reserveUploadBuffers(RequestResources resources) {
    long limitBytes =
        loop.getMemoryBudget().getShare(MemoryPool.REQUEST, WorkClass.WRITE).getLimitBytes();
    return resources.awaitTransferBuffers(limitBytes / UPLOADS_PER_SHARE);
  }

  /** A monitored upload whose socket receives no packet after its construction. */
  private final class StalledUpload implements StalledClientMonitor.Connection {
    private final long lastPacketSeconds = elapsedSeconds;
    private final RequestResources resources = createResources();
    private final CompletableFuture<Void> bufferGrant = reserveUploadBuffers(resources);
    private final StalledClientMonitor monitor = new StalledClientMonitor(this, resources);
    private boolean isClosed;

    @Override
    public io.netty.channel.EventLoop getLoop() {
      return timerChannel.eventLoop();
    }

    @Override
    public long getProgressCount() {
      return 0;
    }

    @Override
    public boolean hasPendingWrite() {
      return false;
    }

    @Override
    public boolean isWaitingForClient() {
      return isWaitingForInput();
    }

    @Override
    public boolean isWaitingForInput() {
      return bufferGrant.isDone();
    }

    @Override
    public boolean hasSentWithin(Duration period) {
      return false;
    }

    @Override
    public boolean hasReceivedWithin(Duration period) {
      return elapsedSeconds - lastPacketSeconds < period.toSeconds();
    }

    @Override
    public void closeImmediately() {
      isClosed = true;
      monitor.cancelTimer();
      resources.releaseAll();
    }

    @Override
    public void resetConnection() {
      closeImmediately();
    }
  }
}
