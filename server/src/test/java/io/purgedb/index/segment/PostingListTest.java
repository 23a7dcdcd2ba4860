package io.purgedb.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.buffer.WordBuffer;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.Intersection;
import io.purgedb.index.postings.PageBounds;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.Shares;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.TermPostings;
import io.purgedb.model.Archive;
import io.purgedb.model.Checksums;
import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.testing.SimulatedFileSystem;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One segment with lists from a bitmap of several chunks down to an inline page. */
class PostingListTest {
  private static final int DOCUMENT_COUNT = 20_001;
  private static final TextAnalyzer ANALYZER = new TextAnalyzer(List.of("*"));

  /** Word {@code i} is in one of this many documents. */
  private static final int[] SHARE_DIVISORS = {1, 3, 28, 36, 78, 300, 5000};

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[][] frequencies = new int[SHARE_DIVISORS.length][DOCUMENT_COUNT];
  private final int[][] firstPositions = new int[SHARE_DIVISORS.length][DOCUMENT_COUNT];
  private FileHandle file;
  private Segment segment;

  @BeforeEach
  void writeSegment() throws IOException {
    List<Document> documents =
        IntStream.range(0, DOCUMENT_COUNT).mapToObj(this::drawDocument).toList();
    WordBuffer buffer = WordBuffer.analyzeDocuments(ANALYZER, documents, null, 1);
    int[] numbers = IntStream.range(0, DOCUMENT_COUNT).toArray();
    byte[] lengthCodes = Arrays.copyOf(buffer.lengthCodes, DOCUMENT_COUNT);
    Path path = Path.of("/segment");
    file = new SimulatedFileSystem(new SplittableRandom(1)).open(path);
    RegionWriter output = new RegionWriter(file);
    SegmentWriter writer =
        new SegmentWriter(output, 512, ANALYZER.getSuffixLength(), new long[0], lengthCodes);
    TermMerger merger = new TermMerger(List.of(buffer.iterateTerms(numbers)));
    for (TermIterator next; (next = merger.readNextTerm()) != null; ) {
      writer.addTerm(next, merger, DOCUMENT_COUNT);
    }
    ByteBuilder metadata =
        writer.finishTerms(
            numbers,
            new ByteBuilder(0),
            List.of(new Segment.Section(0, 0, DOCUMENT_COUNT, 1, 1, 1)));
    writer.addTextColumns(
        metadata, lengthCodes, new char[DOCUMENT_COUNT], numbers, ValuePages.NONE, List.of());
    writer.finishSegment(metadata, Segment.getVersion(ANALYZER));
    segment = Segment.readFrom(path, file, ANALYZER);
  }

  private Document drawDocument(int number) {
    int position = random.nextInt(12);
    StringBuilder text = new StringBuilder("filler ".repeat(position));
    for (int word = 0; word < SHARE_DIVISORS.length; word++) {
      if (random.nextInt(SHARE_DIVISORS[word]) == 0) {
        frequencies[word][number] = 1 + Integer.numberOfTrailingZeros(random.nextInt() | 1 << 9);
        // The positions of this posting exceed what the size of its group can hold.
        frequencies[word][number] += word == 0 && number == 1100 ? 6000 : 0;
        firstPositions[word][number] = position;
        position += frequencies[word][number];
        text.append(("w" + word + " ").repeat(frequencies[word][number]));
      }
    }
    byte[] id = ("d" + number).getBytes(UTF_8);
    Content content = new Content(false, ("{\"t\":\"" + text + "\"}").getBytes(UTF_8), new byte[0]);
    Leaf leaf = new Leaf(new Revision(1, 1, 1), 0, 1, new long[0], Archive.EMPTY, content);
    return new Document(DocumentKey.compute(new byte[0], id), id, List.of(leaf), Covers.NONE, 1, 0);
  }

  private TermPostings findList(int word, long retainableBytes) throws IOException {
    List<TermPostings> lists = new ArrayList<>();
    new SegmentReader(segment, RegionReader.BLOCKING, retainableBytes)
        .visitTerms((TermQuery) Query.parse("w" + word), (_, postings) -> lists.add(postings));
    return lists.getFirst();
  }

