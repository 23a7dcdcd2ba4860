package io.purgedb.selector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.util.VersionInfo;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SortKeysTest {
  private static final String VALUES =
      """
      [null, false, true, -1e400, -120, -12.5, -12, -0.01, 0, -0.0, 1e-400, 0.1, 1, 1.0, 10, 1e1,
       12, 12.5, 120, 9007199254740992, 9007199254740993, 1e2147483647, 1e99999999999,
       "", "\\u0000", "a", "A", "aa", "é", "e\\u0301", "Z", "患者", "\\ud800",
       [], [null], [-1], [-1, 2], [1], ["a"], ["a", "b"], [[]], [[], 1], [[1]],
       {}, {"": 1}, {"a": 1}, {"a": 1, "b": 1}, {"a": 2}, {"b": null}]
      """;

  @Test
  void keysHaveCollationOrderAndNoneIsAPrefixOfAnother() {
    JsonNode values = JsonTrees.parse(VALUES.getBytes(UTF_8));
    for (JsonNode left : values) {
      for (JsonNode right : values) {
        byte[] leftKey = encodeKey(left);
        byte[] rightKey = encodeKey(right);
        assertThat(Integer.signum(Arrays.compareUnsigned(leftKey, rightKey)))
            .as("%s and %s", left, right)
            .isEqualTo(Integer.signum(Collation.UNICODE.compare(left, right)));
        assertThat(Arrays.mismatch(leftKey, rightKey)).isLessThan(leftKey.length);
      }
    }
  }

  @Test
  void icuVersionIsThatOfTheNodeProtocol() {
    assertThat(VersionInfo.ICU_VERSION.getMajor())
        .as("nodes exchange sort keys, so another ICU version needs another protocol version")
        .isEqualTo(79);
  }

  private static byte[] encodeKey(JsonNode value) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    SortKeys.appendKey(key, FieldPath.parse("a"), value);
    return key.toByteArray();
  }
}
