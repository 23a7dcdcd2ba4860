package io.purgedb.index.postings;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of the document numbers of one {@link IndexPart}, as a sorted array or as a bitmap. The
 * operations consume their operands.
 */
public final class DocumentSet {
  /** A test of a document number that may fail. */
  @FunctionalInterface
  public interface MemberTest<E extends Exception> {
    boolean test(int number) throws E;
  }

  public static final DocumentSet EMPTY = new DocumentSet(new int[0], 0, null);

  private final int[] numbers;
  private final int size;
  private final long @Nullable [] words;

  private DocumentSet(int[] numbers, int size, long @Nullable [] words) {
    this.numbers = numbers;
    this.size = size;
    this.words = words;
  }

  public static DocumentSet wrapSorted(int[] numbers, int size) {
    return new DocumentSet(numbers, size, null);
  }

  public static DocumentSet wrapBitmap(long[] words) {
    return new DocumentSet(EMPTY.numbers, 0, words);
  }

  /** Returns true only for an empty array, which is how a term without postings is represented. */
  public boolean isKnownEmpty() {
    return words == null && size == 0;
  }

  public boolean isArrayOfAtMost(int maxSize) {
    return words == null && size <= maxSize;
  }

  /** Tests the members of an array in ascending order. It does not consume this set. */
  public <E extends Exception> DocumentSet selectMembers(MemberTest<E> isSelected) throws E {
    int[] selected = new int[size];
    int count = 0;
    for (int index = 0; index < size; index++) {
      selected[count] = numbers[index];
      count += isSelected.test(numbers[index]) ? 1 : 0;
    }
    return wrapSorted(selected, count);
  }

  public DocumentSet unionWith(DocumentSet other, int documentCount) {
    if (isKnownEmpty() || other.isKnownEmpty()) {
      return isKnownEmpty() ? other : this;
    }
    if (words == null && other.words != null) {
      return other.unionWith(this, documentCount);
    }
    if (words == null && size + other.size <= documentCount / 256) {
      return mergeArrays(other);
    }
    long[] union = toBitmap(documentCount);
    other.addTo(union);
    return wrapBitmap(union);
  }

  public DocumentSet intersectWith(DocumentSet other) {
    if (words != null && other.words != null) {
      for (int index = 0; index < words.length; index++) {
        words[index] &= other.words[index];
      }
      return this;
    }
    if (words != null || (other.words == null && other.size < size)) {
      return other.intersectWith(this);
    }
    int count = 0;
    for (int index = 0; index < size; index++) {
      int number = numbers[index];
      if (other.words != null
          ? Bitmaps.isSet(other.words, number)
          : Arrays.binarySearch(other.numbers, 0, other.size, number) >= 0) {
        numbers[count++] = number;
      }
    }
    return wrapSorted(numbers, count);
  }

  /** The result may have bits at or above {@code documentCount}, which are never live. */
  public DocumentSet computeComplement(int documentCount) {
    long[] complement = toBitmap(documentCount);
    for (int index = 0; index < complement.length; index++) {
      complement[index] = ~complement[index];
    }
    return wrapBitmap(complement);
  }

  public DocumentSet retainLive(long[] liveBits) {
    if (words != null) {
      return intersectWith(wrapBitmap(liveBits));
    }
    int count = 0;
    for (int index = 0; index < size; index++) {
      int number = numbers[index];
      numbers[count] = number;
      count += (int) (liveBits[number >>> 6] >>> number) & 1;
    }
    return count == size ? this : wrapSorted(numbers, count);
  }

  /** Counts the members from {@code start} up to, but not including, {@code end}. */
  public int countRange(int start, int end) {
    return words != null ? Bitmaps.countRange(words, start, end) : findRank(end) - findRank(start);
  }

  /** Returns {@link #countRange} for each two consecutive {@code bounds}, which ascend from 0. */
  public int[] countRanges(int[] bounds) {
    int[] counts = new int[bounds.length - 1];
    int rank = 0;
    for (int range = 0; range < counts.length; range++) {
      int startRank = rank;
      while (rank < size && numbers[rank] < bounds[range + 1]) {
        rank++;
      }
      counts[range] =
          words == null ? rank - startRank : countRange(bounds[range], bounds[range + 1]);
    }
    return counts;
  }

  /** Returns the lowest members of a range, at most {@code maxCount}. */
  public int[] listRange(int start, int end, int maxCount) {
    int count = Math.min(maxCount, countRange(start, end));
    if (words == null) {
      int rank = findRank(start);
      return Arrays.copyOfRange(numbers, rank, rank + count);
    }
    int[] result = new int[count];
    long mask = -1L << start;
    for (int wordIndex = start >>> 6, index = 0; index < count; wordIndex++, mask = -1L) {
      for (long word = words[wordIndex] & mask; word != 0 && index < count; word &= word - 1) {
        result[index++] = wordIndex << 6 | Long.numberOfTrailingZeros(word);
      }
    }
    return result;
  }

  /** Passes the members to {@code action} in ascending order. */
  public void forEachMember(IntConsumer action) {
    for (int index = 0; index < size; index++) {
      action.accept(numbers[index]);
    }
    for (int wordIndex = 0; words != null && wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        action.accept(wordIndex << 6 | Long.numberOfTrailingZeros(word));
      }
    }
  }

  private int findRank(int number) {
    int index = Arrays.binarySearch(numbers, 0, size, number);
    return index >= 0 ? index : ~index;
  }

  private long[] toBitmap(int documentCount) {
    if (words != null) {
      return words;
    }
    long[] bitmap = new long[Bitmaps.getWordCount(documentCount)];
    addTo(bitmap);
    return bitmap;
  }

  private void addTo(long[] bitmap) {
    if (words != null) {
      for (int index = 0; index < words.length; index++) {
        bitmap[index] |= words[index];
      }
    }
    for (int index = 0; index < size; index++) {
      Bitmaps.setBit(bitmap, numbers[index]);
    }
  }

  private DocumentSet mergeArrays(DocumentSet other) {
    int[] union = new int[size + other.size];
    int count = 0;
    int index = 0;
    int otherIndex = 0;
    while (index < size || otherIndex < other.size) {
      int number = index < size ? numbers[index] : Integer.MAX_VALUE;
      int otherNumber = otherIndex < other.size ? other.numbers[otherIndex] : Integer.MAX_VALUE;
      union[count++] = Math.min(number, otherNumber);
      index += number <= otherNumber ? 1 : 0;
      otherIndex += otherNumber <= number ? 1 : 0;
    }
    return wrapSorted(union, count);
  }
}
