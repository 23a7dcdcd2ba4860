package io.purgedb.http.auth;

import static io.purgedb.http.auth.Authenticator.createUnauthorized;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.ConfigurableJWTProcessor;
import com.nimbusds.jwt.proc.JWTProcessor;
import io.purgedb.model.DatabaseException;
import io.purgedb.users.Account;
import java.security.Key;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Identifies callers by a signed JSON Web Token. Signatures are verified off the event loops,
 * because that may fetch keys, and the results are cached. Thread-safe.
 */
public final class TokenVerifier {
  private static final Duration CACHE_DURATION = Duration.ofMinutes(5);

  /** Bounds the time for which a cached token outlasts the processor's removal of its key. */
  private static final Duration KEY_CACHE_DURATION = Duration.ofSeconds(1);

  private static final int MAX_CACHED_TOKEN_BYTES = 64 << 20;
  private static final int MAX_QUEUE_LENGTH = 16_384;

  private record VerifiedToken(
      Account account, Instant expiry, KeySelection selection, int sizeBytes) {}

  /** The members of a token's header that select its keys. */
  private record KeyName(JWSAlgorithm algorithm, @Nullable String keyId) {}

  private record KeySelection(KeyName name, List<? extends Key> keys) {}

  /** Receives the keys against which one token is verified. */
  private static final class VerificationContext implements SecurityContext {
    @Nullable KeySelection selection;
  }

  private final JWTProcessor<SecurityContext> processor;
  private final List<String> rolesClaimPath;
  private final InstantSource clock;
  private final ThreadPoolExecutor executor;
  private final Cache<KeyName, KeySelection> latestSelections;
  private final Cache<CredentialDigest, VerifiedToken> cache =
      Caffeine.newBuilder()
          .expireAfterWrite(CACHE_DURATION)
          .maximumWeight(MAX_CACHED_TOKEN_BYTES)
          .<CredentialDigest, VerifiedToken>weigher((_, token) -> token.sizeBytes())
          .build();

  /**
   * It replaces the key selector of {@code processor}. {@code rolesClaimPath} has the names of the
   * nested claims that lead to the array of roles.
   */
  public TokenVerifier(
      ConfigurableJWTProcessor<SecurityContext> processor,
      List<String> rolesClaimPath,
      InstantSource clock) {
    this.processor = processor;
    this.rolesClaimPath = rolesClaimPath;
    this.clock = clock;
    latestSelections =
        Caffeine.newBuilder()
            .ticker(() -> TimeUnit.MILLISECONDS.toNanos(clock.millis()))
            .expireAfterWrite(KEY_CACHE_DURATION)
            .build();
    JWSKeySelector<SecurityContext> selector = processor.getJWSKeySelector();
    processor.setJWSKeySelector(
        (header, context) -> {
          List<? extends Key> keys = selector.selectJWSKeys(header, context);
          ((VerificationContext) context).selection =
              new KeySelection(new KeyName(header.getAlgorithm(), header.getKeyID()), keys);
          return keys;
        });
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_QUEUE_LENGTH),
            Thread.ofPlatform().daemon().name("token-verifier", 0).factory(),
            (_, _) -> {
              throw DatabaseException.createUnavailable("Too many tokens await verification.");
            });
    executor.allowCoreThreadTimeOut(true);
  }

  /** Fails with status 401 for an invalid token, and with 503 if it cannot be verified now. */
  CompletableFuture<Caller> verifyToken(String token) {
    CredentialDigest digest = CredentialDigest.compute(token);
    VerifiedToken cached = findCachedToken(digest);
    CompletableFuture<VerifiedToken> verification =
        cached != null
            ? CompletableFuture.completedFuture(cached)
            : CompletableFuture.completedFuture(digest)
                .thenApplyAsync(_ -> loadToken(digest, token), executor);
    return verification.thenApply(
        verified -> {
          if (!clock.instant().isBefore(verified.expiry())) {
            throw createUnauthorized("The token has expired.");
          }
          return new Caller(verified.account(), 0, null, token);
        });
  }

  /** Returns null unless a recent verification has selected the same keys as that of the token. */
  private @Nullable VerifiedToken findCachedToken(CredentialDigest digest) {
    VerifiedToken cached = cache.getIfPresent(digest);
    return cached != null
            && cached.selection.equals(latestSelections.getIfPresent(cached.selection.name))
        ? cached
        : null;
  }

  /** A queued verification may have renewed the token's keys meanwhile. */
  private VerifiedToken loadToken(CredentialDigest digest, String token) {
    VerifiedToken verified = findCachedToken(digest);
    if (verified == null) {
      verified = parseToken(token);
      cache.put(digest, verified);
      latestSelections.put(verified.selection.name, verified.selection);
    }
    return verified;
  }

  private VerifiedToken parseToken(String token) {
    VerificationContext context = new VerificationContext();
    JWTClaimsSet claims;
    try {
      claims = processor.process(token, context);
    } catch (ParseException | NullPointerException _) {
      // The library throws the latter for a header that is the JSON value null.
      throw createUnauthorized("The bearer token is not a JSON Web Token.");
    } catch (RateLimitReachedException _) {
      throw DatabaseException.createUnavailable(
          "The token's key is unknown, and security.jwt.jwks_url was read too recently.");
    } catch (KeySourceException _) {
      throw DatabaseException.createUnavailable("security.jwt.jwks_url cannot be read.");
    } catch (BadJOSEException | JOSEException failure) {
      throw createUnauthorized("The token is invalid: " + failure.getMessage());
    }
    if (claims.getSubject() == null || claims.getSubject().isEmpty()) {
      throw createUnauthorized("The token's claim `sub` must be a non-empty string.");
    }
    return new VerifiedToken(
        new Account(claims.getSubject(), parseRoles(claims), null),
        claims.getExpirationTime() == null ? Instant.MAX : claims.getExpirationTime().toInstant(),
        Objects.requireNonNull(context.selection),
        token.length());
  }

  private List<String> parseRoles(JWTClaimsSet claims) {
    Object value = claims.getClaims();
    for (String name : rolesClaimPath) {
      value = value instanceof Map<?, ?> object ? object.get(name) : null;
    }
    if (value == null) {
      return List.of();
    }
    if (value instanceof List<?> roles && roles.stream().allMatch(String.class::isInstance)) {
      return roles.stream().map(String.class::cast).toList();
    }
    throw createUnauthorized(
        "The token's claim `"
            + String.join(".", rolesClaimPath)
            + "` must be an array of strings.");
  }
}
