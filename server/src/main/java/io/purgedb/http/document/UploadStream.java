package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.http.BodySource;
import io.purgedb.http.ContentMd5;
import io.purgedb.http.Request;
import io.purgedb.http.StrictGzipStream;
import io.purgedb.model.Attachment;
import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.security.DigestInputStream;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/** A streamed request body as blocking input, for a virtual thread. */
final class UploadStream extends InputStream {
  /** Reads a request body, and may block. */
  @FunctionalInterface
  interface BodyReader<T> {
    T readBody(InputStream body) throws IOException;
  }

  /** Reads an upload, and calls {@link #checkCovers} before it stores a chunk. May block. */
  @FunctionalInterface
  interface UploadReader<T> {
    T readUpload(InputStream body, Covers initialCovers) throws IOException;
  }

  private static final ThreadFactory THREADS = Thread.ofVirtual().name("upload").factory();

  private final BodySource source;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  private UploadStream(BodySource source) {
    this.source = source;
  }

  /**
   * Waits for the buffers of an attachment, and runs {@link #consumeBody} on a virtual thread.
   * Fails with status 503 if {@code id} is purged meanwhile, which the copies check only for a
   * chunk.
   */
  static <T> CompletableFuture<T> readBody(
      Request request,
      AttachmentService attachments,
      SpoolDirectory spoolDirectory,
      byte[] id,
      UploadReader<T> reader) {
    Supplier<CompletableFuture<Covers>> readCovers =
        () -> attachments.read(request.getDatabase(), id, false).thenApply(Document::covers);
    return readCovers
        .get()
        .thenApplyAsync(
            initialCovers -> {
              try (UploadPrefix prefix = new UploadPrefix(spoolDirectory)) {
                prefix.awaitBuffers(
                    request, computeBufferBytes(request, attachments.getBufferSizeBytes()));
                T result =
                    consumeBody(
                        request,
                        prefix.openStream(),
                        body -> reader.readUpload(body, initialCovers));
                checkCovers(initialCovers, readCovers.get().join());
                return result;
              } catch (IOException exception) {
                throw SpoolDirectory.createIoError(exception);
              }
            },
            UploadStream::startThread);
  }

  /** Throws status 503 if a purge has changed {@code initialCovers}. */
  static void checkCovers(Covers initialCovers, Covers currentCovers) {
    if (!currentCovers.equals(initialCovers)) {
      throw DatabaseException.createUnavailable("A purge of the document overlapped the upload.");
    }
  }

  /** Returns {@code maxSizeBytes}, or less if the body is known to need less. */
  static long computeBufferBytes(Request request, long maxSizeBytes) {
    String length = request.findHeader(HttpHeaderNames.CONTENT_LENGTH);
    return isCompressed(request) || length == null
        ? maxSizeBytes
        : Math.min(maxSizeBytes, 2 * Long.parseLong(length));
  }

  /** Runs {@code task} on a new virtual thread, in the current work class. */
  static void startThread(Runnable task) {
    WorkClass workClass = WorkClass.getCurrent();
    THREADS
        .newThread(
            () -> {
              workClass.makeCurrent();
              task.run();
            })
        .start();
  }

  /**
   * Runs {@code reader} on the decompressed body of {@code request}. Throws status 400 if the body
   * as sent does not match a {@code Content-MD5} header. Blocks.
   */
  static <T> T consumeBody(Request request, BodyReader<T> reader) {
    return consumeBody(request, InputStream.nullInputStream(), reader);
  }

  private static <T> T consumeBody(Request request, InputStream prefix, BodyReader<T> reader) {
    String expectedMd5 = request.findHeader(HttpHeaderNames.CONTENT_MD5);
    DigestInputStream sent =
        new DigestInputStream(
            new SequenceInputStream(prefix, new UploadStream(request.getBodySource())),
            AttachmentUpload.createMd5());
    sent.on(expectedMd5 != null);
    try (InputStream body = decompress(sent, isCompressed(request))) {
      T result = reader.readBody(body);
      body.transferTo(OutputStream.nullOutputStream());
      sent.transferTo(OutputStream.nullOutputStream());
      if (expectedMd5 != null) {
        ContentMd5.checkDigest(expectedMd5, sent.getMessageDigest());
      }
      return result;
    } catch (IOException exception) {
      throw DatabaseException.createBadRequest(
          "The request body is not valid gzip or multipart data.");
    }
  }

  private static boolean isCompressed(Request request) {
    return AttachmentParser.isCompressed(
        Objects.requireNonNullElse(
            request.findHeader(HttpHeaderNames.CONTENT_ENCODING), "identity"));
  }

  static InputStream decompress(InputStream input, boolean isCompressed) throws IOException {
    return isCompressed ? StrictGzipStream.openStream(input) : input;
  }

  /** Stores the rest of {@code input} as the bytes of {@code declared}. Blocks. */
  static Attachment storeAttachment(
      AttachmentService attachments,
      Request request,
      Document owner,
      Attachment declared,
      InputStream input,
      DeferredChunks deferred)
      throws IOException {
    // Only the end of the body shows whether it has its digest.
    if (request.findHeader(HttpHeaderNames.CONTENT_MD5) != null) {
      deferred.deferAllChunks(owner.toRegistryEntry());
    }
    AttachmentUpload upload =
        attachments.startUpload(request.getDatabase(), owner, deferred, declared);
    for (byte[] chunk = input.readNBytes(attachments.getChunkSizeBytes());
        chunk.length > 0;
        chunk = input.readNBytes(attachments.getChunkSizeBytes())) {
      upload.appendChunk(chunk).join();
    }
    return upload.finishUpload().join();
  }

  @Override
  public int read() {
    return fillBuffer() ? buffer.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (length == 0) {
      return 0;
    }
    if (!fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, offset, count);
    return count;
  }

  private boolean fillBuffer() {
    if (!buffer.hasRemaining()) {
      buffer = ByteBuffer.wrap(source.readChunk().join());
    }
    return buffer.hasRemaining();
  }
}
