package io.purgedb.coordinator.design;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.LanguageOptions;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Leaf;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortField;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Derives index definitions from design documents. Such a definition has the id 0. */
public final class DesignDocuments {
  private static final byte[] PREFIX = Document.DESIGN_PREFIX.getBytes(StandardCharsets.UTF_8);

  /** Every design document id: {@code 0} is the character after the slash. */
  public static final IdRange RANGE =
      new IdRange(PREFIX, true, "_design0".getBytes(StandardCharsets.UTF_8), false, false, false);

  /** Keeps the definitions of one design document within the size of a metadata command. */
  private static final int MAX_DEFINITION_BYTES = 16 << 10;

  public static final String NEW_DOCUMENT = "newDoc";
  public static final String OLD_DOCUMENT = "oldDoc";

  private static final String VALIDATION = DesignScripts.VALIDATION;

  private DesignDocuments() {}

  /** Returns the content that {@code edit} stores, or null for a purge. */
  public static @Nullable Content findContent(Edit edit) {
    return switch (edit) {
      case Edit.Update update -> update.content();
      case Edit.Replicate replicate -> replicate.content();
      default -> null;
    };
  }

  /**
   * Throws if {@code edit} stores a validation that would have no effect. Replicators skip a
   * forbidden document, and abort on most other errors.
   */
  static void checkValidation(Edit edit) {
    Content content = findContent(edit);
    if (content == null) {
      return;
    }
    JsonNode root =
        JsonTrees.parseMembers(content.body(), Set.of("language", VALIDATION)::contains);
    parseValidation(
        "",
        content.body(),
        root,
        reason -> {
          throw edit instanceof Edit.Replicate
              ? DatabaseException.createForbidden(reason)
              : new DatabaseException(400, "invalid_design_doc", reason);
        });
  }

  private static List<IndexDefinition> parseValidation(
      String designId, byte[] body, JsonNode root, Consumer<String> reportError) {
    if (root.path(VALIDATION).isString()) {
      return DesignScripts.parseValidation(designId, body, root, reportError);
    }
    JsonNode source = checkSection(VALIDATION, root.path(VALIDATION), reportError);
    if (!source.isObject()) {
      return List.of();
    }
    Selector selector;
    try {
      selector = Selector.parse(source);
    } catch (DatabaseException failure) {
      reportError.accept("`validate_doc_update` is no valid selector: " + failure.getReason());
      return List.of();
    }
    if (!root.path("language").stringValue("").equals("query")
        || !Set.of(NEW_DOCUMENT, OLD_DOCUMENT).containsAll(selector.getMemberNames())) {
      reportError.accept(
          "`validate_doc_update` needs the `language` query, and may test only `newDoc` and `oldDoc`.");
      return List.of();
    }
    return List.of(
        new IndexDefinition(
            0,
            designId,
            VALIDATION,
            IndexDefinition.Type.VALIDATION,
            List.of(new String(selector.getJson(), StandardCharsets.UTF_8))));
  }

  /** Throws a {@link DatabaseException} with status 400 if {@code body} has a malformed index. */
  static List<IndexDefinition> validate(byte[] body) {
    return parseDefinitions(
        "",
        body,
        reason -> {
          throw new DatabaseException(400, "invalid_design_doc", reason);
        });
  }

  /** Throws status 400 if the cluster cannot apply all options of {@code definitions} yet. */
  static void checkLevel(List<IndexDefinition> definitions, ClusterMetadata state) {
    if (!restrictToLevel(definitions, state).equals(definitions)) {
      throw new DatabaseException(
          400,
          "invalid_design_doc",
          "Stemming, phonetic analyzers, `field_analyzers` and `synonyms` need feature level 7.");
    }
  }

  /** Below feature level 7, returns the definitions that release 0.6.0 derives from the source. */
  static List<IndexDefinition> restrictToLevel(
      List<IndexDefinition> definitions, ClusterMetadata state) {
    return state.hasFeatureLevel(FeatureLevels.LEVEL_7)
        ? definitions
        : definitions.stream().map(index -> index.withLanguage(LanguageOptions.NONE)).toList();
  }

  /**
   * Returns the definitions in the winner of {@code document}. A replicated revision is stored
   * without validation, so malformed definitions are left out.
   */
  static List<IndexDefinition> getDefinitions(Document document) {
    Leaf winner = document.getWinner();
    return winner == null
        ? List.of()
        : getDefinitions(new String(document.id(), StandardCharsets.UTF_8), winner.content());
  }

  public static List<IndexDefinition> getDefinitions(String designId, Content content) {
    return content.isDeleted() ? List.of() : parseDefinitions(designId, content.body(), _ -> {});
  }

  /** Returns the index of {@code database} that equals {@code definition} except for its id. */
  static @Nullable IndexDefinition findIndex(DatabaseInfo database, IndexDefinition definition) {
    for (IndexDefinition index : database.indexes()) {
      if (index.isCurrent()
          && index.designDocumentId().equals(definition.designDocumentId())
          && index.name().equals(definition.name())
          && index.type() == definition.type()
          && index.fields().equals(definition.fields())
          && index.textOptions().equals(definition.textOptions())) {
        return index;
      }
    }
    return null;
  }

  /** Returns whether the indexes of {@code designId} are exactly {@code definitions}. */
  static boolean hasIndexes(
      DatabaseInfo database, String designId, List<IndexDefinition> definitions) {
    long indexCount =
        database.indexes().stream()
            .filter(index -> index.isCurrent() && index.designDocumentId().equals(designId))
            .count();
    return indexCount == definitions.size()
        && definitions.stream().allMatch(definition -> findIndex(database, definition) != null);
  }

  /** Returns the members of the design document {@code body} that can define an index. */
  public static JsonNode parseIndexMembers(byte[] body) {
    return JsonTrees.parseMembers(
        body, Set.of("language", "options", "views", "nouveau", VALIDATION)::contains);
  }

  private static List<IndexDefinition> parseDefinitions(
      String designId, byte[] body, Consumer<String> reportError) {
    JsonNode root = parseIndexMembers(body);
    List<IndexDefinition> definitions = new ArrayList<>();
    JsonViews.parseViews(checkSection("views", JsonViews.getViews(root), reportError), reportError)
        .forEach(
            (name, view) ->
                definitions.add(
                    new IndexDefinition(
                        0,
                        designId,
                        name,
                        view.filter() == null
                            ? IndexDefinition.Type.JSON
                            : IndexDefinition.Type.PARTIAL_JSON,
                        view.fields().stream().map(SortField::name).toList())));
    JsonNode indexes = checkSection("nouveau", root.path("nouveau"), reportError);
    for (Map.Entry<String, JsonNode> index : indexes.properties()) {
      IndexDefinition definition =
          TextIndexes.parseIndex(designId, index.getKey(), index.getValue(), reportError);
      if (definition != null) {
        definitions.add(definition);
      }
    }
    definitions.addAll(parseValidation(designId, body, root, reportError));
    definitions.addAll(DesignScripts.parseViews(designId, root, reportError));
    return definitions;
  }

  /** Returns {@code section}, or a missing node if it is too large. */
  private static JsonNode checkSection(
      String name, JsonNode section, Consumer<String> reportError) {
    if (!section.isMissingNode() && !section.isObject()) {
      reportError.accept("`" + name + "` must be an object.");
    }
    if (JsonTrees.exceedsSize(section, MAX_DEFINITION_BYTES)) {
      reportError.accept("`" + name + "` exceeds " + MAX_DEFINITION_BYTES + " bytes.");
      return MissingNode.getInstance();
    }
    return section;
  }
}
