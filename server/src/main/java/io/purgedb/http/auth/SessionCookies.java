package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.cookie.CookieHeaderNames.SameSite;
import io.netty.handler.codec.http.cookie.DefaultCookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.netty.handler.codec.http.cookie.ServerCookieEncoder;
import io.purgedb.users.Account;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies {@code AuthSession} cookies. The value is the base64url form of an 8-byte
 * expiry time in epoch seconds, an 8-byte session id, a 32-byte signature, and the account's name
 * in UTF-8. The signature is an HMAC-SHA256 of the time, the id, the name and the password hash
 * under the cluster secret, so every node can verify it and a new password voids it. It also covers
 * {@link Account#sessionRevision}, and {@link Account#databaseInstance} because a restored {@code
 * _users} lacks the later logouts.
 *
 * <p>Each node has its own list of server administrators. The second half of their signatures
 * therefore omits the password hash, so that every node can verify a logout.
 */
public final class SessionCookies {
  static final Duration LIFETIME = Duration.ofHours(1);
  static final Duration RENEWAL_AGE = Duration.ofMinutes(5);

  private static final String COOKIE_NAME = "AuthSession";
  private static final String ALGORITHM = "HmacSHA256";
  private static final int SIGNATURE_BYTES = 32;
  private static final int TAG_BYTES = SIGNATURE_BYTES / 2;
  private static final int PREFIX_BYTES = 2 * Long.BYTES + SIGNATURE_BYTES;

  /** A session id is the time of the login in epoch milliseconds, followed by these bits. */
  private static final int RANDOM_ID_BITS = 20;

  /** A cookie whose signature has not been verified. */
  record Token(long expiryEpochSecond, long sessionId, byte[] signature, String name) {}

  /** The first one signs. The others only verify, during a rotation of the secret. */
  private final List<Mac> prototypeMacs;

  private final boolean usesTls;
  private final boolean allowsOtherSites;
  private final InstantSource clock;

  public SessionCookies(
      List<String> clusterSecrets, boolean usesTls, boolean allowsOtherSites, InstantSource clock) {
    this.usesTls = usesTls;
    this.allowsOtherSites = allowsOtherSites;
    this.clock = clock;
    prototypeMacs = clusterSecrets.stream().map(SessionCookies::createMac).toList();
  }

