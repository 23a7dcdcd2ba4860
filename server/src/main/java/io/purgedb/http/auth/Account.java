package io.purgedb.http.auth;

import java.util.List;

/** The server administrator from {@code node.yaml}, or a user from {@code _users}. */
public record Account(String name, List<String> roles, PasswordHash passwordHash) {
  public static final String METRICS_ROLE = "_metrics";

  static final String SERVER_ADMIN_ROLE = "_admin";

  public static Account createServerAdmin(String name, PasswordHash passwordHash) {
    return new Account(name, List.of(SERVER_ADMIN_ROLE), passwordHash);
  }

  public boolean isServerAdmin() {
    return roles.contains(SERVER_ADMIN_ROLE);
  }
}
