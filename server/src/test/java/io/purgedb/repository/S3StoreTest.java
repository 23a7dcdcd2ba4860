package io.purgedb.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

final class S3StoreTest {
  /** Exceeds the buffers of both sockets, so that the write blocks. */
  private static final int OBJECT_BYTES = 32 << 20;

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stalledUploadIsRepeated() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    CompletableFuture<Long> receivedBytes = new CompletableFuture<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          // The first connection stays open, and nothing reads it.
          if (requestCount.getAndIncrement() > 0) {
            receivedBytes.complete(
                exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    try (S3Store store =
        new S3Store(
            "http://127.0.0.1:" + server.getAddress().getPort() + "/bucket",
            StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")),
            "us-east-1",
            Duration.ofSeconds(1))) {
      store.writeObject("pack-0", new byte[OBJECT_BYTES]);
    } finally {
      server.stop(0);
    }

    assertThat(receivedBytes.join()).isGreaterThanOrEqualTo(OBJECT_BYTES);
  }
}
