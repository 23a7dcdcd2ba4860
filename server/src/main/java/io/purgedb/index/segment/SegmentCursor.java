package io.purgedb.index.segment;

import io.purgedb.index.analysis.TermMatcher;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PairTerms;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the term blocks of a {@link Segment}. */
public final class SegmentCursor extends TermIterator implements TermMatcher.SortedTerms {
  private static final byte[] NO_BLOCK = {};

  private static final int[] NO_NUMBERS = {};

  /** A renumbered pair term is at this offset of {@link #term}, after the stored one. */
  private static final int NEW_PAIR_OFFSET = 2 * Long.BYTES;

  private final Segment segment;
  private final RegionReader reader;
  private byte[] block = NO_BLOCK;
  private int blockIndex = -1;
  private int blockLength;
  private int position;
  private int termIndex = -1;
  private int pageCount;
  private int documentBytes;
  private long positionBytes;

  private long listOffset;

  /** Is empty unless this cursor serves {@link Segment#iterateTerms}. */
  private final int[] newNumbers;

  /** The same for the postings of a text index. */
  private final Renumbering renumbering;

  private final @Nullable PostingReader copiedPostings;

  /** By the stored number of a word, the argument of {@link #assignPairCode}, if any. */
  private final IntArrayList newPairCodes = new IntArrayList();

  public SegmentCursor(Segment segment, RegionReader reader) {
    this.segment = segment;
    this.reader = reader;
    this.newNumbers = NO_NUMBERS;
    this.renumbering = Renumbering.EMPTY;
    this.copiedPostings = null;
  }

  SegmentCursor(Segment segment, int[] newNumbers) {
    this.segment = segment;
    this.reader = new RegionReader.Sequential(RegionReader.BLOCKING);
    this.newNumbers = newNumbers;
    this.renumbering = segment.hasPositions ? new Renumbering(newNumbers) : Renumbering.EMPTY;
    this.copiedPostings =
        segment.hasPositions
            ? new PostingReader(segment, RegionReader.BLOCKING, RegionWindow.MAX_READ_BYTES)
            : null;
    if (copiedPostings != null) {
      copiedPostings.limitCopiedRange(newNumbers);
    }
  }

  /** Moves to the first term at or above a padded term, or returns false if there is none. */
  public boolean seekTerm(byte[] target, int length) throws IOException {
    if (segment.blocks.getCount() == 0) {
      return false;
    }
    loadBlock(segment.blocks.findBlock(target, length));
    return scanTo(target, length);
  }

  @Override
  public boolean advanceTo(byte[] target, int length) throws IOException {
    if (segment.blocks.startsAtOrBefore(blockIndex + 1, target, length)) {
      loadBlock(segment.blocks.findLaterBlock(blockIndex + 1, target, length));
    }
    return scanTo(target, length);
  }

  @Override
  public boolean mightContainStem(long stemHash) {
    return segment.mightContainStem(stemHash);
  }

  private boolean scanTo(byte[] target, int length) throws IOException {
    while (advanceTerm()) {
      if (Bytes.compare(term, 0, termLength, target, 0, length) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Moves to the existing term number {@code targetIndex}. */
  public void seekIndex(int targetIndex) throws IOException {
    if (targetIndex < termIndex
        || targetIndex >= segment.blocks.firstTermIndexes.getInt(blockIndex + 1)) {
      loadBlock(segment.blocks.findBlock(targetIndex));
    }
    while (termIndex < targetIndex) {
      advanceTerm();
    }
  }

  public int getTermIndex() {
    return termIndex;
  }

  @Override
  public boolean advanceTerm() throws IOException {
    do {
      if (!readEntry()) {
        return false;
      }
    } while (copiedPostings != null && PairTerms.isPairTerm(term, 0) && !tryRenumberPair());
    if (copiedPostings != null) {
      StoredPostings.Entry entry = getListEntry();
      copiedPostings.openList(entry, entry.readTable(segment, RegionReader.BLOCKING), null, true);
      nextNumber = copiedPostings.copyPostings(renumbering, 0, null);
    } else if (newNumbers.length > 0) {
      nextNumber = newNumbers[termIndex];
    }
    return true;
  }

  @Override
  public void assignPairCode(int newCode) {
    newPairCodes.size(PairTerms.getNumber(pairCode));
    newPairCodes.add(newCode);
  }

  private int getNewPairCode(int storedNumber) {
    return storedNumber < newPairCodes.size()
        ? newPairCodes.getInt(storedNumber)
        : PairTerms.NO_CODE;
  }

  /** Returns false if the words of the current pair term are not paired under their new codes. */
  private boolean tryRenumberPair() {
    int firstCode = getNewPairCode(PairTerms.getFirstNumber(term, 0));
    int secondCode = getNewPairCode(PairTerms.getSecondNumber(term, 0));
    termOffset = NEW_PAIR_OFFSET;
    PairTerms.writeTerm(
        term, termOffset, PairTerms.getNumber(firstCode), PairTerms.getNumber(secondCode));
    return PairTerms.arePaired(firstCode, secondCode);
  }

  private boolean readEntry() throws IOException {
    if (position == blockLength) {
      if (blockIndex + 1 == segment.blocks.getCount()) {
        return false;
      }
      loadBlock(blockIndex + 1);
    }
    int sharedLength = (int) readVarLong();
    int lengthAndFlag = (int) readVarLong();
    int restLength = segment.hasPositions ? lengthAndFlag >>> 1 : lengthAndFlag;
    termLength = sharedLength + restLength;
    if (termLength + Bytes.PADDING > term.length) {
      term = Arrays.copyOf(term, 2 * termLength + Bytes.PADDING);
    }
    Bytes.copyPadded(block, position, term, sharedLength, restLength);
    position += restLength;
    termIndex++;
    if (segment.hasPositions) {
      pairCode = (lengthAndFlag & 1) == 0 ? PairTerms.NO_CODE : (int) readVarLong();
      readListEntry();
    }
    return true;
  }

  private void readListEntry() {
    pageCount = (int) readVarLong();
    documentBytes = (int) readVarLong();
    positionBytes = readVarLong();
    if (pageCount > 0) {
      listOffset = readVarLong();
      position += pageCount > 1 ? Long.BYTES : 0;
    } else {
      listOffset = position;
      position += documentBytes + (int) positionBytes;
    }
  }

  /** Returns the list of the current term of a text index. */
  StoredPostings.Entry getListEntry() {
    StoredPostings.Summary summary =
        pageCount > 1
            ? StoredPostings.Summary.decodeFields(Bytes.getLong(block, position - Long.BYTES))
            : StoredPostings.Summary.NONE;
    return new StoredPostings.Entry(
        block, pageCount, documentBytes, positionBytes, listOffset, summary);
  }

  @Override
  public void copyPostings(int endNumber, PostingSink sink) throws IOException {
    if (copiedPostings == null) {
      super.copyPostings(endNumber, sink);
    } else {
      nextNumber = copiedPostings.copyPostings(renumbering, endNumber, sink);
    }
  }

  private void loadBlock(int index) throws IOException {
    if (index != blockIndex) {
      blockLength = segment.blocks.lengths.getInt(index);
      reader.chargeDecoding(blockLength);
      block = reader.read(segment, segment.blocks.offsets.getLong(index), blockLength);
      blockIndex = index;
    }
    position = 0;
    termIndex = segment.blocks.firstTermIndexes.getInt(index) - 1;
  }

  private long readVarLong() {
    int next = block[position++];
    long value = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = block[position++];
      value |= (next & 0x7FL) << shift;
    }
    return value;
  }
}
