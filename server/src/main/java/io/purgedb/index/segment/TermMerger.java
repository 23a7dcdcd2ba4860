package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.PostingList;
import io.purgedb.index.postings.TermIterator;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits the distinct terms of at most 32 parts in order, with their combined postings. */
final class TermMerger {
  private final TermIterator[] iterators;
  private final int[][] newNumbers;

  /** The first eight bytes of each iterator's term in signed order, or the maximum at its end. */
  private final long[] prefixes;

  /** The iterators that have a term. */
  private int activeMask;

  /** The iterators whose term was returned last. */
  private int currentMask;

  TermMerger(List<? extends IndexPart> inputs, int[][] newNumbers) {
    this.iterators = inputs.stream().map(IndexPart::iterateTerms).toArray(TermIterator[]::new);
    this.newNumbers = newNumbers;
    this.prefixes = new long[iterators.length];
    this.activeMask = -1 >>> (Integer.SIZE - iterators.length);
    this.currentMask = activeMask;
  }

  /** Refills {@code postings}, and returns an iterator at the next term, or null at the end. */
  @Nullable TermIterator readNextTerm(PostingList postings) throws IOException {
    for (int mask = currentMask; mask != 0; mask &= mask - 1) {
      advanceIterator(Integer.numberOfTrailingZeros(mask));
    }
    if (activeMask == 0) {
      return null;
    }
    long minPrefix = Long.MAX_VALUE;
    for (long prefix : prefixes) {
      minPrefix = Math.min(minPrefix, prefix);
    }
    int candidateMask = 0;
    for (int index = 0; index < prefixes.length; index++) {
      long difference = prefixes[index] ^ minPrefix;
      candidateMask |= (int) (((difference - 1) & ~difference) >>> 63) << index;
    }
    TermIterator least = selectLeast(candidateMask & activeMask);
    postings.count = 0;
    for (int mask = currentMask; mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      iterators[index].collectPostings(newNumbers[index], postings);
    }
    return least;
  }

  private TermIterator selectLeast(int candidateMask) {
    TermIterator least = iterators[Integer.numberOfTrailingZeros(candidateMask)];
    currentMask = Integer.lowestOneBit(candidateMask);
    for (int mask = candidateMask ^ currentMask; mask != 0; mask &= mask - 1) {
      TermIterator other = iterators[Integer.numberOfTrailingZeros(mask)];
      int order =
          Bytes.compare(
              other.term,
              other.termOffset,
              other.termLength,
              least.term,
              least.termOffset,
              least.termLength);
      if (order < 0) {
        least = other;
        currentMask = Integer.lowestOneBit(mask);
      } else if (order == 0) {
        currentMask |= Integer.lowestOneBit(mask);
      }
    }
    return least;
  }

  private void advanceIterator(int index) throws IOException {
    TermIterator iterator = iterators[index];
    if (iterator.advanceTerm()) {
      prefixes[index] =
          Bytes.getSortPrefix(iterator.term, iterator.termOffset, iterator.termLength)
              ^ Long.MIN_VALUE;
    } else {
      prefixes[index] = Long.MAX_VALUE;
      activeMask &= ~(1 << index);
    }
  }
}
