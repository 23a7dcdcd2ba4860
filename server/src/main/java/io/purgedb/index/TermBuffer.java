package io.purgedb.index;

import java.util.Arrays;

/**
 * The searchable postings of recently added documents, in a hash table without objects.
 *
 * <p>A table entry holds a 32-bit hash above the offset of a record. A record is the term's length
 * (4 bytes), the offset (4) and count (2) of its earlier postings, its last posting (2) and the
 * term. The upper bits of the hash depend only on the stem, so one probe sequence finds a word in
 * every field. Beyond {@link #MAX_STEM_ENTRY_COUNT} fields, a word's terms are hashed whole.
 */
final class TermBuffer extends PostingBuffer {
  private static final int POSTINGS_OFFSET = 4;
  private static final int EARLIER_COUNT = 8;
  private static final int LAST_POSTING = 10;
  private static final int TERM = 12;
  private static final int FIRST_RECORD = 4;
  private static final int SUFFIX_HASH_BITS = 6;
  private static final int MAX_STEM_ENTRY_COUNT = 32;
  private static final int MIN_POSTING_CAPACITY = 4;

  private final int suffixLength;
  private final long seed;
  private final ByteBuilder records = new ByteBuilder(256);
  private long[] table = new long[32];
  private char[] postings = new char[64];
  private int postingsSize;
  private int termCount;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** The records below {@link #sortedEnd} in term order. Only the event loop uses them. */
  private int[] sortedRecords = new int[0];

  private int sortedEnd = FIRST_RECORD;

  TermBuffer(int suffixLength, long seed) {
    this.suffixLength = suffixLength;
    this.seed = seed;
    records.size = FIRST_RECORD;
  }

  @Override
  void addTerms(TermList terms, int startIndex, int endIndex) {
    int number = documentCount - 1;
    hashAndPrefetch(terms, startIndex, endIndex);
    for (int index = startIndex; index < endIndex; index++) {
      addPosting(
          terms.content.bytes,
          terms.offsets[index],
          terms.getLength(index),
          terms.hashes[index],
          number);
    }
  }

  /** The buffer is rarely in the CPU cache; loops of independent loads overlap the misses. */
  private void hashAndPrefetch(TermList terms, int startIndex, int endIndex) {
    byte[] bytes = terms.content.bytes;
    int[] hashes = terms.hashes;
    for (int index = startIndex; index < endIndex; index++) {
      int offset = terms.offsets[index];
      int stemLength = terms.getLength(index) - suffixLength;
      int suffixHash = suffixLength == 0 ? 0 : bytes[offset + stemLength];
      hashes[index] =
          computeHash(bytes, offset, stemLength) | (suffixHash & ((1 << SUFFIX_HASH_BITS) - 1));
    }
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += table[getHomeIndex(hashes[index])];
    }
    for (int index = startIndex; index < endIndex; index++) {
      sum += records.bytes[(int) table[getHomeIndex(hashes[index])] + LAST_POSTING];
    }
    prefetchSum = sum;
  }

  private void addPosting(byte[] bytes, int offset, int length, int stemHash, int number) {
    int hash = stemHash;
    int stemEntryCount = 0;
    int tableIndex = getHomeIndex(hash);
    while (true) {
      long entry = table[tableIndex];
      if (entry == 0) {
        if (stemEntryCount < MAX_STEM_ENTRY_COUNT) {
          insertRecord(tableIndex, hash, bytes, offset, length, number);
          return;
        }
        hash = computeHash(bytes, offset, length);
        stemEntryCount = Integer.MIN_VALUE;
        tableIndex = getHomeIndex(hash);
        continue;
      }
      int record = (int) entry;
      int difference = (int) (entry >>> 32) ^ hash;
      if (difference == 0
          && getTermLength(record) == length
          && Bytes.countCommonPrefix(records.bytes, record + TERM, bytes, offset, length)
              == length) {
        appendPosting(record, number);
        return;
      }
      stemEntryCount += difference >>> SUFFIX_HASH_BITS == 0 ? 1 : 0;
      tableIndex = (tableIndex + 1) & (table.length - 1);
    }
  }

