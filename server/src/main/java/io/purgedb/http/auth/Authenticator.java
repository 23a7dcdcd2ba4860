package io.purgedb.http.auth;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.purgedb.model.DatabaseException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the administrator's Basic credentials. A verified header costs one hash table lookup
 * from then on, and concurrent requests with the same header share one verification.
 */
public final class Authenticator {
  static final int MAX_PENDING_VERIFICATION_COUNT = 16;

  private static final int MAX_CACHED_HEADER_COUNT = 1024;
  private static final String SCHEME_PREFIX = "Basic ";
  private static final CompletableFuture<Void> VERIFIED = CompletableFuture.completedFuture(null);

  private final String adminName;
  private final PasswordHash adminPasswordHash;
  private final Executor hashExecutor;
  private final Set<String> verifiedHeaders = ConcurrentHashMap.newKeySet();
  private final Map<String, CompletableFuture<Void>> pendingVerifications = new HashMap<>();

  public Authenticator(String adminName, PasswordHash adminPasswordHash) {
    this(
        adminName,
        adminPasswordHash,
        new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("password-hash", true)));
  }

  Authenticator(String adminName, PasswordHash adminPasswordHash, Executor hashExecutor) {
    this.adminName = adminName;
    this.adminPasswordHash = adminPasswordHash;
    this.hashExecutor = hashExecutor;
  }

  /**
   * Completes if {@code header}, the value of {@code Authorization}, identifies the administrator.
   * Otherwise fails with status 401, or with 503 if too many verifications are pending.
   */
  public CompletableFuture<Void> authenticate(@Nullable String header) {
    if (header == null) {
      return CompletableFuture.failedFuture(createUnauthorized("Authentication required."));
    }
    return verifiedHeaders.contains(header) ? VERIFIED : startVerification(header);
  }

  private synchronized CompletableFuture<Void> startVerification(String header) {
    CompletableFuture<Void> pending = pendingVerifications.get(header);
    if (pending != null) {
      return pending;
    }
    if (pendingVerifications.size() >= MAX_PENDING_VERIFICATION_COUNT) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("Too many password verifications are pending."));
    }
    CompletableFuture<Void> verification =
        CompletableFuture.runAsync(() -> verifyHeader(header), hashExecutor);
    pendingVerifications.put(header, verification);
    return verification.whenComplete((_, _) -> finishVerification(header));
  }

  private synchronized void finishVerification(String header) {
    pendingVerifications.remove(header);
  }

  private void verifyHeader(String header) {
    String credentials = decodeCredentials(header);
    int separatorIndex = credentials.indexOf(':');
    if (separatorIndex < 0) {
      throw createMalformedHeaderError();
    }
    // The password is hashed for an unknown name too, so that the latency does not reveal the name.
    boolean isPasswordCorrect =
        adminPasswordHash.matches(credentials.substring(separatorIndex + 1));
    if (!isPasswordCorrect || !credentials.substring(0, separatorIndex).equals(adminName)) {
      throw createUnauthorized("Name or password is incorrect.");
    }
    if (verifiedHeaders.size() >= MAX_CACHED_HEADER_COUNT) {
      verifiedHeaders.clear();
    }
    verifiedHeaders.add(header);
  }

  private static String decodeCredentials(String header) {
    if (!header.regionMatches(true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())) {
      throw createMalformedHeaderError();
    }
    try {
      String token = header.substring(SCHEME_PREFIX.length()).strip();
      return new String(Base64.getDecoder().decode(token), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException exception) {
      throw createMalformedHeaderError();
    }
  }

  private static DatabaseException createMalformedHeaderError() {
    return createUnauthorized("The Authorization header must hold Basic credentials.");
  }

  private static DatabaseException createUnauthorized(String reason) {
    return new DatabaseException(401, "unauthorized", reason);
  }
}
