package io.purgedb.http.auth;

import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param account null if the request has no valid credentials
 * @param usesCookie whether a session cookie identified the account
 * @param needsNewCookie whether the response should renew that cookie
 */
public record Caller(@Nullable Account account, boolean usesCookie, boolean needsNewCookie) {
  public static final Caller ANONYMOUS = new Caller(null, false, false);

  public boolean isServerAdmin() {
    return account != null && account.isServerAdmin();
  }
}
