package io.purgedb.runtime.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;

/**
 * A file that is replaced as a whole: after a crash it has the old or the new content. The new
 * content is written to a temporary file, synced and renamed. All methods block, and one
 * replacement runs at a time. A replacement that failed may be repeated.
 *
 * <p>An <em>erasing</em> file also overwrites the content that it replaces. That content first
 * moves to {@code <name>.old}, so that a crash cannot free its blocks. Between the two renames the
 * file is absent, so a new process calls {@link #recoverFile} before it reads.
 */
public final class AtomicFile {
  private final FileSystem fileSystem;
  private final Path path;
  private final Path temporaryPath;
  private final Path replacedPath;
  private final boolean erasesReplacedContent;

  private AtomicFile(
      FileSystem fileSystem, Path path, String temporarySuffix, boolean erasesReplacedContent) {
    this.fileSystem = fileSystem;
    this.path = path;
    this.temporaryPath = path.resolveSibling(path.getFileName() + temporarySuffix);
    this.replacedPath = path.resolveSibling(path.getFileName() + ".old");
    this.erasesReplacedContent = erasesReplacedContent;
  }

  /** Returns a file whose earlier contents must not stay on the device. */
  public static AtomicFile createErasing(FileSystem fileSystem, Path path) {
    return new AtomicFile(fileSystem, path, ".tmp", true);
  }

  /**
   * Returns a file whose replaced content is only unlinked, because it holds nothing to erase or
   * because a user may have other readers or hard links of it.
   */
  public static AtomicFile createUnlinking(
      FileSystem fileSystem, Path path, String temporarySuffix) {
    return new AtomicFile(fileSystem, path, temporarySuffix, false);
  }

  public Path getPath() {
    return path;
  }

  /**
   * Completes or reverts an interrupted replacement, durably.
   *
   * @return whether the file exists
   */
  public boolean recoverFile() throws IOException {
    if (erasesReplacedContent && fileSystem.exists(replacedPath)) {
      if (!fileSystem.exists(path)) {
        fileSystem.rename(replacedPath, path);
      }
      syncDirectory();
      FileEraser.eraseFile(fileSystem, replacedPath);
    }
    discardTemporary();
    boolean exists = fileSystem.exists(path);
    if (exists) {
      syncDirectory();
    }
    return exists;
  }

  /** Durably replaces the content by the remaining bytes of {@code content}. */
  public void replaceContent(ByteBuffer content) throws IOException {
    try (FileHandle temporaryFile = openTemporary()) {
      temporaryFile.write(content, 0);
      commitTemporary(temporaryFile);
    }
  }

  /** Opens an empty file for the next content. The caller closes it. */
  public FileHandle openTemporary() throws IOException {
    // A leftover is not reused, because the pages of a file whose sync failed are in an unknown
    // state.
    if (fileSystem.exists(temporaryPath) || fileSystem.exists(replacedPath)) {
      recoverFile();
    }
    return fileSystem.open(temporaryPath);
  }

  /** Durably makes {@code temporaryFile}, the result of {@link #openTemporary}, the content. */
  public void commitTemporary(FileHandle temporaryFile) throws IOException {
    temporaryFile.sync();
    boolean hasContentToErase = erasesReplacedContent && fileSystem.exists(path);
    if (hasContentToErase) {
      fileSystem.rename(path, replacedPath);
    }
    fileSystem.rename(temporaryPath, path);
    syncDirectory();
    if (hasContentToErase) {
      FileEraser.eraseFile(fileSystem, replacedPath);
    }
  }

  /** Erases the temporary file, if it exists. */
  public void discardTemporary() throws IOException {
    if (fileSystem.exists(temporaryPath)) {
      // The rename of eraseFile must be durable before the first zeros are.
      syncDirectory();
      FileEraser.eraseFile(fileSystem, temporaryPath);
    }
  }

  /**
   * Durably overwrites and deletes the file. After a crash it is intact or absent, unless the disk
   * had no space for a rename: then it may be partly zeroed.
   */
  public void eraseFile() throws IOException {
    if (recoverFile()) {
      try {
        fileSystem.rename(path, temporaryPath);
      } catch (DiskFullException _) {
        FileEraser.eraseFile(fileSystem, path);
      }
      discardTemporary();
    }
  }

  private void syncDirectory() throws IOException {
    fileSystem.syncDirectory(Objects.requireNonNull(path.getParent()));
  }
}
