package io.purgedb.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.IdAnalyzer;
import io.purgedb.index.analysis.TextAnalyzer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  @Test
  void rewritesEachDocumentOnlyAFewTimesBeyondTheMaximumSegmentSize() {
    List<Segment> segments = new ArrayList<>();
    long flushedCount = 0;
    long mergedCount = 0;
    for (int flush = 0; flush < 2000; flush++) {
      segments.add(createSegment(45_000));
      flushedCount += 45_000;
      while (!MergePolicy.selectInputs(segments, 4).isEmpty()) {
        List<Segment> inputs = MergePolicy.selectInputs(segments, 4);
        int liveCount = inputs.stream().mapToInt(input -> input.liveCount).sum();
        assertThat(liveCount).isLessThanOrEqualTo(PartSet.MAX_PART_DOCUMENT_COUNT);
        segments.removeAll(inputs);
        segments.add(createSegment(liveCount));
        mergedCount += liveCount;
      }
      assertThat(MergePolicy.countMergeable(segments)).isLessThanOrEqualTo(12);
    }
    assertThat(mergedCount).isLessThanOrEqualTo(3 * flushedCount);
  }

  @Test
  void erasureKeepsSeveralSegmentsOfALargeTextIndexAndRewritesAnOversizedOne() {
    List<Segment> segments = new ArrayList<>();
    for (int documentCount : List.of(100_000, 800_000, 900_000, 3_000_000)) {
      segments.add(createSegment(new TextAnalyzer(List.of("*")), documentCount));
      segments.getLast().needsErasure = true;
    }

    for (List<Segment> expected :
        List.of(segments.subList(0, 2), segments.subList(2, 3), segments.subList(3, 4))) {
      assertThat(MergePolicy.selectInputs(segments, 4)).isEqualTo(expected);
      expected.forEach(segment -> segment.needsErasure = false);
    }
  }

  private static Segment createSegment(int documentCount) {
    return createSegment(IdAnalyzer.INSTANCE, documentCount);
  }

  private static Segment createSegment(Analyzer analyzer, int documentCount) {
    Segment segment =
        new Segment(Path.of("0.segment"), null, 0, Segment.getVersion(analyzer), new byte[64]);
    segment.documentCount = documentCount;
    segment.liveCount = documentCount;
    return segment;
  }
}
