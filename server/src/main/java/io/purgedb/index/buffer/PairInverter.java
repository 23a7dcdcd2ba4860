package io.purgedb.index.buffer;

import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.WordTokenizer;
import io.purgedb.index.postings.PairTerms;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Visits the words of a {@link WordBuffer}, and then the {@link PairTerms} for the codes that were
 * assigned to them. It sorts the pairs by two counting sorts: all by their first word, and then
 * each such <em>group</em> by the second word.
 */
final class PairInverter extends TermIterator {
  private static final int MAX_FREQUENCY = 0xFF;
  private static final int FREQUENCY_BITS = 8;

  /** A <em>word</em> is a field index, above its number (24 bits) and its level (8 bits). */
  private static final int NUMBER_SHIFT = 8;

  private final IntPages tokens;
  private final int[] tokenStarts;
  private final int[] newNumbers;

  /** The numbers of the kept documents, in their new order. */
  private final int[] orderedNumbers;

  private final Long2IntMap tokenCountsByField;
  private final Long2IntMap indexesByField = new Long2IntOpenHashMap();

  /** Is null after the last word, which frees its occurrences. */
  private @Nullable TokenInverter wordIterator;

  /** By term id. It is 0 without a code. */
  private final long[] words;

  private int lastWordNumber;

  /** The words of one document, and the indexes of those that end a pair. */
  private long[] documentWords = {};

  private int[] pairEnds = {};

  /** By the number of the first word, the end of its range of {@link #entries}. */
  private int[] groupEnds = {0};

  /** The number of the second word above a posting: a new number above its frequency. */
  private long[] entries = {};

  // The current group.
  private int firstNumber;
  private int[] secondNumbers = {};
  private int secondCount;
  private int secondIndex;
  private int[] postings = {};
  private int postingIndex;
  private int postingEnd;

  /** By word number: frequencies or ends in {@link #postings}. It is 0 for those not in use. */
  private int[] counts = {};

  PairInverter(TermTable table, IntPages tokens, int[] tokenStarts, int[] newNumbers) {
    this.tokens = tokens;
    this.tokenStarts = tokenStarts;
    this.newNumbers = newNumbers;
    orderedNumbers = TokenInverter.listInNewOrder(newNumbers);
    wordIterator = new TokenInverter(table, tokens, tokenStarts, newNumbers);
    tokenCountsByField = wordIterator.countTokensByField(table);
    words = new long[table.getEndId()];
  }

  @Override
  public boolean advanceTerm() {
    TokenInverter inverter = wordIterator;
    if (inverter != null && inverter.advanceTerm()) {
      exposeWord(inverter);
      return true;
    }
    if (inverter != null) {
      wordIterator = null;
      inverter = null;
      term = new byte[2 * Long.BYTES];
      termOffset = 0;
      termLength = PairTerms.TERM_LENGTH;
      pairCode = PairTerms.NO_CODE;
      collectPairs();
    }
    return advancePair();
  }

  private void exposeWord(TokenInverter inverter) {
    term = inverter.term;
    termOffset = inverter.termOffset;
    termLength = inverter.termLength;
    nextNumber = inverter.nextNumber;
    long fieldHash = TermQuery.getFieldHash(term, termOffset, termLength);
    // Separators, partitions and the hashes of values have no field, and are in no phrase.
    pairCode =
        fieldHash == 0
            ? PairTerms.NO_CODE
            : PairTerms.createLimit(
                WordTokenizer.isUnspacedLetter(term, termOffset),
                (double) tokenCountsByField.get(fieldHash) / orderedNumbers.length);
  }

  @Override
  public void assignPairCode(int newCode) {
    if (wordIterator != null) {
      long fieldHash = TermQuery.getFieldHash(term, termOffset, termLength);
      long fieldIndex =
          indexesByField.computeIfAbsent(fieldHash, (long _) -> indexesByField.size());
      lastWordNumber = PairTerms.getNumber(newCode);
      words[wordIterator.getTermId()] =
          fieldIndex << Integer.SIZE
              | (long) lastWordNumber << NUMBER_SHIFT
              | PairTerms.getLevel(newCode);
    }
  }

  private static int getWordNumber(long word) {
    return (int) word >>> NUMBER_SHIFT;
  }

  private void collectPairs() {
    if (lastWordNumber == 0) {
      return;
    }
    groupEnds = new int[lastWordNumber + 1];
    counts = new int[lastWordNumber + 1];
    for (int number : orderedNumbers) {
      countPairs(findPairEnds(loadDocument(number)));
    }
    int totalCount = 0;
    for (int first = 0; first < groupEnds.length; first++) {
      int count = groupEnds[first];
      groupEnds[first] = totalCount;
      totalCount += count;
    }
    entries = new long[totalCount];
    for (int number : orderedNumbers) {
      distributePairs(loadDocument(number), newNumbers[number]);
    }
  }

