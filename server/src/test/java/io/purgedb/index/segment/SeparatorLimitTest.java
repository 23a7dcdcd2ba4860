package io.purgedb.index.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Segments of release 0.5.0, with a block for each term. */
class SeparatorLimitTest {
  private static final int TERM_COUNT = 4000;

  @Test
  void segmentWithShortSeparatorsOpens() throws IOException {
    assertThat(openSegment(100).blocks.getCount()).isEqualTo(TERM_COUNT);
  }

  @Test
  void segmentWithLongSeparatorsIsRebuiltInsteadOfLoaded() {
    assertThatThrownBy(() -> openSegment(2000))
        .isInstanceOf(CorruptIndexException.class)
        .hasMessageContaining("separators would take 8000000 bytes");
  }

  private static Segment openSegment(int separatorBytes) throws IOException {
    ByteBuilder metadata = new ByteBuilder(64);
    metadata.appendLong(0);
    metadata.appendInt(TERM_COUNT);
    metadata.appendInt(1);
    new Segment.Section(0, 0, TERM_COUNT, 1, 1, 1).write(metadata);
    appendInts(metadata, TERM_COUNT, index -> index);
    metadata.appendInt(1);
    metadata.appendLong(-1);
    metadata.appendInt(TERM_COUNT);
    for (long index = 0; index < TERM_COUNT; index++) {
      metadata.appendLong(index * separatorBytes);
    }
    appendInts(metadata, TERM_COUNT, _ -> separatorBytes);
    appendInts(metadata, TERM_COUNT + 1, index -> index);
    appendInts(metadata, TERM_COUNT + 1, index -> index * separatorBytes);
    metadata.appendInt(TERM_COUNT * separatorBytes);
    metadata.append(new byte[TERM_COUNT * separatorBytes], 0, TERM_COUNT * separatorBytes);

    Path path = Path.of("/segment");
    Analyzer analyzer = new JsonAnalyzer(List.of("field"));
    FileHandle file = new SimulatedFileSystem(new SplittableRandom(1)).open(path);
    new SegmentWriter(new RegionWriter(file), 512, 0, new long[0], new byte[0])
        .finishSegment(metadata, Segment.getVersion(analyzer));
    return Segment.readFrom(path, file, analyzer);
  }

  private static void appendInts(ByteBuilder target, int count, IntUnaryOperator getValue) {
    target.appendInt(count);
    for (int index = 0; index < count; index++) {
      target.appendInt(getValue.applyAsInt(index));
    }
  }
}
