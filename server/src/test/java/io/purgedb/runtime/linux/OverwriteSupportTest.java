package io.purgedb.runtime.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverwriteSupportTest {
  @ParameterizedTest
  @CsvSource({
    "ext4, data=ordered, 0x80000, false",
    "xfs, rw, 0, false",
    "ext4, data=journal, 0x80000, true",
    "ext4, data=ordered, 0x84000, true",
    "btrfs, rw, 0, true",
    "zfs, rw, 0, true"
  })
  void detectsFileSystemsThatKeepOverwrittenData(
      String type, String mountOption, int inodeFlags, boolean isLimited) {
    assertThat(OverwriteSupport.findLimitation(type, List.of(mountOption), inodeFlags) != null)
        .isEqualTo(isLimited);
  }
}
