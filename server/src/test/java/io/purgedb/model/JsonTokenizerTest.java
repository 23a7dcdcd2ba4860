package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class JsonTokenizerTest {
  @Test
  void findsTheSameTokensForEveryPartSize() {
    byte[] json =
        "{\"a\\\\\":[\"\",\"¢\u0710 ]} long enough \\\" for a word\",{}],\"\\\"\":1}"
            .getBytes(UTF_8);
    for (int partSize = 1; partSize <= json.length; partSize++) {
      JsonTokenizer tokenizer = new JsonTokenizer();
      StringBuilder lastBytes = new StringBuilder();
      for (int start = 0; start < json.length; start += partSize) {
        byte[] part = Arrays.copyOfRange(json, start, json.length);
        int limit = Math.min(partSize, part.length);
        for (int offset = 0; offset < limit; ) {
          offset = tokenizer.readToken(part, offset, limit);
          if (!tokenizer.isInString()) {
            lastBytes.append((char) part[offset - 1]);
          }
        }
      }
      assertThat(lastBytes).hasToString("{\":[\",\",{}],\":1}");
      assertThat(tokenizer.getDepth()).isZero();
    }
  }

  @Test
  void skipsOnlyPlainAscii() {
    for (int value = 0; value < 256; value++) {
      byte[] json = "a".repeat(16).getBytes(UTF_8);
      json[11] = (byte) value;
      boolean isPlain = value >= ' ' && value < 0x80 && value != '"' && value != '\\';
      assertThat(JsonTokenizer.skipPlainAscii(json, 0)).isEqualTo(isPlain ? 16 : 11);
    }
  }
}
