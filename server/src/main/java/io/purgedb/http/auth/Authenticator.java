package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.users.Account;
import io.purgedb.users.PasswordHash;
import io.purgedb.users.UserDocuments;
import java.net.InetAddress;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Identifies callers by Basic credentials, a bearer token or a session cookie. A password is hashed
 * once per source and name, and concurrent requests share that hash.
 *
 * <p>Clients may share a source, so a cached password must not let one of them test guesses without
 * waiting in the {@link HashQueue}. Each cache therefore holds only the digest of the latest
 * password: a wrong one replaces it for that name and source, and on its own connection.
 */
public final class Authenticator {
  private static final int MAX_VERIFICATION_COUNT = 65_536;

  /** Longer than any address. */
  private static final int MAX_FORWARDED_LENGTH = 64;

  /** Some proxies append the port of the client's connection. */
  private static final Pattern ADDRESS_WITH_PORT = Pattern.compile("^([0-9.]+|\\[.*]):[0-9]+$");

  private static final int MAX_HASH_ATTEMPT_COUNT = 3;
  private static final int MAX_HEADER_LENGTH = 2048;
  private static final String SCHEME_PREFIX = "Basic ";
  private static final String BEARER_PREFIX = "Bearer ";

  /** All unknown names share one position in the hash queue's rotation. */
  private static final String UNKNOWN_NAME = "";

  private static final CompletableFuture<Caller> ANONYMOUS = completedFuture(Caller.ANONYMOUS);

  private record Source(InetAddress address, String forwardedFor, String name) {}

  private record Verification(
      CredentialDigest passwordDigest, PasswordHash hash, CompletableFuture<Boolean> isMatch) {
    boolean hasSameInput(Verification other) {
      return hash.equals(other.hash) && passwordDigest.equals(other.passwordDigest);
    }
  }

  private final List<Account> admins;
  private final @Nullable TokenVerifier tokens;
  private final UserDirectory users;
  private final SessionCookies cookies;
  private final HashQueue hashQueue;
  private final Map<Source, Verification> verifications = new ConcurrentHashMap<>();

  /** {@code admins} is not empty. Without {@code tokens}, a bearer token gets status 401. */
  public Authenticator(
      List<Account> admins,
      @Nullable TokenVerifier tokens,
      UserDirectory users,
      SessionCookies cookies,
      HashQueue hashQueue) {
    this.admins = admins;
    this.tokens = tokens;
    this.users = users;
    this.cookies = cookies;
    this.hashQueue = hashQueue;
  }

  public static DatabaseException createUnauthorized(String reason) {
    return new DatabaseException(401, "unauthorized", reason);
  }

  public SessionCookies getCookies() {
    return cookies;
  }

  /** Returns CouchDB's names for the accepted kinds of credentials. */
  public List<String> listHandlers() {
    return tokens == null ? List.of("cookie", "default") : List.of("cookie", "jwt", "default");
  }

  /** As {@link #authenticateBasic}, for a header that may also hold a bearer token. */
  public CompletableFuture<Caller> authenticateHeader(
      Client client, String forwardedFor, String header) {
    return tokens != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? tokens.verifyToken(header.substring(BEARER_PREFIX.length()).strip())
        : authenticateBasic(client, forwardedFor, header);
  }

  /**
   * Returns the caller that the value of an {@code Authorization} header identifies. Fails with
   * status 401 for wrong credentials, and with 503 if they cannot be verified now.
   *
   * @param forwardedFor the last {@code X-Forwarded-For} header, or the empty string. It only
   *     separates the cache and queue entries of one socket address, so it need not be trusted.
   */
  public CompletableFuture<Caller> authenticateBasic(
      Client client, String forwardedFor, String header) {
    Client.Login login = client.login;
    if (login == null
        || !login.headerDigest().equals(CredentialDigest.compute(header))
        || !login.forwardedFor().equals(forwardedFor)) {
      return logIn(client, forwardedFor, header);
    }
    if (login.account().isServerAdmin()) {
      return completedFuture(new Caller(login.account()));
    }
    return findUnchangedAccount(login.account())
        .thenCompose(
            current ->
                current.isPresent()
                    ? completedFuture(new Caller(current.get()))
                    : logIn(client, forwardedFor, header));
  }

