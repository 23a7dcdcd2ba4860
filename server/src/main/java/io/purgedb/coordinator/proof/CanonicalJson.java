package io.purgedb.coordinator.proof;

import java.util.regex.Pattern;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Serializes JSON with sorted member names, minimal escapes and no white space. */
final class CanonicalJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
          .disable(JsonWriteFeature.WRITE_HEX_UPPER_CASE, JsonWriteFeature.ESCAPE_FORWARD_SLASHES)
          .build();

  /** UTF-8 would encode an unpaired surrogate as a question mark. */
  private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

  private CanonicalJson() {}

  static String formatValue(JsonNode value) {
    return UNPAIRED_SURROGATE
        .matcher(MAPPER.writeValueAsString(value))
        .replaceAll(match -> "\\\\u" + Integer.toHexString(match.group().charAt(0)));
  }
}
