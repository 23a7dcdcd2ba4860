package io.purgedb.selector;

import io.purgedb.model.DatabaseException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Grouped counts, sums, minimums and maximums of documents. A <em>row</em> is the array of a
 * group's key, its count, and the value of each aggregate. One thread at a time may use it.
 */
public final class Aggregation {
  private static final int MAX_COLUMN_COUNT = 32;
  private static final int MAX_GROUP_COUNT = 20_000;
  private static final int MAX_VALUE_BYTES = 1024;
  private static final int MAX_TOTAL_BYTES = 4 << 20;
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final JsonNode ZERO = NODES.numberNode(0);

  private enum Operator {
    SUM,
    MIN,
    MAX
  }

  private static final Map<String, Operator> OPERATORS =
      Map.of("$sum", Operator.SUM, "$min", Operator.MIN, "$max", Operator.MAX);

  /** Of a string, only the first {@code prefixLength} characters count. */
  private record GroupField(FieldPath path, int prefixLength) {
    JsonNode truncateValue(JsonNode value) {
      String text = value.isString() ? value.stringValue() : "";
      return text.codePointCount(0, text.length()) > prefixLength
          ? NODES.stringNode(text.substring(0, text.offsetByCodePoints(0, prefixLength)))
          : value;
    }
  }

  private record Aggregate(String name, Operator operator, FieldPath path) {}

  private final JsonNode definition;
  private final List<GroupField> groupFields = new ArrayList<>();
  private final List<Aggregate> aggregates = new ArrayList<>();
  private final Set<String> memberNames = new HashSet<>();
  private final Map<JsonNode, ArrayNode> rowsByKey = new TreeMap<>(Collation.CODE_POINT);
  private long sizeBytes;

  /** Takes the members {@code group_by} and {@code aggregates}, or throws status 400. */
  public Aggregation(JsonNode request) {
    ObjectNode members = NODES.objectNode();
    members.set("group_by", request.optional("group_by").orElseGet(NODES::arrayNode));
    members.set("aggregates", request.optional("aggregates").orElseGet(NODES::objectNode));
    definition = members;
    JsonNode groupBy = members.get("group_by");
    JsonNode aggregatesByName = members.get("aggregates");
    require(groupBy.isArray(), "`group_by` must be an array.");
    require(aggregatesByName.isObject(), "`aggregates` must be an object.");
    require(
        groupBy.size() + aggregatesByName.size() <= MAX_COLUMN_COUNT,
        "`group_by` and `aggregates` may have " + MAX_COLUMN_COUNT + " elements together.");
    groupBy.forEach(field -> groupFields.add(parseGroupField(field)));
    aggregatesByName.forEachEntry((name, value) -> aggregates.add(parseAggregate(name, value)));
  }

  private GroupField parseGroupField(JsonNode field) {
    if (field.isString()) {
      return new GroupField(parsePath(field), Integer.MAX_VALUE);
    }
    require(
        field.size() == 2 && field.path("field").isString() && field.path("prefix").intValue(0) > 0,
        "An element of `group_by` must be a field path, or {\"field\":PATH,\"prefix\":LENGTH}.");
    return new GroupField(parsePath(field.get("field")), field.get("prefix").intValue());
  }

  private Aggregate parseAggregate(String name, JsonNode value) {
    require(
        !name.equals("key") && !name.equals("count"),
        "An aggregate cannot be named `" + name + "`: every row has that member.");
    for (Map.Entry<String, JsonNode> member : value.properties()) {
      Operator operator = OPERATORS.get(member.getKey());
      if (operator != null && value.size() == 1 && member.getValue().isString()) {
        return new Aggregate(name, operator, parsePath(member.getValue()));
      }
    }
    throw DatabaseException.createBadRequest(
        "The aggregate `"
            + name
            + "` must be {\"$sum\":PATH}, {\"$min\":PATH} or {\"$max\":PATH}.");
  }

  private FieldPath parsePath(JsonNode text) {
    FieldPath path = FieldPath.parse(text.stringValue());
    memberNames.add(path.names().getFirst());
    return path;
  }

  private static void require(boolean isValid, String reason) {
    if (!isValid) {
      throw DatabaseException.createBadRequest(reason);
    }
  }

  /** Returns the JSON from which the constructor creates an empty copy. */
  public byte[] encodeDefinition() {
    return JsonTrees.serialize(definition);
  }

  /** Returns the top-level members that {@link #addDocument} reads. Do not modify the set. */
  public Set<String> getMemberNames() {
    return memberNames;
  }

  /**
   * Counts {@code document} once in each group that its values select. Throws status 400 if a value
   * or the result exceeds its limit.
   */
  public void addDocument(JsonNode document) {
    List<Set<JsonNode>> keyValues = new ArrayList<>(groupFields.size());
    int groupCount = 1;
    for (GroupField field : groupFields) {
      Set<JsonNode> values = new TreeSet<>(Collation.CODE_POINT);
      listValues(field.path, document).forEach(value -> values.add(field.truncateValue(value)));
      requireOneList(groupCount, values.size());
      groupCount *= values.size();
      keyValues.add(values);
    }
    ArrayNode columns = NODES.arrayNode().add(1);
    for (Aggregate aggregate : aggregates) {
      List<JsonNode> values = listValues(aggregate.path, document);
      requireOneList(groupCount, values.size());
      JsonNode result = aggregate.operator == Operator.SUM ? ZERO : NODES.nullNode();
      for (JsonNode value : values) {
        result = combineValues(aggregate.operator, result, value);
      }
      columns.add(result);
    }
    List<Iterator<JsonNode>> nextValues = keyValues.stream().map(Set::iterator).toList();
    for (int group = 0; group < groupCount; group++) {
      ArrayNode row = NODES.arrayNode();
      ArrayNode key = row.addArray();
      for (int index = 0; index < keyValues.size(); index++) {
        Iterator<JsonNode> next = nextValues.get(index);
        key.add((next.hasNext() ? next : keyValues.get(index).iterator()).next());
      }
      addRow(row.addAll(columns));
    }
  }

