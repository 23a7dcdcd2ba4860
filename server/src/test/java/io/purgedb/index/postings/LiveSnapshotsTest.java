package io.purgedb.index.postings;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.postings.LiveSnapshots.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiveSnapshotsTest {
  private static final class Read {
    final Snapshot snapshot;
    final long[] expectedBits;

    Read(Snapshot snapshot, long[] expectedBits) {
      this.snapshot = snapshot;
      this.expectedBits = expectedBits;
    }
  }

  private final long[] liveBits = new long[64];
  private final LiveSnapshots snapshots = new LiveSnapshots();

  LiveSnapshotsTest() {
    Arrays.fill(liveBits, -1);
  }

  private void removeDocument(int number) {
    Bitmaps.clearBit(liveBits, number);
    snapshots.recordRemoval(number);
  }

  @Test
  void releasedSnapshotIsUpdatedInsteadOfCopied() {
    Snapshot first = snapshots.acquireSnapshot(liveBits);
    first.releaseSnapshot();
    removeDocument(70);

    assertThat(snapshots.acquireSnapshot(liveBits).bits).isSameAs(first.bits).isEqualTo(liveBits);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void snapshotKeepsTheBitsOfItsAcquisitionUntilItIsReleased(long seed) {
    Random random = new Random(seed);
    List<Read> reads = new ArrayList<>();
    for (int step = 0; step < 5_000; step++) {
      int choice = random.nextInt(100);
      if (choice < 25) {
        reads.add(new Read(snapshots.acquireSnapshot(liveBits), liveBits.clone()));
      } else if (choice < 55 && !reads.isEmpty()) {
        reads.remove(random.nextInt(reads.size())).snapshot.releaseSnapshot();
      } else if (choice < 99) {
        removeDocument(random.nextInt(liveBits.length * Long.SIZE));
      } else {
        Arrays.fill(liveBits, random.nextLong());
        snapshots.discardSnapshots();
      }
      reads.forEach(read -> assertThat(read.snapshot.bits).isEqualTo(read.expectedBits));
    }
  }
}
