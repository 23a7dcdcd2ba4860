package io.purgedb.storage.log;

import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The file that names the start of the log: the same {@link FileHeader} in two disk blocks. They
 * are overwritten one after the other, which needs no free space and always leaves a valid one.
 */
record Manifest(Path path, FileHandle file) {
  static final String FILE_NAME = "manifest";

  private static final int SECOND_OFFSET = 4096;

  @Nullable FileHeader read() throws IOException {
    FileHeader first = FileHeader.read(file, path, 0);
    return first != null ? first : FileHeader.read(file, path, SECOND_OFFSET);
  }

  void write(FileHeader header) throws IOException {
    header.write(file, 0);
    file.sync();
    header.write(file, SECOND_OFFSET);
    file.sync();
  }
}
