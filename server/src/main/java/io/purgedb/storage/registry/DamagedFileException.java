package io.purgedb.storage.registry;

import java.io.IOException;

/** A page of a registry file is missing or fails its checksum. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  private final long fileId;

  DamagedFileException(long fileId, int page) {
    super("page %d of registry file %016x is missing or damaged".formatted(page, fileId));
    this.fileId = fileId;
  }

  public long getFileId() {
    return fileId;
  }
}