  private void insertRecord(
      int tableIndex, int hash, byte[] bytes, int offset, int length, int number) {
    int record = records.size;
    byte[] target = records.reserve(TERM + length);
    Bytes.setLong(target, record, length);
    Bytes.setInt(target, record + EARLIER_COUNT, number << 16);
    Bytes.copyPadded(bytes, offset, target, record + TERM, length);
    records.size = record + TERM + length;
    table[tableIndex] = (long) hash << 32 | record;
    if (++termCount > table.length / 8 * 5) {
      growTable();
    }
  }

  private void appendPosting(int record, int number) {
    byte[] bytes = records.bytes;
    char lastPosting = Bytes.getChar(bytes, record + LAST_POSTING);
    if (lastPosting == number) {
      return;
    }
    int count = Bytes.getChar(bytes, record + EARLIER_COUNT);
    int offset = Bytes.getInt(bytes, record + POSTINGS_OFFSET);
    if ((count & ((count - 1) | (MIN_POSTING_CAPACITY - 1))) == 0) {
      offset = reallocatePostings(offset, count);
      Bytes.setInt(bytes, record + POSTINGS_OFFSET, offset);
    }
    postings[offset + count] = lastPosting;
    Bytes.setInt(bytes, record + EARLIER_COUNT, number << 16 | (count + 1));
  }

  private int reallocatePostings(int offset, int count) {
    int newOffset = postingsSize;
    postingsSize += Math.max(MIN_POSTING_CAPACITY, count * 2);
    if (postingsSize > postings.length) {
      postings = Arrays.copyOf(postings, postingsSize + (postingsSize >> 1));
    }
    System.arraycopy(postings, offset, postings, newOffset, count);
    return newOffset;
  }

  private void growTable() {
    long[] oldTable = table;
    int entryCount = 0;
    for (long entry : oldTable) {
      oldTable[entryCount] = entry;
      entryCount += -(int) entry >>> 31;
    }
    table = new long[oldTable.length * 2];
    for (int index = 0; index < entryCount; index++) {
      int tableIndex = getHomeIndex((int) (oldTable[index] >>> 32));
      while (table[tableIndex] != 0) {
        tableIndex = (tableIndex + 1) & (table.length - 1);
      }
      table[tableIndex] = oldTable[index];
    }
  }

  private int computeHash(byte[] bytes, int offset, int length) {
    return (int) Bytes.computeHash(bytes, offset, length, seed) << SUFFIX_HASH_BITS;
  }

  private int getHomeIndex(int hash) {
    return hash >>> SUFFIX_HASH_BITS & (table.length - 1);
  }

  @Override
  DocumentSet findDocuments(TermQuery query) {
    if (query.isPrefix) {
      return scanRecords(query);
    }
    DocumentSet result = DocumentSet.EMPTY;
    int hash = computeHash(query.bytes, 0, query.length);
    int stemEntryCount = 0;
    int mask = table.length - 1;
    for (int index = getHomeIndex(hash); table[index] != 0; index = (index + 1) & mask) {
      if (((int) (table[index] >>> 32) ^ hash) >>> SUFFIX_HASH_BITS == 0) {
        stemEntryCount++;
        result = addIfMatching((int) table[index], query, result);
      }
    }
    return stemEntryCount < MAX_STEM_ENTRY_COUNT ? result : scanRecords(query);
  }

  private DocumentSet scanRecords(TermQuery query) {
    DocumentSet result = DocumentSet.EMPTY;
    for (int record = FIRST_RECORD; record < records.size; record += TERM + getTermLength(record)) {
      result = addIfMatching(record, query, result);
    }
    return result;
  }

