package io.purgedb.selector;

import com.ibm.icu.text.Collator;
import com.ibm.icu.text.RuleBasedCollator;
import com.ibm.icu.text.UTF16;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.text.UnicodeSet.SpanCondition;
import com.ibm.icu.util.ULocale;
import com.ibm.icu.util.VersionInfo;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** CouchDB's order of JSON values: null, false, true, numbers, strings, arrays, objects. */
public enum Collation implements Comparator<JsonNode> {
  /**
   * Compares strings with ICU's root collation: a, A, b, B. As in CouchDB, it does not reorder
   * combining marks.
   */
  UNICODE,
  /** Compares strings by code point. */
  CODE_POINT,
  /**
   * The order for {@code _id}, which CouchDB compares as an Erlang term: strings by code point, and
   * after the values of every other type.
   */
  DOCUMENT_ID;

  private static final Collator COLLATOR = Collator.getInstance(ULocale.ROOT).freeze();
  private static final Comparator<String> CODE_POINT_ORDER =
      new UTF16.StringComparator(true, false, UTF16.StringComparator.FOLD_CASE_DEFAULT);

  /** A frozen collator takes a lock for each call, so each thread has its own clone. */
  private static final ThreadLocal<Collator> THREAD_COLLATOR =
      ThreadLocal.withInitial(COLLATOR::cloneAsThawed);

  private static final int SORT_KEY_STEP_LENGTH = 16 << 10;
  private static final byte LEVEL_SEPARATOR = 1;

  /** Counts the changes of {@link #computeSortKey} that do not come from ICU. */
  private static final long SORT_KEY_REVISION = 1;

  private static final List<String> TYPE_NAMES =
      List.of("null", "boolean", "number", "string", "array", "object");

  /** A separate class, so that only a query with a prefix computes these sets. */
  private static final class ContextCharacters {
    static final UnicodeSet SURROGATES = new UnicodeSet("[:Cs:]").freeze();

    /** The characters whose weight can depend on the next one, such as a Thai leading vowel. */
    static final UnicodeSet UNSTABLE = new UnicodeSet("[:^ccc=0:]");

    static {
      UnicodeSet contractions = new UnicodeSet();
      try {
        ((RuleBasedCollator) COLLATOR).getContractionsAndExpansions(contractions, null, false);
      } catch (Exception exception) {
        throw new IllegalStateException(
            "ICU cannot list the root collation's contractions", exception);
      }
      for (String contraction : contractions.strings()) {
        UNSTABLE.addAll(
            contraction.substring(0, contraction.offsetByCodePoints(contraction.length(), -1)));
      }
      UNSTABLE.freeze();
    }
  }

  /**
   * Returns bytes whose unsigned order is the {@link #UNICODE} order of {@code text}. The last
   * byte, and no other, is zero. Only the first {@code maxBytes} of a longer result are valid.
   * Stored keys are valid only for one {@link #getSortKeyVersion}.
   */
  static byte[] computeSortKey(String text, int maxBytes) {
    // A key starts with all primary weights. The margin covers those that a cut can change.
    int end = 0;
    for (long primaryBytes = 0; primaryBytes < 4L * maxBytes; ) {
      if (text.length() - end <= SORT_KEY_STEP_LENGTH) {
        return computeCompleteKey(text);
      }
      int start = end;
      end = text.offsetByCodePoints(start + SORT_KEY_STEP_LENGTH - 1, 1);
      primaryBytes +=
          ByteArrayList.wrap(computeCompleteKey(text.substring(start, end)))
              .indexOf(LEVEL_SEPARATOR);
    }
    return computeCompleteKey(text.substring(0, end));
  }

  private static byte[] computeCompleteKey(String text) {
    return THREAD_COLLATOR.get().getCollationKey(CombiningMarks.splitLongRuns(text)).toByteArray();
  }

  /** Returns a number that changes whenever {@link #computeSortKey} may return other bytes. */
  public static long getSortKeyVersion() {
    VersionInfo version = COLLATOR.getVersion();
    return SORT_KEY_REVISION << 48
        | (long) VersionInfo.ICU_VERSION.getMajor() << 32
        | (long) version.getMajor() << 24
        | (long) version.getMinor() << 16
        | (long) version.getMilli() << 8
        | version.getMicro();
  }

  /**
   * Returns the start of {@code prefix} whose order no appended character can change. Each string
   * that begins with {@code prefix} lies between the result, and the result followed by {@link
   * #getMaxSuffix}.
   */
  public String computeStablePrefix(String prefix) {
    String valid =
        prefix.substring(0, ContextCharacters.SURROGATES.span(prefix, SpanCondition.NOT_CONTAINED));
    return this == UNICODE
        ? valid.substring(0, ContextCharacters.UNSTABLE.spanBack(valid, SpanCondition.SIMPLE))
        : valid;
  }

  /** Returns a run of the highest character, which Unicode reserves as a noncharacter. */
  public String getMaxSuffix() {
    return Character.toString(this == UNICODE ? 0xFFFF : Character.MAX_CODE_POINT).repeat(16);
  }

  /** Returns the name that {@code $type} uses. */
  static String getTypeName(JsonNode value) {
    return TYPE_NAMES.get(getTypeRank(value));
  }

  private static int getTypeRank(JsonNode value) {
    return switch (value.getNodeType()) {
      case NULL -> 0;
      case BOOLEAN -> 1;
      case NUMBER -> 2;
      case STRING -> 3;
      case ARRAY -> 4;
      case OBJECT -> 5;
      default -> throw new IllegalArgumentException("not a JSON type: " + value.getNodeType());
    };
  }

  @Override
  public int compare(JsonNode left, JsonNode right) {
    if (this == DOCUMENT_ID && left.isString() != right.isString()) {
      return left.isString() ? 1 : -1;
    }
    int order = Integer.compare(getTypeRank(left), getTypeRank(right));
    if (order != 0) {
      return order;
    }
    return switch (left.getNodeType()) {
      case BOOLEAN -> Boolean.compare(left.booleanValue(), right.booleanValue());
      case NUMBER -> left.decimalValue().compareTo(right.decimalValue());
      case STRING -> compareStrings(left.stringValue(), right.stringValue());
      case ARRAY -> compareSequences(left, right, this);
      case OBJECT -> compareSequences(left.properties(), right.properties(), this::compareMembers);
      default -> 0;
    };
  }

  private int compareStrings(String left, String right) {
    return this == UNICODE
        ? THREAD_COLLATOR
            .get()
            .compare(CombiningMarks.splitLongRuns(left), CombiningMarks.splitLongRuns(right))
        : CODE_POINT_ORDER.compare(left, right);
  }

  private int compareMembers(Map.Entry<String, JsonNode> left, Map.Entry<String, JsonNode> right) {
    int order = compareStrings(left.getKey(), right.getKey());
    return order != 0 ? order : compare(left.getValue(), right.getValue());
  }

  private static <T> int compareSequences(
      Iterable<T> left, Iterable<T> right, Comparator<T> comparator) {
    Iterator<T> leftIterator = left.iterator();
    Iterator<T> rightIterator = right.iterator();
    while (leftIterator.hasNext() && rightIterator.hasNext()) {
      int order = comparator.compare(leftIterator.next(), rightIterator.next());
      if (order != 0) {
        return order;
      }
    }
    return Boolean.compare(leftIterator.hasNext(), rightIterator.hasNext());
  }
}
