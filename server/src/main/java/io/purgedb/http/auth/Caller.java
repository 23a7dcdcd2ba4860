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
 * @param token the bearer token that identified the account
 */
public record Caller(
    @Nullable Account account,
    long sessionId,
    @Nullable String renewalHeader,
    @Nullable String token) {
  public static final Caller ANONYMOUS = new Caller(null);

  /** Creates a caller without a session. */
  Caller(@Nullable Account account) {
    this(account, 0, null);
  }

  Caller(@Nullable Account account, long sessionId, @Nullable String renewalHeader) {
    this(account, sessionId, renewalHeader, null);
  }

  /** Returns CouchDB's name for the way in which the account was identified. */
  public String getAuthenticationHandler() {
    if (token != null) {
      return "jwt";
    }
    return usesCookie() ? "cookie" : "default";
  }

  public boolean usesCookie() {
    return sessionId != 0;
  }

  /** Throws status 503 for an account that only a standby vouches for. */
  public void checkNotFromStandby() {
    if (account != null && account.isFromStandby()) {
      throw UserDirectory.createStandbyError();
    }
  }

  public boolean isServerAdmin() {
    return account != null && account.isServerAdmin();
  }
}
