package io.purgedb.index.buffer;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Reads a copy of a term's {@link BufferPostings}, and finds its positions in the tokens. */
final class BufferCursor implements TermPostings, PostingCursor {
  private static final int PREFETCH_COUNT = 16;

  private final int termId;
  private final int[] postings;
  private final IntPages tokens;
  private final int[] tokenStarts;
  private int index;
  private int prefetchedEnd;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  BufferCursor(int termId, int[] postings, IntPages tokens, int[] tokenStarts) {
    this.termId = termId;
    this.postings = postings;
    this.tokens = tokens;
    this.tokenStarts = tokenStarts;
  }

  @Override
  public int estimateCount() {
    return postings.length;
  }

  @Override
  public void addDocumentsTo(DocumentSet.Builder documents) {
    int[] numbers = new int[postings.length];
    for (int position = 0; position < numbers.length; position++) {
      numbers[position] = postings[position] >>> 16;
    }
    documents.addNumbers(numbers, numbers.length);
  }

  @Override
  public PostingCursor openCursor() {
    return new BufferCursor(termId, postings, tokens, tokenStarts);
  }

  @Override
  public int advanceTo(int target) {
    while (index + 32 < postings.length && postings[index + 32] >>> 16 <= target) {
      index += 32;
    }
    while (index < postings.length && postings[index] >>> 16 < target) {
      index++;
    }
    return index < postings.length ? postings[index] >>> 16 : END;
  }

  @Override
  public int getFrequency() {
    return postings[index] & 0xFF;
  }

  private int getFirstToken(int posting) {
    return tokenStarts[posting >>> 16] + (posting >>> 8 & 0xFF) * BufferPostings.POSITION_STEP;
  }

  /** Overlaps the cache misses of the next postings, unless the caller skips most of them. */
  private void prefetchTokens() {
    boolean isDense = index - prefetchedEnd < PREFETCH_COUNT / 4;
    prefetchedEnd = Math.min(postings.length, index + (isDense ? PREFETCH_COUNT : 1));
    int sum = 0;
    for (int next = index; next < prefetchedEnd; next++) {
      sum += tokens.getElement(getFirstToken(postings[next]));
    }
    prefetchSum = sum;
  }

  @Override
  public void readPositions(IntArrayList positions) {
    if (index >= prefetchedEnd) {
      prefetchTokens();
    }
    int number = postings[index] >>> 16;
    int start = tokenStarts[number];
    int end = tokenStarts[number + 1];
    int count = getFrequency() < BufferPostings.MAX_FREQUENCY ? getFrequency() : Integer.MAX_VALUE;
    positions.clear();
    for (int token = getFirstToken(postings[index]); token < end; token++) {
      if (tokens.getElement(token) == termId) {
        positions.add(token - start);
        if (positions.size() == count) {
          return;
        }
      }
    }
  }

  @Override
  public void retainPositions(IntArrayList positions, int distance) {
    int number = postings[index] >>> 16;
    int start = tokenStarts[number];
    int end = tokenStarts[number + 1];
    int[] elements = positions.elements();
    int keptCount = 0;
    for (int position = 0; position < positions.size(); position++) {
      int token = start + elements[position] + distance;
      if (token >= start && token < end && tokens.getElement(token) == termId) {
        elements[keptCount++] = elements[position];
      }
    }
    positions.size(keptCount);
  }
}