  private static Mac createMac(String clusterSecret) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      // The prefix separates these signatures from the proofs of the transport's handshake.
      mac.init(new SecretKeySpec(("session:" + clusterSecret).getBytes(UTF_8), ALGORITHM));
      return mac;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, exception);
    }
  }

  /** Returns the expiry time of a cookie that is issued or renewed now. */
  public Instant computeExpiry() {
    return clock.instant().plus(LIFETIME);
  }

  /** Throws status 401 if {@code expiry} has been reached. */
  public void checkUnexpired(Instant expiry) {
    if (!clock.instant().isBefore(expiry)) {
      throw Authenticator.createUnauthorized("The session has expired.");
    }
  }

  /** Returns a {@code Set-Cookie} value that starts a session. */
  public String formatLoginHeader(Account account) {
    int randomBits = ThreadLocalRandom.current().nextInt(1, 1 << RANDOM_ID_BITS);
    return formatSessionHeader(account, (clock.millis() << RANDOM_ID_BITS) | randomBits);
  }

  Instant getTime() {
    return clock.instant();
  }

  private String formatSessionHeader(Account account, long sessionId) {
    long expiryEpochSecond = computeExpiry().getEpochSecond();
    byte[] name = account.name().getBytes(UTF_8);
    ByteBuffer value = ByteBuffer.allocate(PREFIX_BYTES + name.length);
    Mac mac = prototypeMacs.getFirst();
    byte[] signature = computeSignature(mac, expiryEpochSecond, sessionId, account);
    if (account.isServerAdmin()) {
      signature = withAdminTag(mac, signature, sessionId, account.name());
    }
    value.putLong(expiryEpochSecond).putLong(sessionId).put(signature).put(name);
    return formatHeader(
        Base64.getUrlEncoder().withoutPadding().encodeToString(value.array()), LIFETIME);
  }

  /** Returns a {@code Set-Cookie} value that makes the client discard its cookie. */
  public String formatLogoutHeader() {
    return formatHeader("", Duration.ZERO);
  }

  /** Returns the first well-formed, unexpired token in the value of a {@code Cookie} header. */
  @Nullable Token findToken(String header) {
    long epochSecond = clock.instant().getEpochSecond();
    return decodeTokens(header)
        .filter(token -> token.expiryEpochSecond() > epochSecond)
        .findFirst()
        .orElse(null);
  }

  /** As {@link #findToken}, or else an expired token, whose session a renewed copy may continue. */
  @Nullable Token findLogoutToken(String header) {
    Token token = findToken(header);
    return token != null ? token : decodeTokens(header).findFirst().orElse(null);
  }

  private static Stream<Token> decodeTokens(String header) {
    return ServerCookieDecoder.LAX.decodeAll(header).stream()
        .filter(cookie -> cookie.name().equals(COOKIE_NAME))
        .flatMap(cookie -> Stream.ofNullable(decodeToken(cookie.value())));
  }

  /** Returns the caller that {@code token} proves, given the current state of its account. */
  Caller verifyToken(Token token, Account account) {
    for (int index = 0; index < prototypeMacs.size(); index++) {
      if (hasSignature(prototypeMacs.get(index), token, account)) {
        long ageSeconds =
            clock.instant().getEpochSecond() - token.expiryEpochSecond() + LIFETIME.toSeconds();
        return new Caller(
            account,
            token.sessionId(),
            index > 0 || ageSeconds >= RENEWAL_AGE.toSeconds()
                ? formatSessionHeader(account, token.sessionId())
                : null);
      }
    }
    return Caller.ANONYMOUS;
  }

  private static boolean hasSignature(Mac mac, Token token, Account account) {
    byte[] signature = computeSignature(mac, token.expiryEpochSecond(), token.sessionId(), account);
    return MessageDigest.isEqual(token.signature(), signature)
        || (account.isServerAdmin()
            && MessageDigest.isEqual(
                token.signature(),
                withAdminTag(mac, signature, token.sessionId(), account.name())));
  }

  /**
   * Returns whether any node of this cluster has issued {@code token} to a server administrator.
   */
  boolean hasAdminTag(Token token) {
    return prototypeMacs.stream()
        .map(mac -> withAdminTag(mac, token.signature(), token.sessionId(), token.name()))
        .anyMatch(expected -> MessageDigest.isEqual(token.signature(), expected));
  }

  private static byte[] withAdminTag(Mac mac, byte[] signature, long sessionId, String name) {
    byte[] result = signature.clone();
    byte[] tag = computeMac(mac, "admin:" + sessionId + ":" + name);
    System.arraycopy(tag, 0, result, SIGNATURE_BYTES - TAG_BYTES, TAG_BYTES);
    return result;
  }

  private static @Nullable Token decodeToken(String value) {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(value));
    } catch (IllegalArgumentException invalidBase64) {
      return null;
    }
    if (bytes.remaining() <= PREFIX_BYTES) {
      return null;
    }
    long expiryEpochSecond = bytes.getLong();
    long sessionId = bytes.getLong();
    byte[] signature = new byte[SIGNATURE_BYTES];
    bytes.get(signature);
    String name = new String(bytes.array(), bytes.position(), bytes.remaining(), UTF_8);
    return new Token(expiryEpochSecond, sessionId, signature, name);
  }

  private static byte[] computeSignature(
      Mac mac, long expiryEpochSecond, long sessionId, Account account) {
    String message =
        expiryEpochSecond
            + ":"
            + sessionId
            + ":"
            + account.databaseInstance()
            + ":"
            + account.sessionRevision()
            + ":"
            + account.name()
            + ":"
            + Objects.requireNonNull(account.passwordHash()).derivedKey();
    return computeMac(mac, message);
  }

  private static byte[] computeMac(Mac prototypeMac, String message) {
    try {
      return ((Mac) prototypeMac.clone()).doFinal(message.getBytes(UTF_8));
    } catch (CloneNotSupportedException exception) {
      throw new IllegalStateException("the JDK cannot clone " + ALGORITHM, exception);
    }
  }

  private String formatHeader(String value, Duration maxAge) {
    DefaultCookie cookie = new DefaultCookie(COOKIE_NAME, value);
    cookie.setPath("/");
    cookie.setMaxAge(maxAge.toSeconds());
    cookie.setHttpOnly(true);
    cookie.setSecure(usesTls);
    // Browsers accept SameSite=None only with Secure.
    cookie.setSameSite(usesTls && allowsOtherSites ? SameSite.None : SameSite.Lax);
    return ServerCookieEncoder.STRICT.encode(cookie);
  }
}
