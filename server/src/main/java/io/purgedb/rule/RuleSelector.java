package io.purgedb.rule;

import io.purgedb.model.EditRules;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The content that a {@link Rule} matches. A merge keeps the selector of the higher kind. */
public sealed interface RuleSelector {
  /** The most values in one hashed selector. */
  int MAX_TERM_COUNT = 100_000;

  /** The largest hashed selector. {@link #MAX_TERM_COUNT} values take less than half of it. */
  int MAX_HASHED_BYTES = EditRules.MAX_TOTAL_CONTENT_BYTES / 2;

  /** In merge order. Files hold the ordinals, so a new kind goes last. */
  enum Kind {
    NONE,
    PLAIN,
    ERASED,
    HASHED
  }

  Kind getKind();

  /** Returns the selector as UTF-8 JSON, or no bytes if it has none. Do not modify the array. */
  default byte[] json() {
    return new byte[0];
  }

  /** Returns the selector of {@code kind} whose {@link #json} is {@code json}. */
  static RuleSelector createSelector(Kind kind, byte[] json) {
    return switch (kind) {
      case NONE -> new None();
      case PLAIN -> new Plain(json);
      case ERASED -> new Erased();
      case HASHED -> new Hashed(json);
    };
  }

  /** Hashes the exact {@code selector}. Throws status 400 if hashes cannot express it. */
  static Hashed hashSelector(Selector selector, byte[] hashKey) {
    Selector hashed =
        Selector.parse(new JsonHasher(hashKey).hashCondition(selector.getCondition()));
    if (Term.collectTerms(hashed.getCondition()).size() > MAX_TERM_COUNT) {
      throw JsonHasher.createInexpressibleError("more than " + MAX_TERM_COUNT + " values");
    }
    if (hashed.getJson().length > MAX_HASHED_BYTES) {
      throw JsonHasher.createInexpressibleError(
          "values whose hashes exceed " + MAX_HASHED_BYTES + " bytes");
    }
    return new Hashed(hashed.getJson());
  }

  /**
   * Matches no content, so only the covers that name the rule have an effect. An order by ids and a
   * cancelled order have this selector.
   */
  record None() implements RuleSelector {
    @Override
    public Kind getKind() {
      return Kind.NONE;
    }
  }

  /**
   * The selector of a {@code leaves_only} order, until every copy has enforced it. It may be one of
   * the {@link PartlyHashedSelectors}.
   */
  record Plain(byte[] json) implements RuleSelector {
    public Plain(JsonNode selector) {
      this(JsonMapper.shared().writeValueAsBytes(selector));
    }

    public JsonNode selector() {
      return JsonTrees.parse(json);
    }

    @Override
    public Kind getKind() {
      return Kind.PLAIN;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Plain plain && Arrays.equals(json, plain.json);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(json);
    }
  }

  /**
   * Replaces a {@link Plain} selector, which is then erased from the files. It matches no content,
   * so its copy accepts only leaves that their sender tested against the same rules.
   */
  record Erased() implements RuleSelector {
    @Override
    public Kind getKind() {
      return Kind.ERASED;
    }
  }

  /** The result of {@link JsonHasher#hashCondition}, which is kept forever. */
  record Hashed(byte[] json) implements RuleSelector {
    public Hashed(JsonNode selector) {
      this(JsonMapper.shared().writeValueAsBytes(selector));
    }

    public JsonNode selector() {
      return JsonTrees.parse(json);
    }

    @Override
    public Kind getKind() {
      return Kind.HASHED;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Hashed hashed && Arrays.equals(json, hashed.json);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(json);
    }
  }
}
