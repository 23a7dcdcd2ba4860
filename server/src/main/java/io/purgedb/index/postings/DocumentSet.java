package io.purgedb.index.postings;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of document numbers within a range of one {@link IndexPart}, as a sorted array
 * or as a bitmap. The operands of an operation have the same range, which bounds its cost.
 */
public final class DocumentSet {
  /** A test of a document number that may read a file. */
  @FunctionalInterface
  public interface MemberTest {
    boolean test(int number) throws IOException;
  }

  /** An action on a document number that may read a file. */
  @FunctionalInterface
  public interface MemberVisitor {
    void visitMember(int number) throws IOException;
  }

  /** An action on the first {@code count} of {@code numbers}, which it may overwrite. */
  @FunctionalInterface
  public interface WindowVisitor {
    void visitWindow(int[] numbers, int count) throws IOException;
  }

  /** It fits every range. */
  public static final DocumentSet EMPTY = new DocumentSet(0, 0, new int[0], 0, null);

  /** A set with more than this fraction of its range is built as a bitmap. */
  private static final int MAX_ARRAY_SHARE_DIVISOR = 256;

  /** A binary search costs as much as preparing a bitmap for this many documents. */
  private static final int DOCUMENTS_PER_SEARCH = 2048;

  private static final int MAX_LINEAR_SEARCH_LENGTH = 64;

  /** The words of a {@link BitmapSource} that are copied at a time. */
  private static final int BLOCK_WORD_COUNT = 128;

  public final int start;
  public final int end;
  final int[] numbers;
  private final int size;

  /** Element 0 holds the bit of {@link #start}. */
  final long @Nullable [] words;

  DocumentSet(int start, int end, int[] numbers, int size, long @Nullable [] words) {
    this.start = start;
    this.end = end;
    this.numbers = numbers;
    this.size = size;
    this.words = words;
  }

  /** Wraps a bitmap with {@code size} set bits, which must not change while the set is in use. */
  public static DocumentSet wrapBitmap(long[] words, int documentCount, int size) {
    return new DocumentSet(0, documentCount, EMPTY.numbers, size, words);
  }

  public int getSize() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** {@code number} is within the range. */
  public boolean contains(int number) {
    return words != null
        ? Bitmaps.isSet(words, number - getBase())
        : Arrays.binarySearch(numbers, 0, size, number) >= 0;
  }

  /** Visits the members in ascending order. */
  public void visitMembers(MemberVisitor visitor) throws IOException {
    visitWindows(
        1024,
        (window, count) -> {
          for (int index = 0; index < count; index++) {
            visitor.visitMember(window[index]);
          }
        });
  }

  /** Visits the members in ascending groups that span at most {@code length}, a multiple of 64. */
  public void visitWindows(int length, WindowVisitor visitor) throws IOException {
    int[] window = new int[Math.min(size, length)];
    for (int visitedCount = 0, wordIndex = 0; visitedCount < size; wordIndex += length >>> 6) {
      int count = 0;
      if (words != null) {
        count =
            listBits(
                words, wordIndex, Math.min(getWordCount(), wordIndex + (length >>> 6)), window);
      } else {
        int endNumber = numbers[visitedCount] + length;
        for (int index = visitedCount; index < size && numbers[index] < endNumber; index++) {
          window[count++] = numbers[index];
        }
      }
      visitedCount += count;
      if (count > 0) {
        visitor.visitWindow(window, count);
      }
    }
  }

  private int listBits(long[] bitmap, int startIndex, int endIndex, int[] target) {
    int count = 0;
    for (int index = startIndex; index < endIndex; index++) {
      int base = getBase() + (index << 6);
      for (long word = bitmap[index]; word != 0; word &= word - 1) {
        target[count++] = base + Long.numberOfTrailingZeros(word);
      }
    }
    return count;
  }

