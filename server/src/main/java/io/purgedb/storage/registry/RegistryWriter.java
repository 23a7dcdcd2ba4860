package io.purgedb.storage.registry;

import static io.purgedb.storage.registry.RegistryFormat.FIRST_ENTRY_PAGE;
import static io.purgedb.storage.registry.RegistryFormat.PAGE_BYTES;
import static io.purgedb.storage.registry.RegistryFormat.PAGE_MASK;
import static io.purgedb.storage.registry.RegistryFormat.WORDS_PER_PAGE;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.BloomFilter;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.log.FileHeader;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.RecordFormat;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Writes one registry file from front to back. The caller either appends entries and calls {@link
 * #finishEntries}, or appends encoded blocks and then index words and calls {@link #finishFile}.
 */
public final class RegistryWriter {
  private static final int WRITE_BYTES = 256 << 10;

  /** These are written last, and an encrypted file permits one write of each offset. */
  private static final int HEADER_BYTES = FileHeader.SIZE_BYTES + RegistryLabel.SIZE_BYTES;

  private final FileHandle file;
  private final long fileId;
  private final int shardHandle;
  private final ByteBuf output = Log.createBuffer().writeZero(PAGE_BYTES - HEADER_BYTES);
  private final ByteBuf content = Log.createBuffer();
  private final LongArrayList entryFences = new LongArrayList();
  private final LongArrayList indexFences = new LongArrayList();
  private final LongArrayList unsortedWords = new LongArrayList();
  private long[] filter = {};
  private long blockSequence;
  private long previousSequence;
  private long outputOffset = HEADER_BYTES;
  private int pageCount = FIRST_ENTRY_PAGE;
  private int indexWordCount;

  public RegistryWriter(FileHandle file, long fileId, int shardHandle) {
    this.shardHandle = shardHandle;
    this.file = file;
    this.fileId = fileId;
  }

  /** Writes and syncs a file of {@code entries}, which are not empty and in sequence order. */
  public RegistryFile writeEntries(List<ColdEntry> entries) throws IOException {
    for (ColdEntry entry : entries) {
      appendEntry(entry);
    }
    return finishEntries(entries.getLast().sequence());
  }

  /** Returns the page at which the next block starts. */
  int getPageCount() {
    return pageCount;
  }

  void appendEntry(ColdEntry entry) throws IOException {
    int oldSizeBytes = content.writerIndex();
    if (oldSizeBytes == 0) {
      blockSequence = entry.sequence();
      previousSequence = 0;
    }
    RegistryFormat.writeEntry(content, entry, previousSequence);
    if (oldSizeBytes > 0 && content.writerIndex() > RegistryFormat.PAGE_CONTENT_BYTES) {
      appendEntryBlock(content.writerIndex(oldSizeBytes), blockSequence);
      content.clear();
      appendEntry(entry);
      return;
    }
    previousSequence = entry.sequence();
    unsortedWords.add(RegistryFormat.computeFingerprint(entry.state().key()) | pageCount);
  }

  /** Writes the index of the appended entries, and does {@link #finishFile}. */
  RegistryFile finishEntries(long lastSequence) throws IOException {
    if (content.isReadable()) {
      appendEntryBlock(content, blockSequence);
    }
    Arrays.sort(unsortedWords.elements(), 0, unsortedWords.size());
    beginIndex(unsortedWords.size());
    for (int index = 0; index < unsortedWords.size(); index++) {
      appendIndexWord(unsortedWords.getLong(index));
    }
    return finishFile(lastSequence);
  }

  void appendEntryBlock(ByteBuf entries, long firstSequence) throws IOException {
    appendBlock(RegistryFormat.ENTRIES, entries);
    if (pageCount > PAGE_MASK) {
      throw new IllegalStateException(
          "registry file %016x exceeds %d pages of entries".formatted(fileId, PAGE_MASK));
    }
    while (FIRST_ENTRY_PAGE + entryFences.size() < pageCount) {
      entryFences.add(firstSequence);
    }
  }

  void beginIndex(int entryCount) {
    filter = new long[BloomFilter.computeWordCount(entryCount)];
    content.clear();
  }

  /** Appends {@code word}, which is at least the previous one. */
  void appendIndexWord(long word) throws IOException {
    if (indexWordCount++ % WORDS_PER_PAGE == 0) {
      indexFences.add(word);
    }
    BloomFilter.addFingerprint(filter, word & ~(long) PAGE_MASK);
    appendWord(word);
  }

  /** Writes the remaining sections and page 0, and syncs the file but not its directory. */
  RegistryFile finishFile(long lastSequence) throws IOException {
    finishWordPage();
    RegistryFile.Summary summary =
        new RegistryFile.Summary(entryFences.toLongArray(), indexFences.toLongArray(), filter);
    for (long[] section : List.of(summary.entryFences(), summary.indexFences(), filter)) {
      for (long word : section) {
        appendWord(word);
      }
      finishWordPage();
    }
    writeOutput();
    new FileHeader(fileId, summary.getIndexPage(), 0).write(file, 0);
    file.sync();
    RegistryFile.Descriptor descriptor =
        new RegistryFile.Descriptor(fileId, indexWordCount, lastSequence);
    long firstSequence = entryFences.isEmpty() ? lastSequence : entryFences.getLong(0);
    new RegistryLabel(shardHandle, firstSequence, descriptor).write(file);
    file.sync();
    return new RegistryFile(descriptor, file, pageCount, summary);
  }

  /** Syncs what was written, which limits the dirty pages that commits would queue behind. */
  void syncOutput() throws IOException {
    file.sync();
  }

  private void appendWord(long word) throws IOException {
    if (content.writeLong(word).readableBytes() == WORDS_PER_PAGE * Long.BYTES) {
      finishWordPage();
    }
  }

  private void finishWordPage() throws IOException {
    if (content.isReadable()) {
      appendBlock(RegistryFormat.WORDS, content);
      content.clear();
    }
  }

  private void appendBlock(int kind, ByteBuf blockContent) throws IOException {
    int startIndex = output.writerIndex();
    int blockPageCount = RegistryFormat.countBlockPages(blockContent.readableBytes());
    output.writeInt(RegistryFormat.BLOCK_HEADER_BYTES + blockContent.readableBytes());
    output.writeByte(kind).writeBytes(blockContent);
    RecordFormat.appendChecksum(
        output, startIndex, RegistryFormat.computeChecksumMask(fileId, pageCount));
    output.writeZero(startIndex + blockPageCount * PAGE_BYTES - output.writerIndex());
    pageCount += blockPageCount;
    if (output.writerIndex() >= WRITE_BYTES) {
      writeOutput();
    }
  }

  private void writeOutput() throws IOException {
    file.write(output.nioBuffer(), outputOffset);
    outputOffset += output.writerIndex();
    output.clear();
  }
}
