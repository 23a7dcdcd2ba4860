package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DatabaseException;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Selector;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stored form of a {@code leaves_only} selector, whose equalities could name a purged id. It is
 * an exact selector for a revision that has its {@link JsonHasher#hashRevision hashed tree} as the
 * further member {@link #HASHED_MEMBER}.
 */
public final class PartlyHashedSelectors {
  /** No document has this member, because its name starts with an underscore. */
  static final String HASHED_MEMBER = "_purgedb_hashed_revision";

  /** A hash may be many times as long as its value, and one node sends the rule to every shard. */
  private static final long MAX_TOTAL_GROWTH_BYTES = 12 << 20;

  private PartlyHashedSelectors() {}

  /**
   * Hashes the conditions that a {@link SplitSelector} hashes. Returns {@code selector} itself if
   * it has none, if the result would exceed a limit that {@code selector} meets, or if it would add
   * more than {@link #MAX_TOTAL_GROWTH_BYTES} to {@code shardCount} rules.
   */
  public static Selector hashEqualities(Selector selector, byte[] hashKey, int shardCount) {
    try {
      SplitSelector split = SplitSelector.splitSelector(selector, hashKey);
      String hashedJson = split.hashedJson();
      if (hashedJson == null || hashedJson.length() > RuleSelector.MAX_HASHED_BYTES) {
        return selector;
      }
      // With `$exists`, it matches nothing for a release that does not add the member.
      byte[] json =
          "{\"$and\":[{\"%1$s\":{\"$exists\":true}},{\"%1$s\":%2$s}%3$s]}"
              .formatted(
                  HASHED_MEMBER,
                  hashedJson,
                  split.plainJson() == null ? "" : "," + split.plainJson())
              .getBytes(UTF_8);
      long growthBytes = (long) json.length - selector.getJson().length;
      return growthBytes * shardCount > MAX_TOTAL_GROWTH_BYTES
          ? selector
          : Selector.parseExact(json);
    } catch (DatabaseException exceededLimit) {
      return selector;
    }
  }

  /** Returns the hashed names of the top-level members that {@code condition} reads as hashes. */
  static Stream<String> streamHashedMemberNames(Condition condition) {
    return switch (condition) {
      case Condition.And and ->
          and.conditions().stream().flatMap(PartlyHashedSelectors::streamHashedMemberNames);
      case Condition.Or or ->
          or.conditions().stream().flatMap(PartlyHashedSelectors::streamHashedMemberNames);
      case Condition.Field field when isHashedPath(field.path().names()) ->
          Stream.of(field.path().names().get(1));
      default -> Stream.empty();
    };
  }

  /** Returns whether the top-level path {@code names} continues with hashed names. */
  static boolean isHashedPath(List<String> names) {
    return names.size() > 1 && names.getFirst().equals(HASHED_MEMBER);
  }
}
