package io.purgedb.node;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.purgedb.node.NodeConfig.Listen;
import io.purgedb.transport.tcp.MutualTls;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS contexts of a node's two listeners, on BoringSSL. Null means plaintext. */
record TlsContexts(@Nullable SslContext http, @Nullable MutualTls cluster) {
  /** For TLS 1.2: only suites with forward secrecy and authenticated encryption. */
  private static final List<String> CIPHER_SUITES =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_AES_256_GCM_SHA384",
          "TLS_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

  /** Throws {@link ConfigException} for an unusable file, or for plaintext beyond loopback. */
  static TlsContexts load(NodeConfig config, Path baseDirectory) {
    SecurityConfig security = config.security();
    if (!security.httpTls().hasFiles() && !security.allowPlaintext()) {
      requireLoopback(config.http(), "http", "http_tls");
    }
    if (!security.clusterTls().hasFiles() && !security.allowPlaintext()) {
      requireLoopback(config.cluster().listen(), "cluster.listen", "cluster_tls");
    }
    return new TlsContexts(
        security.httpTls().hasFiles() ? loadHttpContext(security.httpTls(), baseDirectory) : null,
        security.clusterTls().hasFiles()
            ? loadClusterContexts(security.clusterTls(), baseDirectory)
            : null);
  }

  private static void requireLoopback(Listen listen, String setting, String tlsSetting) {
    InetAddress address = new InetSocketAddress(listen.host(), listen.port()).getAddress();
    if (address != null && !address.isLoopbackAddress()) {
      throw new ConfigException(
          ("%s.host is %s, which is not a loopback address: set security.%s, or set"
                  + " security.allow_plaintext to true to send data unencrypted")
              .formatted(setting, listen.host(), tlsSetting));
    }
  }

  private static SslContext loadHttpContext(SecurityConfig.HttpTls files, Path baseDirectory) {
    File certificate = resolveFile(baseDirectory, files.certificateFile());
    File key = resolveFile(baseDirectory, files.keyFile());
    checkKeyPair("http_tls", certificate, key);
    return buildContext(
        "http_tls",
        () ->
            SslContextBuilder.forServer(certificate, key)
                .protocols(SslProtocols.TLS_v1_3, SslProtocols.TLS_v1_2));
  }

  private static MutualTls loadClusterContexts(
      SecurityConfig.ClusterTls files, Path baseDirectory) {
    File certificate = resolveFile(baseDirectory, files.certificateFile());
    File key = resolveFile(baseDirectory, files.keyFile());
    File authority = resolveFile(baseDirectory, files.caFile());
    checkKeyPair("cluster_tls", certificate, key);
    SslContext serverContext =
        buildContext(
            "cluster_tls",
            () ->
                SslContextBuilder.forServer(certificate, key)
                    .trustManager(authority)
                    .clientAuth(ClientAuth.REQUIRE)
                    .protocols(SslProtocols.TLS_v1_3));
    SslContext clientContext =
        buildContext(
            "cluster_tls",
            () ->
                SslContextBuilder.forClient()
                    .keyManager(certificate, key)
                    .trustManager(authority)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .protocols(SslProtocols.TLS_v1_3));
    return new MutualTls(() -> serverContext, () -> clientContext);
  }

  /** Throws {@link ConfigException} if a peer with the same authorities would refuse this node. */
  void checkClusterCertificate(NodeConfig.Member member) {
    if (cluster != null) {
      runHandshake(
          cluster
              .clientContext()
              .get()
              .newHandler(ByteBufAllocator.DEFAULT, member.host(), member.port()),
          cluster.serverContext().get(),
          "security.cluster_tls.certificate_file must be valid now, be signed by ca_file, and name the host "
              + member.host());
    }
  }

  /** A context accepts any key, and would fail each connection. */
  private static void checkKeyPair(String setting, File certificate, File key) {
    runHandshake(
        buildContext(
                setting,
                () ->
                    SslContextBuilder.forClient()
                        .trustManager(InsecureTrustManagerFactory.INSTANCE))
            .newHandler(ByteBufAllocator.DEFAULT),
        buildContext(setting, () -> SslContextBuilder.forServer(certificate, key)),
        "security." + setting + ".key_file is not the key of certificate_file");
  }

  /** Runs a handshake in memory, and throws {@link ConfigException} if it fails. */
  private static void runHandshake(
      SslHandler clientHandler, SslContext serverContext, String failureMessage) {
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    EmbeddedChannel server =
        new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
        transferOutput(client, server);
        transferOutput(server, client);
      }
    } catch (DecoderException failure) {
      throw new ConfigException(failureMessage);
    } finally {
      client.close();
      server.close();
      client.releaseOutbound();
      server.releaseOutbound();
    }
  }

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.outboundMessages().remove());
    }
  }

  private static File resolveFile(Path baseDirectory, String name) {
    Path file = baseDirectory.resolve(name);
    if (!Files.isReadable(file)) {
      throw new ConfigException("the TLS file " + file + " does not exist or is not readable");
    }
    return file.toFile();
  }

  private static SslContext buildContext(String setting, Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().sslProvider(SslProvider.OPENSSL).ciphers(CIPHER_SUITES).build();
    } catch (SSLException | IllegalArgumentException failure) {
      throw new ConfigException(
          "security.%s needs PEM certificates and an unencrypted PKCS #8 key: %s"
              .formatted(setting, failure.getMessage()));
    }
  }
}
