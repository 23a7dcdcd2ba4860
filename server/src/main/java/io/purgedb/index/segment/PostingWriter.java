package io.purgedb.index.segment;

import io.purgedb.index.postings.BitWriter;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.Shares;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;

/**
 * Encodes posting lists in <em>pages</em> of up to 256 postings. A page has two parts, so that a
 * search without a phrase reads no position:
 *
 * <pre>
 * documents  the count - 1, the gap width and the frequency width (1 byte each); each frequency
 *            - 1; from the next byte each gap - 1, unless the list is dense
 * positions  those of each posting, with the position width of its document; none in some lists.
 *            If the frequency width has {@link #GROUP_SIZES_FLAG}, then from the next byte the
 *            bits (2 bytes) that each group of 32 postings but the last takes there
 * </pre>
 *
 * A term's entry has, in LEB128 numbers, the page count, the length of the document parts and that
 * of the position parts. The page count 0 means that the two parts of one page follow. Otherwise
 * the file offset follows of: the position parts and then the document parts, each a region; for
 * several pages one region with their {@link PageTable}; and for a dense list its {@link
 * StoredBitmap}. An entry with several pages ends with the {@link StoredPostings.Summary}.
 */
final class PostingWriter extends PostingSink {
  static final int HEADER_BYTES = 3;

  /** Without group sizes, finding positions reads the length of each earlier document of a page. */
  static final int GROUP_SIZES_FLAG = 0x40;

  static final int GROUP_LENGTH = 32;

  /**
   * A list of several pages is dense if it has one in this many documents. Its bitmap then takes up
   * to four times the space of gaps, and is read in half the time or less.
   */
  private static final int DENSE_SHARE_DIVISOR = 32;

  private final RegionWriter output;
  private final int maxInlineBytes;
  private final byte[] lengthCodes;
  private final byte averageLengthCode;
  private final float[] norms;
  private final int[] gaps = new int[PAGE_LENGTH];

  // The current list, whose gaps are encoded once it is known not to be dense.
  private final IntArrayList listNumbers = new IntArrayList();
  private final BitWriter pageHeads = new BitWriter();
  private final ByteBuilder table = new ByteBuilder(256);
  private long positionBytes;
  private int maxShareCode;

  private final BitWriter documents = new BitWriter();

  /** {@code lengthCodes} has an element for each document of the segment. */
  PostingWriter(RegionWriter output, int maxInlineBytes, byte[] lengthCodes) {
    this.output = output;
    this.maxInlineBytes = maxInlineBytes;
    this.lengthCodes = lengthCodes;
    long totalLength = 0;
    for (byte code : lengthCodes) {
      totalLength += LengthCodes.decodeLength(code);
    }
    averageLengthCode =
        LengthCodes.encodeLength((int) Math.max(1, totalLength / Math.max(1, lengthCodes.length)));
    norms = Shares.computeNorms(LengthCodes.decodeLength(averageLengthCode));
  }

  @Override
  public void consumePage() throws IOException {
    int shareCode = PageTable.encodeShare(computeMaxShare());
    maxShareCode = Math.max(maxShareCode, shareCode);
    appendPageHead();
    writePositions();
    PageTable.appendEntry(table, listNumbers.topInt(), positionBytes, shareCode);
  }

  private float computeMaxShare() {
    // The bits of positive floats are in their order.
    int maxBits = 0;
    for (int index = 0; index < count; index++) {
      float norm = norms[lengthCodes[numbers[index]] & 0xFF];
      maxBits =
          Math.max(maxBits, Float.floatToRawIntBits(Shares.computeShare(frequencies[index], norm)));
    }
    return Float.intBitsToFloat(maxBits);
  }

  /** Returns false if the page has no positions, one group, or a group that is too large. */
  private boolean tryAppendGroupSizes() {
    ByteBuilder part = positions.finishByte();
    int groupCount = (count - 1) / GROUP_LENGTH;
    if (part.size == 0 || groupCount == 0) {
      return false;
    }
    byte[] bytes = part.reserve(groupCount * Character.BYTES);
    for (int group = 0; group < groupCount; group++) {
      long bitCount = 0;
      for (int index = group * GROUP_LENGTH; index < (group + 1) * GROUP_LENGTH; index++) {
        bitCount +=
            (long) frequencies[index] * LengthCodes.getPositionWidth(lengthCodes[numbers[index]]);
      }
      if (bitCount > Character.MAX_VALUE) {
        return false;
      }
      Bytes.setChar(bytes, part.size + group * Character.BYTES, (char) bitCount);
    }
    part.size += groupCount * Character.BYTES;
    return true;
  }