  private StoredPostings.Entry findEntry(int word) throws IOException {
    TermQuery query = (TermQuery) Query.parse("w" + word);
    SegmentCursor cursor = new SegmentCursor(segment, RegionReader.BLOCKING);
    cursor.seekTerm(query.bytes, query.length);
    return cursor.getListEntry();
  }

  @Test
  void onlyListsWithOneIn32DocumentsAreBitmaps() throws IOException {
    for (int word = 0; word < SHARE_DIVISORS.length; word++) {
      assertThat(findEntry(word).summary().isDense()).isEqualTo(SHARE_DIVISORS[word] < 32);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 48 << 10, 1 << 20})
  void intersectionsAreExactForEveryFormAndRangeOfTheSet(long cacheBytes) throws IOException {
    segment.cache = new RegionCache(cacheBytes).addSegment();
    for (int round = 0; round < 120; round++) {
      int start = round % 3 == 0 ? 0 : random.nextInt(DOCUMENT_COUNT);
      int end = round % 3 == 0 ? DOCUMENT_COUNT : random.nextInt(start, DOCUMENT_COUNT) + 1;
      int divisor = 1 << random.nextInt(13);
      int[] members =
          IntStream.range(start, end).filter(_ -> random.nextInt(divisor) == 0).toArray();
      long[] words = new long[Bitmaps.getWordCount(DOCUMENT_COUNT)];
      Bitmaps.setBits(words, members, 0, members.length, 0);
      DocumentSet set = DocumentSet.wrapBitmap(words, DOCUMENT_COUNT, members.length);
      set = start == 0 ? set : set.narrowRange();
      for (int count = 0; count < 3; count++) {
        int word = random.nextInt(SHARE_DIVISORS.length);
        set = findList(word, random.nextBoolean() ? 0 : 1 << 20).intersectWith(set);
        members = IntStream.of(members).filter(number -> frequencies[word][number] > 0).toArray();
        IntArrayList found = new IntArrayList();
        set.visitMembers(found::add);
        assertThat(found.toIntArray()).as("round %d", round).isEqualTo(members);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 48 << 10, 1 << 20})
  void intersectionOfSeveralListsInAnyOrderIsExact(long cacheBytes) throws IOException {
    segment.cache = new RegionCache(cacheBytes).addSegment();
    for (int round = 0; round < 400; round++) {
      int start = round % 2 == 0 ? 0 : random.nextInt(DOCUMENT_COUNT - 100);
      int deadPercent = random.nextInt(100);
      int[] members =
          IntStream.range(start, DOCUMENT_COUNT)
              .filter(_ -> random.nextInt(100) >= deadPercent)
              .toArray();
      long[] words = new long[Bitmaps.getWordCount(DOCUMENT_COUNT)];
      Bitmaps.setBits(words, members, 0, members.length, 0);
      DocumentSet scope =
          DocumentSet.wrapBitmap(words, DOCUMENT_COUNT, members.length)
              .selectRange(start, DOCUMENT_COUNT);
      boolean isCount = random.nextBoolean();
      Intersection intersection = Intersection.startWith(scope, isCount);
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        int word = random.nextInt(round % 3 == 0 ? 3 : 5);
        findList(word, 0).retainIn(intersection);
        members = IntStream.of(members).filter(number -> frequencies[word][number] > 0).toArray();
      }
      if (isCount) {
        assertThat(intersection.finishCount()).as("round %d", round).isEqualTo(members.length);
      } else {
        IntArrayList found = new IntArrayList();
        intersection.finishSet().visitMembers(found::add);
        assertThat(found.toIntArray()).as("round %d", round).isEqualTo(members);
      }
    }
  }

