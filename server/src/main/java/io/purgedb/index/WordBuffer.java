package io.purgedb.index;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The buffer of a text index: a hash table whose slot is one cache line, so that adding a posting
 * takes one memory access, and those of a document overlap.
 *
 * <pre>
 * 0, 1   the first 16 bytes of the word, zero-extended
 * 2      the field number (32 bits) above the next 4 bytes of the word; 0 in an empty slot
 * 3      the address in {@link PostingBlocks} (32), the posting count (16), the last posting (16)
 * 4 to 7 the postings after the last full block, 16 bits each
 * </pre>
 *
 * The slot of a longer word has its hash, its offset in {@link #longWords}, and 1 in place of its
 * bytes 16 to 19. No word contains the byte 1.
 */
final class WordBuffer extends PostingBuffer {
  private static final int SLOT_LENGTH = 8;
  private static final int TAG = 2;
  private static final int STATE = 3;
  private static final int POSTINGS = 4;

  /** A large array starts 16 bytes into a cache line, so this element starts the next line. */
  private static final int FIRST_SLOT = 6;

  private static final int MAX_SHORT_WORD_BYTES = 20;
  private static final int LONG_WORD_MARK = 1;
  private static final int SUFFIX_LENGTH = 1 + WordTokenizer.FIELD_HASH_BYTES;
  private static final int GROUP_SIZE = 128;
  private static final int MIN_SLOT_COUNT = 16;

  /** A lookup in one field costs as much as scanning this many slots. */
  private static final int SLOTS_PER_LOOKUP = 16;

  /** A probe for one document costs as much as reading this many postings. */
  private static final int POSTINGS_PER_PROBE = 64;

  private final long[] seeds;
  private final PostingBlocks blocks = new PostingBlocks();

  /** For each word, its length (1 byte) and its bytes. */
  private final ByteBuilder longWords = new ByteBuilder(0);

  /** A field number is the index in {@link #fieldHashes} plus 1. */
  private final Long2IntOpenHashMap fieldNumbers = new Long2IntOpenHashMap();

  private final LongArrayList fieldHashes = new LongArrayList();

  /** For each term of a group, the first three elements of its slot. */
  private final long[] groupKeys = new long[3 * GROUP_SIZE];

  private final int[] groupSlots = new int[GROUP_SIZE];
  private long[] table;
  private int slotCount;
  private int termCount;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** The table starts with at most {@code tableSizeBytes}, and grows as needed. */
  WordBuffer(RandomGenerator random, long tableSizeBytes) {
    seeds = new long[] {random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()};
    allocateTable((int) Math.max(MIN_SLOT_COUNT, Long.highestOneBit(tableSizeBytes / 64)));
  }

  @Override
  void addTerms(TermList terms, int startIndex, int endIndex) {
    for (int start = startIndex; start < endIndex; start += GROUP_SIZE) {
      int count = Math.min(GROUP_SIZE, endIndex - start);
      while (termCount + count > slotCount / 4 * 3) {
        growTable();
      }
      computeKeys(terms, start, count);
      prefetchSlots(count);
      addPostings(terms, start, count);
    }
  }

  private void computeKeys(TermList terms, int start, int count) {
    byte[] bytes = terms.content.bytes;
    int[] offsets = terms.offsets;
    long fieldHash = 0;
    int fieldNumber = 0;
    for (int index = 0; index < count; index++) {
      int offset = offsets[start + index];
      int length = offsets[start + index + 1] - offset - SUFFIX_LENGTH;
      long nextFieldHash = Bytes.getLong(bytes, offset + length + 1);
      if (nextFieldHash != fieldHash || fieldNumber == 0) {
        fieldHash = nextFieldHash;
        fieldNumber = assignFieldNumber(fieldHash);
      }
      computeKey(index, bytes, offset, length, fieldNumber);
    }
  }

  /** Fills entry {@code index} of the group. {@code bytes} has 16 bytes or more from the offset. */
  private void computeKey(int index, byte[] bytes, int offset, int length, int fieldNumber) {
    long first = Bytes.getLeadingBytes(bytes, offset, length);
    long second = Bytes.getLeadingBytes(bytes, offset + 8, (length - 8) & ~((length - 8) >> 31));
    long tag = (long) fieldNumber << 32;
    if (length > MAX_SHORT_WORD_BYTES) {
      first = Bytes.computeHash(bytes, offset, length, seeds[0]);
      second = 0;
      tag |= LONG_WORD_MARK;
    } else if (length > 16) {
      tag |= Bytes.getLeadingBytes(bytes, offset + 16, length - 16);
    }
    groupKeys[3 * index] = first;
    groupKeys[3 * index + 1] = second;
    groupKeys[3 * index + TAG] = tag;
    groupSlots[index] = getHomeSlot(first, second, tag);
  }

  private int assignFieldNumber(long fieldHash) {
    int fieldNumber = fieldNumbers.get(fieldHash);
    if (fieldNumber == 0) {
      fieldHashes.add(fieldHash);
      fieldNumber = fieldHashes.size();
      fieldNumbers.put(fieldHash, fieldNumber);
    }
    return fieldNumber;
  }

  private int getHomeSlot(long first, long second, long tag) {
    long wordHash = Bytes.foldProduct(first ^ seeds[0], second ^ seeds[1]);
    long hash = Bytes.foldProduct(wordHash ^ seeds[2], tag ^ seeds[3]);
    return FIRST_SLOT + ((int) hash & (slotCount - 1)) * SLOT_LENGTH;
  }

  /**
   * The table is rarely in the CPU cache; a short loop of independent loads overlaps the misses.
   */
  private void prefetchSlots(int count) {
    long[] slots = table;
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += slots[groupSlots[index] + TAG];
    }
    prefetchSum = sum;
  }

  private void addPostings(TermList terms, int start, int count) {
    long[] slots = table;
    long number = documentCount - 1L;
    for (int index = 0; index < count; index++) {
      int slot = groupSlots[index];
      long tag = groupKeys[3 * index + TAG];
      long difference =
          (slots[slot] ^ groupKeys[3 * index])
              | (slots[slot + 1] ^ groupKeys[3 * index + 1])
              | (slots[slot + TAG] ^ tag);
      // A long word never matches here, since its slot has a nonzero offset in element 1.
      if (difference != 0) {
        slot = findOrInsertSlot(index, terms, start + index);
      }
      // A repeated word is written too, but not counted, which saves an unpredictable branch.
      long state = slots[slot + STATE];
      int postingCount = (char) (state >>> 16);
      int element = slot + POSTINGS + (postingCount >>> 2 & 3);
      int shift = postingCount << 4;
      slots[element] = (slots[element] & ~(0xFFFFL << shift)) | number << shift;
      int increment = (int) (-((state ^ number) & 0xFFFF) >>> 63);
      slots[slot + STATE] = ((state & ~0xFFFFL) | number) + (increment << 16);
      if ((postingCount & 15) + increment == PostingBlocks.POSTINGS_PER_BLOCK) {
        moveBlock(slot, postingCount / PostingBlocks.POSTINGS_PER_BLOCK);
      }
    }
  }

  private void moveBlock(int slot, int blockIndex) {
    long state = table[slot + STATE];
    int address = blocks.appendBlock((int) (state >>> 32), blockIndex, table, slot + POSTINGS);
    table[slot + STATE] = (long) address << 32 | (state & 0xFFFF_FFFFL);
  }

  private int findOrInsertSlot(int index, TermList terms, int termIndex) {
    byte[] bytes = terms.content.bytes;
    int offset = terms.offsets[termIndex];
    int length = terms.getLength(termIndex) - SUFFIX_LENGTH;
    int slot = findSlot(index, bytes, offset, length);
    if (table[slot + TAG] == 0) {
      termCount++;
      table[slot] = groupKeys[3 * index];
      table[slot + 1] = groupKeys[3 * index + 1];
      table[slot + TAG] = groupKeys[3 * index + TAG];
      // No document has this number.
      table[slot + STATE] = MAX_DOCUMENT_COUNT;
      if (length > MAX_SHORT_WORD_BYTES) {
        longWords.reserve(1)[longWords.size++] = (byte) length;
        table[slot + 1] = longWords.size;
        longWords.appendPadded(bytes, offset, length);
      }
    }
    return slot;
  }

  /** Returns the slot of entry {@code index} of the group, or the empty slot where it belongs. */
  private int findSlot(int index, byte[] word, int offset, int length) {
    long first = groupKeys[3 * index];
    long tag = groupKeys[3 * index + TAG];
    int slot = groupSlots[index];
    for (; table[slot + TAG] != 0; slot = getNextSlot(slot)) {
      if (((table[slot] ^ first) | (table[slot + TAG] ^ tag)) == 0
          && (length > MAX_SHORT_WORD_BYTES
              ? equalsLongWord((int) table[slot + 1], word, offset, length)
              : table[slot + 1] == groupKeys[3 * index + 1])) {
        break;
      }
    }
    return slot;
  }

  private boolean equalsLongWord(int storedOffset, byte[] word, int offset, int length) {
    int storedLength = Byte.toUnsignedInt(longWords.bytes[storedOffset - 1]);
    return Bytes.compare(longWords.bytes, storedOffset, storedLength, word, offset, length) == 0;
  }

  private int getNextSlot(int slot) {
    return slot + SLOT_LENGTH == table.length ? FIRST_SLOT : slot + SLOT_LENGTH;
  }

  private void allocateTable(int newSlotCount) {
    slotCount = newSlotCount;
    table = new long[FIRST_SLOT + Math.multiplyExact(slotCount, SLOT_LENGTH)];
  }

  private void growTable() {
    long[] old = table;
    allocateTable(slotCount * 2);
    for (int oldSlot = FIRST_SLOT; oldSlot < old.length; oldSlot += SLOT_LENGTH) {
      long tag = old[oldSlot + TAG];
      if (tag != 0) {
        int slot =
            getHomeSlot(old[oldSlot], (int) tag == LONG_WORD_MARK ? 0 : old[oldSlot + 1], tag);
        while (table[slot + TAG] != 0) {
          slot = getNextSlot(slot);
        }
        System.arraycopy(old, oldSlot, table, slot, SLOT_LENGTH);
      }
    }
  }

  /** The result may be limited to {@code candidates}. */
  DocumentSet findDocuments(TermQuery query, @Nullable DocumentSet candidates) {
    if (query.isPrefix || (!query.hasField && fieldHashes.size() > slotCount / SLOTS_PER_LOOKUP)) {
      return scanSlots(query);
    }
    if (query.hasField) {
      return findInField(query, fieldNumbers.get(query.fieldHash), candidates);
    }
    DocumentSet result = DocumentSet.EMPTY;
    for (int fieldNumber = 1; fieldNumber <= fieldHashes.size(); fieldNumber++) {
      result = result.unionWith(findInField(query, fieldNumber, candidates), documentCount);
    }
    return result;
  }

  private DocumentSet findInField(
      TermQuery query, int fieldNumber, @Nullable DocumentSet candidates) {
    computeKey(0, query.bytes, 0, query.length - 1, fieldNumber);
    int slot = findSlot(0, query.bytes, 0, query.length - 1);
    if (table[slot + TAG] == 0) {
      return DocumentSet.EMPTY;
    }
    int count = getPostingCount(slot);
    if (candidates == null || !candidates.isArrayOfAtMost(count / POSTINGS_PER_PROBE)) {
      return readDocuments(slot);
    }
    int blockCount = count / PostingBlocks.POSTINGS_PER_BLOCK;
    IntPredicate isInBlocks = blocks.createProbe((int) (table[slot + STATE] >>> 32), blockCount);
    int restCount = count % PostingBlocks.POSTINGS_PER_BLOCK;
    return candidates.selectMembers(
        number ->
            isInBlocks.test(number)
                || PostingBlocks.containsPosting(table, slot + POSTINGS, restCount, number));
  }

  private DocumentSet scanSlots(TermQuery query) {
    DocumentSet result = DocumentSet.EMPTY;
    ByteBuilder term = new ByteBuilder(0);
    long prefix = Bytes.getLeadingBytes(query.bytes, 0, query.length);
    long mask = query.length >= Long.BYTES ? -1 : ~(-1L << (8 * query.length));
    for (int slot = FIRST_SLOT; slot < table.length; slot += SLOT_LENGTH) {
      if ((table[slot] & mask) == prefix || (int) table[slot + TAG] == LONG_WORD_MARK) {
        term.size = 0;
        appendTerm(slot, term);
        if (query.matchesTerm(term.bytes, 0, term.size)) {
          result = result.unionWith(readDocuments(slot), documentCount);
        }
      }
    }
    return result;
  }

  private DocumentSet readDocuments(int slot) {
    int[] numbers = new int[getPostingCount(slot)];
    readPostings(slot, numbers, 0);
    return DocumentSet.wrapSorted(numbers, numbers.length);
  }

  private int getPostingCount(int slot) {
    return (char) (table[slot + STATE] >>> 16);
  }

  private void readPostings(int slot, int[] target, int start) {
    int count = getPostingCount(slot);
    int blockCount = count / PostingBlocks.POSTINGS_PER_BLOCK;
    int movedCount = blockCount * PostingBlocks.POSTINGS_PER_BLOCK;
    blocks.readBlocks((int) (table[slot + STATE] >>> 32), blockCount, target, start);
    PostingBlocks.unpackPostings(
        table, slot + POSTINGS, count - movedCount, target, start + movedCount);
  }

  /** Appends the term of a used slot in the format of {@link WordTokenizer}. */
  private void appendTerm(int slot, ByteBuilder output) {
    long tag = table[slot + TAG];
    if ((int) tag == LONG_WORD_MARK) {
      int offset = (int) table[slot + 1];
      output.appendPadded(longWords.bytes, offset, Byte.toUnsignedInt(longWords.bytes[offset - 1]));
    } else {
      output.appendLong(table[slot]);
      output.appendLong(table[slot + 1]);
      output.appendInt((int) tag);
      output.size -=
          Long.numberOfLeadingZeros(table[slot]) / 8
              + Long.numberOfLeadingZeros(table[slot + 1]) / 8
              + Integer.numberOfLeadingZeros((int) tag) / 8;
    }
    output.reserve(1)[output.size++] = 0;
    output.appendLong(fieldHashes.getLong((int) (tag >>> 32) - 1));
  }

  @Override
  TermIterator iterateTerms() {
    TermRecords records = new TermRecords(termCount * 28);
    ByteBuilder term = new ByteBuilder(0);
    for (int slot = FIRST_SLOT; slot < table.length; slot += SLOT_LENGTH) {
      if (table[slot + TAG] != 0) {
        term.size = 0;
        appendTerm(slot, term);
        records.addRecord(term.bytes, 0, term.size, slot);
      }
    }
    return records.iterateSorted(
        (slot, newNumbers, postings) -> {
          readPostings(slot, postings.numbers, postings.count);
          postings.addRenumbered(getPostingCount(slot), newNumbers);
        });
  }

  @Override
  int getStemCount() {
    return termCount;
  }

  long getTableSizeBytes() {
    return 8L * table.length;
  }

  @Override
  long getHeapSizeBytes() {
    return super.getHeapSizeBytes()
        + getTableSizeBytes()
        + blocks.getHeapSizeBytes()
        + longWords.bytes.length
        + 32L * fieldHashes.size()
        + 28L * GROUP_SIZE;
  }
}
