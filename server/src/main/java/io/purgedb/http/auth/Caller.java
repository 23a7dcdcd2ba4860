package io.purgedb.http.auth;

import io.purgedb.users.Account;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param account null if the request has no valid credentials
 * @param sessionId the session whose cookie identified the account, or 0
 * @param renewalHeader the {@code Set-Cookie} value with which the response should renew that
 *     cookie
 */
public record Caller(@Nullable Account account, long sessionId, @Nullable String renewalHeader) {
  public static final Caller ANONYMOUS = new Caller(null);

  /** Creates a caller without a session. */
  Caller(@Nullable Account account) {
    this(account, 0, null);
  }

  public boolean usesCookie() {
    return sessionId != 0;
  }

  public boolean isServerAdmin() {
    return account != null && account.isServerAdmin();
  }
}
