package io.purgedb.http.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.purgedb.model.DatabaseException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

final class TokenVerifierTest {
  private final AtomicInteger selectionCount = new AtomicInteger();
  private volatile List<SecretKey> keys = List.of(createKey(1));
  private volatile Instant now = Instant.EPOCH;

  @Test
  void cachedTokensEndWithTheirKey() throws JOSEException {
    DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    processor.setJWSKeySelector(
        (_, _) -> {
          selectionCount.incrementAndGet();
          return keys;
        });
    TokenVerifier verifier = new TokenVerifier(processor, List.of("roles"), () -> now);
    List<String> tokens = List.of(createToken("ann"), createToken("bob"));
    tokens.forEach(token -> verifier.verifyToken(token).join());
    now = now.plusSeconds(2);
    tokens.forEach(token -> verifier.verifyToken(token).join());
    int unchangedSelectionCount = selectionCount.get();

    keys = List.of(createKey(2));
    now = now.plusSeconds(2);

    for (String token : tokens) {
      assertThatThrownBy(() -> verifier.verifyToken(token).join())
          .matches(failure -> DatabaseException.hasStatus(failure, 401));
    }
    assertThat(unchangedSelectionCount).as("one more selection serves all tokens").isEqualTo(3);
  }

  private String createToken(String subject) throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256), new JWTClaimsSet.Builder().subject(subject).build());
    token.sign(new MACSigner(keys.getFirst()));
    return token.serialize();
  }

  private static SecretKey createKey(int fillValue) {
    byte[] bytes = new byte[32];
    Arrays.fill(bytes, (byte) fillValue);
    return new SecretKeySpec(bytes, "HMAC");
  }
}
