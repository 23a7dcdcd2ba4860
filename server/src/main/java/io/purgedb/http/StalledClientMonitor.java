package io.purgedb.http;

import io.netty.channel.EventLoop;
import io.purgedb.runtime.memory.MemoryShare;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection whose client neither sends nor reads while other requests need its memory.
 * The more requests wait or are refused, the shorter the timeout. Runs on the connection's loop.
 */
final class StalledClientMonitor {
  /** The methods of {@link HttpConnection} that the monitor calls. */
  interface Connection {
    EventLoop getLoop();

    long getProgressCount();

    boolean hasPendingWrite();

    boolean isWaitingForClient();

    boolean isWaitingForInput();

    boolean hasSentWithin(Duration period);

    boolean hasReceivedWithin(Duration period);

    void closeImmediately();

    void resetConnection();
  }

  /** The limit of the seconds without progress, multiplied by the requests that need memory. */
  private static final int MAX_BLOCKED_REQUEST_SECONDS = 5;

  /** How long one database admin's body may take while another's purge or revocation waits. */
  private static final int MAX_ADMIN_TRANSFER_SECONDS = 5;

  /** The time for which one of many downloads on a slow link may receive no packet. */
  private static final Duration MAX_DOWNLOAD_PAUSE = Duration.ofSeconds(15);

  /**
   * A replicator's upload pauses while its source does. This is CouchDB's timeout for that source.
   */
  private static final Duration MAX_UPLOAD_PAUSE = Duration.ofSeconds(30);

  private final Connection connection;
  private final RequestResources resources;
  private final Future<?> timer;
  private long progressCount;
  private long exhaustionCount;
  private long stalledSeconds;
  private long elapsedSeconds;

  StalledClientMonitor(Connection connection, RequestResources resources) {
    this.connection = connection;
    this.resources = resources;
    progressCount = connection.getProgressCount();
    exhaustionCount = resources.getClientShare().getStatistics().exhaustionCount();
    timer =
        connection.getLoop().scheduleWithFixedDelay(this::checkProgress, 1, 1, TimeUnit.SECONDS);
  }

  void cancelTimer() {
    timer.cancel(false);
  }

  private void checkProgress() {
    boolean isDownloading = resources.isAttachmentTransfer() && connection.hasPendingWrite();
    boolean isStalled =
        connection.isWaitingForClient()
            && connection.getProgressCount() == progressCount
            && !(isDownloading && connection.hasSentWithin(MAX_DOWNLOAD_PAUSE));
    stalledSeconds = isStalled ? stalledSeconds + 1 : 0;
    // The pause includes the wait for buffers, or each group of dead uploads would get its own.
    boolean isUploadPaused =
        resources.isAttachmentTransfer()
            && !isDownloading
            && connection.hasReceivedWithin(MAX_UPLOAD_PAUSE);
    MemoryShare.Statistics share = resources.getClientShare().getStatistics();
    long blockedCount = Math.max(share.waitingCount(), share.exhaustionCount() - exhaustionCount);
    if (resources.isAttachmentTransfer()) {
      // The waiting requests are often the same replicator's, whose transfers share one link.
      blockedCount = isUploadPaused ? 0 : Math.min(blockedCount, 1);
    }
    progressCount = connection.getProgressCount();
    exhaustionCount = share.exhaustionCount();
    boolean isOverdue =
        ++elapsedSeconds >= MAX_ADMIN_TRANSFER_SECONDS
            && blockedCount > 0
            && resources.usesDatabaseAdminPool()
            && connection.isWaitingForInput();
    boolean blocksTransfers =
        stalledSeconds >= MAX_DOWNLOAD_PAUSE.toSeconds() && resources.blocksOtherTransfers();
    if (isOverdue
        || (blocksTransfers && !isUploadPaused)
        || stalledSeconds * blockedCount >= MAX_BLOCKED_REQUEST_SECONDS) {
      if (isDownloading) {
        connection.resetConnection();
      } else {
        connection.closeImmediately();
      }
    }
  }
}