  /**
   * Fills {@code target}, as far as it reaches, with the members from {@code startNumber} up to
   * {@code endNumber}, and returns their count.
   */
  public int listMembers(int startNumber, int endNumber, int[] target) {
    int count = 0;
    if (words == null) {
      for (int index = findMember(0, startNumber);
          index < size && numbers[index] < endNumber && count < target.length;
          index++) {
        target[count++] = numbers[index];
      }
      return count;
    }
    int limit = Math.min(end, endNumber);
    for (int next = Math.max(start, startNumber); next < limit; next = (next | 63) + 1) {
      int base = next & -Long.SIZE;
      long word = words[(base - getBase()) >>> 6] & -1L << next;
      for (word &= limit - base < Long.SIZE ? ~(-1L << limit) : -1; word != 0; word &= word - 1) {
        if (count == target.length) {
          return count;
        }
        target[count++] = base + Long.numberOfTrailingZeros(word);
      }
    }
    return count;
  }

  /**
   * Moves the members among the first {@code count} of {@code tested}, which ascend within the
   * range, to the front together with their {@code values}, and counts them.
   */
  public int retainMembers(int[] tested, double[] values, int count) {
    int keptCount = 0;
    int base = getBase();
    for (int index = 0, memberIndex = 0; index < count; index++) {
      int number = tested[index];
      tested[keptCount] = number;
      values[keptCount] = values[index];
      if (words != null) {
        keptCount += (int) (words[(number - base) >>> 6] >>> number) & 1;
      } else {
        memberIndex = findMember(memberIndex, number);
        keptCount += memberIndex < size && numbers[memberIndex] == number ? 1 : 0;
      }
    }
    return keptCount;
  }

  /** Returns the first index from {@code startIndex} on with at least {@code number}. */
  private int findMember(int startIndex, int number) {
    int index = startIndex;
    if (index + MAX_LINEAR_SEARCH_LENGTH < size
        && numbers[index + MAX_LINEAR_SEARCH_LENGTH] < number) {
      index = Arrays.binarySearch(numbers, index, size, number);
      return index >= 0 ? index : -index - 1;
    }
    while (index < size && numbers[index] < number) {
      index++;
    }
    return index;
  }

  /** Returns the same members as a set whose {@link #contains} takes constant time. */
  public DocumentSet convertToBitmap() {
    return words != null ? this : new DocumentSet(start, end, EMPTY.numbers, size, toBitmap());
  }

  private long[] toBitmap() {
    if (words != null) {
      return words;
    }
    long[] bitmap = new long[getWordCount()];
    Bitmaps.setBits(bitmap, numbers, 0, size, getBase());
    return bitmap;
  }

  /** Tests the members in ascending order. */
  public DocumentSet selectMembers(MemberTest isSelected) throws IOException {
    Builder selected = new Builder(start, end);
    visitMembers(
        number -> {
          if (isSelected.test(number)) {
            selected.addNumber(number);
          }
        });
    return selected.build();
  }

  /** Returns the same members as a bitmap of the smallest range. */
  public DocumentSet narrowRange() {
    if (isEmpty()) {
      return EMPTY;
    }
    int[] members = new int[size];
    listMembers(start, end, members);
    Builder narrowed = new Builder(members[0], members[size - 1] + 1);
    narrowed.convertToBitmap();
    narrowed.addNumbers(members, size);
    return narrowed.build();
  }

  /** Returns the members in a part of the range, as a bitmap of that part. */
  public DocumentSet selectRange(int startNumber, int endNumber) {
    int firstWord = (startNumber - getBase()) >>> 6;
    long[] selected =
        Arrays.copyOfRange(toBitmap(), firstWord, Bitmaps.getWordCount(endNumber - getBase()));
    selected[0] &= -1L << startNumber;
    selected[selected.length - 1] &= -1L >>> -endNumber;
    return createBitmap(startNumber, endNumber, selected);
  }

  /** Returns an empty builder with the range of this set. */
  public Builder createBuilder() {
    return new Builder(start, end);
  }

