package io.purgedb.storage.log;

/**
 * The positions and the file size of one segment.
 *
 * @param isStripped whether its file holds only the headers of its records
 */
public record SegmentRange(
    long basePosition, long endPosition, long storedBytes, boolean isStripped) {}
