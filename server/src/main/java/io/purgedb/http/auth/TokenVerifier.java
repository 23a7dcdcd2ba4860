package io.purgedb.http.auth;

import static io.purgedb.http.auth.Authenticator.createUnauthorized;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.JWTProcessor;
import io.purgedb.model.DatabaseException;
import io.purgedb.users.Account;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Identifies callers by a signed JSON Web Token. Signatures are verified off the event loops,
 * because that may fetch keys, and the results are cached. Thread-safe.
 */
public final class TokenVerifier {
  /** Bounds the time for which a token outlasts the removal of its key. */
  private static final Duration CACHE_DURATION = Duration.ofMinutes(5);

  private static final int MAX_CACHED_TOKEN_BYTES = 64 << 20;
  private static final int MAX_QUEUE_LENGTH = 16_384;

  private record VerifiedToken(Account account, Instant expiry, int sizeBytes) {}

  private final JWTProcessor<SecurityContext> processor;
  private final List<String> rolesClaimPath;
  private final InstantSource clock;
  private final ThreadPoolExecutor executor;
  private final Cache<CredentialDigest, VerifiedToken> cache =
      Caffeine.newBuilder()
          .expireAfterWrite(CACHE_DURATION)
          .maximumWeight(MAX_CACHED_TOKEN_BYTES)
          .<CredentialDigest, VerifiedToken>weigher((_, token) -> token.sizeBytes())
          .build();

  /** {@code rolesClaimPath} has the names of the nested claims that lead to the array of roles. */
  public TokenVerifier(
      JWTProcessor<SecurityContext> processor, List<String> rolesClaimPath, InstantSource clock) {
    this.processor = processor;
    this.rolesClaimPath = rolesClaimPath;
    this.clock = clock;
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
    VerifiedToken cached = cache.getIfPresent(digest);
    CompletableFuture<VerifiedToken> verification =
        cached != null
            ? CompletableFuture.completedFuture(cached)
            : CompletableFuture.completedFuture(digest)
                .thenApplyAsync(_ -> cache.get(digest, _ -> parseToken(token)), executor);
    return verification.thenApply(
        verified -> {
          if (!clock.instant().isBefore(verified.expiry())) {
            throw createUnauthorized("The token has expired.");
          }
          return new Caller(verified.account(), 0, null, token);
        });
  }

  private VerifiedToken parseToken(String token) {
    JWTClaimsSet claims;
    try {
      claims = processor.process(token, null);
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
