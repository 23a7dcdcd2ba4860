package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CertificateReloaderTest {
  private LocalCluster cluster;
  private CertificateReloader reloader;
  private SslContext formerContext;

  @BeforeEach
  void loadFiles(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 3);
    Path file = cluster.getConfigFile(0);
    reloader = new CertificateReloader(NodeConfigFile.read(file), file.getParent());
    // The test polls instead.
    reloader.close();
    formerContext = getClusterContext();
  }

  @AfterEach
  void closeCluster() throws Exception {
    cluster.close();
  }

  @Test
  void replacesTheClusterCertificateOnlyByOneThatPeersAccept() throws Exception {
    cluster.writeCertificate(0, cluster.authority, "127.0.0.2");
    reloader.reloadChangedFiles();
    assertThat(getClusterContext()).isSameAs(formerContext);

    cluster.writeCertificate(0, LocalCluster.createAuthority(), NodeConfig.LOOPBACK_HOST);
    reloader.reloadChangedFiles();
    assertThat(getClusterContext()).isSameAs(formerContext);

    cluster.writeCertificate(0, cluster.authority, NodeConfig.LOOPBACK_HOST);
    reloader.reloadChangedFiles();
    assertThat(getClusterContext()).isNotSameAs(formerContext);
  }

  @Test
  void expiredCertificateReplacesNoContext() throws Exception {
    SslContext formerHttpContext = reloader.findHttpContext().get();
    Map<String, Instant> formerTimes = reloader.getExpiryTimes();
    Instant expiry = Instant.parse("2020-02-01T00:00:00Z");
    X509Bundle expired =
        new CertificateBuilder()
            .subject("CN=node0")
            .addSanIpAddress(NodeConfig.LOOPBACK_HOST)
            .notBefore(expiry.minusSeconds(60))
            .notAfter(expiry)
            .buildIssuedBy(cluster.authority);
    Files.writeString(
        cluster.getConfigFile(0).resolveSibling("node.pem"), expired.getCertificatePEM());
    Files.writeString(
        cluster.getConfigFile(0).resolveSibling("node.key"), expired.getPrivateKeyPEM());

    reloader.reloadChangedFiles();

    assertThat(getClusterContext()).isSameAs(formerContext);
    assertThat(reloader.findHttpContext().get()).isSameAs(formerHttpContext);
    assertThat(reloader.getExpiryTimes()).isEqualTo(formerTimes);
  }

  private SslContext getClusterContext() {
    return reloader.findClusterContexts().serverContext().get();
  }
}
