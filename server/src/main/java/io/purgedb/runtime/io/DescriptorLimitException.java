package io.purgedb.runtime.io;

import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** A file was not opened because the process or the system is at its limit of open files. */
public final class DescriptorLimitException extends FileSystemException {
  private static final long serialVersionUID = 1L;

  public DescriptorLimitException(Path path, String reason) {
    super(path.toString(), null, reason);
  }
}