  /** As {@link #authenticateBasic}, for the fields of a login request. */
  public CompletableFuture<Caller> authenticatePassword(
      Client client, String forwardedFor, String name, String password) {
    if (name.contains(":")) {
      return CompletableFuture.failedFuture(createWrongPasswordError());
    }
    byte[] pair = (name + ":" + password).getBytes(UTF_8);
    return authenticateBasic(
            client, forwardedFor, SCHEME_PREFIX + Base64.getEncoder().encodeToString(pair))
        .thenApply(
            caller -> {
              caller.checkNotFromStandby();
              return caller;
            });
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
                found.map(account -> cookies.verifyToken(token, account)).orElse(Caller.ANONYMOUS))
        .thenCompose(this::excludeEndedSession);
  }

  /**
   * Voids every copy of the cookie in a {@code Cookie} header, or fails with status 503. That this
   * node refuses the cookie does not suffice, because another one may still accept it.
   */
  public CompletableFuture<Void> endSession(@Nullable String header) {
    SessionCookies.Token token = header == null ? null : cookies.findLogoutToken(header);
    if (token == null) {
      return completedFuture(null);
    }
    LogoutStore logouts = users.getLogouts();
    if (cookies.hasAdminTag(token)) {
      Account admin = new Account(token.name(), List.of(Account.SERVER_ADMIN_ROLE), null);
      return logouts.endSession(admin, token.sessionId(), cookies.getTime());
    }
    return findAdmin(token.name())
        .map(admin -> completedFuture(List.of(admin)))
        .orElseGet(() -> users.listLeafAccounts(token.name()))
        .thenCompose(
            accounts ->
                accounts.stream()
                    .filter(account -> cookies.verifyToken(token, account).usesCookie())
                    .findFirst()
                    .map(
                        account ->
                            logouts.endSession(account, token.sessionId(), cookies.getTime()))
                    .orElseGet(logouts::awaitLeaseExpiry));
  }

  /** Returns {@code caller} with its current roles, or as anonymous if its credentials are void. */
  public CompletableFuture<Caller> refreshCaller(Caller caller) {
    Account admitted = caller.account();
    if (admitted == null) {
      return ANONYMOUS;
    }
    if (caller.token() != null) {
      return Objects.requireNonNull(tokens).verifyToken(caller.token());
    }
    return findUnchangedAccount(admitted)
        .thenApply(
            found ->
                found.filter(current -> !caller.usesCookie() || admitted.hasSameSessions(current)))
        .thenCompose(
            found ->
                found.isEmpty()
                    ? ANONYMOUS
                    : excludeEndedSession(
                        new Caller(found.get(), caller.sessionId(), caller.renewalHeader())));
  }

  private CompletableFuture<Caller> excludeEndedSession(Caller caller) {
    if (caller.account() == null || !caller.usesCookie()) {
      return completedFuture(caller);
    }
    return users
        .getLogouts()
        .readEndedSessions(caller.account(), caller.sessionId())
        .thenApply(ended -> ended.containsSession(caller.sessionId()) ? Caller.ANONYMOUS : caller);
  }

  /** Returns the current state of {@code account}, unless it was removed or has a new password. */
  private CompletableFuture<Optional<Account>> findUnchangedAccount(Account account) {
    return findAccount(account.name())
        .thenApply(found -> found.filter(account::hasSamePasswordHash));
  }

  /**
   * Validates the user document {@code body} that {@code account} submitted for itself, and
   * replaces its password, if any, with a hash. Fails with status 503 if the hash queue is full.
   */
  public CompletableFuture<ObjectNode> hashOwnPassword(
      Client client, Account account, ObjectNode body) {
    UserDocuments.validate(UserDocuments.ID_PREFIX + account.name(), body);
    if (!body.has(UserDocuments.PASSWORD_MEMBER)) {
      return completedFuture(body);
    }
    String password = body.required(UserDocuments.PASSWORD_MEMBER).stringValue();
    return hashQueue
        .submit(client.address, "", account.name(), () -> PasswordHash.create(password))
        .thenApply(hash -> UserDocuments.setPasswordHash(body, hash));
  }

  private CompletableFuture<Optional<Account>> findAccount(String name) {
    Optional<Account> admin = findAdmin(name);
    return admin.isPresent() ? completedFuture(admin) : users.findAccount(name);
  }

  private Optional<Account> findAdmin(String name) {
    return admins.stream().filter(admin -> name.equals(admin.name())).findFirst();
  }

  private CompletableFuture<Caller> logIn(Client client, String forwardedFor, String header) {
    client.login = null;
    // A proxy appends the address of its client, so only the end of the value identifies that.
    String lastHop =
        forwardedFor.substring(
            Math.max(
                forwardedFor.lastIndexOf(',') + 1, forwardedFor.length() - MAX_FORWARDED_LENGTH));
    String forwardedHost = ADDRESS_WITH_PORT.matcher(lastHop.strip()).replaceFirst("$1");
    return completedFuture(header)
        .thenCompose(_ -> verifyCredentials(client.address, forwardedHost, header))
        .thenApply(
            account -> {
              client.login =
                  new Client.Login(forwardedFor, CredentialDigest.compute(header), account);
              return new Caller(account);
            });
  }

  private CompletableFuture<Account> verifyCredentials(
      InetAddress address, String lastHop, String header) {
    String[] nameAndPassword = decodeHeader(header).split(":", 2);
    if (nameAndPassword.length < 2) {
      throw createMalformedHeaderError();
    }
    Source source = new Source(address, lastHop, nameAndPassword[0]);
    return verifyPassword(source, nameAndPassword[1], 1);
  }

  private CompletableFuture<Account> verifyPassword(
      Source source, String password, int attemptNumber) {
    if (attemptNumber > MAX_HASH_ATTEMPT_COUNT) {
      throw DatabaseException.createUnavailable("The user's password hash keeps changing.");
    }
    return findAccount(source.name())
        .thenCompose(
            found ->
                matchPassword(source, found, password)
                    .thenApply(
                        isMatch -> {
                          // A standby may lack the user's new password.
                          if (!isMatch && found.filter(Account::isFromStandby).isPresent()) {
                            throw UserDirectory.createStandbyError();
                          }
                          return found.filter(_ -> isMatch);
                        }))
        // The account may have changed while the hash was queued, and still have this password.
        .thenCompose(
            found -> findUnchangedAccount(found.orElseThrow(this::createWrongPasswordError)))
        .thenCompose(
            current ->
                current
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> verifyPassword(source, password, attemptNumber + 1)));
  }

  /** Also hashes the password of an unknown name, so that the latency does not reveal the name. */
  private CompletableFuture<Boolean> matchPassword(
      Source source, Optional<Account> account, String password) {
    PasswordHash hash = Objects.requireNonNull(account.orElse(admins.getFirst()).passwordHash());
    Verification created =
        new Verification(CredentialDigest.compute(password), hash, new CompletableFuture<>());
    Verification latest =
        verifications.merge(source, created, (old, _) -> old.hasSameInput(created) ? old : created);
    if (!latest.equals(created)) {
      return latest.isMatch();
    }
    if (verifications.size() > MAX_VERIFICATION_COUNT) {
      verifications.keySet().stream().findAny().ifPresent(verifications::remove);
    }
    hashQueue
        .submit(
            source.address(),
            source.forwardedFor(),
            account.map(Account::name).orElse(UNKNOWN_NAME),
            () -> hash.matches(password) && account.isPresent())
        .whenComplete(
            (isMatch, failure) -> {
              if (failure != null || !isMatch) {
                verifications.remove(source, created);
              }
              if (failure == null) {
                created.isMatch().complete(isMatch);
              } else {
                created.isMatch().completeExceptionally(failure);
              }
            });
    return created.isMatch();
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
