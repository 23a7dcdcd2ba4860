package io.purgedb.system.clinics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One user for each clinic, with a JSON Web Token for its partition only. Thread-safe. */
public final class ClinicUsers {
  public static final Map<String, Object> SECURITY =
      Map.of("partitions", Map.of("writers", List.of("clinic:{partition}")));

  private static final Pattern PARTITION_PATTERN = Pattern.compile("/_partition/(\\w+)");

  private final byte[] key = UUID.randomUUID().toString().getBytes(UTF_8);
  private final Map<String, String> headersByPartition = new ConcurrentHashMap<>();

  /** Returns the settings with which a node accepts the tokens. */
  public Map<String, Object> getSettings() {
    return Map.of(
        "security.jwt.keys", Map.of("hmac:_default", Base64.getEncoder().encodeToString(key)));
  }

  /** Returns the {@code Authorization} header for {@code path}, if that names a partition. */
  Optional<String> findAuthorization(String path) {
    Matcher matcher = PARTITION_PATTERN.matcher(path);
    return matcher.find()
        ? Optional.of(headersByPartition.computeIfAbsent(matcher.group(1), this::createHeader))
        : Optional.empty();
  }

  private String createHeader(String partition) {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256),
            new JWTClaimsSet.Builder()
                .subject(partition)
                .claim("exp", Instant.now().plus(Duration.ofDays(1)).getEpochSecond())
                .claim("_couchdb.roles", List.of("clinic:" + partition))
                .build());
    try {
      token.sign(new MACSigner(key));
    } catch (JOSEException exception) {
      throw new IllegalStateException("HS256 failed", exception);
    }
    return "Bearer " + token.serialize();
  }
}
