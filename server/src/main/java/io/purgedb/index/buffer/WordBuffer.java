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
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The buffer of a text index: a hash table whose slot is one cache line, so that adding a posting
 * takes one memory access, and those of a document overlap.
 *
 * <pre>
 * 0, 1   the zero-extended word; element 0 is 0 only in an empty slot
 * 2      the field hash
 * 3      the address in {@link PostingBlocks} (32), the posting count (16), the last posting (16)
 * 4 to 7 the postings after the last full block, 16 bits each
 * </pre>
 *
 * The slot of a word over 16 bytes has its hash, and the complement of its offset in {@link
 * #longWords}. That ends with the byte 0xFF, which no word contains.
 */
public final class WordBuffer extends PostingBuffer {
  private static final int SLOT_LENGTH = 8;
  private static final int SLOT_BYTES = SLOT_LENGTH * Long.BYTES;
  private static final int FIELD = 2;
  private static final int STATE = 3;
  private static final int POSTINGS = 4;

  /** A large array starts 16 bytes into a cache line, so this element starts the next line. */
  private static final int FIRST_SLOT = 6;

  private static final int SUFFIX_LENGTH = 1 + WordTokenizer.FIELD_HASH_BYTES;
  private static final int GROUP_SIZE = 256;
  private static final int MIN_SLOT_COUNT = 16;
  private static final int MIN_CROWDED_SLOT_COUNT = 1 << 15;

  /** A lookup in one field costs as much as scanning this many terms. */
  private static final int TERMS_PER_LOOKUP = 256;

  /** A probe for one document costs as much as reading this many postings. */
  private static final int POSTINGS_PER_PROBE = 64;

  private final long firstSeed;
  private final long secondSeed;
  private final long fieldSeed;
  private final PostingBlocks blocks = new PostingBlocks();

  /** For each word, its length (1 byte) and its bytes. */
  private final ByteBuilder longWords = new ByteBuilder(0);

  private final LongSet fieldHashes = new LongLinkedOpenHashSet();

  /** The terms of a group that are not in their home slot, as indexes in their list. */
  private final int[] displacedTerms = new int[GROUP_SIZE];

  /** The home slots of the terms of a group, and later those of its displaced terms. */
  private final int[] groupSlots = new int[GROUP_SIZE];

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
    firstSeed = random.nextLong();
    secondSeed = random.nextLong();
    fieldSeed = random.nextLong() | 1;
    setTable(emptyTable);
  }

  /** Returns a table of at most {@code sizeBytes}, or of the minimum size. */
  public static long[] allocateTable(long sizeBytes) {
    long slotCount = Math.max(MIN_SLOT_COUNT, Long.highestOneBit(sizeBytes / SLOT_BYTES));
    // The last element is for a prefetch beyond the last slot.
    return new long[Math.toIntExact(FIRST_SLOT + slotCount * SLOT_LENGTH + 1)];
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
      prefetchSlots(displacedCount, SLOT_LENGTH);
      for (int index = 0; index < displacedCount; index++) {
        int slot = findOrInsertSlot(terms, displacedTerms[index], groupSlots[index]);
        fullSlots[fullCount] = slot;
        fullCount += addPosting(table, slot, documentCount - 1);
      }
      moveFullBlocks();
    }
  }

  /** An external term gets an arbitrary slot, which it does not match. */
  private void computeHomeSlots(long[] keys, int start, int count) {
    int[] homeSlots = groupSlots;
    for (int index = 0; index < count; index++) {
      int keyIndex = TermList.KEY_LENGTH * start + TermList.KEY_LENGTH * index;
      homeSlots[index] = getHomeSlot(keys[keyIndex], keys[keyIndex + 1], keys[keyIndex + 2]);
    }
  }

  /**
   * Loads the element at {@code distance} from each of the first {@code count} {@link #groupSlots}.
   */
  private void prefetchSlots(int count, int distance) {
    long[] slots = table;
    int[] homeSlots = groupSlots;
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += slots[homeSlots[index] + distance];
    }
    prefetchSum = sum;
  }

  /** Returns the number of terms that it left in {@link #displacedTerms}. */
  private int addToHomeSlots(long[] keys, int start, int count) {
    long[] slots = table;
    int[] homeSlots = groupSlots;
    int[] displaced = displacedTerms;
    int[] full = fullSlots;
    int number = documentCount - 1;
    int displacedCount = 0;
    int nextFullIndex = 0;
    for (int index = 0; index < count; index++) {
      int keyIndex = TermList.KEY_LENGTH * start + TermList.KEY_LENGTH * index;
      int slot = homeSlots[index];
      long difference =
          (slots[slot] ^ keys[keyIndex])
              | (slots[slot + 1] ^ keys[keyIndex + 1])
              | (slots[slot + FIELD] ^ keys[keyIndex + 2]);
      if (difference == 0) {
        full[nextFullIndex] = slot;
        nextFullIndex += addPosting(slots, slot, number);
      } else {
        homeSlots[displacedCount] = slot;
        displaced[displacedCount++] = start + index;
      }
    }
    fullCount = nextFullIndex;
    return displacedCount;
  }

  /** {@code second} is 0 for a long word. */
  private int getHomeSlot(long first, long second, long fieldHash) {
    long hash = Bytes.foldProduct(first ^ firstSeed, second ^ secondSeed ^ fieldHash * fieldSeed);
    return FIRST_SLOT + (int) ((hash * 0x9E3779B97F4A7C15L) >>> hashShift) * SLOT_LENGTH;
  }

  /**
   * Adds document {@code number} to a slot, and returns 1 if that filled its block, or else 0. A
   * repeated word rewrites its posting, which saves an unpredictable branch.
   */
  private static int addPosting(long[] slots, int slot, long number) {
    long state = slots[slot + STATE];
    long increment = -((state ^ number) & 0xFFFF) >>> 63;
    state = ((state & ~0xFFFFL) | number) + (increment << 16);
    slots[slot + STATE] = state;
    int position = (((int) state >>> 16) - 1) & (PostingBlocks.POSTINGS_PER_BLOCK - 1);
    int element = slot + POSTINGS + (position >>> 2);
    int shift = position << 4;
    slots[element] = (slots[element] & ~(0xFFFFL << shift)) | number << shift;
    return (position + (int) increment) >>> 4;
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

  private int findOrInsertSlot(TermList terms, int termIndex, int homeSlot) {
    long first = terms.keys[TermList.KEY_LENGTH * termIndex];
    long second = terms.keys[TermList.KEY_LENGTH * termIndex + 1];
    long fieldHash = terms.keys[TermList.KEY_LENGTH * termIndex + 2];
    if (second == TermList.EXTERNAL) {
      return findOrInsertLongWord(
          terms.content.bytes,
          terms.getOffset(termIndex),
          terms.getLength(termIndex) - SUFFIX_LENGTH,
          fieldHash);
    }
    int slot = findShortWord(homeSlot, first, second, fieldHash);
    if (table[slot] == 0) {
      fillSlot(slot, first, second, fieldHash, first);
    }
    return slot;
  }

  private int findOrInsertLongWord(byte[] word, int offset, int length, long fieldHash) {
    long hash = computeLongWordHash(word, offset, length);
    int slot = findLongWord(hash, word, offset, length, fieldHash);
    if (table[slot] == 0) {
      longWords.reserve(1)[longWords.size++] = (byte) length;
      fillSlot(slot, hash, ~longWords.size, fieldHash, Bytes.getLong(word, offset));
      longWords.appendPadded(word, offset, length);
    }
    return slot;
  }

  private void fillSlot(int slot, long first, long second, long fieldHash, long leadingBytes) {
    termCount++;
    termHeads.add(leadingBytes << 32 | slot);
    fieldHashes.add(fieldHash);
    table[slot] = first;
    table[slot + 1] = second;
    table[slot + FIELD] = fieldHash;
    // No document has this number.
    table[slot + STATE] = MAX_DOCUMENT_COUNT;
  }

  /** Returns the slot of a term, or the empty slot where it belongs. */
  private int findShortWord(int homeSlot, long first, long second, long fieldHash) {
    long[] slots = table;
    int slot = homeSlot;
    while (slots[slot] != 0
        && ((slots[slot] ^ first) | (slots[slot + 1] ^ second) | (slots[slot + FIELD] ^ fieldHash))
            != 0) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  /** As {@link #findShortWord}. */
  private int findLongWord(long hash, byte[] word, int offset, int length, long fieldHash) {
    int slot = getHomeSlot(hash, 0, fieldHash);
    while (table[slot] != 0
        && !(table[slot] == hash
            && table[slot + FIELD] == fieldHash
            && isLongWord(table[slot + 1])
            && equalsLongWord((int) ~table[slot + 1], word, offset, length))) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  private long computeLongWordHash(byte[] word, int offset, int length) {
    return Bytes.computeHash(word, offset, length, firstSeed) | 1;
  }

  private static boolean isLongWord(long second) {
    return second >>> 56 == 0xFF;
  }

  private boolean equalsLongWord(int storedOffset, byte[] word, int offset, int length) {
    int storedLength = Byte.toUnsignedInt(longWords.bytes[storedOffset - 1]);
    return Bytes.compare(longWords.bytes, storedOffset, storedLength, word, offset, length) == 0;
  }

  private int getNextSlot(int slot) {
    return slot + SLOT_LENGTH == table.length - 1 ? FIRST_SLOT : slot + SLOT_LENGTH;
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
      long second = old[oldSlot + 1];
      int slot = getHomeSlot(old[oldSlot], isLongWord(second) ? 0 : second, old[oldSlot + FIELD]);
      while (table[slot] != 0) {
        slot = getNextSlot(slot);
      }
      System.arraycopy(old, oldSlot, table, slot, SLOT_LENGTH);
      termHeads.set(index, entry - oldSlot + slot);
    }
  }

  /** The result may be limited to {@code candidates}. */
  public DocumentSet findDocuments(TermQuery query, @Nullable DocumentSet candidates) {
    if (query.isPrefix || (!query.hasField && fieldHashes.size() > termCount / TERMS_PER_LOOKUP)) {
      return scanTerms(query);
    }
    if (query.hasField) {
      return findInField(query, query.fieldHash, candidates);
    }
    DocumentSet result = DocumentSet.EMPTY;
    for (LongIterator fields = fieldHashes.iterator(); fields.hasNext(); ) {
      result = result.unionWith(findInField(query, fields.nextLong(), candidates), documentCount);
    }
    return result;
  }

  private int findSlot(byte[] word, int length, long fieldHash) {
    if (length > TermList.MAX_INLINE_BYTES) {
      return findLongWord(computeLongWordHash(word, 0, length), word, 0, length, fieldHash);
    }
    long first = Bytes.getLeadingBytes(word, 0, length);
    long second = Bytes.getLeadingBytes(word, Long.BYTES, Math.max(0, length - Long.BYTES));
    return findShortWord(getHomeSlot(first, second, fieldHash), first, second, fieldHash);
  }

  private DocumentSet findInField(
      TermQuery query, long fieldHash, @Nullable DocumentSet candidates) {
    int slot = findSlot(query.bytes, query.length - 1, fieldHash);
    if (table[slot] == 0) {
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
    if (isLongWord(table[slot + 1])) {
      int offset = (int) ~table[slot + 1];
      output.appendPadded(longWords.bytes, offset, Byte.toUnsignedInt(longWords.bytes[offset - 1]));
    } else {
      TermList.appendWordPart(output, table[slot]);
      TermList.appendWordPart(output, table[slot + 1]);
    }
    TermList.appendSuffix(output, table[slot + FIELD]);
  }

  @Override
  public TermIterator iterateTerms() {
    TermRecords records = new TermRecords(termCount * 28);
    ByteBuilder term = new ByteBuilder(0);
    for (int slot = FIRST_SLOT; slot < table.length - 1; slot += SLOT_LENGTH) {
      if (table[slot] != 0) {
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
        + 32L * fieldHashes.size()
        + 44L * GROUP_SIZE;
  }
}