  /** Fills {@link #documentWords}, and returns their count. */
  private int loadDocument(int number) {
    int start = tokenStarts[number];
    int length = tokenStarts[number + 1] - start;
    if (documentWords.length < length) {
      documentWords = new long[length];
      pairEnds = new int[length];
    }
    long[] target = documentWords;
    for (int index = 0; index < length; ) {
      int[] page = tokens.getPage(start + index);
      int shift = ((start + index) & IntPages.OFFSET_MASK) - index;
      for (int end = Math.min(length, IntPages.PAGE_LENGTH - shift); index < end; index++) {
        target[index] = words[page[shift + index]];
      }
    }
    return length;
  }

  /** Fills {@link #pairEnds} without a branch, which would be unpredictable. */
  private int findPairEnds(int length) {
    long[] source = documentWords;
    int[] target = pairEnds;
    int pairCount = 0;
    for (int index = 1; index < length; index++) {
      long first = source[index - 1];
      long second = source[index];
      long isSameField = ((first ^ second) >>> Integer.SIZE) - 1;
      long isPaired = PairTerms.MAX_LEVEL - ((first + second) & 0xFF);
      target[pairCount] = index;
      pairCount += (int) ((isSameField & isPaired) >>> 63);
    }
    return pairCount;
  }

  private void countPairs(int pairCount) {
    for (int pair = 0; pair < pairCount; pair++) {
      groupEnds[getWordNumber(documentWords[pairEnds[pair] - 1])]++;
    }
  }

  private void distributePairs(int length, int newNumber) {
    long[] source = documentWords;
    int[] frequencies = counts;
    for (int index = 0; index < length; index++) {
      frequencies[getWordNumber(source[index])]++;
    }
    int pairCount = findPairEnds(length);
    for (int pair = 0; pair < pairCount; pair++) {
      int first = getWordNumber(source[pairEnds[pair] - 1]);
      int second = getWordNumber(source[pairEnds[pair]]);
      int frequency = Math.min(MAX_FREQUENCY, Math.min(frequencies[first], frequencies[second]));
      entries[groupEnds[first]++] =
          (long) second << Integer.SIZE | (long) newNumber << FREQUENCY_BITS | frequency;
    }
    for (int index = 0; index < length; index++) {
      frequencies[getWordNumber(source[index])] = 0;
    }
  }

  private boolean advancePair() {
    while (secondIndex == secondCount) {
      if (firstNumber + 1 >= groupEnds.length) {
        return false;
      }
      firstNumber++;
      sortGroup(groupEnds[firstNumber - 1], groupEnds[firstNumber]);
    }
    int second = secondNumbers[secondIndex++];
    postingIndex = postingEnd;
    postingEnd = counts[second];
    counts[second] = 0;
    PairTerms.writeTerm(term, 0, firstNumber, second);
    nextNumber = postings[postingIndex] >>> FREQUENCY_BITS;
    return true;
  }

  private void sortGroup(int start, int end) {
    postings = IntArrays.ensureCapacity(postings, end - start, 0);
    secondNumbers =
        IntArrays.ensureCapacity(secondNumbers, Math.min(end - start, counts.length), 0);
    int distinctCount = 0;
    for (int index = start; index < end; index++) {
      int second = (int) (entries[index] >>> Integer.SIZE);
      secondNumbers[distinctCount] = second;
      distinctCount += (counts[second]++ - 1) >>> 31;
    }
    Arrays.sort(secondNumbers, 0, distinctCount);
    for (int index = 0, offset = 0; index < distinctCount; index++) {
      int count = counts[secondNumbers[index]];
      counts[secondNumbers[index]] = offset;
      offset += count;
    }
    for (int index = start; index < end; index++) {
      postings[counts[(int) (entries[index] >>> Integer.SIZE)]++] = (int) entries[index];
    }
    secondCount = distinctCount;
    secondIndex = 0;
    postingEnd = 0;
  }

  @Override
  public void copyPostings(int endNumber, PostingSink sink) throws IOException {
    if (wordIterator != null) {
      wordIterator.copyPostings(endNumber, sink);
      nextNumber = wordIterator.nextNumber;
      return;
    }
    while (nextNumber < endNumber) {
      int posting = postings[postingIndex];
      sink.addPosting(nextNumber, posting & MAX_FREQUENCY);
      // Each occurrence of the pair in a document has an entry.
      while (postingIndex < postingEnd && postings[postingIndex] == posting) {
        postingIndex++;
      }
      nextNumber =
          postingIndex < postingEnd ? postings[postingIndex] >>> FREQUENCY_BITS : PostingCursor.END;
    }
  }
}
