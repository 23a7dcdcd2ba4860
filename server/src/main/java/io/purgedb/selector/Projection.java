package io.purgedb.selector;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code fields} of a query. Immutable. */
public final class Projection {
  private final List<FieldPath> paths;
  private final Set<String> memberNames;

  public Projection(List<FieldPath> paths) {
    this.paths = paths;
    this.memberNames =
        paths.stream().map(path -> path.names().getFirst()).collect(Collectors.toSet());
  }

  /** Returns the selected fields of {@code document}. An array index becomes a member name. */
  public byte[] selectFields(byte[] document) {
    ObjectNode source = JsonTrees.parseMembersWithRawNumbers(document, memberNames::contains);
    ObjectNode result = source.objectNode();
    for (FieldPath path : paths) {
      JsonNode value = path.findValue(source);
      if (value != null && !value.equals(path.findValue(result))) {
        ObjectNode parent = result;
        for (String name : path.names().subList(0, path.names().size() - 1)) {
          parent = parent.withObjectProperty(name);
        }
        parent.set(path.names().getLast(), value);
      }
    }
    return JsonTrees.serialize(result);
  }
}
