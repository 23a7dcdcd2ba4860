package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import java.net.InetAddress;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Identifies callers by Basic credentials or a session cookie. A password is hashed once per client
 * address, and concurrent requests share that hash. The cache is keyed by address because it would
 * otherwise let any client test passwords without waiting in the {@link HashQueue}.
 */
public final class Authenticator {
  private static final int MAX_CACHED_HEADER_COUNT = 65_536;
  private static final int MAX_HEADER_LENGTH = 2048;
  private static final String SCHEME_PREFIX = "Basic ";

  /** All unknown names share one position in the hash queue's rotation. */
  private static final String UNKNOWN_NAME = "";

  private static final CompletableFuture<Caller> ANONYMOUS = completedFuture(Caller.ANONYMOUS);

  private record Credentials(InetAddress address, String header) {}

  private record Verification(Credentials credentials, PasswordHash hash) {}

  private final Account admin;
  private final CompletableFuture<Caller> adminCaller;
  private final UserDirectory users;
  private final SessionCookies cookies;
  private final HashQueue hashQueue;
  private final Map<Credentials, Account> verifiedAccounts = new ConcurrentHashMap<>();
  private final Map<Verification, CompletableFuture<Boolean>> pendingVerifications =
      new ConcurrentHashMap<>();

  public Authenticator(
      Account admin, UserDirectory users, SessionCookies cookies, HashQueue hashQueue) {
    this.admin = admin;
    this.users = users;
    this.cookies = cookies;
    this.hashQueue = hashQueue;
    adminCaller = completedFuture(new Caller(admin, false, false));
  }

  public static DatabaseException createUnauthorized(String reason) {
    return new DatabaseException(401, "unauthorized", reason);
  }

  public SessionCookies getCookies() {
    return cookies;
  }

  /**
   * Returns the caller that the value of an {@code Authorization} header identifies. Fails with
   * status 401 for wrong credentials, and with 503 if they cannot be verified now.
   */
  public CompletableFuture<Caller> authenticateBasic(InetAddress address, String header) {
    Credentials credentials = new Credentials(address, header);
    Account verified = verifiedAccounts.get(credentials);
    if (verified == null) {
      return completedFuture(credentials).thenCompose(this::verifyCredentials);
    }
    if (verified.isServerAdmin()) {
      return adminCaller;
    }
    return findUnchangedAccount(verified)
        .thenCompose(
            current -> {
              if (current.isPresent()) {
                return completedFuture(new Caller(current.get(), false, false));
              }
              verifiedAccounts.remove(credentials);
              return verifyCredentials(credentials);
            });
  }

  /** As {@link #authenticateBasic}, for the fields of a login request. */
  public CompletableFuture<Caller> authenticatePassword(
      InetAddress address, String name, String password) {
    if (name.contains(":")) {
      return CompletableFuture.failedFuture(createWrongPasswordError());
    }
    byte[] pair = (name + ":" + password).getBytes(UTF_8);
    return authenticateBasic(address, SCHEME_PREFIX + Base64.getEncoder().encodeToString(pair));
  }

  /** Returns the caller that a {@code Cookie} header identifies. A void cookie is ignored. */
  public CompletableFuture<Caller> authenticateCookie(@Nullable String header) {
    SessionCookies.Token token = header == null ? null : cookies.findToken(header);
    if (token == null) {
      return ANONYMOUS;
    }
    return findAccount(token.name())
        .thenApply(
            found ->
                found.map(account -> cookies.verifyToken(token, account)).orElse(Caller.ANONYMOUS));
  }

  /** Returns the current state of {@code account}, unless it was removed or has a new password. */
  public CompletableFuture<Optional<Account>> findUnchangedAccount(Account account) {
    return findAccount(account.name())
        .thenApply(
            found ->
                found.filter(current -> current.passwordHash().equals(account.passwordHash())));
  }

  /**
   * Validates the user document {@code body} that {@code account} submitted for itself, and
   * replaces its password, if any, with a hash. Fails with status 503 if the hash queue is full.
   */
  public CompletableFuture<ObjectNode> hashOwnPassword(
      InetAddress address, Account account, ObjectNode body) {
    UserDocuments.validate(UserDocuments.ID_PREFIX + account.name(), body);
    if (!body.has(UserDocuments.PASSWORD_MEMBER)) {
      return completedFuture(body);
    }
    String password = body.required(UserDocuments.PASSWORD_MEMBER).stringValue();
    return hashQueue
        .submit(address, account.name(), () -> PasswordHash.create(password))
        .thenApply(hash -> UserDocuments.setPasswordHash(body, hash));
  }

  private CompletableFuture<Optional<Account>> findAccount(String name) {
    return name.equals(admin.name())
        ? completedFuture(Optional.of(admin))
        : users.findAccount(name);
  }

  private CompletableFuture<Caller> verifyCredentials(Credentials credentials) {
    String[] nameAndPassword = decodeHeader(credentials.header()).split(":", 2);
    if (nameAndPassword.length < 2) {
      throw createMalformedHeaderError();
    }
    return findAccount(nameAndPassword[0])
        .thenCompose(
            found ->
                matchPassword(credentials, found, nameAndPassword[1])
                    .thenApply(isMatch -> found.filter(_ -> isMatch)))
        // The account may have changed while the hash was queued.
        .thenCompose(
            found -> findUnchangedAccount(found.orElseThrow(this::createWrongPasswordError)))
        .thenApply(
            found -> {
              Account account = found.orElseThrow(this::createWrongPasswordError);
              if (verifiedAccounts.size() >= MAX_CACHED_HEADER_COUNT) {
                verifiedAccounts.keySet().stream().findAny().ifPresent(verifiedAccounts::remove);
              }
              verifiedAccounts.put(credentials, account);
              return new Caller(account, false, false);
            });
  }

  /** Also hashes the password of an unknown name, so that the latency does not reveal the name. */
  private CompletableFuture<Boolean> matchPassword(
      Credentials credentials, Optional<Account> account, String password) {
    Verification verification = new Verification(credentials, account.orElse(admin).passwordHash());
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    CompletableFuture<Boolean> pending = pendingVerifications.putIfAbsent(verification, result);
    if (pending != null) {
      return pending;
    }
    hashQueue
        .submit(
            credentials.address(),
            account.map(Account::name).orElse(UNKNOWN_NAME),
            () -> verification.hash().matches(password))
        .whenComplete(
            (isMatch, failure) -> {
              if (failure == null) {
                result.complete(isMatch);
              } else {
                result.completeExceptionally(failure);
              }
              pendingVerifications.remove(verification);
            });
    return result;
  }

  private static String decodeHeader(String header) {
    if (header.length() > MAX_HEADER_LENGTH
        || !header.regionMatches(true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())) {
      throw createMalformedHeaderError();
    }
    try {
      String token = header.substring(SCHEME_PREFIX.length()).strip();
      return new String(Base64.getDecoder().decode(token), UTF_8);
    } catch (IllegalArgumentException exception) {
      throw createMalformedHeaderError();
    }
  }

  private DatabaseException createWrongPasswordError() {
    return createUnauthorized("Name or password is incorrect.");
  }

  private static DatabaseException createMalformedHeaderError() {
    return createUnauthorized(
        "The Authorization header must hold Basic credentials of at most "
            + MAX_HEADER_LENGTH
            + " characters.");
  }
}
