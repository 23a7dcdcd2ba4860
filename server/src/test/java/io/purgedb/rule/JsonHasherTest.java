package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.Archive;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.selector.Collation;
import io.purgedb.selector.Condition;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

final class JsonHasherTest {
  private static final JsonHasher HASHER = new JsonHasher(new byte[16]);
  private static final List<String> BODIES =
      List.of(
          "{}",
          "{'00100020':'p1'}",
          "{'patient':'p1'}",
          "{'patient':'p\u0661'}",
          "{'patient':'p1','kind':'invoice'}",
          "{'patient':'p2','kind':'visit'}",
          "{'patient':['p1','p2']}",
          "{'patient':[['p1'],[]]}",
          "{'patient':[{'name':'p1','rank':1},{'name':'p2'}]}",
          "{'patient':{'name':'p1','0':'p1'}}",
          "{'patient':'Vie\u0323\u0302t'}",
          "{'patient':47110}",
          "{'patient':4.7110e4}",
          "{'patient':'47110'}",
          "{'patient':null,'kind':true}");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'patient':'p1'}",
        "{'patient':'Vi\u1ec7t'}",
        "{'patient':47110.0}",
        "{'patient':null}",
        "{'kind':true}",
        "{'00100020':'p1'}",
        "{'patient':['p1','p2']}",
        "{'patient':{'$eq':{'name':'p1','0':'p1'}}}",
        "{'patient':{'$in':['p2',47110,[]]}}",
        "{'patient':{'$nin':['p2']}}",
        "{'patient':{'$all':['p2','p1']}}",
        "{'patient':'p1','kind':{'$exists':false}}",
        "{'patient':{'$in':['p1','p2']},'kind':{'$ne':'invoice'}}",
        "{'patient.name':'p1'}",
        "{'patient.0':'p1'}",
        "{'patient.1.name':'p2'}",
        "{'patient':{'$elemMatch':{'name':'p1','rank':1}}}",
        "{'patient':{'$allMatch':{'$in':['p1','p2']}}}",
        "{'patient':{'$not':{'$elemMatch':{'$eq':'p1'}}}}",
        "{'patient':{'$type':'number'}}",
        "{'patient':{'$size':2}}",
        "{'$or':[{'patient':'p1'},{'kind':{'$exists':true}}]}",
        "{'$nor':[{'patient':'p1'},{'patient':'p2'}]}"
      })
  void hashedSelectorHasTheSameMatchesAndEachHasOneOfItsTerms(String json) {
    Selector selector = Selector.parseExact(encodeJson(json));
    JsonNode hashedJson = HASHER.hashCondition(selector.getCondition());
    Condition hashed = Selector.parse(hashedJson.toString().getBytes(UTF_8)).getCondition();
    assertThat(hashedJson.toString()).doesNotContain("patient", "\"p1\"", "47110");

    List<String> matchedBodies = new ArrayList<>();
    for (String body : BODIES) {
      Content content = new Content(false, encodeJson(body), new byte[0]);
      JsonNode tree =
          HASHER.hashRevision(
              new IncomingRevision(new byte[] {'d'}, new Revision(1, 0, 0), content), _ -> true);
      if (hashed.matches(tree, Collation.CODE_POINT)) {
        matchedBodies.add(body);
        List<Term> terms = new ArrayList<>(List.of(Term.UNIVERSAL));
        Term.visitTerms(0, tree, terms::add);
        assertThat(terms).containsAnyElementsOf(Term.selectTerms(0, hashed, Term::hashCode));
      }
    }
    assertThat(matchedBodies)
        .isNotEmpty()
        .isEqualTo(
            BODIES.stream()
                .filter(body -> selector.matches(JsonTrees.parse(encodeJson(body))))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'patient':'p1','date':{'$lt':'2020'}}",
        "{'patient':{'$elemMatch':{'$regex':'^p'}}}",
        "{'patient':{'$beginsWith':'p'}}",
        "{'patient':{'$mod':[2,0]}}",
        "{'patient':{'$keyMapMatch':{'$eq':'p1'}}}",
        "{'patient.4711':1}",
        "{'_conflicts':{'$exists':true}}"
      })
  void refusesConditionThatHashesCannotExpress(String json) {
    Condition condition = Selector.parseExact(encodeJson(json)).getCondition();
    assertThatThrownBy(() -> HASHER.hashCondition(condition)).hasMessageContaining("leaves_only");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'_attachments':{'$exists':true}}",
        "{'_attachments.scan':{'content_type':'image/png','revpos':2,'digest':'md5-x','length':3,'stub':true}}"
      })
  void orderAndItsEntryMatchOnlyTheRevisionWithTheAttachment(String json) {
    Selector selector = Selector.parseExact(encodeJson(json));
    Condition hashed = Selector.parse(HASHER.hashCondition(selector.getCondition())).getCondition();
    Content plain = new Content(false, encodeJson("{}"), new byte[0]);
    Attachment scan =
        new Attachment(
            "scan", "image/png", 2, "md5-x", false, 3, new Attachment.Inline(new byte[3]));

    for (Content content : List.of(plain, plain.withAttachments(List.of(scan)))) {
      Leaf leaf = new Leaf(new Revision(2, 0, 0), 0, 1, new long[0], Archive.EMPTY, content);
      Document document =
          new Document(new DocumentKey(0, 0), new byte[] {'d'}, List.of(leaf), Covers.NONE, 1, 0);
      JsonNode tree = HASHER.hashRevision(new IncomingRevision(document, leaf), _ -> true);
      assertThat(selector.matches(document, leaf)).isEqualTo(content.hasAttachments());
      assertThat(hashed.matches(tree, Collation.CODE_POINT)).isEqualTo(content.hasAttachments());
    }
  }

  private static byte[] encodeJson(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
