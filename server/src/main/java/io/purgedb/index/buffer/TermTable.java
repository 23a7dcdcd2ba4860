package io.purgedb.index.buffer;

import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.TermMatcher;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.WordTokenizer;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.TermRecords;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Numbers the distinct terms of a {@link WordBuffer} from 1, in the order of their arrival. The
 * frequent terms arrive first, so they are in their home slots, and their keys are adjacent.
 */
final class TermTable {
  /** The most terms of one {@link #findOrAddTerms}. */
  static final int GROUP_SIZE = 256;

  private static final int KEY_LENGTH = TermList.KEY_LENGTH;
  private static final int SUFFIX_LENGTH = 1 + WordTokenizer.FIELD_HASH_BYTES;

  /** A lookup in one field costs as much as scanning this many terms. */
  private static final int TERMS_PER_LOOKUP = 64;

  private static final int MIN_LARGE_SLOT_COUNT = 1 << 16;

  private final long firstSeed;
  private final long secondSeed;
  private final long fieldSeed;

  /** For each word over 16 bytes, its length (1 byte) and its bytes. */
  private final ByteBuilder longWords = new ByteBuilder(0);

  private final LongSet fieldHashes = new LongLinkedOpenHashSet();
  private final int[] groupHashes = new int[GROUP_SIZE];
  private final int[] displacedIndexes = new int[GROUP_SIZE + 1];

  /**
   * An open-addressing table. A slot is 0, or a hash in which a term id replaces the bits that
   * select the home slot.
   */
  private int[] slots = new int[16];

  /**
   * By term id, a key as in {@link TermList}. That of a long word has its hash, and the complement
   * of its offset in {@link #longWords}, which ends with the byte 0xFF that no word contains.
   */
  private long[] keys = new long[KEY_LENGTH * slots.length / 2];

  private int endId = 1;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  TermTable(long hashSeed) {
    firstSeed = HashCommon.murmurHash3(hashSeed + 1);
    secondSeed = HashCommon.murmurHash3(hashSeed + 2);
    fieldSeed = HashCommon.murmurHash3(hashSeed + 3) | 1;
  }

  /** Returns the id of the next new term. */
  int getEndId() {
    return endId;
  }

  /**
   * Writes the ids of {@code count} terms from {@code start} on to {@code ids}. The table is rarely
   * in the CPU cache, so each step is a short loop of independent accesses whose misses overlap.
   */
  void findOrAddTerms(TermList terms, int start, int count, int[] ids) {
    while (endId + count > slots.length / 2) {
      prepareGrowth().run();
    }
    long[] termKeys = terms.keys;
    int[] hashes = groupHashes;
    for (int index = 0; index < count; index++) {
      int key = KEY_LENGTH * start + KEY_LENGTH * index;
      hashes[index] = computeHash(termKeys[key], termKeys[key + 1], termKeys[key + 2]);
    }
    readHomeSlots(count, ids);
    int displacedCount = listDisplacedTerms(termKeys, start, count, ids);
    for (int position = 0; position < displacedCount; position++) {
      int index = displacedIndexes[position];
      ids[index] = findOrAddTerm(terms, start + index, hashes[index]);
    }
  }

