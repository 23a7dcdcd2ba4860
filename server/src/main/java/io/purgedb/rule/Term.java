package io.purgedb.rule;

import io.purgedb.selector.Condition;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import tools.jackson.databind.JsonNode;

/**
 * A hashed scalar and its path without array indexes. Selectors are indexed by terms such that
 * every revision that matches a selector has one of its terms.
 */
public record Term(long pathHash, String value) {
  /** Every revision has this term. It indexes the selectors that require no particular value. */
  public static final Term UNIVERSAL = new Term(0, "");

  public static final long PARTITION_PATH = 1;

  public static long extendPath(long pathHash, String hashedName) {
    return JsonHasher.isArrayIndex(hashedName)
        ? pathHash
        : extendPath(pathHash, JsonHasher.decodePrefix(hashedName));
  }

  static long extendPath(long pathHash, long namePrefix) {
    return 31 * pathHash + namePrefix;
  }

  /** Returns the term that all documents of a partition have. */
  public static Term createForPartition(long partitionHash) {
    return new Term(PARTITION_PATH, Long.toHexString(partitionHash));
  }

  /** Returns the term that replaces a value which the field index omits. */
  public static Term createForOmittedValue(long pathHash) {
    return new Term(pathHash, "*");
  }

  /** Returns a hash of this term, which index files hold. A collision only adds a candidate. */
  public long computeKey() {
    long key = pathHash;
    for (int index = 0; index < value.length(); index++) {
      key = HashCommon.mix(key + value.charAt(index));
    }
    return key;
  }

  /** Returns every term that {@link #selectTerms} may return for the hashed {@code condition}. */
  static Set<Term> collectTerms(Condition condition) {
    Set<Term> terms = new HashSet<>();
    ToIntFunction<Term> recordTerm =
        term -> {
          terms.add(term);
          return 0;
        };
    terms.addAll(selectTerms(0, condition, recordTerm));
    return terms;
  }

  /** Visits the terms of the hashed {@code value}, whose path is {@code pathHash}. */
  public static void visitTerms(long pathHash, JsonNode value, Consumer<Term> visitor) {
    if (value.isObject()) {
      value.forEachEntry((name, member) -> visitTerms(extendPath(pathHash, name), member, visitor));
    } else if (value.isArray()) {
      value.forEach(element -> visitTerms(pathHash, element, visitor));
    } else {
      visitor.accept(new Term(pathHash, formatValue(value)));
    }
  }

  static String formatValue(JsonNode hashedScalar) {
    return hashedScalar.isNull() ? "null" : hashedScalar.asString();
  }

  /** See {@link TermCondition#selectTerms}. {@code condition} is hashed. */
  public static List<Term> selectTerms(
      long pathHash, Condition condition, ToIntFunction<Term> entryCounts) {
    return TermCondition.fromCondition(pathHash, condition, null).selectTerms(entryCounts);
  }
}
