package io.purgedb.node;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.ConfigurableJWTProcessor;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.net.MalformedURLException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.spec.X509EncodedKeySpec;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import javax.crypto.spec.SecretKeySpec;

/** Builds the processor that checks the signature and claims of a token. */
final class JwtProcessors {
  private static final int MIN_HMAC_KEY_BYTES = 32;
  private static final int FETCH_TIMEOUT_MILLIS = 5000;
  private static final int MAX_KEY_SET_BYTES = 1 << 20;

  /** How long the last keys stay in use while {@code jwks_url} cannot be read. */
  private static final Duration MAX_OUTAGE = Duration.ofHours(1);

  private static final Map<String, Set<JWSAlgorithm>> ALGORITHMS_BY_KEY_TYPE =
      Map.of(
          "hmac", JWSAlgorithm.Family.HMAC_SHA,
          "rsa", JWSAlgorithm.Family.RSA,
          "ec", JWSAlgorithm.Family.EC);

  private JwtProcessors() {}

  /** Throws {@link ConfigException} for an unusable key or URL. */
  static ConfigurableJWTProcessor<SecurityContext> createProcessor(JwtConfig config) {
    DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWSKeySelector(
        config.jwksUrl().isEmpty()
            ? createStaticSelector(config.keys())
            : createRemoteSelector(config.jwksUrl()));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            config.audience().isEmpty() ? null : config.audience(),
            config.issuer().isEmpty()
                ? null
                : new JWTClaimsSet.Builder().issuer(config.issuer()).build(),
            new HashSet<>(config.requiredClaims())));
    return processor;
  }

  private static JWSKeySelector<SecurityContext> createRemoteSelector(String url) {
    try {
      return new JWSVerificationKeySelector<>(
          ALGORITHMS_BY_KEY_TYPE.values().stream().flatMap(Set::stream).collect(Collectors.toSet()),
          JWKSourceBuilder.create(
                  URI.create(url).toURL(),
                  new DefaultResourceRetriever(
                      FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_KEY_SET_BYTES))
              .refreshAheadCache(false)
              .outageTolerant(MAX_OUTAGE.toMillis())
              .build());
    } catch (MalformedURLException | IllegalArgumentException _) {
      throw new ConfigException("security.jwt.jwks_url is not a valid URL");
    }
  }

  /** The algorithm selects the key type, so a public key never serves as an HMAC secret. */
  private static JWSKeySelector<SecurityContext> createStaticSelector(Map<String, String> texts) {
    Map<String, Key> keys = new HashMap<>();
    texts.forEach((name, text) -> keys.put(name, parseKey(name, text)));
    return (header, _) ->
        ALGORITHMS_BY_KEY_TYPE.entrySet().stream()
            .filter(entry -> entry.getValue().contains(header.getAlgorithm()))
            .map(
                entry ->
                    keys.get(
                        entry.getKey()
                            + ":"
                            + Objects.requireNonNullElse(header.getKeyID(), "_default")))
            .filter(Objects::nonNull)
            .toList();
  }

  private static Key parseKey(String name, String text) {
    List<String> typeAndId = List.of(name.split(":", 2));
    String type = typeAndId.getFirst();
    if (typeAndId.size() < 2 || !ALGORITHMS_BY_KEY_TYPE.containsKey(type)) {
      throw createKeyError(name, "a name that starts with hmac:, rsa: or ec:");
    }
    boolean isSecret = type.equals("hmac");
    String expectation =
        isSecret ? "at least " + MIN_HMAC_KEY_BYTES + " bytes in Base64" : "a PEM public key";
    try {
      byte[] bytes =
          Base64.getDecoder().decode(text.replaceAll("-----\\w+ PUBLIC KEY-----|\\s|\\\\n", ""));
      if (isSecret && bytes.length < MIN_HMAC_KEY_BYTES) {
        throw createKeyError(name, expectation);
      }
      return isSecret
          ? new SecretKeySpec(bytes, "HMAC")
          : KeyFactory.getInstance(type).generatePublic(new X509EncodedKeySpec(bytes));
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      throw createKeyError(name, expectation);
    }
  }

  private static ConfigException createKeyError(String name, String expectation) {
    return new ConfigException("security.jwt.keys has '" + name + "', expected " + expectation);
  }
}
