package io.purgedb.storage.log;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.file.Path;

/** Changes the files of a closed log. */
public final class LogFiles {
  private LogFiles() {}

  /** Deletes the segments that start after {@code position}, as if they were never allocated. */
  public static void deleteReadySegments(FileSystem fileSystem, Path directory, long position)
      throws IOException {
    Path lastPath = LogSegment.getPath(directory, position, /* isStripped= */ false);
    for (Path path : fileSystem.list(directory)) {
      if (path.toString().endsWith(".segment") && path.compareTo(lastPath) > 0) {
        fileSystem.delete(path);
      }
    }
    Path manifestPath = directory.resolve(Manifest.FILE_NAME);
    try (FileHandle file = fileSystem.open(manifestPath)) {
      Manifest manifest = new Manifest(manifestPath, file);
      manifest.writeAllocatedPosition(manifest.read().salt(), position);
    }
  }
}
