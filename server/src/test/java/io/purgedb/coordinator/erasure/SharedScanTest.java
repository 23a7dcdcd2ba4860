package io.purgedb.coordinator.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.erasure.SharedScan.Count;
import io.purgedb.coordinator.erasure.SharedScan.MatchedTarget;
import io.purgedb.testing.KnownBugs;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedScanTest {
  @Test
  void expectedFailureUpdatedDocumentBeyondTheKeyLimitIsCountedOnce() {
    long documentCount = SharedScan.KeyLimits.DEFAULT.shardKeyCount() + 1L;
    Count count = new Count(null, "0", Long.MAX_VALUE);
    List<Count> counts = List.of(count);
    SharedScan scan = new SharedScan(null, null, counts, "0", SharedScan.KeyLimits.DEFAULT);
    scan.selectNextShard();
    Target target = new Target("visit", 0, null, null);
    for (long keyHash = 1; keyHash <= documentCount; keyHash++) {
      scan.addMatch(count, new MatchedTarget(target, keyHash, counts));
    }

    scan.addMatch(count, new MatchedTarget(target, documentCount, counts));
    scan.finishCounts(true);

    long matchCount = count.result.join().matchCount();
    KnownBugs.expectFailure("W18", () -> assertThat(matchCount).isEqualTo(documentCount));
  }
}