  private void readHomeSlots(int count, int[] ids) {
    int[] table = slots;
    int[] hashes = groupHashes;
    int mask = table.length - 1;
    for (int index = 0; index < count; index++) {
      ids[index] = table[hashes[index] & mask] & mask;
    }
    long[] storedKeys = keys;
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += storedKeys[KEY_LENGTH * ids[index]] + storedKeys[KEY_LENGTH * ids[index] + 2];
    }
    prefetchSum = sum;
  }

  private int listDisplacedTerms(long[] termKeys, int start, int count, int[] ids) {
    long[] storedKeys = keys;
    int[] displaced = displacedIndexes;
    int displacedCount = 0;
    for (int index = 0; index < count; index++) {
      int key = KEY_LENGTH * start + KEY_LENGTH * index;
      int stored = KEY_LENGTH * ids[index];
      long difference =
          (storedKeys[stored] ^ termKeys[key])
              | (storedKeys[stored + 1] ^ termKeys[key + 1])
              | (storedKeys[stored + 2] ^ termKeys[key + 2]);
      displaced[displacedCount] = index;
      displacedCount += (int) ((difference | -difference) >>> 63);
    }
    return displacedCount;
  }

  /** {@code second} is 0 for a long word. */
  private int computeHash(long first, long second, long fieldHash) {
    long hash = Bytes.foldProduct(first ^ firstSeed, second ^ secondSeed ^ fieldHash * fieldSeed);
    return (int) ((hash * 0x9E3779B97F4A7C15L) >>> 32);
  }

  private int findOrAddTerm(TermList terms, int termIndex, int hash) {
    long first = terms.keys[KEY_LENGTH * termIndex];
    long second = terms.keys[KEY_LENGTH * termIndex + 1];
    long fieldHash = terms.keys[KEY_LENGTH * termIndex + 2];
    if (second != TermList.EXTERNAL) {
      int id = findShortWord(hash, first, second, fieldHash);
      return id != 0 ? id : addTerm(first, second, fieldHash);
    }
    int offset = terms.getOffset(termIndex);
    int length = terms.getLength(termIndex) - SUFFIX_LENGTH;
    int id = findLongWord(terms.content.bytes, offset, length, fieldHash);
    if (id == 0) {
      longWords.reserve(1)[longWords.size++] = (byte) length;
      long wordHash = Bytes.computeHash(terms.content.bytes, offset, length, firstSeed);
      id = addTerm(wordHash, ~longWords.size, fieldHash);
      longWords.appendPadded(terms.content.bytes, offset, length);
    }
    return id;
  }

  private int addTerm(long first, long second, long fieldHash) {
    int id = endId++;
    fieldHashes.add(fieldHash);
    keys[KEY_LENGTH * id] = first;
    keys[KEY_LENGTH * id + 1] = second;
    keys[KEY_LENGTH * id + 2] = fieldHash;
    insertSlot(slots, id);
    return id;
  }

  private void insertSlot(int[] table, int id) {
    long second = keys[KEY_LENGTH * id + 1];
    int hash =
        computeHash(keys[KEY_LENGTH * id], isLongWord(second) ? 0 : second, getFieldHash(id));
    int mask = table.length - 1;
    int slot = hash & mask;
    while (table[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    table[slot] = (hash & ~mask) | id;
  }

  /** Returns whether the table will soon grow, and is so large that this would stall the loop. */
  boolean needsLargeGrowth() {
    return slots.length >= MIN_LARGE_SLOT_COUNT && endId > slots.length / 16 * 7;
  }

  /** Builds a table of twice the size without changing this one. The result installs it. */
  Runnable prepareGrowth() {
    int[] newSlots = new int[2 * slots.length];
    long[] newKeys = Arrays.copyOf(keys, 2 * keys.length);
    for (int id = 1; id < endId; id++) {
      insertSlot(newSlots, id);
    }
    return () -> {
      slots = newSlots;
      keys = newKeys;
    };
  }

  /** Returns the id of a term, or 0. */
  private int findShortWord(int hash, long first, long second, long fieldHash) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int id = slots[slot] & mask;
      if (((slots[slot] ^ hash) & ~mask) == 0
          && keys[KEY_LENGTH * id] == first
          && keys[KEY_LENGTH * id + 1] == second
          && getFieldHash(id) == fieldHash) {
        return id;
      }
    }
    return 0;
  }

  /** As {@link #findShortWord}. */
  private int findLongWord(byte[] word, int offset, int length, long fieldHash) {
    int hash = computeHash(Bytes.computeHash(word, offset, length, firstSeed), 0, fieldHash);
    int mask = slots.length - 1;
    for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int id = slots[slot] & mask;
      if (((slots[slot] ^ hash) & ~mask) == 0
          && getFieldHash(id) == fieldHash
          && isLongWord(keys[KEY_LENGTH * id + 1])
          && equalsLongWord((int) ~keys[KEY_LENGTH * id + 1], word, offset, length)) {
        return id;
      }
    }
    return 0;
  }

  private static boolean isLongWord(long second) {
    return second >>> 56 == 0xFF;
  }

  private boolean equalsLongWord(int storedOffset, byte[] word, int offset, int length) {
    int storedLength = Byte.toUnsignedInt(longWords.bytes[storedOffset - 1]);
    return Bytes.compare(longWords.bytes, storedOffset, storedLength, word, offset, length) == 0;
  }

  long getFieldHash(int id) {
    return keys[KEY_LENGTH * id + 2];
  }

  /** Passes the id of each term that {@code query} matches to {@code visitor}. */
  void visitMatches(TermQuery query, IntConsumer visitor) {
    if (!query.isExact() || fieldHashes.size() > endId / TERMS_PER_LOOKUP) {
      scanTerms(query, visitor);
    } else {
      for (LongIterator fields = fieldHashes.iterator(); fields.hasNext(); ) {
        long fieldHash = fields.nextLong();
        if (query.matchesField(fieldHash)) {
          visitInField(query, fieldHash, visitor);
        }
      }
    }
  }

  private void visitInField(TermQuery query, long fieldHash, IntConsumer visitor) {
    int length = query.length - 1;
    int id;
    if (length > TermList.MAX_INLINE_BYTES) {
      id = findLongWord(query.bytes, 0, length, fieldHash);
    } else {
      long first = Bytes.getLeadingBytes(query.bytes, 0, length);
      long second =
          Bytes.getLeadingBytes(query.bytes, Long.BYTES, Math.max(0, length - Long.BYTES));
      id = findShortWord(computeHash(first, second, fieldHash), first, second, fieldHash);
    }
    if (id != 0) {
      visitor.accept(id);
    }
  }

  private void scanTerms(TermQuery query, IntConsumer visitor) {
    ByteBuilder term = new ByteBuilder(0);
    TermMatcher matcher = query.createMatcher();
    for (int id = 1; id < endId; id++) {
      long second = keys[KEY_LENGTH * id + 1];
      long first =
          isLongWord(second)
              ? Bytes.getLong(longWords.bytes, (int) ~second)
              : keys[KEY_LENGTH * id];
      if (matcher.mayMatchWord(first) && query.matchesField(getFieldHash(id))) {
        term.size = 0;
        appendTerm(id, term);
        if (matcher.matchesTerm(term.bytes, 0, term.size)) {
          visitor.accept(id);
        }
      }
    }
  }

  /** Appends a term in the format of {@link WordTokenizer}. */
  private void appendTerm(int id, ByteBuilder output) {
    long second = keys[KEY_LENGTH * id + 1];
    if (isLongWord(second)) {
      int offset = (int) ~second;
      output.appendPadded(longWords.bytes, offset, Byte.toUnsignedInt(longWords.bytes[offset - 1]));
    } else {
      TermList.appendWordPart(output, keys[KEY_LENGTH * id]);
      TermList.appendWordPart(output, second);
    }
    TermList.appendSuffix(output, getFieldHash(id));
  }

  /** Returns the terms, with their ids as values. */
  TermRecords createRecords() {
    TermRecords records = new TermRecords(endId * 28);
    ByteBuilder term = new ByteBuilder(0);
    for (int id = 1; id < endId; id++) {
      term.size = 0;
      appendTerm(id, term);
      records.addRecord(term.bytes, 0, term.size, id);
    }
    return records;
  }

  long getHeapSizeBytes() {
    return 4L * slots.length
        + 8L * keys.length
        + longWords.bytes.length
        + 32L * fieldHashes.size()
        + 8L * GROUP_SIZE;
  }
}
