package io.purgedb.index.postings;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;

/**
 * The members of a set that some lists have. It works in place in the arrays of its thread, which
 * stay in the processor's cache, so starting an intersection ends the thread's previous one.
 */
public final class Intersection {
  /** A list that passes on its ascending numbers in groups. */
  @FunctionalInterface
  public interface NumberSource {
    /** The numbers include those from {@code start} up to {@code end}. */
    void visitNumbers(int start, int end, DocumentSet.WindowVisitor visitor) throws IOException;
  }

  private static final ThreadLocal<Intersection> INSTANCES =
      ThreadLocal.withInitial(Intersection::new);

  /** Advancing a cursor to a document costs as much as testing this many postings. */
  private static final int POSTINGS_PER_PROBE = 16;

  /** That also costs as much as clearing a bitmap for this many documents. */
  private static final int DOCUMENTS_PER_PROBE = 8192;

  /** The words of a {@link BitmapSource} that are copied at a time. */
  private static final int BLOCK_WORD_COUNT = 128;

  private final long[] block = new long[BLOCK_WORD_COUNT];
  private long[] ownWords = {};
  private int[] ownNumbers = {};

  private int start;
  private int end;
  private int size;
  private boolean isBitmap;
  private boolean hasOwnBitmap;
  private boolean isLastUse;

  /** As in {@link DocumentSet}. They are those of the first set, or the arrays above. */
  private long[] words = ownWords;

  private int[] numbers = ownNumbers;

  private Intersection() {}

  /** With {@code isLastUse}, the lists need not keep what they read. */
  public static Intersection startWith(DocumentSet set, boolean isLastUse) {
    Intersection intersection = INSTANCES.get();
    intersection.isLastUse = isLastUse;
    intersection.hasOwnBitmap = false;
    intersection.start = set.start;
    intersection.end = set.end;
    intersection.size = set.getSize();
    intersection.isBitmap = set.words != null;
    intersection.words = set.words != null ? set.words : intersection.ownWords;
    intersection.numbers = set.numbers;
    return intersection;
  }

  public int getStart() {
    return start;
  }

  public int getEnd() {
    return end;
  }

  public int getSize() {
    return size;
  }

  public boolean isLastUse() {
    return isLastUse;
  }

  private int getWordCount() {
    return Bitmaps.getWordCount(end) - (start >>> 6);
  }

  private long[] reserveWords() {
    ownWords = LongArrays.grow(ownWords, getWordCount(), 0);
    return ownWords;
  }

  public void retainBitmap(BitmapSource source) throws IOException {
    if (isBitmap) {
      intersectWords(source);
      return;
    }
    int[] members = numbers;
    int[] kept = IntArrays.grow(ownNumbers, size, 0);
    int count = 0;
    for (int index = 0; index < size; ) {
      int firstWord = members[index] >>> 6;
      int endWord = Math.min(Bitmaps.getWordCount(end), (firstWord | (BLOCK_WORD_COUNT - 1)) + 1);
      source.readWords(firstWord, block, endWord - firstWord);
      for (; index < size && members[index] >>> 6 < endWord; index++) {
        int number = members[index];
        kept[count] = number;
        count += (int) (block[(number >>> 6) - firstWord] >>> number) & 1;
      }
    }
    setNumbers(kept, count);
  }

  private void intersectWords(BitmapSource source) throws IOException {
    long[] mask = words;
    long[] kept = reserveWords();
    int wordCount = getWordCount();
    if (!hasOwnBitmap) {
      System.arraycopy(mask, 0, kept, 0, wordCount);
      hasOwnBitmap = true;
    }
    words = kept;
    for (int first = 0; first < wordCount; first += BLOCK_WORD_COUNT) {
      int count = Math.min(BLOCK_WORD_COUNT, wordCount - first);
      source.readWords((start >>> 6) + first, block, count);
      retainBlock(kept, first, block, count);
    }
    size = Bitmaps.countRange(kept, 0, wordCount * Long.SIZE);
  }

  private static void retainBlock(long[] target, int first, long[] mask, int count) {
    for (int index = 0; index < count; index++) {
      target[first + index] &= mask[index];
    }
  }

  /** Returns whether to prefer {@link #retainCursor} for a list of that length in the range. */
  public boolean prefersProbes(long postingCount) {
    return size < postingCount / POSTINGS_PER_PROBE
        || (!isBitmap && size <= (end - start) / DOCUMENTS_PER_PROBE);
  }

  /** Retains the members in the list of the newly opened {@code cursor}. */
  public void retainCursor(PostingCursor cursor) throws IOException {
    int[] kept = IntArrays.grow(ownNumbers, size, 0);
    int[] members = numbers;
    if (isBitmap) {
      members = kept;
      new DocumentSet(start, end, numbers, size, words).listMembers(start, end, members);
    }
    int count = 0;
    for (int index = 0; index < size; index++) {
      int number = members[index];
      kept[count] = number;
      count += cursor.advanceTo(number) == number ? 1 : 0;
    }
    setNumbers(kept, count);
  }

  public void retainNumbers(NumberSource source) throws IOException {
    if (!isBitmap) {
      words = reserveWords();
      Arrays.fill(words, 0, getWordCount(), 0);
      Bitmaps.setBits(words, numbers, 0, size, start & -Long.SIZE);
    }
    setNumbers(ownNumbers, 0);
    source.visitNumbers(start, end, this::addMembers);
  }

  private void addMembers(int[] tested, int count) {
    int first = 0;
    int last = count;
    while (first < last && tested[first] < start) {
      first++;
    }
    while (first < last && tested[last - 1] >= end) {
      last--;
    }
    int[] kept = IntArrays.grow(ownNumbers, size + last - first, size);
    long[] bitmap = words;
    int keptCount = size;
    int baseIndex = start >>> 6;
    for (int index = first; index < last; index++) {
      int number = tested[index];
      kept[keptCount] = number;
      keptCount += (int) (bitmap[(number >>> 6) - baseIndex] >>> number) & 1;
    }
    setNumbers(kept, keptCount);
  }

  private void setNumbers(int[] kept, int count) {
    ownNumbers = kept;
    numbers = kept;
    size = count;
    isBitmap = false;
  }

  /** Ends the intersection, and returns the number of members. */
  public int finishCount() {
    // The first set may be the live bits of a segment, which this thread must not keep alive.
    words = ownWords;
    numbers = ownNumbers;
    return size;
  }

  /** Ends the intersection, and returns a copy of the members. */
  public DocumentSet finishSet() {
    DocumentSet set;
    if (size == 0) {
      set = DocumentSet.EMPTY;
    } else if (isBitmap) {
      set =
          new DocumentSet(
              start, end, IntArrays.EMPTY_ARRAY, size, Arrays.copyOf(words, getWordCount()));
    } else {
      set = new DocumentSet(start, end, Arrays.copyOf(numbers, size), size, null);
    }
    finishCount();
    return set;
  }
}
