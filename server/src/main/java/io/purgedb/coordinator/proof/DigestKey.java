package io.purgedb.coordinator.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import java.math.BigInteger;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Computes the keyed digests of one order. Targets have a multiplicative multiset hash (MuHash), so
 * an order accumulates them in batches, and a verifier may list them in any order.
 */
public final class DigestKey {
  private static final int SIZE_BYTES = 32;
  private static final int MODULUS_BITS = 3072;

  /** The modulus is the prime 2^3072 minus this number. */
  private static final BigInteger MODULUS_OFFSET = BigInteger.valueOf(1_103_717);

  private static final BigInteger LOW_BITS_MASK =
      BigInteger.TWO.pow(MODULUS_BITS).subtract(BigInteger.ONE);
  private static final BigInteger MODULUS =
      BigInteger.TWO.pow(MODULUS_BITS).subtract(MODULUS_OFFSET);

  private static final Set<String> COMPARISON_OPERATORS =
      Set.of("$eq", "$ne", "$lt", "$lte", "$gt", "$gte");
  private static final Set<String> COMBINATION_OPERATORS = Set.of("$and", "$or", "$nor");

  private final byte[] key;

  private DigestKey(byte[] key) {
    this.key = key;
  }

  /** The result reveals neither {@code hashKey} nor the key of another order. */
  public static DigestKey deriveForOrder(byte[] hashKey, String orderId) {
    return new DigestKey(Hkdf.deriveKey(hashKey, ("order:" + orderId).getBytes(UTF_8), SIZE_BYTES));
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is hexadecimal. */
  public static DigestKey parseHex(String text) {
    return new DigestKey(HexFormat.of().parseHex(text));
  }

  public String formatHex() {
    return HexFormat.of().formatHex(key);
  }

  /** Returns {@code product} times the hash of each id. The product of no ids is 1. */
  public BigInteger multiplyIds(BigInteger product, Iterable<String> ids) {
    BigInteger result = product;
    for (String id : ids) {
      BigInteger wide = result.multiply(new BigInteger(1, hashText("id:" + id, MODULUS_BITS / 8)));
      result = foldHighBits(foldHighBits(wide));
    }
    return result.mod(MODULUS);
  }

  public String digestTargets(BigInteger product) {
    return HexFormat.of().formatHex(hashText("targets:" + product.toString(16), SIZE_BYTES));
  }

  /** Returns a digest of the set {@code ids}. It is faster than {@link #multiplyIds}. */
  public String digestIdSet(Collection<String> ids) {
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    new TreeSet<>(ids).forEach(array::add);
    return HexFormat.of().formatHex(hashText("ids:" + array, SIZE_BYTES));
  }

  public String digestPartition(String name) {
    return HexFormat.of().formatHex(hashText("partition:" + name, SIZE_BYTES));
  }

  /** {@code selector} is a result of {@link Selector#parseExact}. */
  public String digestSelector(Selector selector) {
    JsonNode tree = JsonTrees.parse(selector.getJson());
    return hashSelector(tree, formatMemberOrder(tree, false));
  }

  /** Also accepts a digest from before 0.4.0, which omits the member order of operands. */
  public boolean matchesSelector(Selector selector, String digest) {
    return digest.equals(digestSelector(selector))
        || digest.equals(hashSelector(JsonTrees.parse(selector.getJson()), ""));
  }

  private String hashSelector(JsonNode tree, String memberOrder) {
    return HexFormat.of()
        .formatHex(
            hashText("selector:" + CanonicalJson.formatValue(tree) + memberOrder, SIZE_BYTES));
  }

  /**
   * Lists the member names of each object in an operand, because its comparison depends on their
   * order.
   */
  private static String formatMemberOrder(JsonNode value, boolean isOperand) {
    StringBuilder text = new StringBuilder();
    if (value.isArray()) {
      value.forEach(element -> text.append(formatMemberOrder(element, isOperand)));
    } else if (isOperand && value.size() > 1) {
      ArrayNode names = JsonNodeFactory.instance.arrayNode();
      value.propertyNames().forEach(names::add);
      text.append(CanonicalJson.formatValue(names));
    }
    for (String name : new TreeSet<>(value.propertyNames())) {
      JsonNode member = value.path(name);
      text.append(
          formatMemberOrder(
              member,
              isOperand
                  || COMPARISON_OPERATORS.contains(name)
                  || (member.isArray() && !COMBINATION_OPERATORS.contains(name))));
    }
    return text.toString();
  }

  /** Returns a smaller number that is congruent to {@code value}, without a division. */
  private static BigInteger foldHighBits(BigInteger value) {
    return value.shiftRight(MODULUS_BITS).multiply(MODULUS_OFFSET).add(value.and(LOW_BITS_MASK));
  }

  private byte[] hashText(String text, int sizeBytes) {
    return Hkdf.deriveKey(key, text.getBytes(UTF_8), sizeBytes);
  }
}
