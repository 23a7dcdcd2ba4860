package io.purgedb.runtime.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverwriteSupportTest {
  @ParameterizedTest
  @CsvSource({
    "5.4.0-216-generic, false",
    "5.5, true",
    "5.14.0-427.el9, true",
    "6.4.16, true",
    "6.5-rc1, false",
    "6.12.1, false"
  })
  void detectsKernelsThatSkipTheFlushWithoutAJournal(String release, boolean isAffected) {
    assertThat(OverwriteSupport.skipsFlushWithoutJournal(release)).isEqualTo(isAffected);
  }

  @Test
  void detectsExt4WithoutAJournal() {
    assertThat(OverwriteSupport.lacksJournal(List.of("rw", "barrier"))).isTrue();
    assertThat(OverwriteSupport.lacksJournal(List.of("rw", "data=ordered"))).isFalse();
    assertThat(OverwriteSupport.lacksJournal(List.of())).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "ext4, data=ordered, 0x80000, false",
    "xfs, rw, 0, false",
    "ext4, data=journal, 0x80000, true",
    "ext4, data=ordered, 0x84000, true",
    "btrfs, rw, 0, true",
    "overlay, rw, 0, true",
    "nfs4, rw, 0, true",
    "fuse.s3fs, rw, 0, true",
    "zfs, rw, 0, true"
  })
  void detectsFileSystemsThatKeepOverwrittenData(
      String type, String mountOption, int inodeFlags, boolean isLimited) {
    assertThat(OverwriteSupport.findLimitation(type, List.of(mountOption), inodeFlags) != null)
        .isEqualTo(isLimited);
  }
}
