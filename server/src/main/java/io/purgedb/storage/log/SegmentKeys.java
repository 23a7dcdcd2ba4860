package io.purgedb.storage.log;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.encryption.LogKeyFile;
import io.purgedb.runtime.encryption.LogKeys;
import io.purgedb.runtime.io.DiskFullException;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Gives each use of a segment file its own keys, before the first commit to it. */
final class SegmentKeys {
  final LogKeyFile file;

  private final LogSegmentFiles files;
  private final SegmentList segments;

  /** The first record that was encrypted since the log was opened. */
  private long firstEncryptedPosition = Long.MAX_VALUE;

  private boolean isAdding;
  private boolean isDiskFull;

  SegmentKeys(LogSegmentFiles files, SegmentList segments, LogKeyFile file) {
    this.files = files;
    this.segments = segments;
    this.file = file;
  }

  /** Requests keys for all positions from {@code position} on. */
  void beginEncryption(long position) {
    firstEncryptedPosition = Math.min(firstEncryptedPosition, position);
  }

  /** Returns the position below which each appended record is plaintext or has durable keys. */
  long getEndPosition() {
    return Math.max(firstEncryptedPosition, files.getView().keys.getEndPosition());
  }

  boolean isAdding() {
    return isAdding;
  }

  /** Permits another attempt to add keys after one that found the disk full. */
  void permitRetry() {
    isDiskFull = false;
  }

  /** Starts to add the keys that the allocated segments lack, or returns null if none is due. */
  @Nullable CompletableFuture<Void> addMissingKeys() {
    long startPosition = getEndPosition();
    if (isAdding || isDiskFull || startPosition >= files.getAllocatedPosition()) {
      return null;
    }
    isAdding = true;
    long[] boundaryPositions =
        LongStream.concat(
                LongStream.of(startPosition),
                files.getView().segments.stream()
                    .mapToLong(LogSegment::getEndPosition)
                    .filter(position -> position > startPosition))
            .toArray();
    return files
        .call(_ -> file.addKeys(boundaryPositions))
        .thenAccept(added -> segments.updateKeys(keys -> keys.concat(added)))
        .exceptionallyCompose(
            failure -> {
              isDiskFull = DatabaseException.unwrap(failure) instanceof DiskFullException;
              return isDiskFull
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.failedFuture(failure);
            })
        .thenRun(() -> isAdding = false);
  }

  /**
   * Returns the change that leaves only the keys that a recovered log needs. The ready segments get
   * new ones, which a copy of the directory does not share.
   */
  UnaryOperator<LogKeys> planRecovery(long endPosition) {
    SegmentView view = files.getView();
    long startPosition = files.getStartPosition();
    long lastSegmentEnd =
        endPosition < files.getAllocatedPosition()
            ? view.getSegment(endPosition).getEndPosition()
            : endPosition;
    boolean canContinue =
        view.keys.computeId(LogKeys.Field.PAYLOAD, endPosition - 1, lastSegmentEnd)
            != LogKeys.NO_ID;
    return keys -> {
      LogKeys retained =
          keys.removeBefore(startPosition).truncateAt(canContinue ? lastSegmentEnd : endPosition);
      for (LogSegment segment : view.segments) {
        if (segment.isStripped()) {
          retained = retained.removePayloadKeys(segment.basePosition(), segment.getEndPosition());
        }
      }
      return retained;
    };
  }
}
