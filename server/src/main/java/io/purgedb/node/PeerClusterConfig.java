package io.purgedb.node;

import java.util.List;

/**
 * The {@code peer_cluster} section of {@code node.yaml}, described in {@code
 * docs/guide/standby.md}. A file name is relative to the directory of {@code node.yaml}.
 *
 * @param urls the HTTP addresses of its nodes; empty without a peer cluster
 * @param user a server administrator of that cluster
 * @param caFile empty for Java's certificate authorities
 */
public record PeerClusterConfig(
    List<String> urls, String user, String passwordFile, String caFile) {
  public static final PeerClusterConfig DEFAULT = new PeerClusterConfig(List.of(), "admin", "", "");

  public PeerClusterConfig {
    // The message omits the value, which may hold a password.
    if (!urls.stream()
        .allMatch(
            url -> url.matches("https?://([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:[0-9]{1,5})?/?"))) {
      throw new ConfigException(
          "urls must be http://HOST:PORT or https://HOST:PORT, without a path or credentials");
    }
    if (urls.isEmpty() != passwordFile.isEmpty()) {
      throw new ConfigException("urls and password_file must be set together");
    }
    urls = List.copyOf(urls);
  }
}
