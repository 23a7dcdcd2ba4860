package io.purgedb.storage.registry;

import static io.purgedb.storage.registry.RegistryFormat.BLOCK_HEADER_BYTES;
import static io.purgedb.storage.registry.RegistryFormat.FIRST_ENTRY_PAGE;
import static io.purgedb.storage.registry.RegistryFormat.PAGE_BYTES;
import static io.purgedb.storage.registry.RegistryFormat.PAGE_MASK;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.BloomFilter;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.log.FileHeader;
import io.purgedb.storage.log.RecordFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open registry file; see {@link RegistryFormat}. A read that needs a damaged page throws {@link
 * DamagedFileException}, so damage never appears as an absent entry.
 */
public final class RegistryFile implements Closeable {
  /**
   * What the log stores about a file.
   *
   * @param lastSequence no entry has a higher sequence, and all entries of later files do
   */
  public record Descriptor(long id, int entryCount, long lastSequence) {}

  /** The sections that stay in memory. */
  record Summary(long[] entryFences, long[] indexFences, long[] filter) {
    int getIndexPage() {
      return FIRST_ENTRY_PAGE + entryFences.length;
    }
  }

  private final Descriptor descriptor;
  private final FileHandle file;
  private final int pageCount;

  /** Null if the header or one of these sections is damaged. */
  private final @Nullable Summary summary;

  RegistryFile(Descriptor descriptor, FileHandle file, int pageCount, @Nullable Summary summary) {
    this.descriptor = descriptor;
    this.file = file;
    this.pageCount = pageCount;
    this.summary = summary;
  }

  /** Opens a file. A missing one is created empty, and is not {@link #hasSummary usable}. */
  public static RegistryFile open(FileSystem fileSystem, Path directory, Descriptor descriptor)
      throws IOException {
    Path path = RegistryFormat.getPath(directory, descriptor.id());
    FileHandle file = fileSystem.open(path);
    int pageCount = (int) (file.getSize() / PAGE_BYTES);
    RegistryFile unusable = new RegistryFile(descriptor, file, pageCount, null);
    FileHeader header = FileHeader.read(file, path, 0);
    if (header == null || header.salt() != descriptor.id()) {
      return unusable;
    }
    try {
      return new RegistryFile(
          descriptor, file, pageCount, unusable.readSummary((int) header.startPosition()));
    } catch (DamagedFileException _) {
      return unusable;
    }
  }

  public Descriptor getDescriptor() {
    return descriptor;
  }

  public boolean isEncrypted() {
    return file.isEncrypted();
  }

  public int getPageCount() {
    return pageCount;
  }

  /** Returns false if the file was found damaged on opening. Every lookup and scan then throws. */
  public boolean hasSummary() {
    return summary != null;
  }

  /** Returns false only if the file has no entry with {@code fingerprint}. Memory only. */
  public boolean mightContain(long fingerprint) {
    return summary == null || BloomFilter.mightContain(summary.filter, fingerprint);
  }

  /** Returns the latest entry of {@code key} in this file, or null. */
  public @Nullable ColdEntry findEntry(DocumentKey key, PageReader reader) throws IOException {
    long fingerprint = RegistryFormat.computeFingerprint(key);
    if (!mightContain(fingerprint)) {
      return null;
    }
    Summary sections = getSummary();
    long highestWord = fingerprint | PAGE_MASK;
    // The words of one fingerprint are in page order, and may span several pages of the index.
    for (int fence = findLastAtMost(sections.indexFences, highestWord); fence >= 0; fence--) {
      long[] words = readWordPage(sections.getIndexPage() + fence, reader);
      for (int index = findLastAtMost(words, highestWord); index >= 0; index--) {
        if (words[index] < fingerprint) {
          return null;
        }
        ByteBuf block = readEntryBlock((int) words[index] & PAGE_MASK, reader);
        ColdEntry entry = RegistryFormat.findEntry(block, key);
        if (entry != null) {
          return entry;
        }
      }
    }
    return null;
  }

  /**
   * Adds the entries after {@code afterSequence} to {@code entries}, until that has {@code
   * maxCount} elements or {@code maxPageCount} pages, at least 2, were read.
   *
   * @return whether no entry of this file is left
   */
  public boolean readEntries(
      long afterSequence, int maxCount, int maxPageCount, List<ColdEntry> entries)
      throws IOException {
    Summary sections = getSummary();
    int page = findBlockPage(sections, afterSequence);
    int initialCount = entries.size();
    for (int firstPage = page; page < sections.getIndexPage(); ) {
      if (page - firstPage >= maxPageCount && entries.size() > initialCount) {
        return false;
      }
      ByteBuf block = readEntryBlock(page, PageReader.BLOCKING);
      page += RegistryFormat.countBlockPages(block.readableBytes());
      for (ColdEntry entry : RegistryFormat.readEntries(block)) {
        if (entry.sequence() > afterSequence) {
          if (entries.size() >= maxCount) {
            return false;
          }
          entries.add(entry);
        }
      }
    }
    return true;
  }

