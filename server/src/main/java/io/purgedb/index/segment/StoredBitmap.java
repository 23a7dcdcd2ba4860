package io.purgedb.index.segment;

import io.purgedb.index.postings.BitmapSource;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import java.io.IOException;
import java.util.Arrays;

/**
 * The document numbers of a dense posting list: a bit for each document of the segment, in regions
 * of 1 KiB, the <em>chunks</em>. It reads and verifies only the chunks that are accessed.
 */
final class StoredBitmap implements BitmapSource {
  private static final int CHUNK_WORD_COUNT = 128;
  private static final int REGION_BYTES = CHUNK_WORD_COUNT * Long.BYTES + Integer.BYTES;

  private final RegionWindow window;
  private final long offset;
  private final long endOffset;

  /** The file offset at which {@link #window} stops reading ahead. */
  private final long limitOffset;

  private int loadedChunk = -1;

  /** The index in the window at which word 0 would be. */
  private int baseIndex;

  /** It reads ahead for the documents below {@code endNumber}. */
  StoredBitmap(RegionWindow window, long offset, int documentCount, int endNumber) {
    this.window = window;
    this.offset = offset;
    int wordCount = Bitmaps.getWordCount(documentCount);
    endOffset =
        offset + (long) wordCount * Long.BYTES + (long) countChunks(documentCount) * Integer.BYTES;
    limitOffset = Math.min(endOffset, offset + (long) countChunks(endNumber) * REGION_BYTES);
  }

  static int countChunks(int documentCount) {
    return Math.ceilDiv(documentCount, CHUNK_WORD_COUNT * Long.SIZE);
  }

  /** Writes the first {@code count} of the ascending {@code numbers}. */
  static void writeBitmap(RegionWriter output, int[] numbers, int count, int documentCount)
      throws IOException {
    int wordCount = Bitmaps.getWordCount(documentCount);
    ByteBuilder chunk = new ByteBuilder(CHUNK_WORD_COUNT * Long.BYTES);
    byte[] bytes = chunk.bytes;
    for (int wordIndex = 0, index = 0; wordIndex < wordCount; wordIndex += CHUNK_WORD_COUNT) {
      Arrays.fill(bytes, (byte) 0);
      chunk.size = Math.min(CHUNK_WORD_COUNT, wordCount - wordIndex) * Long.BYTES;
      int start = wordIndex * Long.SIZE;
      for (int end = start + chunk.size * Byte.SIZE;
          index < count && numbers[index] < end;
          index++) {
        bytes[(numbers[index] - start) >>> 3] |= (byte) (1 << (numbers[index] & 7));
      }
      output.writeRegion(chunk);
    }
  }

  private void loadChunk(int chunk) throws IOException {
    loadedChunk = -1;
    long start = offset + (long) chunk * REGION_BYTES;
    int index = window.loadRegion(start, Math.min(endOffset, start + REGION_BYTES), limitOffset);
    baseIndex = index - chunk * CHUNK_WORD_COUNT * Long.BYTES;
    loadedChunk = chunk;
  }

  @Override
  public void readWords(int wordIndex, long[] target, int count) throws IOException {
    for (int copiedCount = 0; copiedCount < count; ) {
      int next = wordIndex + copiedCount;
      if (next / CHUNK_WORD_COUNT != loadedChunk) {
        loadChunk(next / CHUNK_WORD_COUNT);
      }
      int length = Math.min(count - copiedCount, CHUNK_WORD_COUNT - next % CHUNK_WORD_COUNT);
      Bytes.copyLongs(window.bytes, baseIndex + next * Long.BYTES, target, copiedCount, length);
      copiedCount += length;
    }
  }
}
