package io.purgedb.rule;

import tools.jackson.databind.JsonNode;

/** The content that a {@link Rule} matches. */
public sealed interface RuleSelector {
  /**
   * Matches no content, so only the covers that name the rule have an effect. An order by ids has
   * this selector. In a merge it replaces a {@link Plain} one, which is then erased from the files.
   */
  record None() implements RuleSelector {}

  /** The result of {@link JsonHasher#hashCondition}, which is kept forever. */
  record Hashed(JsonNode selector) implements RuleSelector {}

  /** The selector of a {@code leaves_only} order, until every copy has enforced it. */
  record Plain(JsonNode selector) implements RuleSelector {}
}
