package io.purgedb.transport;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.ConcurrencyLimit;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Detects that the calls of one method queue on this worker, and notifies all recent callers. No
 * caller can detect that, because each has only a few of the calls. See journal/bugs/C12-*.md.
 *
 * <p>A backlog needs many pending calls, a queue that takes a second at the recent rate of answers,
 * and slow answers. So neither a burst, nor calls that others overtake, nor a stall is a backlog.
 */
final class BacklogMonitor {
  /** Sends one notice. {@code callId} identifies the worker of {@code nodeId}. */
  @FunctionalInterface
  interface NoticeSender {
    void sendNotice(int nodeId, long callId);
  }

  private record Caller(int nodeId, int workerIndex) {}

  private record LastCall(long callId, long arrivalNanos) {}

  private static final long NOTICE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Longer than the period of notices, and so short that the queue does not drain meanwhile. */
  static final long NOTICE_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Also the time constant of the averages. It is below the delay at which a loop sheds calls. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_LATENCY_NANOS = MAX_QUEUE_NANOS / 4;
  private static final double MIN_ANSWER_COUNT = 0.1;
  private static final int MIN_PENDING_COUNT_PER_WORKER = 16;
  private static final long CALLER_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private final NoticeSender sender;
  private final QueryQueueMeter queryQueue;
  private final int minPendingCount;
  private final Map<Caller, LastCall> lastCallsByCaller = new LinkedHashMap<>();
  private int pendingCount;
  private boolean isNoticeCurrent;

  // Both sums decay exponentially, and are as of lastAnswerNanos.
  private double answerCount;
  private double latencySumNanos;
  private long lastAnswerNanos;

  BacklogMonitor(EventLoop loop, int workerCount, QueryQueueMeter queryQueue, NoticeSender sender) {
    this.queryQueue = queryQueue;
    this.loop = loop;
    this.sender = sender;
    minPendingCount =
        Math.max(MIN_PENDING_COUNT_PER_WORKER, ConcurrencyLimit.MIN_COUNT / workerCount);
    lastAnswerNanos = loop.getNanos();
  }

  /** Requires exactly one later {@link #finishCall}. */
  void startCall(int nodeId, long callId, WorkClass workClass, long arrivalNanos) {
    pendingCount++;
    if (workClass == WorkClass.QUERY) {
      queryQueue.recordArrival(arrivalNanos);
    }
    lastCallsByCaller.put(
        new Caller(nodeId, Rpc.getCallerIndex(callId)), new LastCall(callId, arrivalNanos));
    checkBacklog();
  }

  /** A call that has failed or was cancelled says nothing about the rate of answers. */
  void finishCall(WorkClass workClass, long arrivalNanos, boolean isAnswered) {
    pendingCount--;
    if (workClass == WorkClass.QUERY) {
      queryQueue.recordDeparture(loop.getNanos());
    }
    if (isAnswered) {
      long nowNanos = loop.getNanos();
      double decayFactor = computeDecayFactor(nowNanos);
      answerCount = answerCount * decayFactor + 1;
      latencySumNanos = latencySumNanos * decayFactor + (double) (nowNanos - arrivalNanos);
      lastAnswerNanos = nowNanos;
    }
  }

  /** Notifies the callers, unless that was done within the period of notices. */
  void sendNotices() {
    if (isNoticeCurrent) {
      return;
    }
    isNoticeCurrent = true;
    long nowNanos = loop.getNanos();
    lastCallsByCaller.values().removeIf(call -> nowNanos - call.arrivalNanos > CALLER_EXPIRY_NANOS);
    lastCallsByCaller.forEach((caller, call) -> sender.sendNotice(caller.nodeId, call.callId));
    loop.schedule(
        WorkClass.CONTROL,
        NOTICE_PERIOD_NANOS,
        () -> {
          isNoticeCurrent = false;
          checkBacklog();
        });
  }

  private void checkBacklog() {
    if (pendingCount >= minPendingCount && latencySumNanos >= answerCount * MIN_LATENCY_NANOS) {
      double recentAnswerCount = answerCount * computeDecayFactor(loop.getNanos());
      if (recentAnswerCount >= MIN_ANSWER_COUNT && pendingCount >= recentAnswerCount) {
        sendNotices();
      }
    }
  }

  private double computeDecayFactor(long nowNanos) {
    return StrictMath.exp((double) (lastAnswerNanos - nowNanos) / MAX_QUEUE_NANOS);
  }
}
