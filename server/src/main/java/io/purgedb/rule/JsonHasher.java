package io.purgedb.rule;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import io.purgedb.selector.Condition;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.NfcTrees;
import io.purgedb.selector.RevisionTrees;
import io.purgedb.selector.SortKeys;
import io.purgedb.selector.TreeMapping;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Replaces member names, strings and numbers by keyed 128-bit hashes of the same JSON type. That
 * preserves equality, so a hashed selector matches a hashed revision exactly if the originals match
 * in an erasure order. The results are stored, so they must never change.
 */
public record JsonHasher(byte[] hashKey) {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Base64.Encoder BASE_64 = Base64.getUrlEncoder().withoutPadding();
  private static final int MAX_INDEX_LENGTH = 3;
  private static final FieldPath VALUE_PATH = FieldPath.parse("value");

  /** No document id starts with this byte, so no hash equals a document key. */
  private static final byte DOMAIN_TAG = (byte) 0xFE;

  private static final byte PARTITION_TAG = (byte) 0xFD;

  /** Returns whether {@code name} may index an array, and is therefore not hashed. */
  public static boolean isArrayIndex(String name) {
    return name.length() <= MAX_INDEX_LENGTH && FieldPath.isArrayIndex(name);
  }

  /**
   * Returns false for a long array index, and for {@code _conflicts}, which depends on other
   * leaves.
   */
  static boolean isHashable(String name) {
    return !name.equals("_conflicts") && FieldPath.isArrayIndex(name) == isArrayIndex(name);
  }

  /** Returns the first 64 bits of a hashed name. */
  public static long decodePrefix(String hashedName) {
    return ByteBuffer.wrap(Base64.getUrlDecoder().decode(hashedName)).getLong();
  }

  /**
   * Returns a hash of the partition that starts {@code id}, which is never {@link
   * Rule#ALL_PARTITIONS}.
   */
  public long hashPartition(byte[] id) {
    int nameLength = Partition.findNameLength(id);
    byte[] input =
        ByteBuffer.allocate(1 + nameLength).put(PARTITION_TAG).put(id, 0, nameLength).array();
    return DocumentKey.compute(hashKey, input).high() | 1;
  }

  /** Returns the {@link Term#pathHash} of the top-level member {@code name}. */
  public long hashTopLevelPath(String name) {
    return Term.extendPath(0, hashName(name));
  }

  /** Hashes those top-level members of {@code revision} whose hashed name is included. */
  public JsonNode hashRevision(IncomingRevision revision, Predicate<String> isIncluded) {
    return hashValue(
        RevisionTrees.createTree(
            revision.id(),
            revision.revision(),
            revision.content(),
            name -> isIncluded.test(hashName(name))));
  }

  /** Returns the hashed selector. Throws status 400 if hashes cannot express {@code condition}. */
  public JsonNode hashCondition(Condition condition) {
    return switch (condition) {
      case Condition.And and -> createObject("$and", hashConditions(and.conditions()));
      case Condition.Or or -> createObject("$or", hashConditions(or.conditions()));
      case Condition.Not not -> createObject("$not", hashCondition(not.condition()));
      case Condition.Field field ->
          createObject(hashPath(field.path()), hashCondition(field.condition()));
      case Condition.Comparison test when test.operator() == Condition.Operator.EQ ->
          createObject("$eq", hashValue(test.operand()));
      case Condition.Comparison test when test.operator() == Condition.Operator.NE ->
          createObject("$ne", hashValue(test.operand()));
      case Condition.In in -> createObject("$in", hashValues(in.operands()));
      case Condition.All all -> createObject("$all", hashValues(all.operands()));
      case Condition.ElementMatch match ->
          createObject("$elemMatch", hashCondition(match.condition()));
      case Condition.AllMatch match -> createObject("$allMatch", hashCondition(match.condition()));
      case Condition.Exists exists -> NODES.objectNode().put("$exists", exists.isExpected());
      case Condition.Type type -> NODES.objectNode().put("$type", type.name());
      case Condition.Size size -> NODES.objectNode().put("$size", size.elementCount());
      case Condition.Comparison _ -> throw createInexpressibleError("a range");
      case Condition.BeginsWith _, Condition.Regex _ -> throw createInexpressibleError("a pattern");
      case Condition.Modulo _ -> throw createInexpressibleError("`$mod`");
      case Condition.KeyMapMatch _ -> throw createInexpressibleError("`$keyMapMatch`");
    };
  }

  public static DatabaseException createInexpressibleError(String cause) {
    return DatabaseException.createBadRequest(
        "A suppression entry cannot express "
            + cause
            + " in `selector`, so a device or a backup could return an earlier matching revision."
            + " Use equality conditions, or set `leaves_only` to true to erase only the documents"
            + " that match now.");
  }

  private ArrayNode hashConditions(List<Condition> conditions) {
    return NODES.arrayNode().addAll(conditions.stream().map(this::hashCondition).toList());
  }

  private String hashPath(FieldPath path) {
    if (path.names().getFirst().equals("_conflicts")) {
      throw createInexpressibleError("`_conflicts`");
    }
    if (path.names().stream()
        .anyMatch(name -> FieldPath.isArrayIndex(name) && !isArrayIndex(name))) {
      throw createInexpressibleError("an array index of more than " + MAX_INDEX_LENGTH + " digits");
    }
    return path.names().stream().map(this::hashName).collect(Collectors.joining("."));
  }

  JsonNode hashValue(JsonNode value) {
    return new TreeMapping(this::hashName, this::hashScalar).mapTree(value);
  }

  JsonNode hashScalar(JsonNode value) {
    return switch (value.getNodeType()) {
      case STRING -> NODES.stringNode(hashText(NfcTrees.normalizeText(value.stringValue())));
      case NUMBER -> {
        // Equal numbers, such as 1 and 1.0, have equal sort keys.
        ByteArrayOutputStream sortKey = new ByteArrayOutputStream();
        sortKey.write(DOMAIN_TAG);
        SortKeys.appendKey(sortKey, VALUE_PATH, value);
        yield NODES.numberNode(new BigInteger(computeHash(sortKey.toByteArray())));
      }
      default -> value;
    };
  }

  private ArrayNode hashValues(Iterable<JsonNode> values) {
    ArrayNode array = NODES.arrayNode();
    values.forEach(value -> array.add(hashValue(value)));
    return array;
  }

  String hashName(String name) {
    return isArrayIndex(name) ? name : hashText(name);
  }

  /** Hashes UTF-16 code units, because an encoder would replace every unpaired surrogate alike. */
  private String hashText(String text) {
    ByteBuffer input = ByteBuffer.allocate(1 + Character.BYTES * text.length()).put(DOMAIN_TAG);
    input.asCharBuffer().put(text);
    return BASE_64.encodeToString(computeHash(input.array()));
  }

  private byte[] computeHash(byte[] input) {
    DocumentKey hash = DocumentKey.compute(hashKey, input);
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(hash.high()).putLong(hash.low()).array();
  }

  private static JsonNode createObject(String name, JsonNode value) {
    return NODES.objectNode().set(name, value);
  }
}
