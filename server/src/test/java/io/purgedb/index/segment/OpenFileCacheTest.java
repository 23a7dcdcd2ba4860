package io.purgedb.index.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.index.segment.OpenFileCache.CachedFile;
import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OpenFileCacheTest {
  @Test
  void blockingReadReopensAnEvictedFileButNoClosedOne(@TempDir Path directory) throws IOException {
    OpenFileCache cache = new OpenFileCache(new LinuxFileSystem(), 1);
    CachedFile first = cache.openFile(Files.write(directory.resolve("first"), new byte[] {1}), 1);
    CachedFile second = cache.openFile(Files.write(directory.resolve("second"), new byte[] {2}), 1);

    assertThat(first.tryReadCached(new byte[1], 1, 0)).isFalse();
    assertThat(readFirstByte(first)).isEqualTo(1);
    assertThat(readFirstByte(second)).isEqualTo(2);

    first.closeFile();
    second.closeFile();
    assertThatThrownBy(() -> readFirstByte(first)).isInstanceOf(IOException.class);
  }

  private static int readFirstByte(CachedFile file) throws IOException {
    ByteBuffer target = ByteBuffer.allocate(1);
    file.readBytes(target, 0);
    return target.get(0);
  }
}
