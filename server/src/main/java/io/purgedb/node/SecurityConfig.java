package io.purgedb.node;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The {@code security} section of {@code node.yaml}, described in {@code
 * docs/reference/security.md}. A file name is relative to the directory of {@code node.yaml}, and
 * empty if TLS is off.
 *
 * @param allowPlaintext whether the node may listen beyond loopback without TLS
 * @param admins the server administrators besides {@link NodeConfig#admin}
 */
public record SecurityConfig(
    HttpTls httpTls,
    ClusterTls clusterTls,
    boolean allowPlaintext,
    List<String> corsOrigins,
    List<NodeConfig.Admin> admins,
    JwtConfig jwt) {
  public static final SecurityConfig DEFAULT =
      new SecurityConfig(
          new HttpTls("", ""),
          new ClusterTls("", "", ""),
          false,
          List.of(),
          List.of(),
          JwtConfig.DEFAULT);

  public SecurityConfig {
    for (String origin : corsOrigins) {
      if (!Pattern.matches("[a-z][a-z0-9+.-]*://[a-z0-9_.:\\[\\]-]+", origin)) {
        throw new ConfigException(
            "cors_origins has '" + origin + "', expected scheme://host[:port] in lowercase");
      }
    }
    corsOrigins = List.copyOf(corsOrigins);
    admins = List.copyOf(admins);
  }

  List<String> listTlsFiles() {
    return Stream.of(
            httpTls.certificateFile(),
            httpTls.keyFile(),
            clusterTls.certificateFile(),
            clusterTls.keyFile(),
            clusterTls.caFile())
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /** The PEM files that identify this node to clients. */
  public record HttpTls(String certificateFile, String keyFile) {
    public HttpTls {
      if (certificateFile.isEmpty() != keyFile.isEmpty()) {
        throw new ConfigException("certificate_file and key_file must be set together");
      }
    }

    public boolean hasFiles() {
      return !certificateFile.isEmpty();
    }
  }

  /** The PEM files that identify this node to other nodes, and the authority that signs all. */
  public record ClusterTls(String certificateFile, String keyFile, String caFile) {
    public ClusterTls {
      if (certificateFile.isEmpty() != keyFile.isEmpty() || keyFile.isEmpty() != caFile.isEmpty()) {
        throw new ConfigException("certificate_file, key_file and ca_file must be set together");
      }
    }

    public boolean hasFiles() {
      return !certificateFile.isEmpty();
    }
  }
}
