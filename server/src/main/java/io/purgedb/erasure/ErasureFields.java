package io.purgedb.erasure;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseProperty;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.index.analysis.FieldAnalyzer;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.FieldSet;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSet;
import java.util.List;

/**
 * The fields of one database that its orders have used, and whose history each copy tracks. Each is
 * a database property, whose name has the hash of the path, and whose value lists the hashes of the
 * names on it.
 */
public final class ErasureFields {
  private static final String PROPERTY_PREFIX = DatabaseProperty.ERASURE_FIELD.getPropertyName();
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
        .reduce(FieldSet.EMPTY, FieldSet::unionWith);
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