  @Test
  void positionsAreExactAfterSkipsOfEveryLength() throws IOException {
    IntArrayList positions = new IntArrayList();
    for (int word = 0; word < SHARE_DIVISORS.length; word++) {
      for (int maxSkip = 1; maxSkip < 10_000; maxSkip *= 4) {
        PostingCursor cursor = findList(word, 0).openCursor();
        for (int number = cursor.advanceTo(random.nextInt(maxSkip));
            number != PostingCursor.END;
            number = cursor.advanceTo(number + 1 + random.nextInt(maxSkip))) {
          cursor.readPositions(positions);
          int start = firstPositions[word][number];
          assertThat(positions.toIntArray())
              .isEqualTo(IntStream.range(start, start + frequencies[word][number]).toArray());
        }
      }
    }
  }

  @Test
  void pagesBoundTheirSharesUnderEveryAverageLength() throws IOException {
    for (int word = 0; word < SHARE_DIVISORS.length; word++) {
      for (int averageLength : new int[] {1, 8, 9, 10, 11, 500}) {
        TermPostings list = findList(word, 0);
        PageBounds bounds = list.readPageBounds(averageLength);
        PostingCursor cursor = list.openCursor();
        for (int page = 0, number = cursor.advanceTo(0);
            number != PostingCursor.END;
            number = cursor.advanceTo(number + 1)) {
          page += number < bounds.getEndNumber(page) ? 0 : 1;
          float norm = Shares.computeNorm(segment.lengthCodes[number], averageLength);
          double share = Shares.computeShare(frequencies[word][number], norm);
          if (cursor.getFrequency() != frequencies[word][number]
              || share > Math.min(bounds.getMaxShare(page), list.getMaxShare(averageLength))
              || bounds.findPage(page, share, PostingCursor.END) != page) {
            throw new AssertionError(
                "word %d, document %d, average length %d".formatted(word, number, averageLength));
          }
        }
      }
    }
  }

  @Test
  void auditDetectsAWrongShareWithAValidChecksum() throws IOException {
    ListAudit.checkSegment(segment);
    StoredPostings.Entry entry = findEntry(3);
    changeRegion(
        entry.getTableOffset(),
        entry.getTableBytes() - Integer.BYTES,
        bytes -> bytes[PageTable.ENTRY_BYTES - 1]--);

    assertThatThrownBy(() -> ListAudit.checkSegment(segment))
        .isInstanceOf(CorruptIndexException.class)
        .hasMessageContaining("page share");
  }

  @Test
  void auditDetectsABitAfterTheLastPage() throws IOException {
    StoredPostings.Entry entry = findEntry(2);
    int length = Bitmaps.getWordCount(DOCUMENT_COUNT) * Long.BYTES - 2048;
    changeRegion(
        entry.getTableOffset() + entry.getTableBytes() + 2 * (1024 + Integer.BYTES),
        length,
        bytes -> bytes[length - 1] = 1);

    assertThatThrownBy(() -> ListAudit.checkSegment(segment))
        .isInstanceOf(CorruptIndexException.class)
        .hasMessageContaining("bit count");
  }

  @Test
  void searchDetectsADamagedChunk() throws IOException {
    StoredPostings.Entry entry = findEntry(0);
    file.write(ByteBuffer.allocate(1), entry.getTableOffset() + entry.getTableBytes() + 1500);
    long[] words = new long[Bitmaps.getWordCount(DOCUMENT_COUNT)];
    Bitmaps.fillRange(words, 0, DOCUMENT_COUNT, true);
    DocumentSet all = DocumentSet.wrapBitmap(words, DOCUMENT_COUNT, DOCUMENT_COUNT);

    assertThatThrownBy(() -> findList(0, 0).intersectWith(all))
        .isInstanceOf(CorruptIndexException.class)
        .hasMessageContaining("checksum");
  }

  private void changeRegion(long offset, int length, Consumer<byte[]> change) throws IOException {
    byte[] bytes = RegionReader.BLOCKING.read(segment, offset, length);
    change.accept(bytes);
    Bytes.setInt(bytes, length, Checksums.computeCrc32c(bytes, 0, length));
    file.write(ByteBuffer.wrap(bytes, 0, length + Integer.BYTES), offset);
  }
}
