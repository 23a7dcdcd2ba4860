package io.purgedb.http.document;

import io.purgedb.coordinator.find.RowSpool;
import io.purgedb.http.document.SpoolDirectory.SpoolFile;
import io.purgedb.model.DatabaseException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Holds the rows of a query in a {@link SpoolFile}, created on first use. Thread-safe. */
public final class ResultSpool implements RowSpool {
  private final SpoolDirectory directory;
  private @Nullable SpoolFile file;
  private volatile boolean isUsed;
  private volatile boolean isClosed;

  public ResultSpool(SpoolDirectory directory) {
    this.directory = directory;
  }

  @Override
  public synchronized long appendBytes(byte[] bytes) throws IOException {
    isUsed = true;
    if (isClosed || !directory.hasSpareSpace()) {
      closeFile();
      throw new IOException("the spool is closed, or its directory has no spare space");
    }
    try {
      file = file == null ? directory.createFile() : file;
      file.appendBytes(bytes, bytes.length);
      return file.getSizeBytes() - bytes.length;
    } catch (DatabaseException failure) {
      closeFile();
      throw new IOException(failure);
    }
  }

  @Override
  public synchronized byte[] readBytes(long offset, int length) throws IOException {
    if (file == null) {
      throw new IOException("the spool is closed");
    }
    return file.readBytes(offset, length);
  }

  @Override
  public synchronized InputStream openInput() throws IOException {
    return file == null ? InputStream.nullInputStream() : file.readFrom(0);
  }

  /** Deletes the file on another thread. */
  public void close() {
    isClosed = true;
    if (isUsed) {
      UploadStream.startThread(this::closeFile);
    }
  }

  private synchronized void closeFile() {
    isClosed = true;
    IOUtils.closeQuietly(file);
    file = null;
  }
}
