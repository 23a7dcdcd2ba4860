package io.purgedb.storage.log;

/**
 * A segment whose file the log no longer needs, and the fence that divides its bytes between the
 * eraser and the commits that reuse the file.
 */
record FencedSegment(LogSegment segment, OverwriteFence fence) {
  boolean isOverwritten() {
    return segment.getEndPosition() <= fence.getReusedPosition();
  }
}
