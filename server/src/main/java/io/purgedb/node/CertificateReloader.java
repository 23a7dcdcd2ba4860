package io.purgedb.node;

import io.netty.handler.ssl.SslContext;
import io.purgedb.transport.tcp.MutualTls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives new connections the TLS contexts of the latest usable files. Thread-safe. */
final class CertificateReloader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateReloader.class);
  private static final long POLL_PERIOD_SECONDS = 2;

  private final NodeConfig config;
  private final Path baseDirectory;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("certificate-reloader").factory());

  private volatile TlsContexts contexts;
  private volatile Map<String, Instant> expiryTimes;
  private List<ByteBuffer> fileContents;

  /** Throws {@link ConfigException} if the files are unusable. */
  CertificateReloader(NodeConfig config, Path baseDirectory) throws IOException {
    this.config = config;
    this.baseDirectory = baseDirectory;
    fileContents = readFiles(config.security(), baseDirectory);
    contexts = TlsContexts.load(config, baseDirectory);
    expiryTimes = CertificateValidity.readExpiryTimes(config.security(), baseDirectory);
    if (!fileContents.isEmpty()) {
      var _ =
          executor.scheduleWithFixedDelay(
              this::reloadChangedFiles, POLL_PERIOD_SECONDS, POLL_PERIOD_SECONDS, TimeUnit.SECONDS);
    }
  }

  @Nullable Supplier<SslContext> findHttpContext() {
    return contexts.http() == null ? null : () -> Objects.requireNonNull(contexts.http());
  }

  @Nullable MutualTls findClusterContexts() {
    return contexts.cluster() == null
        ? null
        : new MutualTls(
            () -> Objects.requireNonNull(contexts.cluster()).serverContext().get(),
            () -> Objects.requireNonNull(contexts.cluster()).clientContext().get());
  }

  Map<String, Instant> getExpiryTimes() {
    return expiryTimes;
  }

  @Override
  public void close() {
    executor.close();
  }

  private void reloadChangedFiles() {
    List<ByteBuffer> currentContents = readFiles(config.security(), baseDirectory);
    if (currentContents.equals(fileContents)) {
      return;
    }
    fileContents = currentContents;
    try {
      contexts = TlsContexts.load(config, baseDirectory);
      expiryTimes = CertificateValidity.readExpiryTimes(config.security(), baseDirectory);
      LOGGER.info("The TLS files were reloaded");
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("The changed TLS files are not used: {}", failure.getMessage());
    }
  }

  /** An unreadable file counts as empty; {@link TlsContexts#load} reports it. */
  private static List<ByteBuffer> readFiles(SecurityConfig security, Path baseDirectory) {
    List<ByteBuffer> contents = new ArrayList<>();
    for (String name : security.listTlsFiles()) {
      try {
        contents.add(ByteBuffer.wrap(Files.readAllBytes(baseDirectory.resolve(name))));
      } catch (IOException _) {
        contents.add(ByteBuffer.allocate(0));
      }
    }
    return contents;
  }
}
