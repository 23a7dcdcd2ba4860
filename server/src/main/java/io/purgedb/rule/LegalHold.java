package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DatabaseException;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Forbids every change of the documents in {@code scope} that have a leaf.
 *
 * @param createdAt ISO 8601
 * @param blocksReads whether queries omit those documents, and only administrators read them
 * @param matchedCount the documents in {@code scope} both before and after the hold took effect
 */
public record LegalHold(
    String name,
    String reference,
    String user,
    String createdAt,
    boolean blocksReads,
    long matchedCount,
    HoldScope scope) {
  public static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Pattern QUOTED_NAME = Pattern.compile("`(" + NAME_PATTERN + ")`");
  public static final int MAX_REPORTED_NAME_COUNT = 16;

  public static LegalHold parseJson(String json) {
    return JsonMapper.shared().readValue(json, LegalHold.class);
  }

  public LegalHold withMatchedCount(long count) {
    return new LegalHold(name, reference, user, createdAt, blocksReads, count, scope);
  }

  /** Returns whether {@code other} is the same hold with a higher {@code matchedCount}. */
  public boolean hasLowerCountThan(@Nullable LegalHold other) {
    return other != null
        && matchedCount < other.matchedCount
        && equals(other.withMatchedCount(matchedCount));
  }

  public String formatJson() {
    return new String(JsonMapper.shared().writeValueAsBytes(this), UTF_8);
  }

  /**
   * Returns the status 403 for {@code subject}, such as "The document", under the holds {@code
   * names}.
   */
  public static DatabaseException createRefusal(String subject, Collection<String> names) {
    return DatabaseException.createForbidden(
        names.stream()
            .limit(MAX_REPORTED_NAME_COUNT)
            .collect(
                Collectors.joining(
                    "`, `",
                    subject + " is under the legal hold" + (names.size() > 1 ? "s `" : " `"),
                    "`.")));
  }

  /** Returns the names in the {@code reason} of {@link #createRefusal}. */
  public static List<String> parseRefusal(String reason) {
    return QUOTED_NAME.matcher(reason).results().map(result -> result.group(1)).toList();
  }
}
