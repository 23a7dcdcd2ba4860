package io.purgedb.system.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Grants and revokes the right to read, and sends reads as the affected users.
 *
 * <p>Each user gets one grant, which is sent once. A grant with an unknown outcome may take effect
 * at any later time, so its user is not used.
 */
final class AccessClient {
  private record Grant(String user, String databasePath) {}

  private static final String USERS_PATH = "/_users";
  private static final String USER_ID_PREFIX = "org.couchdb.user:";

  /** A low count lets a restarted node verify many users at once. */
  private static final int HASH_ITERATION_COUNT = 10;

  private static final int USERS_PER_SCRATCH_DATABASE = 16;

  private final List<RecordingClient> clients;
  private final RandomGenerator random;
  private final String databasePath;
  private final boolean isPartitioned;

  /** The role that {@code _security} always admits. It is also the prefix of the user names. */
  private final String role;

  private final String password = UUID.randomUUID().toString();
  private final List<String> userNames = new ArrayList<>();
  private final List<String> scratchDatabasePaths = new ArrayList<>();
  private final List<Grant> grants = new CopyOnWriteArrayList<>();
  private final Semaphore databaseCreationPermit = new Semaphore(1);
  private @Nullable Runnable pendingRevocation;
  private volatile boolean deletesDatabases;

  AccessClient(List<RecordingClient> clients, boolean isPartitioned, RandomGenerator random) {
    this.isPartitioned = isPartitioned;
    this.clients = clients;
    this.random = random;
    databasePath = clients.getFirst().databasePath();
    role = databasePath.substring(1);
  }

  void createUsersDatabase() {
    sendUntilDefinite("PUT", USERS_PATH, null);
    sendUntilDefinite("PUT", databasePath + "/_security", createSecurity(databasePath, List.of()));
  }

  /** Creates the user of {@link PartitionUserClient}, and returns a client of it for each URL. */
  List<RecordingClient> createPartitionUser() {
    String user = role + "-partitions";
    userNames.add(user);
    sendUntilDefinite(
        "PUT", formatUserPath(user), createUser(user, PartitionUserClient.listRoles()));
    return clients.stream().map(client -> client.withCredentials(user, password)).toList();
  }

  void enableDatabaseDeletions() {
    deletesDatabases = true;
  }

  /** Waits for a running creation, and starts none until the returned action runs. */
  Runnable suspendDatabaseCreations() {
    databaseCreationPermit.acquireUninterruptibly();
    return databaseCreationPermit::release;
  }

  /** Alternates between a grant to a new user and its revocation. */
  void runOperation() {
    Runnable revocation = pendingRevocation;
    pendingRevocation = null;
    if (revocation != null) {
      revocation.run();
      return;
    }
    String user = role + "-" + userNames.size();
    userNames.add(user);
    if (deletesDatabases
        && userNames.size() % USERS_PER_SCRATCH_DATABASE == 0
        && databaseCreationPermit.tryAcquire()) {
      try {
        grantScratchDatabase(user);
      } finally {
        databaseCreationPermit.release();
      }
    } else if (userNames.size() % 4 == 2) {
      grantByRole(user);
    } else {
      grantByName(user);
    }
  }

  /** Reads as the latest user or an earlier one. May run concurrently with the other methods. */
  void readAsUser(RecordingClient client, RandomGenerator readerRandom) {
    int grantCount = grants.size();
    if (grantCount == 0) {
      return;
    }
    int span = readerRandom.nextBoolean() ? grantCount : Math.min(2, grantCount);
    Grant grant = grants.get(grantCount - 1 - readerRandom.nextInt(span));
    // A node can answer a request for _security without a quorum of any shard.
    String suffix =
        readerRandom.nextInt(3) == 0 || grant.databasePath().contains("/_partition/")
            ? ""
            : "/_security";
    client
        .withCredentials(grant.user(), password)
        .withDatabasePath(grant.databasePath())
        .sendRequest(Kind.USER_READ, List.of(grant.user()), "GET", suffix, null);
  }

  /** Removes the users and the databases that this client created. */
  void deleteResources() {
    scratchDatabasePaths.forEach(path -> sendUntilDefinite("DELETE", path, null));
    Map<String, String> body = new HashMap<>();
    userNames.forEach(user -> body.put(USER_ID_PREFIX + user, "*"));
    sendUntilDefinite("POST", USERS_PATH + "/_purge", body);
  }

