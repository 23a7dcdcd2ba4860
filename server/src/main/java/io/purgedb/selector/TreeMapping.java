package io.purgedb.selector;

import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Replaces the member names and the scalars of JSON trees. Distinct names must stay distinct. */
public record TreeMapping(
    Function<String, String> nameMapper, Function<JsonNode, JsonNode> scalarMapper) {
  static final TreeMapping IDENTITY = new TreeMapping(name -> name, scalar -> scalar);

  /** Returns the mapped copy of {@code value}. The copy of a {@link LazyJson} view is a view. */
  public JsonNode mapTree(JsonNode value) {
    return switch (value) {
      case LazyJson.View view -> view.mapView(this);
      case ArrayNode source -> {
        ArrayNode array = JsonNodeFactory.instance.arrayNode(source.size());
        source.forEach(element -> array.add(mapTree(element)));
        yield array;
      }
      case ObjectNode source -> {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        source.forEachEntry((name, member) -> object.set(nameMapper.apply(name), mapTree(member)));
        yield object;
      }
      default -> scalarMapper.apply(value);
    };
  }

  TreeMapping appendMapping(TreeMapping next) {
    return new TreeMapping(
        nameMapper.andThen(next.nameMapper), scalarMapper.andThen(next.scalarMapper));
  }
}
