package io.purgedb.replication.copy;

/**
 * The outcomes of the rounds and polls of one {@link PeerLink} in this process. A logical time is
 * that of {@code SyncTarget}, at the start of a round unless a name says otherwise.
 */
public final class RoundHistory {
  /** A step time that precedes that of every other link. */
  private static final long REPEATED_STEP = -1;

  private boolean isInFlight;
  private long startRuleDigest;
  private long barrierLogicalTime;
  private long completionLogicalTime;
  private long noticeLogicalTime;
  private long responseLogicalTime;
  private long failureLogicalTime;
  private long stepLogicalTime;
  private int repeatedStepCount;
  private long fullDiskRoundNanos = Long.MIN_VALUE;
  private long pullDurationNanos;
  private long retryAtNanos;

  RoundHistory(long nowNanos) {
    retryAtNanos = nowNanos;
  }

  public void startRound(long ruleDigest) {
    isInFlight = true;
    startRuleDigest = ruleDigest;
  }

  public void finishRound() {
    isInFlight = false;
  }

  public boolean isInFlight() {
    return isInFlight;
  }

  /** Records a complete round with a serving peer. {@code ruleDigest} is the copy's current one. */
  public void recordCompletion(long logicalTime, long endLogicalTime, long ruleDigest) {
    completionLogicalTime = endLogicalTime;
    if (startRuleDigest == ruleDigest) {
      barrierLogicalTime = logicalTime;
    }
  }

  /** Returns whether a round passes a barrier of {@code logicalTime}. */
  public boolean hasRoundAfter(long logicalTime) {
    return barrierLogicalTime > logicalTime;
  }

  public long getCompletionLogicalTime() {
    return completionLogicalTime;
  }

  void recordNotice(long logicalTime) {
    noticeLogicalTime = Math.max(noticeLogicalTime, logicalTime);
  }

  public boolean hasNoticeAfter(long logicalTime) {
    return noticeLogicalTime > logicalTime;
  }

  public void recordResponse(long logicalTime) {
    responseLogicalTime = logicalTime;
  }

  /** Returns whether the peer answered a round after {@code logicalTime}, and none failed since. */
  public boolean hasResponseAfter(long logicalTime) {
    return responseLogicalTime > Math.max(logicalTime, failureLogicalTime);
  }

  public void recordFailure(long logicalTime) {
    failureLogicalTime = logicalTime;
  }

  public boolean hasFailureAfter(long logicalTime) {
    return failureLogicalTime > logicalTime;
  }

  public void recordStep(long logicalTime) {
    repeatedStepCount = stepLogicalTime == REPEATED_STEP ? repeatedStepCount + 1 : 0;
    stepLogicalTime = logicalTime;
  }

  /** Gives this link the copy's next step too, at most {@code maxCount} times in a row. */
  public void repeatStep(int maxCount) {
    if (repeatedStepCount < maxCount) {
      stepLogicalTime = REPEATED_STEP;
    }
  }

  /** Returns a time by which the links of a copy take catch-up steps, the earliest first. */
  public long getStepLogicalTime() {
    return stepLogicalTime;
  }

  /**
   * Records a round that applied every purge of a serving peer, but had no space for its changes.
   */
  public void recordFullDiskRound(long startNanos) {
    fullDiskRoundNanos = startNanos;
  }

  public boolean hasFullDiskRoundAfter(long startNanos) {
    return fullDiskRoundNanos > startNanos;
  }

  public void recordPullDuration(long durationNanos) {
    pullDurationNanos = durationNanos;
  }

  /** Returns the time from the latest pull to its response, or 0 after a failed round. */
  public long getPullDurationNanos() {
    return pullDurationNanos;
  }

  public void delayStepsUntil(long endNanos) {
    retryAtNanos = endNanos;
  }

  public boolean canStartStep(long nowNanos) {
    return !isInFlight && nowNanos - retryAtNanos >= 0;
  }
}
