package io.purgedb.http.document;

import io.purgedb.http.Request;
import io.purgedb.http.document.SpoolDirectory.SpoolFile;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The part of an upload that arrives while it waits for buffers. A body that has arrived whole
 * cannot stall, so it need not wait for the uploads that have. Its methods block.
 */
final class UploadPrefix implements Closeable {
  private final SpoolDirectory directory;
  private @Nullable SpoolFile file;

  /** The last read, which follows the content of {@link #file}. */
  private byte[] tail = {};

  UploadPrefix(SpoolDirectory directory) {
    this.directory = directory;
  }

  /** Receives the body of {@code request} until it has buffers of {@code bufferBytes}. */
  void awaitBuffers(Request request, long bufferBytes) throws IOException {
    CompletableFuture<Void> grant = request.getResources().awaitUploadBuffers(bufferBytes);
    while (!grant.isDone() && directory.hasSpareSpace()) {
      if (tail.length > 0) {
        file = file != null ? file : directory.createFile();
        file.appendBytes(tail, tail.length);
        tail = new byte[0];
      }
      tail = request.getBodySource().readChunk().join();
      if (tail.length == 0) {
        grant = request.getResources().awaitBuffersOfReceivedUpload();
        break;
      }
    }
    grant.join();
  }

  InputStream openStream() throws IOException {
    InputStream tailStream = new ByteArrayInputStream(tail);
    return file == null ? tailStream : new SequenceInputStream(file.readFrom(0), tailStream);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
