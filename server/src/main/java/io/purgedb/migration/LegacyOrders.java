package io.purgedb.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.selector.JsonTrees;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Converts the stored receipts and orders of releases 0.1.0 to 0.4.0 to the JSON of an order's
 * record and request. No such order is standing. A member that a release lacked becomes null.
 */
public final class LegacyOrders {
  private static final JsonMapper MAPPER = JsonMapper.shared();

  /** Every release wrote these members first, and the current forms start with others. */
  private static final byte[] RECEIPT_PREFIX = "{\"id\":".getBytes(UTF_8);

  private static final byte[] ORDER_PREFIX = "{\"receipt\":".getBytes(UTF_8);

  private static final String SELECTOR_ERROR =
      "This release refuses the selector that an earlier one accepted.";

  private static final String COLLATION_ERROR =
      "An earlier release compared the selector's strings by collation, and this one compares code points. Check it with `dry_run`, and submit it again.";

  private static final String UNFINISHED_ERROR =
      "An earlier release purged the matches, but had not finished its search for unacknowledged ones. Submit the order again.";

  /** Without these, a comparison of code points matches no document that collation does not. */
  private static final List<String> COLLATED_OPERATORS =
      List.of("$lt", "$lte", "$gt", "$gte", "$ne", "$nin", "$not", "$nor");

  private LegacyOrders() {}

  /** Returns {@code body} itself unless it is a receipt of an earlier release. */
  public static byte[] upgradeRecord(byte[] body) {
    return hasPrefix(body, RECEIPT_PREFIX)
        ? MAPPER.writeValueAsBytes(convertReceipt(MAPPER.readTree(body)))
        : body;
  }

  /**
   * Returns {@code body} itself unless it is an order of an earlier release. Such an order first
   * purges its stored targets, in their epochs. With a selector it then runs as a new order does.
   *
   * @param computeKey returns the key of a document id
   * @param formatSelector returns the selector of a rule for the JSON of a selector and the value
   *     of {@code leaves_only}, or throws a {@link DatabaseException}
   */
  public static byte[] upgradeRequest(
      byte[] body,
      Function<byte[], DocumentKey> computeKey,
      BiFunction<byte[], Boolean, String> formatSelector) {
    if (!hasPrefix(body, ORDER_PREFIX)) {
      return body;
    }
    JsonNode order = MAPPER.readTree(body);
    ObjectNode converted = convertReceipt(order.required("receipt"));
    ObjectNode outcome = converted.withObjectProperty("outcome");
    ObjectNode request = MAPPER.createObjectNode().set("order", converted);
    copyMembers(order, request, "target_product", "database_instance");
    copyMembers(order, outcome, "error");
    ArrayNode targets = request.putArray("targets");
    order.required("targets").forEach(target -> targets.add(convertTarget(target, computeKey)));
    request.put(
        "max_match_count",
        order.hasNonNull("max_match_count")
            ? order.required("max_match_count").longValue()
                - outcome.required("target_count").longValue()
            : Long.MAX_VALUE);
    JsonNode selector = order.path(order.hasNonNull("selector") ? "selector" : "search_selector");
    // The releases before 0.3.0 stored no product, and compared strings as _find does.
    if (selector.isString() && !order.hasNonNull("target_product")) {
      JsonNode tree = JsonTrees.parse(selector.stringValue().getBytes(UTF_8));
      if (COLLATED_OPERATORS.stream().anyMatch(name -> tree.findValue(name) != null)) {
        outcome.put("error", COLLATION_ERROR);
      }
    }
    if (selector.isString() && !outcome.hasNonNull("error")) {
      boolean isLeavesOnly = converted.requiredAt("/submission/is_leaves_only").booleanValue();
      try {
        request.put(
            "selector", formatSelector.apply(selector.stringValue().getBytes(UTF_8), isLeavesOnly));
      } catch (DatabaseException _) {
        outcome.put("error", SELECTOR_ERROR);
      }
    }
    outcome.put("has_no_rule", outcome.hasNonNull("error"));
    return MAPPER.writeValueAsBytes(request);
  }