  /** Returns a set that does not depend on a wrapped bitmap. */
  public DocumentSet createCopy() {
    return words == null ? this : new DocumentSet(start, end, numbers, size, words.clone());
  }

  public static DocumentSet uniteAll(List<DocumentSet> sets) {
    DocumentSet first = EMPTY;
    Builder union = null;
    for (DocumentSet set : sets) {
      if (first.isEmpty()) {
        first = set;
      } else if (!set.isEmpty()) {
        if (union == null) {
          union = first.createBuilder();
          union.addSet(first);
        }
        union.addSet(set);
      }
    }
    return union == null ? first : union.build();
  }

  /** Returns {@link #EMPTY} for no {@code sets}. */
  public static DocumentSet intersectAll(List<DocumentSet> sets) {
    List<DocumentSet> sorted = new ArrayList<>(sets);
    sorted.sort(Comparator.comparingInt(DocumentSet::getSize));
    DocumentSet common = sorted.isEmpty() ? EMPTY : sorted.getFirst();
    for (int index = 1; index < sorted.size(); index++) {
      common = common.intersectWith(sorted.get(index));
    }
    return common;
  }

  /** The result never depends on a wrapped bitmap. */
  public DocumentSet intersectWith(DocumentSet other) {
    if (isEmpty() || other.isEmpty()) {
      return EMPTY;
    }
    return other.words == null && (words != null || other.size < size)
        ? other.filterBy(this, true)
        : filterBy(other, true);
  }

  public DocumentSet subtract(DocumentSet other) {
    return isEmpty() || other.isEmpty() ? this : filterBy(other, false);
  }

  private DocumentSet filterBy(DocumentSet other, boolean keepsMembers) {
    if (words == null) {
      long[] bitmap =
          other.words != null || size > (end - start) / DOCUMENTS_PER_SEARCH
              ? other.toBitmap()
              : null;
      int base = getBase();
      int inversion = keepsMembers ? 0 : 1;
      int[] kept = new int[size];
      int count = 0;
      for (int index = 0; index < size; index++) {
        int number = numbers[index];
        kept[count] = number;
        count +=
            inversion
                ^ (bitmap != null
                    ? (int) (bitmap[(number - base) >>> 6] >>> number) & 1
                    : ~Arrays.binarySearch(other.numbers, 0, other.size, number) >>> 31);
      }
      return new DocumentSet(start, end, kept, count, null);
    }
    long[] otherWords = other.toBitmap();
    long inversion = keepsMembers ? 0 : -1;
    long[] kept = new long[getWordCount()];
    for (int index = 0; index < kept.length; index++) {
      kept[index] = words[index] & (otherWords[index] ^ inversion);
    }
    return createBitmap(start, end, kept);
  }

  private static DocumentSet createBitmap(int start, int end, long[] words) {
    int size = Bitmaps.countRange(words, 0, words.length * Long.SIZE);
    return new DocumentSet(start, end, EMPTY.numbers, size, words);
  }

  private int getBase() {
    return start & -Long.SIZE;
  }

  private int getWordCount() {
    return Bitmaps.getWordCount(end - getBase());
  }

  /**
   * Collects the union of some lists. It ignores the numbers outside its range, except that a
   * bitmap may keep those that share a word with the range.
   */
  public static final class Builder {
    public final int start;
    public final int end;
    private final int base;
    private int[] numbers = EMPTY.numbers;
    private int size;
    private boolean isSorted = true;
    private long @Nullable [] words;

    private Builder(int start, int end) {
      this.start = start;
      this.end = end;
      this.base = start & -Long.SIZE;
    }

    public void addNumber(int number) {
      if (number < start || number >= end) {
        return;
      }
      if (reserveArray(1)) {
        isSorted &= size == 0 || numbers[size - 1] < number;
        numbers[size++] = number;
      } else {
        Bitmaps.setBit(convertToBitmap(), number - base);
      }
    }

