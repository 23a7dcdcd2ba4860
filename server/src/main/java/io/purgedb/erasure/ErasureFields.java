package io.purgedb.erasure;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseProperty;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.index.analysis.FieldAnalyzer;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.FieldSet;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import java.util.List;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * The fields of one database whose history each copy tracks: the declared ones, and those that its
 * orders have used. Each of the latter is a database property, whose name has the hash of the path,
 * and whose value lists the hashes of the names on it.
 */
public final class ErasureFields {
  private static final String PROPERTY_PREFIX = DatabaseProperty.ERASURE_FIELD.getPropertyName();
  private static final String DECLARED_PROPERTY =
      DatabaseProperty.DECLARED_ERASURE_FIELDS.getPropertyName();
  private static final int MAX_PATH_LENGTH = 256;
  static final int MAX_FIELD_COUNT = 16;
  private static final int MAX_NAME_COUNT = 32;

  private ErasureFields() {}

  public static FieldSet listFields(DatabaseInfo database) {
    return database.properties().entrySet().stream()
        .filter(property -> property.getKey().startsWith(PROPERTY_PREFIX))
        .map(
            property ->
                new FieldSet(
                    List.of(Long.parseLong(property.getKey().substring(PROPERTY_PREFIX.length()))),
                    List.of(AdminJson.MAPPER.readValue(property.getValue(), Long[].class))))
        .reduce(hashDeclaredFields(database), FieldSet::unionWith);
  }

  /** Returns the declared paths, as a selector spells them. */
  public static List<String> listDeclaredPaths(DatabaseInfo database) {
    String json = database.properties().get(DECLARED_PROPERTY);
    return json == null ? List.of() : List.of(AdminJson.MAPPER.readValue(json, String[].class));
  }

  static FieldSet hashDeclaredFields(DatabaseInfo database) {
    return listDeclaredPaths(database).stream()
        .map(path -> hashPath(database, path))
        .reduce(FieldSet.EMPTY, FieldSet::unionWith);
  }

  /** Returns the command that replaces the declared fields, or throws status 400. */
  public static MetadataCommand createDeclaration(DatabaseInfo database, List<String> paths) {
    if (paths.size() > MAX_FIELD_COUNT) {
      throw DatabaseException.createBadRequest(
          "`fields` has %d entries, expected at most %d.".formatted(paths.size(), MAX_FIELD_COUNT));
    }
    for (int index = 0; index < paths.size(); index++) {
      if (!isTrackable(database, paths.get(index))) {
        throw DatabaseException.createBadRequest(
            "Entry %d of `fields` must be the path of a field of the body, such as `patient.id`, of at most %d characters and %d names."
                .formatted(index, MAX_PATH_LENGTH, MAX_NAME_COUNT));
      }
    }
    return new MetadataCommand.SetDatabaseProperty(
        database.id(),
        DECLARED_PROPERTY,
        paths.isEmpty()
            ? null
            : AdminJson.MAPPER.writeValueAsString(paths.stream().distinct().toList()));
  }

  private static boolean isTrackable(DatabaseInfo database, String path) {
    if (path.isBlank() || path.startsWith("$") || path.length() > MAX_PATH_LENGTH) {
      return false;
    }
    FieldSet field = hashPath(database, path);
    return !field.pathHashes().isEmpty() && field.namePrefixes().size() <= MAX_NAME_COUNT;
  }

  /** Returns what an order that compares {@code path} with a value would add. */
  private static FieldSet hashPath(DatabaseInfo database, String path) {
    Selector selector =
        Selector.parseExact(JsonNodeFactory.instance.objectNode().put(path, "value"));
    return FieldSet.fromSelector(
        JsonTrees.parse(RuleSelector.hashSelector(selector, database.hashKey()).json()));
  }

  /**
   * Returns the commands that add {@code fields} to {@code database}, as far as its limits permit.
   */
  static List<MetadataCommand> createCommands(DatabaseInfo database, FieldSet fields) {
    FieldSet known = listFields(database);
    return fields.pathHashes().stream()
        .filter(path -> !known.containsPath(path) && fields.namePrefixes().size() <= MAX_NAME_COUNT)
        .limit(Math.max(0, MAX_FIELD_COUNT - known.pathHashes().size()))
        .<MetadataCommand>map(
            path ->
                new MetadataCommand.SetDatabaseProperty(
                    database.id(),
                    PROPERTY_PREFIX + path,
                    AdminJson.MAPPER.writeValueAsString(fields.namePrefixes())))
        .toList();
  }

  /**
   * Returns whether the field index of {@code database}, once it is built, has the candidates of
   * {@code request}.
   */
  static boolean isIndexed(DatabaseInfo database, ScanRequest request) {
    if (request.selector().length() > RuleSet.MAX_LOOKUP_SELECTOR_BYTES) {
      return false;
    }
    Rule rule = request.createRule(RulePhase.BLOCKED);
    return new FieldAnalyzer(database.hashKey())
            .createQuery(new RuleSet(database.hashKey(), List.of(rule)).getTermCondition(rule.id()))
        != null;
  }
}
