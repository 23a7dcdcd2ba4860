package io.purgedb.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LocationTableTest {
  @Test
  void keepsLocationsWhenTheirPagesWiden() {
    SplittableRandom random = new SplittableRandom(1);
    LocationTable table = new LocationTable();
    int[] expected = new int[4096];
    for (int entryBytes = 3; entryBytes <= 4; entryBytes++) {
      for (int count = 0; count < expected.length; count++) {
        int slot = random.nextInt(1, entryBytes == 3 ? 16 : 1024);
        int number = random.nextInt(entryBytes == 3 ? 1 << 20 : PartSet.MAX_PART_DOCUMENT_COUNT);
        int ordinal = random.nextInt(expected.length);
        expected[ordinal] = count % 5 == 0 ? 0 : slot << PartSet.NUMBER_BITS | number;
        table.setLocation(ordinal, expected[ordinal]);
      }

      assertThat(IntStream.range(0, expected.length).map(table::getLocation).toArray())
          .isEqualTo(expected);
      assertThat(table.getCount())
          .isEqualTo(Arrays.stream(expected).filter(location -> location != 0).count());
      assertThat(table.getHeapSizeBytes() / expected.length).isEqualTo(entryBytes);
    }
  }
}
