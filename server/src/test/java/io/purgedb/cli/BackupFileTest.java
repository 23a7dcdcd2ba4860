package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  @TempDir private Path directory;

  @Test
  void detectsEveryTruncationAndEveryFlippedByte() throws IOException {
    byte[] bytes = createFile();
    assertThat(verifyBytes(bytes).payload()).containsExactly(1, 2, 3);
    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] truncated = Arrays.copyOf(bytes, offset);
      assertThatThrownBy(() -> verifyBytes(truncated)).isInstanceOf(IOException.class);
      byte[] flipped = bytes.clone();
      flipped[offset] ^= 0x10;
      assertThatThrownBy(() -> verifyBytes(flipped)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void detectsMissingFrameAndTrailingBytes() throws IOException {
    byte[] bytes = createFile();
    int frameBytes = 12;
    int secondFrameOffset = 12 + frameBytes;
    ByteArrayOutputStream spliced = new ByteArrayOutputStream();
    spliced.write(bytes, 0, secondFrameOffset);
    spliced.writeBytes(Arrays.copyOfRange(bytes, secondFrameOffset + frameBytes, bytes.length));

    assertThatThrownBy(() -> verifyBytes(spliced.toByteArray()))
        .hasMessageContaining("corrupt at byte 24: the checksum");
    assertThatThrownBy(() -> verifyBytes(Arrays.copyOf(bytes, bytes.length + 1)))
        .hasMessageContaining("bytes follow");
  }

  @Test
  void readsTheVersionOfRelease010AndWritesALaterOne() throws IOException {
    byte[] bytes = createFile();
    int versionOffset = 11;
    assertThat(bytes[versionOffset]).isGreaterThan((byte) 1);
    bytes[versionOffset] = 1;
    assertThat(verifyBytes(bytes).payload()).containsExactly(1, 2, 3);
  }

  private static byte[] createFile() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    BackupFile.Writer writer = new BackupFile.Writer(output);
    writer.writeFrame(BackupFile.FrameType.BACKUP_HEADER, new byte[] {1, 2, 3});
    writer.writeFrame(BackupFile.FrameType.STATES, new byte[] {4, 5, 6});
    writer.writeFrame(BackupFile.FrameType.END, new byte[0]);
    return output.toByteArray();
  }

  private BackupFile.Frame verifyBytes(byte[] bytes) throws IOException {
    return BackupFile.verifyFile(Files.write(directory.resolve("backup"), bytes), List.of());
  }
}