  /** The values of two paths would have to be paired by their elements. */
  private static void requireOneList(int groupCount, int valueCount) {
    require(
        groupCount == 1 || valueCount == 1,
        "A document has several values for a path of `group_by`, and for another path too.");
  }

  /** Returns at least one value, which is null for a document without any. */
  private static List<JsonNode> listValues(FieldPath path, JsonNode document) {
    JsonNode value = path.findValue(document);
    if (value != null) {
      return List.of(value);
    }
    List<JsonNode> values = new ArrayList<>();
    collectValues(path.names(), 0, document, values);
    return values.isEmpty() ? List.of(NODES.nullNode()) : values;
  }

  /** A name that is no array index continues into every element of an array. */
  private static void collectValues(
      List<String> names, int depth, JsonNode node, List<JsonNode> values) {
    if (depth == names.size()) {
      values.add(node);
    } else if (node.isArray() && !FieldPath.isArrayIndex(names.get(depth))) {
      node.forEach(element -> collectValues(names, depth, element, values));
    } else {
      String name = names.get(depth);
      JsonNode child = node.isArray() ? node.get(Integer.parseInt(name)) : node.get(name);
      if (child != null) {
        collectValues(names, depth + 1, child, values);
      }
    }
  }

  /** Returns the size of the JSON values of the rows. Their trees take several times as much. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public byte[] encodeRows() {
    return JsonTrees.serialize(NODES.arrayNode().addAll(rowsByKey.values()));
  }

  /** As {@link #addDocument}, for the {@link #encodeRows} of an equal definition. */
  public void addEncodedRows(byte[] rows) {
    JsonTrees.parse(rows).forEach(this::addRow);
  }

  private void addRow(JsonNode added) {
    ArrayNode row = rowsByKey.get(added.get(0));
    if (row == null) {
      require(
          rowsByKey.size() < MAX_GROUP_COUNT,
          "The result has more than " + MAX_GROUP_COUNT + " groups.");
      ArrayNode copy = NODES.arrayNode();
      added.forEach(value -> copy.add(retainValue(value, 0)));
      rowsByKey.put(copy.get(0), copy);
      return;
    }
    row.set(1, row.get(1).longValue() + added.get(1).longValue());
    for (int column = 2; column < row.size(); column++) {
      JsonNode previous = row.get(column);
      Operator operator = aggregates.get(column - 2).operator;
      JsonNode value = added.get(column);
      if (operator == Operator.SUM) {
        row.set(column, addNumbers(previous, value));
      } else if (replacesExtremum(operator, previous, value)) {
        row.set(column, retainValue(value, JsonTrees.serialize(previous).length));
      }
    }
  }

  private static JsonNode combineValues(Operator operator, JsonNode previous, JsonNode value) {
    if (operator != Operator.SUM) {
      return replacesExtremum(operator, previous, value) ? value : previous;
    }
    if (!value.isNumber()) {
      return previous;
    }
    return previous.equals(ZERO) ? value : NODES.numberNode(addNumbers(previous, value));
  }

  private static boolean replacesExtremum(Operator operator, JsonNode previous, JsonNode value) {
    return !value.isNull()
        && (previous.isNull()
            || Integer.signum(Collation.UNICODE.compare(value, previous))
                == (operator == Operator.MIN ? -1 : 1));
  }

  private static BigDecimal addNumbers(JsonNode first, JsonNode second) {
    try {
      return first.decimalValue().add(second.decimalValue(), MathContext.DECIMAL128);
    } catch (ArithmeticException exception) {
      throw DatabaseException.createBadRequest("The exponent of a sum is out of range.");
    }
  }

  /** Returns a copy, because a lazily parsed value would retain its whole document. */
  private JsonNode retainValue(JsonNode value, int replacedBytes) {
    require(
        !JsonTrees.exceedsSize(value, MAX_VALUE_BYTES),
        "A group's key or an aggregated value exceeds " + MAX_VALUE_BYTES + " bytes.");
    byte[] json = JsonTrees.serialize(value);
    sizeBytes += json.length - replacedBytes;
    require(sizeBytes <= MAX_TOTAL_BYTES, "The result exceeds " + MAX_TOTAL_BYTES + " bytes.");
    return JsonTrees.parse(json);
  }

  /** Returns an object for each group, in the collation order of their keys. */
  public ArrayNode formatRows() {
    ArrayNode result = NODES.arrayNode();
    for (ArrayNode row : rowsByKey.values().stream().sorted(Collation.UNICODE).toList()) {
      ObjectNode object = result.addObject().set("key", row.get(0)).set("count", row.get(1));
      for (int index = 0; index < aggregates.size(); index++) {
        object.set(aggregates.get(index).name, row.get(index + 2));
      }
    }
    return result;
  }
}
