package io.purgedb.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.analysis.IdAnalyzer;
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

  private static Segment createSegment(int documentCount) {
    Segment segment =
        new Segment(
            Path.of("0.segment"), null, 0, Segment.getVersion(IdAnalyzer.INSTANCE), new byte[64]);
    segment.documentCount = documentCount;
    segment.liveCount = documentCount;
    return segment;
  }
}
