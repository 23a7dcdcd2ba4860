package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.http.JsonScanner;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Revision;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

final class DocumentParserTest {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final String HASH = "a".repeat(32);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}                                       | {}
          { "_id" : "a" }                          | {}
          {"_id":"a","b":1,"c":2}                  | {"b":1,"c":2}
          {"b":1,"_deleted":false,"c":2,"_id":"a"} | {"b":1,"c":2}
          { "b" : [ 1 , { } ] , "c" : " \\" x " }  | {"b":[1,{}],"c":" \\" x "}
          {"\\u005fid":"a","\\u0062":"\\\\" }      | {"\\u0062":"\\\\"}
          {"":{"_id":1},"_conflicts":["x"]}        | {"":{"_id":1}}
          {"_attachments":{},"n":-0.10E+999999}    | {"n":-0.10E+999999}
          """)
  void removesOnlyReservedMembersAndWhitespace(String json, String expectedBody) {
    assertThat(parseDocument(json).content().body()).asString(UTF_8).isEqualTo(expectedBody);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_access",
        "_replication_id",
        "_replication_state",
        "_replication_state_reason",
        "_replication_state_time",
        "_replication_stats"
      })
  void keepsSpecialMemberThatCouchDbStores(String name) {
    String members = "\"%s\":{\"a\":1},\"b\":2}".formatted(name);

    assertThat(parseDocument("{\"_id\":\"a\"," + members).content().body())
        .asString(UTF_8)
        .isEqualTo("{" + members);
  }

  @Test
  void acceptsByteOrderMarkAndLineBreaks() {
    assertThat(parseDocument("\uFEFF\r\n{\r\n\t\"a\": 1\r\n}\r\n\r\n").content().body())
        .asString(UTF_8)
        .isEqualTo("{\"a\":1}");
  }

  @Test
  void readsReservedMembers() {
    ParsedDocument document =
        parseDocument(
            """
            {"_id":"\\ud83d\\ude00\\n","_deleted":true,"_revisions":{"ids":["%s","%s"],"start":7}}
            """
                .formatted(HASH, HASH));

    assertThat(document.id()).asString(UTF_8).isEqualTo("😀\n");
    assertThat(document.content().isDeleted()).isTrue();
    assertThat(document.path()).containsExactly(Revision.parse(7, HASH), Revision.parse(6, HASH));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{\"a\":1,}",
        "{\"a\":1}{}",
        "{\"a\":\"\\ud800\"}",
        "{\"a\":\"\\udc00\\ud800\"}",
        "{\"_id\":\"a\",\"\\u005fid\":\"b\"}",
        "{\"_id\":7}",
        "{\"_id\":\"\"}",
        "{\"_id\":\"_a\"}",
        "{\"_id\":\"_design/\"}",
        "{\"_rev\":\"1-a\"}",
        "{\"_rev\":null}",
        "{\"_deleted\":\"true\"}",
        "{\"_unknown\":1}",
        "{\"_replication_other\":1}",
        "{\"_attachments\":{\"a\":{}}}",
        "{\"_revisions\":{\"start\":1,\"ids\":[]}}",
        "{\"_revisions\":{\"start\":1.5,\"ids\":[\"HASH\"]}}",
        "{\"_revisions\":{\"start\":1,\"ids\":[\"HASH\",\"HASH\"]}}",
        "{\"_rev\":\"2-HASH\",\"_revisions\":{\"start\":1,\"ids\":[\"HASH\"]}}"
      })
  void refusesInvalidDocument(String json) {
    assertThatThrownBy(() -> parseDocument(json.replace("HASH", HASH)))
        .isInstanceOfSatisfying(
            DatabaseException.class, error -> assertThat(error.getStatus()).isEqualTo(400));
  }

  @Test
  void limitsNesting() {
    String nested = "[".repeat(JsonScanner.MAX_DEPTH) + "]".repeat(JsonScanner.MAX_DEPTH);

    assertThat(parseDocument("{\"a\":" + nested + "}").content().body())
        .asString(UTF_8)
        .contains(nested);
    assertThatThrownBy(() -> parseDocument("{\"a\":[" + nested + "]}"))
        .hasMessageContaining("nesting");
    assertThatThrownBy(() -> parseDocument("[".repeat(1_000_000))).hasMessageContaining("nesting");
  }

  @Test
  void agreesWithJacksonAndJdkDecoderOnMutatedDocuments() {
    byte[] original =
        """
        {"name": "Zoë 患者 😀 \\"q\\" \\u00e9 a long ASCII run","n":[0,-1.5e+3,true,false,null],"o":{}}
        """
            .getBytes(UTF_8);
    byte[] tokens = "{}[]\",:\\ \t\n01.-+eEu".getBytes(UTF_8);
    SplittableRandom random = new SplittableRandom(1);
    int validCount = 0;
    for (int iteration = 0; iteration < 100_000; iteration++) {
      int length = random.nextInt(10) == 0 ? random.nextInt(1, original.length) : original.length;
      byte[] bytes = Arrays.copyOf(original, length);
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        bytes[random.nextInt(length)] =
            random.nextBoolean() ? (byte) random.nextInt() : tokens[random.nextInt(tokens.length)];
      }
      String text = new String(bytes, UTF_8);
      if (text.contains("\"_")) {
        continue;
      }
      byte[] body = parseBodyOrNull(bytes);
      assertThat(body != null).as(text).isEqualTo(isValidObject(bytes));
      if (body != null) {
        validCount++;
        assertThat(MAPPER.readTree(body)).as(text).isEqualTo(MAPPER.readTree(text));
      }
    }
    assertThat(validCount).isBetween(5_000, 95_000);
  }

  @Test
  void acceptsExactlyTheUtf8SequencesThatJdkDecoderAccepts() {
    for (int first = 0x80; first <= 0xFF; first++) {
      for (int second = 0x7F; second <= 0xC0; second++) {
        for (int continuationCount = 0; continuationCount <= 2; continuationCount++) {
          ByteBuffer json =
              ByteBuffer.allocate(9 + continuationCount).put("{\"\":\"".getBytes(UTF_8));
          json.put((byte) first).put((byte) second);
          json.put(new byte[] {(byte) 0x80, (byte) 0xBF}, 0, continuationCount);
          byte[] bytes = json.put("\"}".getBytes(UTF_8)).array();

          assertThat(parseBodyOrNull(bytes) != null).isEqualTo(isValidObject(bytes));
        }
      }
    }
  }

  private static ParsedDocument parseDocument(String json) {
    return DocumentParser.parse(json.getBytes(UTF_8));
  }

  private static byte[] parseBodyOrNull(byte[] bytes) {
    try {
      return DocumentParser.parse(bytes).content().body();
    } catch (DatabaseException error) {
      return null;
    }
  }

  private static boolean isValidObject(byte[] bytes) {
    try (JsonParser parser =
        MAPPER.createParser(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString())) {
      return MAPPER.readValue(parser, Object.class) instanceof java.util.Map
          && parser.nextToken() == null;
    } catch (CharacterCodingException | JacksonException exception) {
      return false;
    }
  }
}
