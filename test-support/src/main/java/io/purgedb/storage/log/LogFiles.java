package io.purgedb.storage.log;

import static java.util.Objects.requireNonNull;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Changes the files of a closed log. */
public final class LogFiles {
  private LogFiles() {}

  /** Deletes the last {@code count} ready segments, as if they were never allocated. */
  public static void deleteReadySegments(SimulatedFileSystem disk, int count) {
    List<Path> paths =
        disk.listAllFiles().stream()
            .filter(path -> path.toString().matches(".*/store/[0-9a-f]+[.]segment"))
            .sorted()
            .toList();
    Path firstDeleted = paths.get(paths.size() - count);
    long position = Long.parseLong(firstDeleted.getFileName().toString().substring(0, 16), 16);
    Path manifestPath = firstDeleted.resolveSibling(Manifest.FILE_NAME);
    try (FileHandle file = disk.open(manifestPath)) {
      Manifest manifest = new Manifest(manifestPath, file);
      manifest.writeAllocatedPosition(requireNonNull(manifest.read()).salt(), position);
      for (Path path : paths.subList(paths.size() - count, paths.size())) {
        disk.delete(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
