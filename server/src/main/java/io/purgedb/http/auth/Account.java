package io.purgedb.http.auth;

import java.util.List;

/**
 * The server administrator from {@code node.yaml}, or a user from {@code _users}.
 *
 * @param databaseId the id of the {@code _users} that holds its logouts, or 0
 */
public record Account(String name, List<String> roles, PasswordHash passwordHash, long databaseId) {
  public static final String METRICS_ROLE = "_metrics";

  static final String SERVER_ADMIN_ROLE = "_admin";

  public Account(String name, List<String> roles, PasswordHash passwordHash) {
    this(name, roles, passwordHash, 0);
  }

  Account withDatabaseId(long id) {
    return new Account(name, roles, passwordHash, id);
  }

  public static Account createServerAdmin(String name, PasswordHash passwordHash) {
    return new Account(name, List.of(SERVER_ADMIN_ROLE), passwordHash);
  }

  public boolean isServerAdmin() {
    return roles.contains(SERVER_ADMIN_ROLE);
  }
}
