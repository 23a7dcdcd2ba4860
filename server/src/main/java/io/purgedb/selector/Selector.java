package io.purgedb.selector;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A parsed Mango selector. */
public final class Selector {
  /** {@code memberNames} are the top-level members that it reads; a match parses no others. */
  private record Program(Condition condition, Set<String> memberNames) {
    static Program compileSource(JsonNode source, boolean isExact) {
      Condition parsed = SelectorParser.parse(source);
      Program program =
          new Program(isExact ? TypedRanges.restrictRanges(parsed) : parsed, new HashSet<>());
      program.collectMemberNames(program.condition);
      return program;
    }

    private void collectMemberNames(Condition next) {
      switch (next) {
        case Condition.And and -> and.conditions().forEach(this::collectMemberNames);
        case Condition.Or or -> or.conditions().forEach(this::collectMemberNames);
        case Condition.Field field -> memberNames.add(field.path().names().getFirst());
        default -> throw new IllegalStateException("a top-level condition has no field");
      }
    }
  }

  private static final int MAX_INEXPENSIVE_BYTES = 8 << 10;

  private final byte[] json;
  private final boolean isExact;
  private final boolean isExpensive;
  private volatile @Nullable Program program;

  private Selector(JsonNode source, boolean isExact) {
    this(Program.compileSource(source, isExact), JsonTrees.serialize(source), isExact);
  }

  private Selector(@Nullable Program program, byte[] json, boolean isExact) {
    this.program = program;
    this.json = json;
    this.isExact = isExact;
    this.isExpensive =
        json.length > MAX_INEXPENSIVE_BYTES
            || new String(json, StandardCharsets.UTF_8).contains("\"$regex\"");
  }

  /** Takes the valid results of {@link #getJson} and {@link #isExact}, and parses at first use. */
  public static Selector parseLazily(byte[] json, boolean isExact) {
    return new Selector(null, json, isExact);
  }

  /** Returns whether parsing it, or testing one small document, can take milliseconds. */
  public boolean isExpensive() {
    return isExpensive;
  }

  /** Throws a {@link DatabaseException} with status 400 and CouchDB's error name if invalid. */
  public static Selector parse(JsonNode source) {
    return new Selector(source, false);
  }

  /** Parses the result of {@link #getJson}. */
  public static Selector parse(byte[] json) {
    return parse(JsonTrees.parse(json));
  }

  /**
   * Returns a selector that compares strings by code point after NFC. The default collation equates
   * distinct identifiers, such as those that differ in a control character or a digit's script. Its
   * ranges are {@link TypedRanges}.
   */
  public static Selector parseExact(JsonNode source) {
    return new Selector(NfcTrees.normalize(source), true);
  }

  /** Parses the result of {@link #getJson} of a selector that {@link #isExact}. */
  public static Selector parseExact(byte[] json) {
    return parseExact(JsonTrees.parse(json));
  }

  /** Returns the top-level members that a match reads. Do not modify the set. */
  public Set<String> getMemberNames() {
    return getProgram().memberNames;
  }

  public boolean isExact() {
    return isExact;
  }

  /** Returns the selector as UTF-8 JSON, for messages and files. Do not modify the array. */
  public byte[] getJson() {
    return json;
  }

  /** Returns the normalized tree, from which a query planner derives index ranges. */
  public Condition getCondition() {
    return getProgram().condition;
  }

  /**
   * Tests a document, given with its reserved members.
   *
   * @throws DatabaseException with status 400 if a {@code $regex} would exceed its cost limit, or
   *     the selector its {@link StepBudget}. An exact one has none, so that its order completes.
   */
  public boolean matches(JsonNode document) {
    return isExact
        ? getCondition().matches(NfcTrees.normalize(document), Collation.CODE_POINT)
        : getCondition().matches(document, Collation.UNICODE, StepBudget.createLimited());
  }

  /** Tests the {@link RevisionTrees tree} of {@code leaf} with {@code _conflicts}. */
  public boolean matches(Document document, Leaf leaf) {
    return matches(createTree(document, leaf, getProgram().memberNames));
  }

  /** Returns {@code leaf} as a selector sees it, with at least the members {@code memberNames}. */
  public static JsonNode createTree(Document document, Leaf leaf, Set<String> memberNames) {
    ObjectNode tree =
        RevisionTrees.createTree(
            document.id(), leaf.revision(), leaf.content(), memberNames::contains);
    if (memberNames.contains("_conflicts")) {
      ArrayNode conflicts = tree.arrayNode();
      document.leaves().stream()
          .filter(other -> !other.isDeleted() && !other.revision().equals(leaf.revision()))
          .forEach(other -> conflicts.add(other.revision().toString()));
      if (!conflicts.isEmpty()) {
        tree.set("_conflicts", conflicts);
      }
    }
    return tree;
  }

  private Program getProgram() {
    Program current = program;
    return current != null ? current : compileProgram();
  }

  private synchronized Program compileProgram() {
    if (program == null) {
      program = Program.compileSource(JsonTrees.parse(json), isExact);
    }
    return program;
  }
}
