package io.purgedb.users;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseProperty;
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
 * @param isFromStandby whether it was read from a standby of {@code _users}, which may be outdated
 */
public record Account(
    String name,
    List<String> roles,
    @Nullable PasswordHash passwordHash,
    long databaseInstance,
    String sessionRevision,
    boolean isFromStandby) {
  public static final String METRICS_ROLE = "_metrics";
  public static final String BACKUP_ROLE = "_backup";
  public static final String SERVER_ADMIN_ROLE = "_admin";

  public Account(String name, List<String> roles, @Nullable PasswordHash passwordHash) {
    this(name, roles, passwordHash, 0, "", false);
  }

  /**
   * A restored database may have the id of its original, so its random value counts too. So does
   * its last promotion, because a standby learns of no logout for the cookies of its own cluster.
   */
  public Account withDatabase(DatabaseInfo database) {
    long instance = (database.id() << Integer.SIZE) + database.lifecycle().instanceId().hashCode();
    String promotion =
        database.properties().get(DatabaseProperty.PROMOTION_VERSION.getPropertyName());
    if (promotion != null) {
      instance += Long.parseLong(promotion);
    }
    return new Account(
        name, roles, passwordHash, instance, sessionRevision, !database.getState().isServing());
  }

  public boolean hasSamePasswordHash(Account other) {
    return Objects.equals(passwordHash, other.passwordHash);
  }

  /** Returns whether a cookie of this account is valid for {@code other}, given the same hash. */
  public boolean hasSameSessions(Account other) {
    return databaseInstance == other.databaseInstance
        && sessionRevision.equals(other.sessionRevision);
  }

  public static Account createServerAdmin(String name, PasswordHash passwordHash) {
    return new Account(name, List.of(SERVER_ADMIN_ROLE), passwordHash);
  }

  public boolean isServerAdmin() {
    return roles.contains(SERVER_ADMIN_ROLE);
  }
}
