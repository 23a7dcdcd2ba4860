package io.purgedb.index;

import static io.purgedb.index.IndexFixture.ERASURE_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.search.IdRange;
import io.purgedb.testing.SimulatedFileSystem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullDiskIndexTest {
  private final IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(8, 1024, 0));
  private final SimulatedFileSystem disk = fixture.indexDisk;

  @BeforeEach
  void fillDisk() {
    fixture.write("qzpatient", "qzasthma");
    for (int index = 0; index < 15; index++) {
      fixture.write("filler" + index, "filler");
    }
    fixture.scheduler.runFor(ERASURE_DEADLINE);
    assertThat(disk.containsText("qzasthma")).isTrue();
    disk.setCapacityBytes(disk.getUsedBytes());
  }

  @Test
  void erasesTermsAndIdsWithinTheDeadline() {
    fixture.purge("qzpatient");
    fixture.scheduler.runFor(ERASURE_DEADLINE);

    assertThat(disk.findFilesContaining("qzasthma")).isEmpty();
    assertThat(disk.findFilesContaining("qzpatient")).isEmpty();
    assertThat(fixture.countHits("filler")).isEqualTo(15);
    assertThat(fixture.listIds(IdRange.ALL)).hasSize(15);
  }

  @Test
  void keepsAnIndexWithoutPurges() {
    var files = disk.listAllFiles();
    for (int index = 0; index < 8; index++) {
      fixture.write("later" + index, "later");
    }
    fixture.scheduler.runFor(ERASURE_DEADLINE.multipliedBy(2));

    assertThat(disk.listAllFiles()).containsAll(files);
    assertThat(fixture.countHits("later")).isEqualTo(8);
  }
}
