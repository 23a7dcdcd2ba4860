package io.purgedb.selector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LargeDocumentTest {
  private static final List<String> SCALARS =
      List.of("1", "-2.5e3", "true", "null", "\"\"", "\"e\u0301 ]},:\"", "\"\\\\\"", "\"\\\"[\"");

  @Test
  void viewsEqualTheCompleteTree() {
    Random random = new Random(1);
    for (int bodyCount = 0; bodyCount < 30; bodyCount++) {
      byte[] body = generateObject(random, 30_000).getBytes(UTF_8);
      JsonNode expected = JsonTrees.parse(body);
      JsonNode views = JsonTrees.parseMembers(body, _ -> true);

      assertThat(expected.equals(views)).isTrue();
      assertThat(JsonTrees.serialize(views)).isEqualTo(JsonTrees.serialize(expected));
      assertThat(JsonTrees.serialize(NfcTrees.normalize(views)))
          .isEqualTo(JsonTrees.serialize(NfcTrees.normalize(expected)));
    }
  }

  @Test
  void documentOfMaximumSizeIsTestedIndexedAndProjectedInASmallHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                LargeDocumentTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  static void main() {
    checkSamples("[" + joinValues(100_000, _ -> "[".repeat(40) + "]".repeat(40)) + "]");
    checkSamples("[" + joinValues(800_000, _ -> "{\"v\":[1]}") + "]");
    checkSamples("{" + joinValues(600_000, index -> "\"" + index + "\":[1]") + "}");
    checkSamples("\"" + "\uFDFA".repeat(2_700_000) + "\"");
  }

  private static void checkSamples(String samples) {
    byte[] body = ("{\"ecg\":{\"lead\":\"I\",\"samples\":" + samples + "}}").getBytes(UTF_8);
    String selector =
        "{\"ecg.lead\":\"I\",\"ecg.samples\":{\"$not\":{\"$all\":[0]},\"x\":{\"$ne\":0}}}";
    assertThat(
            Selector.parseExact(selector.getBytes(UTF_8))
                .matches(JsonTrees.parseMembers(body, "ecg"::equals)))
        .isFalse();

    FieldPath path = FieldPath.parse("ecg");
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    SortKeys.appendKey(key, path, path.findValue(JsonTrees.parseMembers(body, "ecg"::equals)));
    assertThat(key.size()).isGreaterThan(4096);

    assertThat(new Projection(List.of(FieldPath.parse("ecg.lead"))).selectFields(body))
        .asString(UTF_8)
        .isEqualTo("{\"ecg\":{\"lead\":\"I\"}}");
  }

  private static String generateValue(Random random, int scalarCount) {
    if (scalarCount <= 1) {
      return SCALARS.get(random.nextInt(SCALARS.size())) + " \r\n\t".repeat(random.nextInt(2));
    }
    if (random.nextBoolean()) {
      return generateObject(random, scalarCount);
    }
    int count = random.nextInt(random.nextInt(4) == 0 ? scalarCount : 5);
    return "[ " + joinValues(count, _ -> generateChild(random, scalarCount / count)) + "]";
  }

  private static String generateObject(Random random, int scalarCount) {
    int count = 1 + random.nextInt(random.nextInt(4) == 0 ? scalarCount : 5);
    IntFunction<String> generateMember =
        _ ->
            "\"%s%d\" : %s"
                .formatted(
                    random.nextBoolean() ? "é" : "\\u00e9",
                    random.nextInt(2 * count),
                    generateChild(random, scalarCount / count));
    return "{" + joinValues(count, generateMember) + "}";
  }

  private static String generateChild(Random random, int meanScalarCount) {
    return generateValue(random, random.nextInt(2 * meanScalarCount + 1));
  }

  private static String joinValues(int count, IntFunction<String> generator) {
    StringBuilder text = new StringBuilder();
    IntStream.range(0, count)
        .forEach(index -> text.append(index == 0 ? "" : ",").append(generator.apply(index)));
    return text.toString();
  }
}