    /** Adds the first {@code count} of the ascending {@code added}. */
    public void addNumbers(int[] added, int count) {
      int first = 0;
      int last = count;
      while (first < last && added[first] < start) {
        first++;
      }
      while (first < last && added[last - 1] >= end) {
        last--;
      }
      if (first == last) {
        return;
      }
      if (reserveArray(last - first)) {
        isSorted &= size == 0 || numbers[size - 1] < added[first];
        System.arraycopy(added, first, numbers, size, last - first);
        size += last - first;
        return;
      }
      Bitmaps.setBits(convertToBitmap(), added, first, last, base);
    }

    /** As {@link #addNumbers} for any order. The result is a bitmap. */
    public void addUnsorted(int[] added, int count) {
      long[] bitmap = convertToBitmap();
      for (int index = 0; index < count; index++) {
        if (added[index] >= start && added[index] < end) {
          Bitmaps.setBit(bitmap, added[index] - base);
        }
      }
    }

    public void addBitmap(BitmapSource source) throws IOException {
      long[] bitmap = convertToBitmap();
      long[] block = new long[Math.min(BLOCK_WORD_COUNT, bitmap.length)];
      for (int first = 0; first < bitmap.length; first += block.length) {
        int count = Math.min(block.length, bitmap.length - first);
        source.readWords((base >>> 6) + first, block, count);
        for (int index = 0; index < count; index++) {
          bitmap[first + index] |= block[index];
        }
      }
    }

    /** As {@link #addBitmap}, for all words of the part. */
    public void addWords(long[] added) throws IOException {
      if (base > 0) {
        addBitmap(BitmapSource.wrapWords(added));
      } else {
        uniteWords(added);
      }
    }

    private void uniteWords(long[] added) {
      long[] bitmap = convertToBitmap();
      for (int index = 0; index < bitmap.length; index++) {
        bitmap[index] |= added[index];
      }
    }

    /** Adds a part of the range. */
    public void addRange(int startNumber, int endNumber) {
      Bitmaps.fillRange(convertToBitmap(), startNumber - base, endNumber - base, true);
    }

    public void addSet(DocumentSet set) {
      long[] added = set.words;
      if (added == null) {
        addNumbers(set.numbers, set.size);
      } else {
        uniteWords(added);
      }
    }

    /** As {@link #build}, with only the members of {@code other}. */
    public DocumentSet buildIntersection(DocumentSet other) {
      long[] bitmap = words;
      long[] otherWords = other.words;
      if (bitmap == null || otherWords == null) {
        return build().intersectWith(other);
      }
      return new DocumentSet(
          start,
          end,
          EMPTY.numbers,
          Bitmaps.intersectWords(bitmap, otherWords, bitmap, bitmap.length),
          bitmap);
    }

    /** The builder must not be used afterwards. */
    public DocumentSet build() {
      if (words != null) {
        return createBitmap(start, end, words);
      }
      if (!isSorted) {
        Arrays.sort(numbers, 0, size);
        int count = 1;
        for (int index = 1; index < size; index++) {
          numbers[count] = numbers[index];
          count += numbers[count] != numbers[count - 1] ? 1 : 0;
        }
        size = count;
      }
      return new DocumentSet(start, end, numbers, size, null);
    }

    /** Makes room for {@code count} more numbers, or returns false if they need a bitmap. */
    private boolean reserveArray(int count) {
      if (words != null || size + count > 1 + (end - start) / MAX_ARRAY_SHARE_DIVISOR) {
        return false;
      }
      numbers = IntArrays.grow(numbers, size + count);
      return true;
    }

    private long[] convertToBitmap() {
      long[] bitmap = words;
      if (bitmap == null) {
        bitmap = new long[Bitmaps.getWordCount(end - base)];
        Bitmaps.setBits(bitmap, numbers, 0, size, base);
        words = bitmap;
      }
      return bitmap;
    }
  }
}
