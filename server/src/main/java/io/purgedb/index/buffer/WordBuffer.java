package io.purgedb.index.buffer;

import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.WordTokenizer;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingList;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.TermRecords;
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
public final class WordBuffer extends PostingBuffer {
  private static final int SLOT_LENGTH = 8;
  private static final int SLOT_BYTES = SLOT_LENGTH * Long.BYTES;
  private static final int TAG = 2;
  private static final int STATE = 3;
  private static final int POSTINGS = 4;

  /** A large array starts 16 bytes into a cache line, so this element starts the next line. */
  private static final int FIRST_SLOT = 6;

  private static final int MAX_SHORT_WORD_BYTES = 20;
  private static final int LONG_WORD_MARK = 1;
  private static final int SUFFIX_LENGTH = 1 + WordTokenizer.FIELD_HASH_BYTES;
  private static final int GROUP_SIZE = 256;
  private static final int MIN_SLOT_COUNT = 16;
  private static final int MIN_CROWDED_SLOT_COUNT = 1 << 15;

  /** Most terms that are not in their home slot are within this many slots after it. */
  private static final int PROBE_LENGTH = 2;

  /** A lookup in one field costs as much as scanning this many terms. */
  private static final int TERMS_PER_LOOKUP = 256;

  /** A probe for one document costs as much as reading this many postings. */
  private static final int POSTINGS_PER_PROBE = 64;

  private final long[] seeds;
  private final PostingBlocks blocks = new PostingBlocks();

  /** For each word, its length (1 byte) and its bytes. */
  private final ByteBuilder longWords = new ByteBuilder(0);

  private final FieldNumbers fields = new FieldNumbers();

  /** The terms of a group that are not in their home slot, as indexes in their list. */
  private final int[] displacedTerms = new int[GROUP_SIZE];

  /** For each displaced term, the first three elements of its slot. */
  private final long[] groupKeys = new long[3 * GROUP_SIZE];

  private final int[] groupSlots = new int[GROUP_SIZE];
  private final long[] groupTags = new long[GROUP_SIZE];

  /** The slots whose block of postings became full in this group. */
  private final int[] fullSlots = new int[GROUP_SIZE + 1];

  private int fullCount;

  /** For each term, the first four bytes of its word above its slot. A scan reads only these. */
  private final LongArrayList termHeads = new LongArrayList();