  /**
   * Reads about {@code maxPageCount} pages of the entries and the index. The other sections are in
   * memory, and {@link #open} verifies them.
   *
   * @param firstPage 0, or the result of the previous call
   * @return the next page, or 0 at the end
   */
  public int verifyPages(int firstPage, int maxPageCount) throws IOException {
    Summary sections = getSummary();
    int endPage = sections.getIndexPage() + sections.indexFences.length;
    int page = Math.max(firstPage, FIRST_ENTRY_PAGE);
    while (page < Math.min(endPage, firstPage + maxPageCount)) {
      int kind = page < sections.getIndexPage() ? RegistryFormat.ENTRIES : RegistryFormat.WORDS;
      page +=
          RegistryFormat.countBlockPages(
              readBlock(page, kind, PageReader.BLOCKING).readableBytes());
    }
    return page < endPage ? page : 0;
  }

  /** Returns an upper bound of the entries after {@code afterSequence}. Memory only. */
  public long estimateCount(long afterSequence) {
    if (afterSequence >= descriptor.lastSequence) {
      return 0;
    }
    long entryPageCount =
        summary == null
            ? Integer.MAX_VALUE
            : summary.getIndexPage() - findBlockPage(summary, afterSequence);
    return Math.min(
        descriptor.entryCount, entryPageCount * (PAGE_BYTES / RegistryFormat.MIN_ENTRY_BYTES));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  Summary getSummary() throws DamagedFileException {
    if (summary == null) {
      throw new DamagedFileException(descriptor.id, 0);
    }
    return summary;
  }

  ByteBuf readEntryBlock(int page, PageReader reader) throws IOException {
    return readBlock(page, RegistryFormat.ENTRIES, reader);
  }

  long[] readWordPage(int page, PageReader reader) throws IOException {
    ByteBuf content = readBlock(page, RegistryFormat.WORDS, reader);
    long[] words = new long[content.readableBytes() / Long.BYTES];
    content.nioBuffer().asLongBuffer().get(words);
    return words;
  }

  /** Returns the content of the intact block of {@code kind} that starts at {@code page}. */
  private ByteBuf readBlock(int page, int kind, PageReader reader) throws IOException {
    if (page >= pageCount) {
      throw new DamagedFileException(descriptor.id, page);
    }
    byte[] bytes = new byte[PAGE_BYTES];
    reader.readPages(file, bytes, (long) page * PAGE_BYTES);
    int sizeBytes = ByteBuffer.wrap(bytes).getInt();
    long maxSizeBytes = Math.min(1L << 30, (long) (pageCount - page) * PAGE_BYTES);
    if (bytes[Integer.BYTES] != kind
        || sizeBytes < BLOCK_HEADER_BYTES
        || sizeBytes > maxSizeBytes - RecordFormat.CHECKSUM_BYTES) {
      throw new DamagedFileException(descriptor.id, page);
    }
    if (sizeBytes + RecordFormat.CHECKSUM_BYTES > PAGE_BYTES) {
      bytes = new byte[sizeBytes + RecordFormat.CHECKSUM_BYTES];
      reader.readPages(file, bytes, (long) page * PAGE_BYTES);
    }
    int mask = RegistryFormat.computeChecksumMask(descriptor.id, page);
    if (!RecordFormat.hasChecksum(bytes, 0, sizeBytes, mask)) {
      throw new DamagedFileException(descriptor.id, page);
    }
    return Unpooled.wrappedBuffer(bytes).setIndex(BLOCK_HEADER_BYTES, sizeBytes);
  }

  private Summary readSummary(int indexPage) throws IOException {
    Summary sections =
        new Summary(
            new long[indexPage - FIRST_ENTRY_PAGE],
            new long[RegistryFormat.countWordPages(descriptor.entryCount)],
            new long[BloomFilter.computeWordCount(descriptor.entryCount)]);
    int page = indexPage + sections.indexFences.length;
    for (long[] section : List.of(sections.entryFences, sections.indexFences, sections.filter)) {
      for (int offset = 0; offset < section.length; offset += RegistryFormat.WORDS_PER_PAGE) {
        long[] words = readWordPage(page++, PageReader.BLOCKING);
        System.arraycopy(words, 0, section, offset, words.length);
      }
    }
    return sections;
  }

  /** Returns the first page of the last block that starts at or below {@code sequence}. */
  private static int findBlockPage(Summary sections, long sequence) {
    long[] fences = sections.entryFences;
    int index = Math.max(0, findLastAtMost(fences, sequence));
    while (index > 0 && fences[index - 1] == fences[index]) {
      index--;
    }
    return FIRST_ENTRY_PAGE + index;
  }

  /** Returns the index of the last of the sorted {@code values} at most {@code bound}, or -1. */
  private static int findLastAtMost(long[] values, long bound) {
    int index = Arrays.binarySearch(values, bound);
    if (index < 0) {
      return -index - 2;
    }
    while (index + 1 < values.length && values[index + 1] == bound) {
      index++;
    }
    return index;
  }
}
