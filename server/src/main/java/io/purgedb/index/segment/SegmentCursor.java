package io.purgedb.index.segment;

import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PageTable;
import io.purgedb.index.postings.PostingList;
import io.purgedb.index.postings.PostingProbe;
import io.purgedb.index.postings.TermIterator;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the term blocks of a {@link Segment}. */
public final class SegmentCursor extends TermIterator {
  private static final byte[] NO_BLOCK = {};

  /** Reading one page by itself costs as much as this many pages of a whole list. */
  private static final int PAGES_PER_CANDIDATE = 3;

  private final Segment segment;
  private final RegionReader reader;
  private byte[] block = NO_BLOCK;
  private int blockIndex = -1;
  private int blockLength;
  private int position;
  private int termIndex = -1;
  private int postingCount;

  /** The only posting, or else the offset of the list in the block or in the file. */
  private long postingsValue;

  /** The length of an external posting list, or 0. */
  private int externalLength;

  public SegmentCursor(Segment segment, RegionReader reader) {
    this.segment = segment;
    this.reader = reader;
  }

  /** Moves to the first term at or above a padded term, or returns false if there is none. */
  public boolean seekTerm(byte[] target, int length) throws IOException {
    if (segment.blockOffsets.length == 0) {
      return false;
    }
    loadBlock(segment.findBlock(target, length));
    while (advanceTerm()) {
      if (Bytes.compare(term, 0, termLength, target, 0, length) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Moves to the existing term number {@code targetIndex}. */
  public void seekIndex(int targetIndex) throws IOException {
    if (targetIndex < termIndex || targetIndex >= segment.firstTermIndexes[blockIndex + 1]) {
      int index = Arrays.binarySearch(segment.firstTermIndexes, targetIndex);
      loadBlock(index >= 0 ? index : -index - 2);
    }
    while (termIndex < targetIndex) {
      advanceTerm();
    }
  }

  public int getTermIndex() {
    return termIndex;
  }

  @Override
  public boolean advanceTerm() throws IOException {
    if (position == blockLength) {
      if (blockIndex + 1 == segment.blockOffsets.length) {
        return false;
      }
      loadBlock(blockIndex + 1);
    }
    int sharedLength = (int) readVarLong();
    int restLength = (int) readVarLong();
    termLength = sharedLength + restLength;
    if (termLength + Bytes.PADDING > term.length) {
      term = Arrays.copyOf(term, 2 * termLength + Bytes.PADDING);
    }
    Bytes.copyPadded(block, position, term, sharedLength, restLength);
    position += restLength;
    termIndex++;
    postingCount = (int) readVarLong();
    postingsValue = readVarLong();
    externalLength = 0;
    if (postingCount > 1) {
      int length = (int) (postingsValue >>> 1);
      if ((postingsValue & 1) != 0) {
        externalLength = length;
        postingsValue = readVarLong();
      } else {
        postingsValue = position;
        position += length;
      }
    }
    return true;
  }

  /** The result may be limited to {@code candidates}. */
  DocumentSet readPostings(@Nullable DocumentSet candidates) throws IOException {
    if (postingCount == 1) {
      return DocumentSet.wrapSorted(new int[] {(int) postingsValue}, 1);
    }
    int pageCount =
        segment.hasPageTables ? PageTable.getPageCount(postingCount, segment.documentCount) : 0;
    // A blocking reader would make one disk request for each page.
    if (pageCount > 0
        && candidates != null
        && candidates.isArrayOfAtMost(pageCount / PAGES_PER_CANDIDATE)
        && reader instanceof CachedRegionReader cachedReader) {
      byte[] entries =
          reader.read(
              segment,
              postingsValue + externalLength + Integer.BYTES,
              pageCount * PageTable.ENTRY_BYTES);
      return candidates.selectMembers(
          new PageProbe(
              segment,
              cachedReader,
              postingsValue,
              postingCount,
              new PageTable(entries, pageCount)));
    }
    boolean isBitmap = PostingList.isBitmap(postingCount, segment.documentCount);
    byte[] bytes = readPostingBytes(!isBitmap && candidates == null);
    int offset = getPostingsOffset();
    if (isBitmap) {
      if (candidates != null) {
        return candidates.selectMembers(number -> Bitmaps.isSet(bytes, offset, number));
      }
      long[] words = new long[Bitmaps.getWordCount(segment.documentCount)];
      for (int index = 0; index < words.length; index++) {
        words[index] = Bytes.getLong(bytes, offset + index * Long.BYTES);
      }
      return DocumentSet.wrapBitmap(words);
    }
    if (candidates != null) {
      return candidates.selectMembers(new PostingProbe(bytes, offset, postingCount));
    }
    int[] numbers = new int[postingCount];
    PostingList.decodeDifferences(bytes, offset, postingCount, numbers, 0);
    return DocumentSet.wrapSorted(numbers, postingCount);
  }

  @Override
  public void collectPostings(int[] newNumbers, PostingList postings) throws IOException {
    if (postingCount == 1) {
      postings.addIfLive(newNumbers[(int) postingsValue]);
      return;
    }
    byte[] bytes = readPostingBytes(true);
    int offset = getPostingsOffset();
    if (PostingList.isBitmap(postingCount, segment.documentCount)) {
      for (int base = 0; base < segment.documentCount; base += Long.SIZE) {
        for (long word = Bytes.getLong(bytes, offset + base / 8); word != 0; word &= word - 1) {
          postings.addIfLive(newNumbers[base + Long.numberOfTrailingZeros(word)]);
        }
      }
      return;
    }
    PostingList.decodeDifferences(bytes, offset, postingCount, postings.numbers, postings.count);
    postings.addRenumbered(postingCount, newNumbers);
  }

  private byte[] readPostingBytes(boolean isDecoded) throws IOException {
    return externalLength == 0
        ? block
        : reader.readTemporary(segment, postingsValue, externalLength, isDecoded);
  }

  private int getPostingsOffset() {
    return externalLength == 0 ? (int) postingsValue : 0;
  }

  private void loadBlock(int index) throws IOException {
    if (index != blockIndex) {
      blockLength = segment.blockLengths[index];
      block = reader.read(segment, segment.blockOffsets[index], blockLength);
      blockIndex = index;
    }
    position = 0;
    termIndex = segment.firstTermIndexes[index] - 1;
  }

  private long readVarLong() {
    int next = block[position++];
    long value = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = block[position++];
      value |= (next & 0x7FL) << shift;
    }
    return value;
  }
}
