package io.purgedb.rule;

import static io.purgedb.model.RulePhase.BLOCKED;
import static io.purgedb.model.RulePhase.CANCELLED;
import static io.purgedb.model.RulePhase.ENFORCED;
import static io.purgedb.model.RulePhase.RELEASED;
import static io.purgedb.rule.Rules.ABSENT;
import static io.purgedb.rule.Rules.HASH_KEY;
import static io.purgedb.rule.Rules.ID;
import static io.purgedb.rule.Rules.MATCH;
import static io.purgedb.rule.Rules.OTHER;
import static io.purgedb.rule.Rules.RULE_ID;
import static io.purgedb.rule.Rules.admitWrite;
import static io.purgedb.rule.Rules.createBranch;
import static io.purgedb.rule.Rules.createRuleSet;
import static io.purgedb.rule.Rules.encodeJson;
import static io.purgedb.rule.Rules.hashSelector;
import static io.purgedb.rule.Rules.updateWinner;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.selector.ArrayPaths;
import io.purgedb.selector.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleSetTest {
  private static final List<String> SELECTORS =
      List.of(
          "{'a':'x'}",
          "{'a':1}",
          "{'a':null}",
          "{'a':true}",
          "{'a':'\u00e9'}",
          "{'a':'\\ud800'}",
          "{'a':{'$eq':[]}}",
          "{'a':['x','y']}",
          "{'a.b':'x'}",
          "{'a\\\\.b':'x'}",
          "{'a.1':'y'}",
          "{'a.0.b':'x'}",
          "{'a':{'$eq':{'b':'x'}}}",
          "{'a':{'$in':['x',1]}}",
          "{'a':{'$nin':['x']}}",
          "{'a':{'$ne':'x'}}",
          "{'a':{'$all':['x','y']}}",
          "{'a':{'$size':2}}",
          "{'a':{'$type':'number'}}",
          "{'a':{'$exists':false}}",
          "{'a':{'$elemMatch':{'b':'x'}}}",
          "{'a':{'$allMatch':{'b':'x'}}}",
          "{'a':'x','c':'z'}",
          "{'a':'x','c':{'$exists':false}}",
          "{'$or':[{'a':'y'},{'c':'z'}]}",
          "{'$or':[{'a':'y'},{'c':{'$exists':true}}]}",
          "{'_id':'record'}",
          "{'_id':'other'}",
          "{'_attachments.scan.length':3}",
          "{'_attachments.scan.content_type':'image/png'}",
          "{'_deleted':true,'a':'x'}");

  private static final List<String> BODIES =
      List.of(
          "{}",
          "{'a':'x'}",
          "{'\\u0061':'\\u0078'}",
          "{'a':'y','a':'x'}",
          "{'a':'x','a':'y'}",
          "{'a':1}",
          "{'a':10e-1}",
          "{'a':'1'}",
          "{'a':null}",
          "{'a':true}",
          "{'a':'e\u0301'}",
          "{'a':'\\ud800'}",
          "{'a':[]}",
          "{'a':['x','y']}",
          "{'a':{'b':'x'}}",
          "{'a.b':'x'}",
          "{'a':[{'b':'x'},{'b':'y'}]}",
          "{'padding \\\\ with escapes\\\\':'12345\\',\\'a\\':\\'y', 'a' : [ 'x' , 'y' ] }",
          "{'a':[{'b':'x'}]}",
          "{'skipped':{'a':'y'},'a':'x','c':'z'}",
          "{'a':{'b':'x','large':'" + "p".repeat(2 << 20) + "'},'c':'z'}");

  private static final Attachment ATTACHMENT =
      new Attachment("scan", "image/png", 3, "", false, 1, new Attachment.Inline(new byte[3]));

  private static final List<Rule> STATES =
      Stream.of(RulePhase.values())
          .flatMap(
              phase ->
                  Stream.of(
                          new RuleSelector.None(),
                          new RuleSelector.Plain(encodeJson(MATCH)),
                          new RuleSelector.Erased(),
                          hashSelector(MATCH))
                      .map(selector -> new Rule(RULE_ID, phase, selector)))
          .distinct()
          .toList();

  @ParameterizedTest
  @CsvSource({
    "plain,BLOCKED", "hashed,BLOCKED", "partlyHashed,BLOCKED",
    "plain,ENFORCED", "hashed,ENFORCED", "partlyHashed,ENFORCED"
  })
  void violationsAreTheMatchesOfTheOriginalSelectors(String form, RulePhase phase) {
    List<Rule> rules = new ArrayList<>();
    for (String selector : SELECTORS) {
      rules.add(
          new Rule(
              new RuleId(0, rules.size()),
              phase,
              switch (form) {
                case "plain" -> new RuleSelector.Plain(encodeJson(selector));
                case "hashed" -> hashSelector(selector);
                default -> hashEqualities(selector);
              }));
    }
    RuleSet allRules = new RuleSet(HASH_KEY, rules);
    for (String body : BODIES) {
      for (boolean isDeleted : List.of(false, true)) {
        Content content =
            new Content(isDeleted, encodeJson(body), new byte[0])
                .withAttachments(isDeleted ? List.of() : List.of(ATTACHMENT));
        Document document =
            admitWrite(ABSENT, new Edit.Update(ID, null, content), 1).applyTo(ABSENT);
        Leaf leaf = document.getWinner();
        boolean isEmptyTombstone = isDeleted && body.equals("{}");
        List<RuleId> expectedIds =
            rules.stream()
                .map(Rule::id)
                .filter(
                    id ->
                        phase == BLOCKED
                            || !isEmptyTombstone
                            || SELECTORS.get((int) id.low()).matches(".*'_(id|rev|deleted)'.*"))
                .filter(
                    id ->
                        Selector.parseExact(encodeJson(SELECTORS.get((int) id.low())))
                            .matches(document, leaf))
                .toList();

        assertThat(allRules.findViolatedRules(ID, leaf)).as("%.40s", body).isEqualTo(expectedIds);
        assertThat(rules)
            .flatMap(rule -> new RuleSet(HASH_KEY, List.of(rule)).findViolatedRules(ID, leaf))
            .as("%.40s", body)
            .isEqualTo(expectedIds);
      }
    }
  }

  @Test
  void partlyHashedSelectorHasTheTermsOfTheOriginal() {
    for (String json : SELECTORS) {
      List<List<Term>> terms =
          Stream.of(new RuleSelector.Plain(encodeJson(json)), hashEqualities(json))
              .map(selector -> new RuleSet(HASH_KEY, List.of(new Rule(RULE_ID, BLOCKED, selector))))
              .map(rules -> rules.getTermCondition(RULE_ID).streamTerms().toList())
              .toList();

      assertThat(terms.getLast()).as(json).isEqualTo(terms.getFirst());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'age':{'$gt':1}             | {'patient':'erased','age':2}   | true  | false",
        "'age':{'$gt':1}             | {'patient':'erased','age':1}   | false | false",
        "'age':{'$gt':1}             | {'patient':'other','age':2}    | false | false",
        "'age':{'$gt':1}             | {'patient':['erased'],'age':2} | false | true",
        "'age':{'$gt':1}             | {'patient':'erased','age':[2]} | false | true",
        "'age':{'$gt':1}             | {'patient':['erased'],'age':1} | false | false",
        "'age':{'$gt':1}             | {'patient':'other','age':[2]}  | false | false",
        "'_conflicts':{'$exists':false} | {'patient':'erased'}        | true  | false",
        "'_conflicts':{'$exists':false} | {'patient':'other'}         | false | false"
      })
  void partlyHashedSelectorNeedsBothOfItsParts(
      String plainMember, String body, boolean isMatch, boolean hasArrayError) {
    RuleSelector selector = hashEqualities("{'patient':'erased'," + plainMember + "}");
    Document document = updateWinner(ABSENT, body);
    List<String> errors = new ArrayList<>();

    List<RuleId> ruleIds =
        new RuleSet(HASH_KEY, List.of(new Rule(RULE_ID, BLOCKED, selector)))
            .findViolatedRules(
                document,
                document.getWinner(),
                (_, _) -> {},
                (_, tested, tree) ->
                    Stream.ofNullable(ArrayPaths.findError(tested, tree)).forEach(errors::add));

    assertThat(new String(selector.json(), UTF_8)).doesNotContain("patient", "erased");
    assertThat(ruleIds).hasSize(isMatch ? 1 : 0);
    assertThat(errors).hasSize(hasArrayError ? 1 : 0);
  }

  private static RuleSelector hashEqualities(String json) {
    return new RuleSelector.Plain(
        PartlyHashedSelectors.hashEqualities(Selector.parseExact(encodeJson(json)), HASH_KEY, 1)
            .getJson());
  }

  @ParameterizedTest
  @CsvSource({"1,1,true", "1,1024,false", "64,1024,true"})
  void partlyHashedSelectorBoundsItsGrowthOverAllShards(
      int minValueLength, int shardCount, boolean isHashed) {
    String values =
        IntStream.range(0, 1000)
            .mapToObj(("'%0" + minValueLength + "d'")::formatted)
            .collect(Collectors.joining(","));
    Selector selector = Selector.parseExact(encodeJson("{'patient':{'$in':[" + values + "]}}"));

    Selector stored = PartlyHashedSelectors.hashEqualities(selector, HASH_KEY, shardCount);

    assertThat(new String(stored.getJson(), UTF_8).contains("patient")).isNotEqualTo(isHashed);
  }

  @Test
  void designAndLocalDocumentsViolateNoRule() {
    Leaf leaf = updateWinner(ABSENT, MATCH).getWinner();

    assertThat(List.of("_design/a", "_local/a"))
        .flatMap(id -> createRuleSet(ENFORCED).findViolatedRules(id.getBytes(UTF_8), leaf))
        .isEmpty();
  }

  @Test
  void selectorOfConflictsNamesTargetsButDropsNoLeaf() {
    RuleSelector selector = new RuleSelector.Plain(encodeJson("{'_conflicts':{'$exists':true}}"));
    RuleSet rules = new RuleSet(HASH_KEY, List.of(new Rule(RULE_ID, ENFORCED, selector)));
    Document root = updateWinner(ABSENT, OTHER);
    Document conflict = createBranch(root, List.of(), 1, OTHER).applyTo(root);

    assertThat(rules.findViolatedRules(conflict, conflict.getWinner(), (_, _) -> {}))
        .containsExactly(RULE_ID);
    assertThat(rules.removeViolations(conflict).leaves()).hasSize(2);
  }

  @Test
  void setsThatShareAnIndexApplyOnlyTheirOwnRules() {
    RuleIndex index = new RuleIndex(HASH_KEY);
    List<RuleSet> sets = List.of(new RuleSet(index), new RuleSet(index));
    for (int number = 0; number < 5000; number++) {
      RuleSelector selector = hashSelector("{'type':'visit','patient':" + number + "}");
      sets.get(number % 2).checkCapacity(new Rule(new RuleId(0, 0), RulePhase.BLOCKED, selector));
      sets.get(number % 2).mergeRule(new Rule(new RuleId(0, number), ENFORCED, selector));
    }
    Leaf leaf = updateWinner(ABSENT, "{'type':'visit','patient':4711}").getWinner();

    assertThat(sets.get(0).findViolatedRules(ID, leaf)).isEmpty();
    assertThat(sets.get(1).findViolatedRules(ID, leaf)).containsExactly(new RuleId(0, 4711));
    assertThat(sets.get(0).listRules()).hasSize(2500);
  }

  @Test
  void selectorsWithoutADistinctValueAreLimitedUnlessCancelled() {
    RuleSet rules = new RuleSet(HASH_KEY, List.of());
    RuleSelector selector = hashSelector("{'patient':{'$exists':false}}");
    for (int number = 0; number < RuleIndex.MAX_SELECTOR_COUNT_PER_TERM; number++) {
      rules.mergeRule(
          new Rule(
              new RuleId(0, number), ENFORCED, hashSelector("{'a':{'$size':" + number + "}}")));
    }

    assertThatThrownBy(
            () -> rules.checkCapacity(new Rule(new RuleId(0, 0), RulePhase.BLOCKED, selector)))
        .hasMessageContaining("500 earlier selectors");
    rules.mergeRule(new Rule(new RuleId(0, 0), CANCELLED, new RuleSelector.None()));
    rules.checkCapacity(new Rule(new RuleId(0, 0), RulePhase.BLOCKED, selector));
  }

  @Test
  void repeatedSelectorIsNotLimited() {
    RuleSet rules = new RuleSet(HASH_KEY, List.of());
    for (int number = 0; number < 1000; number++) {
      rules.checkCapacity(new Rule(new RuleId(0, 0), RulePhase.BLOCKED, hashSelector(MATCH)));
      rules.mergeRule(new Rule(new RuleId(0, number), RELEASED, hashSelector(MATCH)));
    }

    assertThat(rules.findViolatedRules(ID, updateWinner(ABSENT, MATCH).getWinner())).hasSize(1000);
  }

  @Test
  void mergeOrderDoesNotMatter() {
    for (Rule first : STATES) {
      for (Rule second : STATES) {
        RuleSet merged = new RuleSet(HASH_KEY, List.of(first, second));
        RuleSet expected = new RuleSet(HASH_KEY, List.of(second.mergeRule(first)));

        assertThat(merged.listRules()).isEqualTo(expected.listRules());
        assertThat(listTotals(merged)).isEqualTo(listTotals(expected));
        assertThat(merged.mergeRule(first)).isFalse();
      }
    }
  }

  private static List<Object> listTotals(RuleSet rules) {
    return List.of(
        rules.getRuleDigest(),
        rules.getIdDigest(),
        rules.getStateDigest(),
        rules.hasBlockedRule(),
        rules.hasSelector(),
        rules.hasReleasedSelector(),
        rules.hasErasedSelector());
  }

  @Test
  void ruleDigestChangesOnlyWhenASelectorIsFirstEnforced() {
    Rule rule = new Rule(RULE_ID, BLOCKED, new RuleSelector.Plain(encodeJson(MATCH)));
    Rule releaseByIds = new Rule(new RuleId(2, 2), RELEASED, new RuleSelector.None());
    RuleSet rules = new RuleSet(HASH_KEY, List.of(rule, releaseByIds));
    assertThat(rules.getRuleDigest()).isZero();

    rules.mergeRule(rule.withPhase(ENFORCED));
    long enforcedDigest = rules.getRuleDigest();
    rules.mergeRule(new Rule(RULE_ID, RELEASED, new RuleSelector.Erased()));

    assertThat(rules.getRuleDigest()).isEqualTo(enforcedDigest).isNotZero();
  }

  @Test
  void eachStateHasARecordWithItsOwnDigest() {
    List<Document> records = STATES.stream().map(RuleCodec::encodeRecord).toList();

    assertThat(records).map(RuleCodec::decodeRecord).isEqualTo(STATES);
    assertThat(records).map(Document::computeDigest).doesNotHaveDuplicates();
  }

  @Test
  void storedFormIsStable() {
    ByteBuf buffer = Unpooled.buffer();
    RuleCodec.writeRule(
        buffer, new Rule(new RuleId(7, 9), RELEASED, new RuleSelector.Plain(encodeJson("{}"))));

    assertThat(ByteBufUtil.hexDump(buffer))
        .isEqualTo("0000000000000007000000000009" + "0201027b7d");
  }
}
