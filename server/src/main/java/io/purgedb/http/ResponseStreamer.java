package io.purgedb.http;

import io.netty.buffer.Unpooled;
import io.purgedb.model.DatabaseException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Copies a {@link BodySource} to the socket, one chunk at a time, on the connection's loop. */
final class ResponseStreamer {
  private final Exchange exchange;
  private final HttpConnection connection;
  private final ResponseEncoder encoder;
  private final BodySource source;
  private boolean isHeadSent;
  private boolean isClosed;

  ResponseStreamer(
      Exchange exchange, HttpConnection connection, ResponseEncoder encoder, BodySource source) {
    this.exchange = exchange;
    this.connection = connection;
    this.encoder = encoder;
    this.source = source;
  }

  void start() {
    if (encoder.hasBody()) {
      readChunk();
    } else {
      close();
      exchange.writeLast(encoder.encodeResponse(), encoder.keepsAlive());
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      source.close();
    }
  }

  private void readChunk() {
    if (isClosed) {
      return;
    }
    CompletableFuture<byte[]> read;
    try {
      read = source.readChunk();
    } catch (RuntimeException failure) {
      read = CompletableFuture.failedFuture(failure);
    }
    // A task for each chunk bounds the stack depth and lets the loop serve other connections.
    read.whenComplete(
        (chunk, failure) ->
            connection.execute(exchange.getWorkClass(), () -> handleChunk(chunk, failure)));
  }

  private void handleChunk(byte[] chunk, @Nullable Throwable failure) {
    if (isClosed) {
      return;
    }
    if (failure != null) {
      DatabaseException error = Failures.toError(failure);
      close();
      if (isHeadSent && !encoder.isChunked()) {
        // After an orderly close, PouchDB's HTTP client waits for the missing bytes for ever, and
        // a proxy that speaks HTTP/1.0 takes the partial body for the whole.
        connection.resetConnection();
      } else if (isHeadSent) {
        exchange.writeLast(Unpooled.EMPTY_BUFFER, false);
      } else {
        exchange.respondWithFailure(error);
      }
      return;
    }
    if (!isHeadSent) {
      isHeadSent = true;
      connection.enqueueWrite(encoder.encodeResponse());
    }
    if (chunk.length == 0) {
      close();
      exchange.writeLast(encoder.encodeChunk(chunk), encoder.keepsAlive());
    } else if (source.isExhausted()) {
      close();
      exchange.writeLast(
          Unpooled.wrappedBuffer(encoder.encodeChunk(chunk), encoder.encodeChunk(new byte[0])),
          encoder.keepsAlive());
    } else {
      exchange.writeChunk(encoder.encodeChunk(chunk), this::readChunk);
    }
  }
}
