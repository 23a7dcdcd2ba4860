package io.purgedb.index.postings;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /**
   * Bitmaps, indexed as in {@link DocumentSet}, that have not been applied yet. The later a mask is
   * applied, the fewer of its cache lines are read.
   */
  private final List<long[]> masks = new ArrayList<>();

  private int start;
  private int end;

  /** An upper bound while there are {@link #masks}. */
  private int size;

  /** Whether the members are all that the {@link #masks} have, instead of only {@link #numbers}. */
  private boolean isBitmap;

  private boolean isLastUse;

  /** Those of the first set, or {@link #ownNumbers}. */
  private int[] numbers = ownNumbers;

  private Intersection() {}

  /** With {@code isLastUse}, the lists need not keep what they read. */
  public static Intersection startWith(DocumentSet set, boolean isLastUse) {
    Intersection intersection = INSTANCES.get();
    intersection.isLastUse = isLastUse;
    intersection.start = set.start;
    intersection.end = set.end;
    intersection.size = set.getSize();
    intersection.isBitmap = set.words != null;
    intersection.masks.clear();
    if (set.words != null) {
      intersection.masks.add(set.words);
    }
    intersection.numbers = set.numbers;
    return intersection;
  }

  public int getStart() {
    return start;
  }

  public int getEnd() {
    return end;
  }

  /** Returns an upper bound of the number of members. */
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

  /** As {@link #retainBitmap}, for the constant bitmap of a part with {@code bitCount} set bits. */
  public void retainWords(long[] bitmap, int bitCount) throws IOException {
    if (!isBitmap) {
      retainByMask(bitmap, 0);
    } else if (start < Long.SIZE) {
      masks.add(bitmap);
      size = Math.min(size, bitCount);
    } else {
      intersectWords(BitmapSource.wrapWords(bitmap));
    }
  }

  /** Element 0 of {@code mask} is word {@code baseIndex} of the part. */
  private void retainByMask(long[] mask, int baseIndex) {
    int[] kept = IntArrays.grow(ownNumbers, size, 0);
    setNumbers(kept, selectNumbers(numbers, 0, size, mask, baseIndex, kept, 0));
  }

  /** Appends the numbers between two indexes that {@code mask} has, and returns the new count. */
  private static int selectNumbers(
      int[] tested,
      int startIndex,
      int endIndex,
      long[] mask,
      int baseIndex,
      int[] kept,
      int keptCount) {
    int count = keptCount;
    for (int index = startIndex; index < endIndex; index++) {
      int number = tested[index];
      kept[count] = number;
      count += (int) (mask[(number >>> 6) - baseIndex] >>> number) & 1;
    }
    return count;
  }

  private void intersectWords(BitmapSource source) throws IOException {
    long[] kept = reserveWords();
    combineMasks(kept);
    masks.add(kept);
    int wordCount = getWordCount();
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

  /** Moves the intersection of the masks to {@code target}, which may be the first of them. */
  private void combineMasks(long[] target) {
    long[] first = masks.getFirst();
    for (int index = Math.min(1, masks.size() - 1); index < masks.size(); index++) {
      size = Bitmaps.intersectWords(first, masks.get(index), target, getWordCount());
      first = target;
    }
    masks.clear();
  }

  /** Applies the masks to the numbers. The first one is the scope, which rejects the fewest. */
  private void applyMasks() {
    while (!masks.isEmpty()) {
      retainByMask(masks.removeLast(), start >>> 6);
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
      combineMasks(reserveWords());
      new DocumentSet(start, end, numbers, size, ownWords).listMembers(start, end, members);
    }
    int count = 0;
    for (int index = 0; index < size; index++) {
      int number = members[index];
      kept[count] = number;
      count += cursor.advanceTo(number) == number ? 1 : 0;
    }
    setNumbers(kept, count);
  }

  @SuppressWarnings("ReferenceEquality")
  public void retainNumbers(NumberSource source) throws IOException {
    long[] mask;
    if (!isBitmap) {
      mask = reserveWords();
      Arrays.fill(mask, 0, getWordCount(), 0);
      Bitmaps.setBits(mask, numbers, 0, size, start & -Long.SIZE);
    } else if (masks.size() > 1) {
      mask = reserveWords();
      combineMasks(mask);
    } else {
      // A mask that rejects few numbers is deferred, unless a later list would overwrite it.
      mask = size > (end - start) / 2 && masks.getFirst() != ownWords ? null : masks.removeLast();
    }
    setNumbers(ownNumbers, 0);
    source.visitNumbers(start, end, (tested, count) -> addMembers(tested, count, mask));
  }

  private void addMembers(int[] tested, int count, long @Nullable [] mask) {
    int first = 0;
    int last = count;
    while (first < last && tested[first] < start) {
      first++;
    }
    while (first < last && tested[last - 1] >= end) {
      last--;
    }
    int[] kept = IntArrays.grow(ownNumbers, size + last - first, size);
    if (mask == null) {
      System.arraycopy(tested, first, kept, size, last - first);
      setNumbers(kept, size + last - first);
    } else {
      setNumbers(kept, selectNumbers(tested, first, last, mask, start >>> 6, kept, size));
    }
  }

  private void setNumbers(int[] kept, int count) {
    ownNumbers = kept;
    numbers = kept;
    size = count;
    isBitmap = false;
  }

  /** Ends the intersection, and returns the number of members. */
  public int finishCount() {
    if (!isBitmap) {
      applyMasks();
    } else if (masks.size() > 3) {
      combineMasks(reserveWords());
    } else if (masks.size() > 1) {
      size = Bitmaps.countCommon(masks.getFirst(), masks.get(1), masks.getLast(), getWordCount());
    }
    releaseArrays();
    return size;
  }

  /** Ends the intersection, and returns a copy of the members. */
  public DocumentSet finishSet() {
    long[] words = null;
    if (!isBitmap) {
      applyMasks();
    } else if (size > 0) {
      words = new long[getWordCount()];
      combineMasks(words);
    }
    int[] members = isBitmap ? IntArrays.EMPTY_ARRAY : Arrays.copyOf(numbers, size);
    releaseArrays();
    return size == 0 ? DocumentSet.EMPTY : new DocumentSet(start, end, members, size, words);
  }

  /** This thread must not keep the live bits or the cached lists of a segment alive. */
  private void releaseArrays() {
    masks.clear();
    numbers = ownNumbers;
  }
}
