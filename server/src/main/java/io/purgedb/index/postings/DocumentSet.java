package io.purgedb.index.postings;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.Arrays;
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

  private final int start;
  private final int end;
  private final int[] numbers;
  private final int size;

  /** Element 0 holds the bit of {@link #start}. */
  private final long @Nullable [] words;

  private DocumentSet(int start, int end, int[] numbers, int size, long @Nullable [] words) {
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
  public DocumentSet narrowRange() throws IOException {
    int[] bounds = {end, 0};
    visitMembers(
        number -> {
          bounds[0] = Math.min(bounds[0], number);
          bounds[1] = number + 1;
        });
    Builder narrowed = new Builder(Math.min(bounds[0], bounds[1]), bounds[1]);
    narrowed.convertToBitmap();
    visitMembers(narrowed::addNumber);
    return narrowed.build();
  }

  /** Returns an empty builder with the range of this set. */
  public Builder createBuilder() {
    return new Builder(start, end);
  }

  /** Returns a set that does not depend on a wrapped bitmap. */
  public DocumentSet createCopy() {
    return words == null ? this : new DocumentSet(start, end, numbers, size, words.clone());
  }

  public DocumentSet unionWith(DocumentSet other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    Builder union = createBuilder();
    union.addSet(this);
    union.addSet(other);
    return union.build();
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
      int[] kept = new int[size];
      int count = 0;
      for (int index = 0; index < size; index++) {
        kept[count] = numbers[index];
        count += other.contains(numbers[index]) == keepsMembers ? 1 : 0;
      }
      return new DocumentSet(start, end, kept, count, null);
    }
    long[] otherWords = other.words;
    if (otherWords == null) {
      Builder bitmap = createBuilder();
      otherWords = bitmap.convertToBitmap();
      bitmap.addSet(other);
    }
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
      long[] bitmap = convertToBitmap();
      for (int index = first; index < last; index++) {
        Bitmaps.setBit(bitmap, added[index] - base);
      }
    }

    /** Adds a little-endian bitmap whose first bit is {@code firstNumber}, a multiple of 64. */
    public void addBitmap(byte[] bytes, int offset, int wordCount, int firstNumber) {
      long[] bitmap = convertToBitmap();
      int shift = (firstNumber - base) >> 6;
      int endIndex = Math.min(wordCount, bitmap.length - shift);
      for (int index = Math.max(0, -shift); index < endIndex; index++) {
        bitmap[index + shift] |= Bytes.getLong(bytes, offset + index * Long.BYTES);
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
        return;
      }
      long[] bitmap = convertToBitmap();
      for (int index = 0; index < bitmap.length; index++) {
        bitmap[index] |= added[index];
      }
    }

    /** As {@link #build}, with only the members of {@code other}. */
    public DocumentSet buildIntersection(DocumentSet other) {
      long[] bitmap = words;
      long[] otherWords = other.words;
      if (bitmap == null || otherWords == null) {
        return build().intersectWith(other);
      }
      for (int index = 0; index < bitmap.length; index++) {
        bitmap[index] &= otherWords[index];
      }
      return build();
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
        for (int index = 0; index < size; index++) {
          Bitmaps.setBit(bitmap, numbers[index] - base);
        }
        words = bitmap;
      }
      return bitmap;
    }
  }
}
