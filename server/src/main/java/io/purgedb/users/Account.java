package io.purgedb.users;

import io.purgedb.cluster.DatabaseInfo;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A server administrator from {@code node.yaml}, a user from {@code _users}, or the subject of a
 * token.
 *
 * @param passwordHash null for the subject of a token
 * @param databaseInstance identifies the {@code _users} that holds its logouts, or is 0
 * @param sessionRevision the revision since which the user is known to have existed, or the empty
 *     string
 */
public record Account(
    String name,
    List<String> roles,
    @Nullable PasswordHash passwordHash,
    long databaseInstance,
    String sessionRevision) {
  public static final String METRICS_ROLE = "_metrics";
  public static final String BACKUP_ROLE = "_backup";
  public static final String SERVER_ADMIN_ROLE = "_admin";

  public Account(String name, List<String> roles, @Nullable PasswordHash passwordHash) {
    this(name, roles, passwordHash, 0, "");
  }

  /** A restored database may have the id of its original, so its random value counts too. */
  public Account withDatabase(DatabaseInfo database) {
    int restoreHash = database.lifecycle().instanceId().hashCode();
    return new Account(
        name, roles, passwordHash, (database.id() << Integer.SIZE) + restoreHash, sessionRevision);
  }

  public boolean hasSameCredentials(Account other) {
    return Objects.equals(passwordHash, other.passwordHash)
        && sessionRevision.equals(other.sessionRevision);
  }

  public static Account createServerAdmin(String name, PasswordHash passwordHash) {
    return new Account(name, List.of(SERVER_ADMIN_ROLE), passwordHash);
  }

  public boolean isServerAdmin() {
    return roles.contains(SERVER_ADMIN_ROLE);
  }
}