  private DocumentSet addIfMatching(int record, TermQuery query, DocumentSet result) {
    if (!query.matchesTerm(records.bytes, record + TERM, getTermLength(record))) {
      return result;
    }
    int count = Bytes.getChar(records.bytes, record + EARLIER_COUNT);
    int offset = Bytes.getInt(records.bytes, record + POSTINGS_OFFSET);
    int[] numbers = new int[count + 1];
    for (int index = 0; index < count; index++) {
      numbers[index] = postings[offset + index];
    }
    numbers[count] = getLastPosting(record);
    return result.unionWith(DocumentSet.wrapSorted(numbers, count + 1), documentCount);
  }

  /** Returns the records in term order, sorting only those added since the last call. */
  int[] getSortedRecords() {
    if (sortedRecords.length < termCount) {
      int[] added = sortRecordsFrom(sortedEnd, termCount - sortedRecords.length);
      int[] merged = new int[termCount];
      int copiedCount = 0;
      for (int index = 0; index < added.length; index++) {
        int record = added[index];
        int rank = findRank(records.bytes, record + TERM, getTermLength(record));
        System.arraycopy(
            sortedRecords, copiedCount, merged, copiedCount + index, rank - copiedCount);
        merged[rank + index] = record;
        copiedCount = rank;
      }
      int restCount = sortedRecords.length - copiedCount;
      System.arraycopy(sortedRecords, copiedCount, merged, termCount - restCount, restCount);
      sortedRecords = merged;
      sortedEnd = records.size;
    }
    return sortedRecords;
  }

  /** Counts the terms of the last {@link #getSortedRecords} that are below a padded term. */
  int findRank(byte[] term, int offset, int length) {
    int low = 0;
    int high = sortedRecords.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int record = sortedRecords[middle];
      if (Bytes.compare(records.bytes, record + TERM, getTermLength(record), term, offset, length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int[] sortRecordsFrom(int firstRecord, int count) {
    int[] result = new int[count];
    int record = firstRecord;
    for (int index = 0; index < count; index++) {
      result[index] = record;
      record += TERM + getTermLength(record);
    }
    TermSorter.sortRecords(this, result);
    return result;
  }

  int compareRecords(int first, int second) {
    byte[] bytes = records.bytes;
    return Bytes.compare(
        bytes, first + TERM, getTermLength(first), bytes, second + TERM, getTermLength(second));
  }

  long getSortPrefix(int record, int depth) {
    int length = getTermLength(record) - depth;
    return length <= 0 ? 0 : Bytes.getSortPrefix(records.bytes, record + TERM + depth, length);
  }

  byte[] copyTerm(int record, int skippedLength) {
    int offset = record + TERM;
    return Arrays.copyOfRange(
        records.bytes, offset + skippedLength, offset + getTermLength(record));
  }

  int getLastPosting(int record) {
    return Bytes.getChar(records.bytes, record + LAST_POSTING);
  }

  private int getTermLength(int record) {
    return Bytes.getInt(records.bytes, record);
  }

  @Override
  TermIterator iterateTerms() {
    return new SortedIterator();
  }

  @Override
  int getStemCount() {
    return termCount;
  }

  @Override
  long getHeapSizeBytes() {
    return records.bytes.length
        + 8L * table.length
        + 2L * postings.length
        + super.getHeapSizeBytes();
  }

  private final class SortedIterator extends TermIterator {
    private final int[] order = sortRecordsFrom(FIRST_RECORD, termCount);
    private int nextIndex;

    SortedIterator() {
      term = records.bytes;
    }

    @Override
    boolean advanceTerm() {
      if (nextIndex == order.length) {
        return false;
      }
      int record = order[nextIndex++];
      termOffset = record + TERM;
      termLength = getTermLength(record);
      return true;
    }

    @Override
    void collectPostings(int[] newNumbers, PostingList target) {
      int record = termOffset - TERM;
      int offset = Bytes.getInt(term, record + POSTINGS_OFFSET);
      int end = offset + Bytes.getChar(term, record + EARLIER_COUNT);
      for (int index = offset; index < end; index++) {
        target.addIfLive(newNumbers[postings[index]]);
      }
      target.addIfLive(newNumbers[getLastPosting(record)]);
    }
  }
}
