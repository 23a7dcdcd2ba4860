package io.purgedb.node;

import io.purgedb.runtime.linux.SharedMemoryMarker;
import io.purgedb.users.PasswordHash;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The validated settings of {@code node.yaml}, described in {@code
 * docs/reference/configuration.md}. Each constructor throws {@link ConfigException} for an invalid
 * value.
 *
 * @param dataDirectory absolute, or relative to the directory of {@code node.yaml}
 * @param witnessDirectory like {@code dataDirectory}, or empty for the default of {@link
 *     #resolveWitnessDirectory}
 * @param pidFile absolute, or relative to the directory of {@code node.yaml}
 */
public record NodeConfig(
    int nodeId,
    String dataDirectory,
    String witnessDirectory,
    String pidFile,
    Listen http,
    Admin admin,
    Cluster cluster,
    SecurityConfig security,
    EncryptionConfig encryption,
    PeerClusterConfig peerCluster,
    Tuning tuning) {
  public static final int COPY_COUNT = 3;
  public static final int MAX_WORKER_COUNT = 64;
  public static final int MAX_PORT = 65_535;
  public static final String LOOPBACK_HOST = "127.0.0.1";

  private static final int MIN_SECRET_LENGTH = 32;

  /** The placeholders of the documentation, and variables that no shell or template expanded. */
  private static final Pattern PLACEHOLDER_SECRET =
      Pattern.compile("<.*>|\\$[({].*[)}]|\\{\\{.*}}|.*openssl rand.*", Pattern.DOTALL);

  public NodeConfig {
    if (cluster.nodes().stream().noneMatch(member -> member.id() == nodeId)) {
      throw new ConfigException("node_id is " + nodeId + ", which is not an id in cluster.nodes");
    }
    Set<String> adminNames = new HashSet<>(Set.of(admin.user()));
    for (Admin other : security.admins()) {
      if (!adminNames.add(other.user())) {
        throw new ConfigException("security.admins repeats the user " + other.user());
      }
    }
  }

  public NodeConfig withPeerCluster(PeerClusterConfig peer) {
    return new NodeConfig(
        nodeId,
        dataDirectory,
        witnessDirectory,
        pidFile,
        http,
        admin,
        cluster,
        security,
        encryption,
        peer,
        tuning);
  }

  /** The default lies beside the data directory, so that it does not roll back with that. */
  Path resolveWitnessDirectory(Path baseDirectory) {
    return witnessDirectory.isEmpty()
        ? Path.of(baseDirectory.resolve(dataDirectory).toAbsolutePath().normalize() + "-witness")
        : baseDirectory.resolve(witnessDirectory);
  }

  List<Admin> listAdmins() {
    return Stream.concat(Stream.of(admin), security.admins().stream()).toList();
  }

  /** Returns this node's entry in {@code cluster.nodes}. */
  public Member findLocalMember() {
    return cluster.nodes().stream()
        .filter(member -> member.id() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the directory in memory-backed storage that holds this node's markers. */
  public Path computeMarkerDirectory() {
    return SharedMemoryMarker.getNodeDirectory(cluster.secret(), nodeId);
  }

  /** A local address to bind. */
  public record Listen(String host, int port) {
    public Listen {
      checkAddress(host, port);
    }
  }

  /** The server administrator's credentials. */
  public record Admin(String user, String passwordHash) {
    public Admin {
      if (user.isEmpty() || user.contains(":")) {
        throw new ConfigException("user must not be empty or contain ':'");
      }
      try {
        PasswordHash.parse(passwordHash);
      } catch (IllegalArgumentException failure) {
        throw new ConfigException("password_hash must be the output of 'purgedb hash-password'");
      }
    }

    @Override
    public String toString() {
      return "Admin[user=" + user + "]";
    }
  }

  /**
   * The members, and how this node communicates with them.
   *
   * @param alternateSecret is accepted from peers and in session cookies; empty outside a rotation
   */
  public record Cluster(
      String secret, String alternateSecret, int workerCount, Listen listen, List<Member> nodes) {
    public Cluster {
      checkSecret("secret", secret);
      if (!alternateSecret.isEmpty()) {
        checkSecret("alternate_secret", alternateSecret);
      }
      checkRange("worker_count", workerCount, 1, MAX_WORKER_COUNT);
      if (nodes.size() != 1 && nodes.size() < COPY_COUNT) {
        throw new ConfigException(
            "nodes has " + nodes.size() + " entries, expected 1 or at least " + COPY_COUNT);
      }
      Set<String> values = new HashSet<>();
      for (Member member : nodes) {
        for (String value :
            List.of("id " + member.id(), "address " + member.host() + ":" + member.port())) {
          if (!values.add(value)) {
            throw new ConfigException("nodes has two entries with the " + value);
          }
        }
      }
      nodes = List.copyOf(nodes);
    }

    /** Returns {@code secret}, and then {@code alternateSecret} if it is set. */
    public List<String> listSecrets() {
      return alternateSecret.isEmpty() ? List.of(secret) : List.of(secret, alternateSecret);
    }

    private static void checkSecret(String name, String value) {
      if (PLACEHOLDER_SECRET.matcher(value.strip()).matches()) {
        throw new ConfigException(
            name + " is a placeholder, expected the output of 'openssl rand -hex 32'");
      }
      if (value.length() < MIN_SECRET_LENGTH) {
        throw new ConfigException(
            "%s has %d characters, expected at least %d"
                .formatted(name, value.length(), MIN_SECRET_LENGTH));
      }
    }

    @Override
    public String toString() {
      return "Cluster[workerCount=" + workerCount + ", listen=" + listen + ", nodes=" + nodes + "]";
    }
  }

  /** A node, and the address at which this node reaches it. */
  public record Member(int id, String host, int port, String zone) {
    public Member {
      checkRange("id", id, 0, Integer.MAX_VALUE);
      checkAddress(host, port);
    }
  }

  /** Throws {@link ConfigException} unless {@code value} is within the inclusive bounds. */
  public static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new ConfigException(name + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }

  private static void checkAddress(String host, int port) {
    if (host.isBlank()) {
      throw new ConfigException("host must not be empty");
    }
    checkRange("port", port, 1, MAX_PORT);
  }
}
