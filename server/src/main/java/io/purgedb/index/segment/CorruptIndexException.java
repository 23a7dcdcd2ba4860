package io.purgedb.index.segment;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** An index's files are unreadable or do not belong to the copy's state, so it must be rebuilt. */
public final class CorruptIndexException extends IOException {
  private static final long serialVersionUID = 1L;

  CorruptIndexException(Path path, String reason, @Nullable Throwable cause) {
    super(path + ": " + reason, cause);
  }
}
