package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SearchFilesCommandTest {
  @Test
  void decodesJsonEscapesAndKeepsAllOtherBytes() {
    String stored = "Zo\\u00EB \\ud83d\\ude00 a\\/b \\\"$1\\\" \\\\n \\x \\u12";
    String expected = "Zoë 😀 a/b \"$1\" \\n \\x \\u12";

    assertThat(SearchFilesCommand.decodeEscapes(stored))
        .isEqualTo(new String(expected.getBytes(UTF_8), ISO_8859_1));
  }
}
