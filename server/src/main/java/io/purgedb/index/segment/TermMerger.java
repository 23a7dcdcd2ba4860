package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PairTerms;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits the distinct terms of at most 32 parts in order, with their combined postings. */
final class TermMerger {
  private final TermIterator[] iterators;

  /** The first eight bytes of each iterator's term in signed order, or the maximum at its end. */
  private final long[] prefixes;

  /** The iterators that have a term. */
  private int activeMask;

  /** The iterators whose term was returned last. */
  private int currentMask;

  TermMerger(List<TermIterator> inputs) {
    this.iterators = inputs.toArray(TermIterator[]::new);
    this.prefixes = new long[iterators.length];
    this.activeMask = -1 >>> (Integer.SIZE - iterators.length);
    this.currentMask = activeMask;
  }

  /** Returns an iterator at the next term, or null at the end. */
  @Nullable TermIterator readNextTerm() throws IOException {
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
    return selectLeast(candidateMask & activeMask);
  }

  /** Returns the lowest new number of the current term, or {@link PostingCursor#END}. */
  int getFirstNumber() {
    int number = PostingCursor.END;
    for (int mask = currentMask; mask != 0; mask &= mask - 1) {
      number = Math.min(number, iterators[Integer.numberOfTrailingZeros(mask)].nextNumber);
    }
    return number;
  }

  /** Returns the limit for the pair code of the current word. Precedes {@link #copyPostings}. */
  int getPairLimit() {
    int limit = PairTerms.MAX_LEVEL;
    for (int mask = currentMask; mask != 0; mask &= mask - 1) {
      TermIterator iterator = iterators[Integer.numberOfTrailingZeros(mask)];
      if (iterator.nextNumber != PostingCursor.END) {
        limit = PairTerms.combineLimits(limit, iterator.pairCode);
      }
    }
    return limit;
  }

  void assignPairCode(int newCode) {
    for (int mask = currentMask; mask != 0; mask &= mask - 1) {
      TermIterator iterator = iterators[Integer.numberOfTrailingZeros(mask)];
      if (iterator.pairCode != PairTerms.NO_CODE) {
        iterator.assignPairCode(newCode);
      }
    }
  }

  /** Passes the postings of the current term to {@code sink}, in runs from one part each. */
  void copyPostings(PostingSink sink) throws IOException {
    while (true) {
      // Each is a number above the index of its iterator.
      long least = (long) PostingCursor.END << 32;
      long second = least;
      for (int mask = currentMask; mask != 0; mask &= mask - 1) {
        int index = Integer.numberOfTrailingZeros(mask);
        long next = (long) iterators[index].nextNumber << 32 | index;
        second = Math.min(second, Math.max(least, next));
        least = Math.min(least, next);
      }
      if (least >>> 32 == PostingCursor.END) {
        return;
      }
      iterators[(int) least].copyPostings((int) (second >>> 32), sink);
    }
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
