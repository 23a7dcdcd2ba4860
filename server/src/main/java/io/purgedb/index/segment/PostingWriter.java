package io.purgedb.index.segment;

import io.purgedb.index.postings.BitWriter;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.PostingSink;
import java.io.IOException;
import java.util.Arrays;

/**
 * Encodes posting lists with positions, in <em>pages</em> of up to 256 postings. A page has two
 * parts, so that a search without a phrase reads no position:
 *
 * <pre>
 * documents  the count - 1, the gap width and the frequency width (1 byte each); each frequency
 *            - 1; from the next byte each gap - 1 or, with the gap width {@link #BITMAP}, the
 *            64-bit words from that of the number after the previous page on
 * positions  those of each posting, with the position width of its document
 * </pre>
 *
 * A term's entry has, in LEB128 numbers, the page count, the length of the document parts and that
 * of the position parts. The page count 0 means that the two parts of one page follow. Otherwise
 * the file offset follows of: the position parts and then the document parts, each a region, and
 * for several pages one region with their <em>table</em>. That has for each page its last number (4
 * bytes) and the ends of its two regions (4 and 8), counted from the first one of their kind.
 */
final class PostingWriter extends PostingSink {
  static final int HEADER_BYTES = 3;
  static final int BITMAP = 0xFF;
  static final int TABLE_ENTRY_BYTES = 16;

  /** A search reads a bitmap much faster, so it may take this many more bits for each posting. */
  private static final int BITMAP_BONUS_BITS = 4;

  private final RegionWriter output;
  private final int maxInlineBytes;
  private final int[] gaps = new int[PAGE_LENGTH];

  private final BitWriter documents = new BitWriter();
  private final ByteBuilder table = new ByteBuilder(256);
  private int lastNumber;

  /** The number after the last one of the previous page. */
  private int pageStart;

  private long positionBytes;

  PostingWriter(RegionWriter output, int maxInlineBytes) {
    this.output = output;
    this.maxInlineBytes = maxInlineBytes;
  }

  @Override
  public void consumePage() throws IOException {
    writePage(encodeDocuments());
  }

  /** Ends the list of a term, and appends its entry to {@code block}. */
  void finishList(ByteBuilder block) throws IOException {
    boolean isInline = false;
    if (count > 0) {
      int offset = encodeDocuments();
      isInline =
          offset == 0 && documents.getSizeBytes() + positions.getSizeBytes() <= maxInlineBytes;
      if (!isInline) {
        writePage(offset);
      }
    }
    ByteBuilder documentParts = documents.finishByte();
    block.appendVarLong(table.size / TABLE_ENTRY_BYTES);
    block.appendVarLong(documentParts.size);
    if (isInline) {
      ByteBuilder positionPart = positions.finishByte();
      block.appendVarLong(positionPart.size);
      block.appendPadded(documentParts.bytes, 0, documentParts.size);
      block.appendPadded(positionPart.bytes, 0, positionPart.size);
    } else {
      block.appendVarLong(positionBytes);
      block.appendVarLong(output.getOffset() - positionBytes);
      output.writeChecksummed(documentParts);
      if (table.size > TABLE_ENTRY_BYTES) {
        output.writeRegion(table);
      }
    }
    documents.clear();
    positions.clear();
    table.size = 0;
    positionBytes = 0;
    pageStart = 0;
  }

  /** Appends the document part of the current page, and returns its offset. */
  private int encodeDocuments() {
    int offset = documents.getSizeBytes();
    int gapBits = 0;
    int frequencyBits = 0;
    int previous = pageStart - 1;
    for (int index = 0; index < count; index++) {
      gaps[index] = numbers[index] - previous - 1;
      previous = numbers[index];
      gapBits |= gaps[index];
      frequencyBits |= --frequencies[index];
    }
    lastNumber = previous;
    int gapWidth = BitWriter.getWidth(gapBits);
    int frequencyWidth = BitWriter.getWidth(frequencyBits);
    int wordCount = (lastNumber >>> 6) - (pageStart >>> 6) + 1;
    boolean isBitmap = wordCount * Long.SIZE <= count * (gapWidth + BITMAP_BONUS_BITS);
    documents.appendBits(
        (count - 1) | (isBitmap ? BITMAP : gapWidth) << 8 | frequencyWidth << 16,
        HEADER_BYTES * Byte.SIZE);
    documents.appendAll(frequencies, frequencyWidth == 0 ? 0 : count, frequencyWidth);
    ByteBuilder content = documents.finishByte();
    if (isBitmap) {
      appendBitmap(content, wordCount);
    } else {
      documents.appendAll(gaps, count, gapWidth);
      documents.finishByte();
    }
    count = 0;
    return offset;
  }

  private void appendBitmap(ByteBuilder content, int wordCount) {
    byte[] bytes = content.reserve(wordCount * Long.BYTES);
    int offset = content.size - (pageStart >>> 6) * Long.BYTES;
    Arrays.fill(bytes, content.size, content.size + wordCount * Long.BYTES, (byte) 0);
    content.size += wordCount * Long.BYTES;
    for (int index = 0; index < count; index++) {
      bytes[offset + (numbers[index] >>> 3)] |= (byte) (1 << (numbers[index] & 7));
    }
  }

  private void writePage(int documentOffset) throws IOException {
    documents.finishByte().appendChecksum(documentOffset);
    ByteBuilder positionPart = positions.finishByte();
    if (positionPart.size > 0) {
      output.writeRegion(positionPart);
      positionBytes += positionPart.size + Integer.BYTES;
    }
    positions.clear();
    table.appendInt(lastNumber);
    table.appendInt(documents.getSizeBytes());
    table.appendLong(positionBytes);
    pageStart = lastNumber + 1;
  }
}
