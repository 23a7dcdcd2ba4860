package io.purgedb.storage.registry;

import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ColdEntry;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a registry file: pages of 2 KiB. Page 0 holds a {@link
 * io.purgedb.storage.log.FileHeader} with the file's id and the first page after the entries, and a
 * {@link RegistryLabel}. Each later section starts on a new page.
 *
 * <pre>
 * entries        in sequence order: sequence delta, key, covers, version, stem version
 * index          one word for each entry, sorted: 39 bits of the key's hash, 25 bits of its page
 * entry fences   for each page of entries, the first sequence of its block
 * index fences   for each page of the index, its first word
 * filter         the words of a {@code BloomFilter}
 * </pre>
 *
 * <p>A <em>block</em> is an int size, a kind byte, the content, and the CRC32C of all that XOR a
 * hash of the file's id and the page, padded to whole pages. A block of words is one page. A block
 * of entries is longer only if it holds one large entry, so the intact blocks of a damaged file can
 * be found without the other sections.
 */
public final class RegistryFormat {
  public static final int PAGE_BYTES = 2048;

  static final int ENTRIES = 1;
  static final int WORDS = 2;
  static final int FIRST_ENTRY_PAGE = 1;
  static final int BLOCK_HEADER_BYTES = Integer.BYTES + 1;
  static final int PAGE_CONTENT_BYTES = PAGE_BYTES - BLOCK_HEADER_BYTES - Integer.BYTES;
  static final int WORDS_PER_PAGE = PAGE_CONTENT_BYTES / Long.BYTES;
  static final int MIN_ENTRY_BYTES = 22;

  /** The bits of an index word that hold the page. */
  static final int PAGE_MASK = (1 << 25) - 1;

  private static final int KEY_BYTES = 16;
  private static final int VERSION_NUMBER_COUNT = 2;
  private static final String SUFFIX = ".registry";
  private static final byte[] NO_ID = {};

  private RegistryFormat() {}

  public static Path getPath(Path directory, long fileId) {
    return directory.resolve("%016x%s".formatted(fileId, SUFFIX));
  }

  public static boolean isRegistryFile(Path path) {
    return path.getFileName().toString().endsWith(SUFFIX);
  }

  /** Returns the index word of {@code key} with page 0. Files store it, so it must not change. */
  public static long computeFingerprint(DocumentKey key) {
    return HashCommon.murmurHash3(key.high() * 31 + key.low()) & ~(long) PAGE_MASK;
  }

  static int computeChecksumMask(long fileId, int page) {
    return (int) HashCommon.murmurHash3(fileId ^ page);
  }

  static int countBlockPages(int contentBytes) {
    return Math.ceilDiv(contentBytes + PAGE_BYTES - PAGE_CONTENT_BYTES, PAGE_BYTES);
  }

  static int countWordPages(int wordCount) {
    return Math.ceilDiv(wordCount, WORDS_PER_PAGE);
  }

  /** {@code previousSequence} is 0 for the first entry of a block. */
  static void writeEntry(ByteBuf content, ColdEntry entry, long previousSequence) {
    Document state = entry.state();
    writeVarLong(content, entry.sequence() - previousSequence);
    DocumentCodec.writeKey(content, state.key());
    DocumentCodec.writeCovers(content, state.covers());
    writeVarLong(content, state.version());
    writeVarLong(content, state.stemVersion());
  }

  static List<ColdEntry> readEntries(ByteBuf content) {
    List<ColdEntry> entries = new ArrayList<>();
    for (long sequence = 0; content.isReadable(); ) {
      sequence += readVarLong(content);
      entries.add(new ColdEntry(sequence, readState(content)));
    }
    return entries;
  }

  /** Returns the last entry of {@code key} in a block of entries, or null. It decodes no other. */
  static @Nullable ColdEntry findEntry(ByteBuf content, DocumentKey key) {
    long sequence = 0;
    long matchSequence = 0;
    byte[] bytes = content.array();
    int matchOffset = -1;
    for (int offset = content.readerIndex(); offset < content.writerIndex(); ) {
      sequence += readVarLong(content.readerIndex(offset));
      offset = content.readerIndex();
      if (bytes[offset] == (byte) (key.high() >>> 56)
          && content.getLong(offset) == key.high()
          && content.getLong(offset + Long.BYTES) == key.low()) {
        matchOffset = offset;
        matchSequence = sequence;
      }
      DocumentCodec.skipCovers(content.readerIndex(offset + KEY_BYTES));
      offset = skipNumbers(bytes, content.readerIndex(), VERSION_NUMBER_COUNT);
    }
    return matchOffset < 0
        ? null
        : new ColdEntry(matchSequence, readState(content.readerIndex(matchOffset)));
  }

  /** Returns the offset after {@code count} variable-length numbers. */
  private static int skipNumbers(byte[] bytes, int startOffset, int count) {
    int offset = startOffset;
    for (int remaining = count; remaining > 0; ) {
      if (bytes[offset++] >= 0) {
        remaining--;
      }
    }
    return offset;
  }

  private static Document readState(ByteBuf content) {
    return new Document(
        DocumentCodec.readKey(content),
        NO_ID,
        List.of(),
        DocumentCodec.readCovers(content),
        readVarLong(content),
        readVarLong(content));
  }
}
