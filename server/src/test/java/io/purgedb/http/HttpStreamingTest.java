package io.purgedb.http;

import static io.purgedb.http.TestConnection.formatHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import java.io.EOFException;
import java.net.SocketException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class HttpStreamingTest extends HttpServerTestBase {
  @Test
  void streamsChunksAsTheyBecomeAvailable() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    client.writeText(formatHead("GET", "/stream"));

    pendingChunks.take().complete("first".getBytes(UTF_8));
    assertThat(client.readHead().status()).isEqualTo(200);
    assertThat(client.readChunk()).asString(UTF_8).isEqualTo("first");
    pendingChunks.take().complete(new byte[0]);
    assertThat(client.readChunk()).isEmpty();

    sourceClosed.await();
    assertThat(client.sendRequest("GET", "/segments/a").status()).isEqualTo(200);
  }

  @Test
  void reportsStreamFailureByStatusOrByMissingTerminator() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    DatabaseException failure = DatabaseException.createUnavailable("no quorum");

    client.writeText(formatHead("GET", "/stream"));
    pendingChunks.take().completeExceptionally(failure);
    assertThat(client.readReply().status()).isEqualTo(503);

    client.writeText(formatHead("GET", "/stream"));
    pendingChunks.take().complete(new byte[1]);
    pendingChunks.take().completeExceptionally(failure);
    assertThatThrownBy(client::readReply).isInstanceOf(EOFException.class);
  }

  @Test
  void endsStreamForHttp10ClientByClosing() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    client.writeText("GET /stream HTTP/1.0\r\nConnection: keep-alive\r\n\r\n");

    pendingChunks.take().complete("text".getBytes(UTF_8));
    pendingChunks.take().complete(new byte[0]);

    assertThat(client.readHead().headers()).doesNotContainKey("Transfer-Encoding");
    assertThat(client.readToEnd()).isEqualTo("text");
  }

  @Test
  void reportsStreamFailureToHttp10ClientByReset() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    client.writeText("GET /stream HTTP/1.0\r\n\r\n");
    pendingChunks.take().complete("text".getBytes(UTF_8));
    client.readHead();

    pendingChunks.take().completeExceptionally(DatabaseException.createUnavailable("no quorum"));

    assertThatThrownBy(client::readToEnd).isInstanceOf(SocketException.class);
  }

  @Test
  void closesSourceWhenClientDisconnectsDuringRead() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    client.writeText(formatHead("GET", "/stream"));
    CompletableFuture<byte[]> read = pendingChunks.take();

    client.close();

    sourceClosed.await();
    assertThat(read).isNotDone();
  }

  @Test
  void stopsReadingSourceWhileClientDoesNotRead() throws Exception {
    TestConnection client =
        startServer(new HttpLimits(10, 10, Duration.ofMinutes(1), Duration.ofSeconds(1)));

    client.writeText(formatHead("GET", "/endless"));

    // The idle timeout ends the stream. The socket buffers hold far less than 64 MiB.
    sourceClosed.await();
    assertThat(endlessChunkCount.get()).isBetween(1, 1024);
  }

  @Test
  void passesStreamedBodyToHandlerAsItArrives() throws Exception {
    TestConnection client = startServer(HttpLimits.DEFAULT);
    client.writeText(formatHead("PUT", "/upload", CHUNKED));
    BodySource upload = uploads.take();

    client.writeChunk(new byte[] {7});
    assertThat(upload.readChunk().join()).containsExactly(7);
    client.writeChunk(new byte[0]);
    assertThat(upload.readChunk().join()).isEmpty();
    pendingResponses.take().complete(Response.createOk(201));
    assertThat(client.readReply().status()).isEqualTo(201);

    client.writeText(formatHead("PUT", "/upload", "Content-Length: 5"));
    CompletableFuture<byte[]> read = uploads.take().readChunk();
    client.close();
    assertThatThrownBy(read::join).hasMessageContaining("incomplete");
  }
}
