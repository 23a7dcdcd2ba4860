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
import java.util.TreeMap;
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

  /** A certificate may become valid later. */
  private static final int POLLS_PER_RETRY = 30;

  private interface Check {
    void run() throws IOException;
  }

  private final NodeConfig config;
  private final Path baseDirectory;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("certificate-reloader").factory());

  private volatile TlsContexts contexts;
  private volatile Map<String, Instant> expiryTimes;
  private List<ByteBuffer> fileContents;
  private boolean hasRefusedFiles;
  private int pollCount;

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

  synchronized void reloadChangedFiles() {
    List<ByteBuffer> currentContents = readFiles(config.security(), baseDirectory);
    boolean isRetryDue = hasRefusedFiles && ++pollCount % POLLS_PER_RETRY == 0;
    if (currentContents.equals(fileContents) && !isRetryDue) {
      return;
    }
    fileContents = currentContents;
    hasRefusedFiles = false;
    if (tryCheck(this::replaceUsableContexts) && !hasRefusedFiles) {
      LOGGER.info("The TLS files were reloaded");
    }
  }

  /** An unusable certificate of one listener does not block the renewal of the other's. */
  private void replaceUsableContexts() throws IOException {
    TlsContexts loaded = TlsContexts.load(config, baseDirectory);
    Map<String, Instant> loadedTimes =
        new TreeMap<>(CertificateValidity.readExpiryTimes(config.security(), baseDirectory));
    boolean isHttpUsable =
        tryCheck(() -> CertificateValidity.checkHttpCertificate(config.security(), baseDirectory));
    boolean isClusterUsable =
        tryCheck(() -> loaded.checkClusterCertificate(config.findLocalMember()));
    contexts =
        new TlsContexts(
            (isHttpUsable ? loaded : contexts).http(),
            (isClusterUsable ? loaded : contexts).cluster());
    expiryTimes.forEach(
        (setting, formerTime) -> {
          if (!(setting.startsWith("http_tls") ? isHttpUsable : isClusterUsable)) {
            loadedTimes.put(setting, formerTime);
          }
        });
    expiryTimes = loadedTimes;
  }

  private boolean tryCheck(Check check) {
    try {
      check.run();
      return true;
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("The changed TLS files are not used: {}", failure.getMessage());
      hasRefusedFiles = true;
      return false;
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