  private void appendPageHead() {
    int flag = tryAppendGroupSizes() ? GROUP_SIZES_FLAG : 0;
    int frequencyBits = 0;
    for (int index = 0; index < count; index++) {
      frequencyBits |= --frequencies[index];
    }
    int frequencyWidth = BitWriter.getWidth(frequencyBits);
    pageHeads.appendBits((count - 1) | (frequencyWidth | flag) << 16, HEADER_BYTES * Byte.SIZE);
    pageHeads.appendAll(frequencies, frequencyWidth == 0 ? 0 : count, frequencyWidth);
    pageHeads.finishByte();
    listNumbers.addElements(listNumbers.size(), numbers, 0, count);
    count = 0;
  }

  private void writePositions() throws IOException {
    ByteBuilder positionPart = positions.finishByte();
    if (positionPart.size > 0) {
      output.writeRegion(positionPart);
      positionBytes += positionPart.size + Integer.BYTES;
      positions.clear();
    }
  }

  /** Ends the list of a term, and appends its entry to {@code block}. */
  void finishList(ByteBuilder block) throws IOException {
    if (count > 0 && table.size == 0) {
      appendPageHead();
    } else if (count > 0) {
      consumePage();
    }
    if (table.size > PageTable.ENTRY_BYTES) {
      finishPages(block);
    } else {
      finishSinglePage(block);
    }
    documents.clear();
    positions.clear();
    pageHeads.clear();
    listNumbers.clear();
    table.size = 0;
    positionBytes = 0;
    maxShareCode = 0;
  }

  private void finishSinglePage(ByteBuilder block) throws IOException {
    ByteBuilder documentPart = appendGaps(pageHeads, 0, 0, listNumbers.size());
    ByteBuilder positionPart = positions.finishByte();
    if (positionBytes == 0 && documentPart.size + positionPart.size <= maxInlineBytes) {
      block.appendVarLong(0);
      block.appendVarLong(documentPart.size);
      block.appendVarLong(positionPart.size);
      block.appendPadded(documentPart.bytes, 0, documentPart.size);
      block.appendPadded(positionPart.bytes, 0, positionPart.size);
    } else {
      writePositions();
      documentPart.appendChecksum(0);
      writeDocumentParts(block, 1, documentPart);
    }
  }

  private void finishPages(ByteBuilder block) throws IOException {
    int pageCount = table.size / PageTable.ENTRY_BYTES;
    boolean isDense = listNumbers.size() >= lengthCodes.length / DENSE_SHARE_DIVISOR;
    byte[] heads = pageHeads.finishByte().bytes;
    ByteBuilder documentParts = documents.finishByte();
    for (int page = 0, headOffset = 0, startIndex = 0; page < pageCount; page++) {
      int postingCount = Byte.toUnsignedInt(heads[headOffset]) + 1;
      int headLength =
          HEADER_BYTES
              + Math.ceilDiv(postingCount * (heads[headOffset + 2] & ~GROUP_SIZES_FLAG), Byte.SIZE);
      int offset = documentParts.size;
      documentParts.append(heads, headOffset, headLength);
      if (!isDense) {
        appendGaps(documents, offset, startIndex, postingCount);
      }
      documentParts.appendChecksum(offset);
      PageTable.setDocumentEnd(table, page, documentParts.size);
      headOffset += headLength;
      startIndex += postingCount;
    }
    writeDocumentParts(block, pageCount, documentParts);
    block.appendLong(
        new StoredPostings.Summary(listNumbers.size(), isDense, averageLengthCode, maxShareCode)
            .encodeFields());
    output.writeRegion(table);
    if (isDense) {
      StoredBitmap.writeBitmap(
          output, listNumbers.elements(), listNumbers.size(), lengthCodes.length);
    }
  }

  /**
   * Completes the page whose head is at {@code offset} of {@code target}, and returns the bytes.
   */
  private ByteBuilder appendGaps(BitWriter target, int offset, int startIndex, int postingCount) {
    int[] allNumbers = listNumbers.elements();
    int previous = startIndex == 0 ? -1 : allNumbers[startIndex - 1];
    int gapBits = 0;
    for (int index = 0; index < postingCount; index++) {
      gaps[index] = allNumbers[startIndex + index] - previous - 1;
      previous = allNumbers[startIndex + index];
      gapBits |= gaps[index];
    }
    int gapWidth = BitWriter.getWidth(gapBits);
    target.appendAll(gaps, postingCount, gapWidth);
    ByteBuilder content = target.finishByte();
    content.bytes[offset + 1] = (byte) gapWidth;
    return content;
  }

  private void writeDocumentParts(ByteBuilder block, int pageCount, ByteBuilder documentParts)
      throws IOException {
    block.appendVarLong(pageCount);
    block.appendVarLong(documentParts.size);
    block.appendVarLong(positionBytes);
    block.appendVarLong(output.getOffset() - positionBytes);
    output.writeChecksummed(documentParts);
  }
}