  private void grantByName(String user) {
    if (admitNewUser(user, databasePath)) {
      repeatRevocation(
          user, "PUT", databasePath + "/_security", createSecurity(databasePath, List.of()));
    }
  }

  private void grantScratchDatabase(String user) {
    String path = "/" + user;
    scratchDatabasePaths.add(path);
    if (isSaved(sendRequest(Kind.ACCESS_SETUP, user, "PUT", path + "?q=1", null))
        && admitNewUser(user, path)) {
      repeatRevocation(user, "DELETE", path, null);
    }
  }

  private boolean admitNewUser(String user, String path) {
    Object document = createUser(user, List.of());
    return isSaved(sendRequest(Kind.ACCESS_SETUP, user, "PUT", formatUserPath(user), document))
        && addGrant(
            sendRequest(
                Kind.GRANT, user, "PUT", path + "/_security", createSecurity(path, List.of(user))),
            path);
  }

  private void grantByRole(String user) {
    String path = formatUserPath(user);
    boolean grantsPartition = isPartitioned && random.nextBoolean();
    String partition = ContendedKeys.formatPartition(0);
    RecordedExchange creation =
        sendRequest(
            Kind.GRANT,
            user,
            "PUT",
            path,
            createUser(
                user,
                List.of(grantsPartition ? PartitionUserClient.ROLE_PREFIX + partition : role)));
    if (!addGrant(creation, databasePath + (grantsPartition ? "/_partition/" + partition : ""))) {
      return;
    }
    String revisionPath = path + "?rev=" + creation.response().required("rev").stringValue();
    switch (random.nextInt(3)) {
      case 0 -> repeatRevocation(user, "PUT", revisionPath, createUser(user, List.of()));
      case 1 -> repeatRevocation(user, "DELETE", revisionPath, null);
      default ->
          repeatRevocation(
              user, "POST", USERS_PATH + "/_purge", Map.of(USER_ID_PREFIX + user, "*"));
    }
  }

  private boolean addGrant(RecordedExchange grant, String path) {
    if (isSaved(grant)) {
      grants.add(new Grant(grant.ids().getFirst(), path));
    }
    return isSaved(grant);
  }

  /** Makes the request the next operation, until it gets a status below 500. */
  private void repeatRevocation(String user, String method, String path, @Nullable Object body) {
    pendingRevocation =
        () -> {
          if (sendRequest(Kind.REVOKE, user, method, path, body).status() >= 500) {
            repeatRevocation(user, method, path, body);
          }
        };
  }

  private Object createSecurity(String path, List<String> names) {
    Object members = Map.of("names", names, "roles", List.of(role));
    Object partitions = Map.of("writers", List.of(PartitionUserClient.ROLE_PREFIX + "{partition}"));
    return isPartitioned && path.equals(databasePath)
        ? Map.of("members", members, "partitions", partitions)
        : Map.of("members", members);
  }

  private Object createUser(String user, List<String> roles) {
    return Map.of(
        "type",
        "user",
        "name",
        user,
        "roles",
        roles,
        "password_scheme",
        "pbkdf2",
        "pbkdf2_prf",
        "sha256",
        "iterations",
        HASH_ITERATION_COUNT,
        "salt",
        user,
        "derived_key",
        deriveKey(user));
  }

  private String deriveKey(String salt) {
    PBEKeySpec specification =
        new PBEKeySpec(password.toCharArray(), salt.getBytes(UTF_8), HASH_ITERATION_COUNT, 256);
    try {
      SecretKeyFactory factory = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256");
      return HexFormat.of().formatHex(factory.generateSecret(specification).getEncoded());
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("PBKDF2WithHmacSHA256 is unavailable", exception);
    }
  }

  private static String formatUserPath(String user) {
    return USERS_PATH + "/" + USER_ID_PREFIX + user;
  }

  private static boolean isSaved(RecordedExchange exchange) {
    return exchange.getOutcome() == RecordedExchange.Outcome.SAVED;
  }

  private void sendUntilDefinite(String method, String path, @Nullable Object body) {
    Polling.waitUntil(
        "a status below 500",
        () -> sendRequest(Kind.ACCESS_SETUP, role, method, path, body),
        exchange -> exchange.status() < 500);
  }

  private RecordedExchange sendRequest(
      Kind kind, String user, String method, String path, @Nullable Object body) {
    return clients
        .get(random.nextInt(clients.size()))
        .withDatabasePath("")
        .sendRequest(kind, List.of(user), method, path, body);
  }
}
