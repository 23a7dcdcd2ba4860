package io.purgedb.coordinator.design;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.LanguageOptions;
import io.purgedb.cluster.LanguageOptions.PathAnalyzer;
import io.purgedb.index.analysis.Synonyms;
import io.purgedb.index.analysis.WordForm;
import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Parses the analyzers and the synonyms of a text index. It omits the malformed ones. */
final class LanguageMembers {
  /** A term without a field has a clause for each analyzer. */
  private static final int MAX_FIELD_ANALYZER_COUNT = 6;

  private LanguageMembers() {}

  static LanguageOptions parseOptions(
      JsonNode index, List<String> paths, Consumer<String> reportError) {
    JsonNode name = index.path("default_analyzer");
    WordForm form = name.isMissingNode() ? null : findForm(name, "default_analyzer", reportError);
    return new LanguageOptions(
        form == null || form == WordForm.STANDARD || form == WordForm.SIMPLE_ASCIIFOLDING
            ? ""
            : name.stringValue(),
        parseFieldAnalyzers(index.path("field_analyzers"), paths, reportError),
        parseSynonyms(index.path("synonyms"), reportError));
  }

  private static @Nullable WordForm findForm(
      JsonNode name, String member, Consumer<String> reportError) {
    WordForm form = WordForm.findByName(name.stringValue(""));
    if (form == null) {
      reportError.accept(
          "An analyzer in `%s` must be one of: %s."
              .formatted(member, String.join(", ", WordForm.listNames())));
    }
    return form;
  }

  private static List<PathAnalyzer> parseFieldAnalyzers(
      JsonNode namesByPath, List<String> paths, Consumer<String> reportError) {
    if ((!namesByPath.isMissingNode() && !namesByPath.isObject())
        || namesByPath.valueStream().distinct().count() > MAX_FIELD_ANALYZER_COUNT) {
      reportError.accept(
          "`field_analyzers` must be an object with at most %d different analyzers."
              .formatted(MAX_FIELD_ANALYZER_COUNT));
      return List.of();
    }
    List<PathAnalyzer> analyzers = new ArrayList<>();
    for (Map.Entry<String, JsonNode> field : namesByPath.properties()) {
      if (!isScope(field.getKey(), paths)) {
        reportError.accept(
            "The path `%s` in `field_analyzers` must be in `fields`, or be an indexed top-level member, and have no backslash."
                .formatted(field.getKey()));
      } else if (findForm(field.getValue(), "field_analyzers", reportError) != null) {
        analyzers.add(
            new PathAnalyzer(replaceSurrogates(field.getKey()), field.getValue().stringValue()));
      }
    }
    analyzers.sort(Comparator.comparing(PathAnalyzer::path));
    return List.copyOf(analyzers);
  }

  /** Returns whether the terms of an index of {@code paths} tell the values below {@code path}. */
  private static boolean isScope(String path, List<String> paths) {
    boolean isTopLevel =
        !path.isEmpty()
            && !path.contains(".")
            && paths.stream().anyMatch(each -> each.equals("*") || each.startsWith(path + "."));
    return !path.equals("*") && !path.contains("\\") && (isTopLevel || paths.contains(path));
  }

  private static List<String> parseSynonyms(JsonNode rules, Consumer<String> reportError) {
    if (!rules.isMissingNode()
        && !(rules.isArray() && rules.valueStream().allMatch(JsonNode::isString))) {
      reportError.accept("`synonyms` must be an array of strings, such as \"mi, heart attack\".");
      return List.of();
    }
    List<String> valid = new ArrayList<>();
    for (int index = 0; index < rules.size(); index++) {
      String rule = replaceSurrogates(rules.get(index).stringValue());
      try {
        Synonyms.checkRule(rule);
        valid.add(rule);
      } catch (DatabaseException failure) {
        reportError.accept(
            "The rule at index %d of `synonyms` is invalid: %s."
                .formatted(index, failure.getReason()));
      }
    }
    return List.copyOf(valid);
  }

  /** The metadata replaces unpaired surrogates, and a stored definition must equal its source. */
  private static String replaceSurrogates(String text) {
    return new String(text.getBytes(UTF_8), UTF_8);
  }
}
