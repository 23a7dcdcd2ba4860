package io.purgedb.index.view;

import io.purgedb.script.Script;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an {@link IndexDefinition} of the type {@code VIEW}.
 *
 * @param modules see {@link Script}
 * @param reduce a function, the name of a {@link BuiltInReducer}, or empty
 * @param isGlobal whether it ignores the partitions of a partitioned database
 */
public record ViewDefinition(
    String map, String modules, String reduce, boolean isGlobal, boolean includesDesignDocuments) {
  public static ViewDefinition parseFields(List<String> fields) {
    return new ViewDefinition(
        fields.get(0),
        fields.get(1),
        fields.get(2),
        Boolean.parseBoolean(fields.get(3)),
        Boolean.parseBoolean(fields.get(4)));
  }

  public List<String> formatFields() {
    return List.of(
        map,
        modules,
        reduce,
        Boolean.toString(isGlobal),
        Boolean.toString(includesDesignDocuments));
  }

  public Script createMapScript(long databaseId) {
    return new Script(databaseId, Script.Kind.MAP, map, modules);
  }

  public @Nullable Script findReduceScript(long databaseId) {
    return reduce.isEmpty() || reduce.startsWith("_")
        ? null
        : new Script(databaseId, Script.Kind.REDUCE, reduce, Script.NO_MODULES);
  }
}
