package io.purgedb.node;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The section {@code security.jwt} of {@code node.yaml}. An empty string is an absent setting.
 *
 * @param keys by {@code type:kid}, as in CouchDB's {@code [jwt_keys]}
 * @param rolesClaimPath claim names with dots between them; {@code \.} is a dot within a name
 */
public record JwtConfig(
    String jwksUrl,
    Map<String, String> keys,
    String issuer,
    String audience,
    List<String> requiredClaims,
    String rolesClaimPath) {
  static final JwtConfig DEFAULT =
      new JwtConfig("", Map.of(), "", "", List.of("exp"), "_couchdb\\.roles");

  public JwtConfig {
    if (!jwksUrl.matches("|(https://|file:/|http://(127\\.0\\.0\\.1|localhost)(:\\d+)?/)\\S*")) {
      throw new ConfigException("jwks_url must be an https or file URL, or http on loopback");
    }
    if (!jwksUrl.isEmpty() && !keys.isEmpty()) {
      throw new ConfigException("jwks_url and keys must not be set together");
    }
    if (jwksUrl.startsWith("http") && (issuer.isEmpty() || audience.isEmpty())) {
      throw new ConfigException(
          "jwks_url needs issuer and audience, or tokens of other applications would be accepted");
    }
    keys = Map.copyOf(keys);
    requiredClaims = List.copyOf(requiredClaims);
  }

  boolean isEnabled() {
    return !jwksUrl.isEmpty() || !keys.isEmpty();
  }

  List<String> splitRolesClaimPath() {
    return Stream.of(rolesClaimPath.split("(?<!\\\\)\\.", -1))
        .map(name -> name.replace("\\.", "."))
        .toList();
  }

  /** Omits the keys, which may be secrets. */
  @Override
  public String toString() {
    return "JwtConfig[jwksUrl=" + jwksUrl + ", issuer=" + issuer + ", audience=" + audience + "]";
  }
}