  /** The targets of an unfinished order by ids. */
  public record IdOrder(Instant creationTime, List<DocumentKey> keys) {}

  /** Returns nothing unless {@code body} is an order by ids of an earlier release. */
  public static Optional<IdOrder> findIdOrder(
      byte[] body, Function<byte[], DocumentKey> computeKey) {
    if (!hasPrefix(body, ORDER_PREFIX)) {
      return Optional.empty();
    }
    JsonNode order = MAPPER.readTree(body);
    if (order.hasNonNull("selector") || order.hasNonNull("search_selector")) {
      return Optional.empty();
    }
    return Optional.of(
        new IdOrder(
            Instant.parse(order.requiredAt("/receipt/created_at").stringValue()),
            order
                .required("targets")
                .valueStream()
                .map(target -> parseKey(target, computeKey))
                .toList()));
  }

  private static ObjectNode convertReceipt(JsonNode receipt) {
    ObjectNode converted = MAPPER.createObjectNode();
    ObjectNode submission = converted.putObject("submission");
    copyMembers(receipt, submission, "id", "reference", "user", "kind", "created_at", "shards");
    copyMembers(receipt, submission, "unknown_count", "selector_digest");
    // The selector orders of releases before 0.3.0 applied only to leaves. 0.1.0 stored no kind.
    boolean hasSelector = !receipt.path("kind").stringValue("").equals("ids");
    submission
        .put("is_leaves_only", hasSelector && receipt.path("leaves_only").booleanValue(true))
        .put("is_standing", false)
        .put("is_legacy", true)
        .put("names_design_document", receipt.hasNonNull("names_design_document"));
    ObjectNode outcome = converted.putObject("outcome");
    copyMembers(receipt, outcome, "target_count", "matched_count", "purged_count");
    copyMembers(receipt, outcome, "target_digest", "late_purge_digests", "error");
    outcome.put("has_no_rule", !receipt.required("state").stringValue().equals("running"));
    ObjectNode phase = converted.putObject("phase");
    // An order with an error was stored as saved until its audit ended, and then as failed.
    switch (receipt.required("state").stringValue()) {
      case "running" -> phase.put("name", "Accepted");
      case "saved" -> {
        // Without a rule, no copy can tell an unacknowledged match from a later write.
        // An order of 0.1.0 covered only saved writes, so its audit is all that remains.
        if (hasSelector && receipt.hasNonNull("kind") && !outcome.hasNonNull("error")) {
          outcome.put("error", UNFINISHED_ERROR);
        }
        copyMembers(receipt, phase.put("name", "Saved"), "saved_at", "unerased_disks");
        phase
            .putArray("owed")
            .addAll(
                receipt
                    .required("owed")
                    .valueStream()
                    .filter(each -> !each.path("task").asString().equals("await_orders"))
                    .toList());
      }
      default ->
          copyMembers(
              receipt, phase.put("name", "Erased"), "saved_at", "erased_at", "unerased_disks");
    }
    return converted;
  }

  /** Release 0.4.0 stored the key of an existing document, in Base64, instead of its id. */
  private static DocumentKey parseKey(JsonNode target, Function<byte[], DocumentKey> computeKey) {
    if (!target.hasNonNull("key")) {
      return computeKey.apply(target.required("id").stringValue().getBytes(UTF_8));
    }
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getDecoder().decode(target.required("key").stringValue()));
    return new DocumentKey(bytes.getLong(), bytes.getLong());
  }

  private static ObjectNode convertTarget(
      JsonNode target, Function<byte[], DocumentKey> computeKey) {
    DocumentKey key = parseKey(target, computeKey);
    ObjectNode converted = MAPPER.createObjectNode();
    converted.putObject("key").put("high", key.high()).put("low", key.low());
    copyMembers(target, converted, "epoch", "large_size_bytes");
    return converted;
  }

  private static boolean hasPrefix(byte[] body, byte[] prefix) {
    return Arrays.mismatch(body, prefix) == prefix.length;
  }

  private static void copyMembers(JsonNode source, ObjectNode target, String... names) {
    for (String name : names) {
      target.set(name, source.get(name));
    }
  }
}
