package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.Verdict;
import io.purgedb.selector.Selector;
import java.util.ArrayList;
import java.util.List;

/** Builds rules, and states of one document. JSON arguments use single quotes. */
final class Rules {
  static final byte[] HASH_KEY = new byte[16];
  static final byte[] ID = "record".getBytes(UTF_8);
  static final Document ABSENT = Document.createAbsent(DocumentKey.compute(HASH_KEY, ID));
  static final RuleId RULE_ID = new RuleId(1, 1);
  static final String MATCH = "{'patient':'erased'}";
  static final String OTHER = "{'patient':'retained'}";

  private Rules() {}

  static byte[] encodeJson(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  static RuleSelector hashSelector(String selector) {
    return RuleSelector.hashSelector(Selector.parseExact(encodeJson(selector)), HASH_KEY);
  }

  /** Returns a set with the rule {@link #RULE_ID}, whose selector is {@link #MATCH}. */
  static RuleSet createRuleSet(RulePhase phase) {
    return new RuleSet(HASH_KEY, List.of(new Rule(RULE_ID, phase, hashSelector(MATCH))));
  }

  static Content createContent(String body) {
    return new Content(false, encodeJson(body), new byte[0]);
  }

  /** Returns the write of a child of the winner, or of a root. */
  static Mutation.AddLeaf createUpdate(Document document, String body, int revsLimit) {
    Revision parent = document.leaves().isEmpty() ? null : document.getWinner().revision();
    return admitWrite(document, new Edit.Update(ID, parent, createContent(body)), revsLimit);
  }

  /** Returns the replicated write of a descendant of {@code ancestors} at {@code distance}. */
  static Mutation.AddLeaf createBranch(
      Document document, List<Revision> ancestors, int distance, String body) {
    List<Revision> path = new ArrayList<>(ancestors);
    for (int index = 0; index < distance; index++) {
      int generation = path.isEmpty() ? 1 : path.getFirst().generation() + 1;
      path.addFirst(new Revision(generation, document.version(), body.hashCode()));
    }
    return admitWrite(document, new Edit.Replicate(ID, path, createContent(body)), 1000);
  }

  static Mutation.AddLeaf admitWrite(Document document, Edit edit, int revsLimit) {
    return (Mutation.AddLeaf)
        ((Verdict.Admitted) EditRules.evaluate(document, edit, revsLimit)).mutation();
  }

  static Document updateWinner(Document document, String body) {
    return createUpdate(document, body, 1000).applyTo(document);
  }

  static List<Revision> getWinnerPath(Document document) {
    return document.getWinner().getPath(Integer.MAX_VALUE);
  }

  static List<Revision> listRevisions(Document document) {
    return document.leaves().stream().map(Leaf::revision).toList();
  }
}
