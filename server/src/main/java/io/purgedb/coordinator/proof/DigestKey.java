package io.purgedb.coordinator.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import java.math.BigInteger;
import java.util.HexFormat;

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

  /** {@code selector} is a result of {@link Selector#parseExact}. */
  public String digestSelector(Selector selector) {
    String json = CanonicalJson.formatValue(JsonTrees.parse(selector.getJson()));
    return HexFormat.of().formatHex(hashText("selector:" + json, SIZE_BYTES));
  }

  /** Returns a smaller number that is congruent to {@code value}, without a division. */
  private static BigInteger foldHighBits(BigInteger value) {
    return value.shiftRight(MODULUS_BITS).multiply(MODULUS_OFFSET).add(value.and(LOW_BITS_MASK));
  }

  private byte[] hashText(String text, int sizeBytes) {
    return Hkdf.deriveKey(key, text.getBytes(UTF_8), sizeBytes);
  }
}