  private long[] table;
  private int slotCount;
  private int hashShift;
  private int termCount;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** Takes a result of {@link #allocateTable}, and replaces it by a larger one as needed. */
  public WordBuffer(RandomGenerator random, long[] emptyTable) {
    seeds = new long[] {random.nextLong(), random.nextLong(), random.nextLong() | 1};
    setTable(emptyTable);
  }

  /** Returns a table of at most {@code sizeBytes}, or of the minimum size. */
  public static long[] allocateTable(long sizeBytes) {
    long slotCount = Math.max(MIN_SLOT_COUNT, Long.highestOneBit(sizeBytes / SLOT_BYTES));
    return new long[Math.toIntExact(FIRST_SLOT + slotCount * SLOT_LENGTH)];
  }

  /**
   * The table is rarely in the CPU cache. Each step is a short loop of independent accesses, which
   * overlaps their misses.
   */
  @Override
  public void addTerms(TermList terms, int startIndex, int endIndex) {
    for (int start = startIndex; start < endIndex; start += GROUP_SIZE) {
      int count = Math.min(GROUP_SIZE, endIndex - start);
      while (termCount + count > slotCount / 8 * 7) {
        growTable();
      }
      computeHomeSlots(terms.keys, start, count);
      prefetchSlots(count, 0);
      int displacedCount = addToHomeSlots(terms.keys, start, count);
      computeDisplacedKeys(terms, start, displacedCount);
      prefetchSlots(displacedCount, PROBE_LENGTH);
      for (int index = 0; index < displacedCount; index++) {
        fullCount = addPosting(findOrInsertSlot(index, terms, displacedTerms[index]), fullCount);
      }
      moveFullBlocks();
    }
  }

  /** An external term gets an arbitrary slot, which it does not match. */
  private void computeHomeSlots(long[] keys, int start, int count) {
    long fieldHash = 0;
    long tag = 0;
    for (int index = 0; index < count; index++) {
      int keyIndex = TermList.KEY_LENGTH * (start + index);
      if (keys[keyIndex + 2] != fieldHash || tag == 0) {
        fieldHash = keys[keyIndex + 2];
        tag = (long) fields.assignNumber(fieldHash) << 32;
      }
      groupSlots[index] = getHomeSlot(keys[keyIndex], keys[keyIndex + 1], tag);
      groupTags[index] = tag;
    }
  }

  /** Loads each of the first {@code count} {@link #groupSlots}, and the slots that follow it. */
  private void prefetchSlots(int count, int followingCount) {
    long[] slots = table;
    int mask = slotCount * SLOT_LENGTH - 1;
    long sum = 0;
    for (int distance = 0; distance <= followingCount; distance++) {
      int offset = distance * SLOT_LENGTH - FIRST_SLOT;
      for (int index = 0; index < count; index++) {
        sum += slots[FIRST_SLOT + ((groupSlots[index] + offset) & mask)];
      }
    }
    prefetchSum = sum;
  }

  /** Returns the number of terms that it left in {@link #displacedTerms}. */
  private int addToHomeSlots(long[] keys, int start, int count) {
    long[] slots = table;
    int displacedCount = 0;
    int nextFullIndex = 0;
    for (int index = 0; index < count; index++) {
      int keyIndex = TermList.KEY_LENGTH * (start + index);
      int slot = groupSlots[index];
      long difference =
          (slots[slot] ^ keys[keyIndex])
              | (slots[slot + 1] ^ keys[keyIndex + 1])
              | (slots[slot + TAG] ^ groupTags[index]);
      if (difference == 0) {
        nextFullIndex = addPosting(slot, nextFullIndex);
      } else {
        displacedTerms[displacedCount++] = start + index;
      }
    }
    fullCount = nextFullIndex;
    return displacedCount;
  }

  private void computeDisplacedKeys(TermList terms, int start, int displacedCount) {
    for (int index = 0; index < displacedCount; index++) {
      int termIndex = displacedTerms[index];
      int keyIndex = TermList.KEY_LENGTH * termIndex;
      long tag = groupTags[termIndex - start];
      if (terms.keys[keyIndex + 1] == TermList.EXTERNAL) {
        int length = terms.getLength(termIndex) - SUFFIX_LENGTH;
        computeKey(
            index, terms.content.bytes, terms.getOffset(termIndex), length, (int) (tag >>> 32));
      } else {
        setKey(index, terms.keys[keyIndex], terms.keys[keyIndex + 1], tag);
      }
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
    setKey(index, first, second, tag);
  }

  private void setKey(int index, long first, long second, long tag) {
    groupKeys[3 * index] = first;
    groupKeys[3 * index + 1] = second;
    groupKeys[3 * index + TAG] = tag;
    groupSlots[index] = getHomeSlot(first, second, tag);
  }

  private int getHomeSlot(long first, long second, long tag) {
    long hash = Bytes.foldProduct(first ^ seeds[0], second ^ seeds[1] ^ tag * seeds[2]);
    return FIRST_SLOT + (int) ((hash * 0x9E3779B97F4A7C15L) >>> hashShift) * SLOT_LENGTH;
  }

  /**
   * Adds the last document to a slot, and returns the new number of {@link #fullSlots}. A repeated
   * word rewrites its posting, which saves an unpredictable branch.
   */
  private int addPosting(int slot, int nextFullIndex) {
    long[] slots = table;
    long number = documentCount - 1L;
    long state = slots[slot + STATE];
    long increment = -((state ^ number) & 0xFFFF) >>> 63;
    state = ((state & ~0xFFFFL) | number) + (increment << 16);
    slots[slot + STATE] = state;
    int position = (((int) state >>> 16) - 1) & (PostingBlocks.POSTINGS_PER_BLOCK - 1);
    int element = slot + POSTINGS + (position >>> 2);
    int shift = position << 4;
    slots[element] = (slots[element] & ~(0xFFFFL << shift)) | number << shift;
    fullSlots[nextFullIndex] = slot;
    return nextFullIndex + ((position + (int) increment) >>> 4);
  }

  private void moveFullBlocks() {
    for (int index = 0; index < fullCount; index++) {
      int slot = fullSlots[index];
      long state = table[slot + STATE];
      int blockIndex = getPostingCount(slot) / PostingBlocks.POSTINGS_PER_BLOCK - 1;
      int address = blocks.appendBlock((int) (state >>> 32), blockIndex, table, slot + POSTINGS);
      table[slot + STATE] = (long) address << 32 | (state & 0xFFFF_FFFFL);
    }
  }

  private int findOrInsertSlot(int index, TermList terms, int termIndex) {
    byte[] bytes = terms.content.bytes;
    boolean isLong = (int) groupKeys[3 * index + TAG] == LONG_WORD_MARK;
    int offset = isLong ? terms.getOffset(termIndex) : 0;
    int length = isLong ? terms.getLength(termIndex) - SUFFIX_LENGTH : 0;
    int slot = findSlot(index, bytes, offset, length);
    if (table[slot + TAG] == 0) {
      termCount++;
      long head = isLong ? Bytes.getLong(bytes, offset) : groupKeys[3 * index];
      termHeads.add(head << 32 | slot);
      table[slot] = groupKeys[3 * index];
      table[slot + 1] = groupKeys[3 * index + 1];
      table[slot + TAG] = groupKeys[3 * index + TAG];
      // No document has this number.
      table[slot + STATE] = MAX_DOCUMENT_COUNT;
      if (isLong) {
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

  private void setTable(long[] emptyTable) {
    table = emptyTable;
    slotCount = (table.length - FIRST_SLOT) / SLOT_LENGTH;
    hashShift = Long.numberOfLeadingZeros(slotCount - 1L);
  }

  private void growTable() {
    long[] old = table;
    setTable(allocateTable(2 * getTableSizeBytes()));
    for (int index = 0; index < termCount; index++) {
      long entry = termHeads.getLong(index);
      int oldSlot = (int) entry;
      long tag = old[oldSlot + TAG];
      int slot = getHomeSlot(old[oldSlot], (int) tag == LONG_WORD_MARK ? 0 : old[oldSlot + 1], tag);
      while (table[slot + TAG] != 0) {
        slot = getNextSlot(slot);
      }
      System.arraycopy(old, oldSlot, table, slot, SLOT_LENGTH);
      termHeads.set(index, entry - oldSlot + slot);
    }
  }

  /** The result may be limited to {@code candidates}. */
  public DocumentSet findDocuments(TermQuery query, @Nullable DocumentSet candidates) {
    if (query.isPrefix || (!query.hasField && fields.getCount() > termCount / TERMS_PER_LOOKUP)) {
      return scanTerms(query);
    }
    if (query.hasField) {
      return findInField(query, fields.findNumber(query.fieldHash), candidates);
    }
    DocumentSet result = DocumentSet.EMPTY;
    for (int fieldNumber = 1; fieldNumber <= fields.getCount(); fieldNumber++) {
      result = result.unionWith(findInField(query, fieldNumber, candidates), documentCount);
    }
    return result;
  }

  /** It uses the scratch arrays, and a long search calls it on another thread. */
  private synchronized DocumentSet findInField(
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

  private DocumentSet scanTerms(TermQuery query) {
    DocumentSet result = DocumentSet.EMPTY;
    ByteBuilder term = new ByteBuilder(0);
    long prefix = Bytes.getLeadingBytes(query.bytes, 0, query.length) << 32;
    long mask = ~(-1L << (8 * Math.min(query.length, Integer.BYTES))) << 32;
    long[] entries = termHeads.elements();
    for (int index = 0; index < termCount; index++) {
      if ((entries[index] & mask) == prefix) {
        int slot = (int) entries[index];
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
    int[] numbers = new int[getPostingCount(slot) + PostingList.PADDING];
    readPostings(slot, numbers, 0);
    return DocumentSet.wrapSorted(numbers, getPostingCount(slot));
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
      TermList.appendWordPart(output, table[slot]);
      TermList.appendWordPart(output, table[slot + 1]);
      TermList.appendWordPart(output, tag & 0xFFFF_FFFFL);
    }
    TermList.appendSuffix(output, fields.getHash((int) (tag >>> 32)));
  }

  @Override
  public TermIterator iterateTerms() {
    TermRecords records = new TermRecords(termCount * 28);
    ByteBuilder term = new ByteBuilder(0);
    for (int slot = FIRST_SLOT; slot < table.length; slot += SLOT_LENGTH) {
      if (table[slot + TAG] != 0) {
        term.size = 0;
        appendTerm(slot, term);
        records.addRecord(term.bytes, 0, term.size, slot);
      }
    }
    return records.iterateSorted(new SlotPostings());
  }

  /** The value of a term's record is its slot. */
  private final class SlotPostings implements TermRecords.PostingSource {
    private int[] addresses = {};
    private int[] blockCounts = {};

    @Override
    public void prefetchPostings(int[] slots, int count) {
      if (addresses.length < count) {
        addresses = new int[count];
        blockCounts = new int[count];
      }
      for (int index = 0; index < count; index++) {
        long state = table[slots[index] + STATE];
        addresses[index] = (int) (state >>> 32);
        blockCounts[index] = (char) (state >>> 16) / PostingBlocks.POSTINGS_PER_BLOCK;
      }
      blocks.prefetchChunks(addresses, blockCounts, count);
    }

    @Override
    public void collectPostings(int slot, int[] newNumbers, PostingList postings) {
      readPostings(slot, postings.numbers, postings.count);
      postings.addRenumbered(getPostingCount(slot), newNumbers);
    }
  }

  @Override
  public int getStemCount() {
    return termCount;
  }

  public long getTableSizeBytes() {
    return (long) SLOT_BYTES * slotCount;
  }

  /** Returns whether the table will soon grow, and is so large that this would stall the loop. */
  public boolean isCrowded() {
    return slotCount >= MIN_CROWDED_SLOT_COUNT && termCount > slotCount / 4 * 3;
  }

  @Override
  public long getHeapSizeBytes() {
    return super.getHeapSizeBytes()
        + getTableSizeBytes()
        + blocks.getHeapSizeBytes()
        + longWords.bytes.length
        + 8L * termHeads.elements().length
        + 32L * fields.getCount()
        + 44L * GROUP_SIZE;
  }
}
