package io.purgedb.index.analysis;

import io.purgedb.model.DatabaseException;
import io.purgedb.selector.FieldPath;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Matches, during one pass over a document, the text index fields that a path hash cannot express:
 * those with an escape sequence, or with a number that may be an array index.
 */
final class PathMatcher {
  /** A node of the prefix tree of the fields. It is immutable after {@link #createTree}. */
  static final class Node {
    private final Long2ObjectMap<Node> childrenByNameHash = new Long2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Node> childrenByIndex = new Int2ObjectOpenHashMap<>();
    private boolean isField;
  }

  /** An open object or array, with the matcher's node lists at its start. */
  private static final class Container {
    private final List<Node> nodes;
    private final List<Node> directNodes;
    private int nextIndex;

    Container(List<Node> nodes, List<Node> directNodes) {
      this.nodes = nodes;
      this.directNodes = directNodes;
    }
  }

  private final Deque<Container> containers = new ArrayDeque<>();

  /** The nodes that match the current value or, because arrays are transparent, its array. */
  private List<Node> nodes;

  /** Those of {@link #nodes} that match the current value itself. */
  private List<Node> directNodes;

  PathMatcher(Node root) {
    nodes = List.of(root);
    directNodes = nodes;
  }

  /** Returns the root of the prefix tree, or null if none of {@code fields} needs a matcher. */
  static @Nullable Node createTree(List<String> fields) {
    Node root = new Node();
    for (String field : fields) {
      List<String> names = parseNames(field);
      boolean hasIndex = names.stream().skip(1).anyMatch(FieldPath::isArrayIndex);
      if (hasIndex || (!names.isEmpty() && !String.join(".", names).equals(field))) {
        addPath(root, names);
      }
    }
    return root.childrenByNameHash.isEmpty() ? null : root;
  }

  void openContainer() {
    containers.push(new Container(nodes, directNodes));
  }

  void closeContainer() {
    containers.pop();
  }

  /** Returns whether a field names the member whose name has the field hash {@code nameHash}. */
  boolean enterMember(long nameHash) {
    directNodes =
        findChildren(containers.getFirst().nodes, node -> node.childrenByNameHash.get(nameHash));
    nodes = directNodes;
    return isAtField();
  }

  /** Returns whether a field names the next element of the innermost array. */
  boolean enterElement() {
    Container array = containers.getFirst();
    int index = array.nextIndex++;
    directNodes = findChildren(array.directNodes, node -> node.childrenByIndex.get(index));
    nodes = array.nodes;
    if (!directNodes.isEmpty()) {
      nodes = new ArrayList<>(nodes);
      nodes.addAll(directNodes);
    }
    return isAtField();
  }

  private boolean isAtField() {
    return !directNodes.isEmpty() && directNodes.stream().anyMatch(node -> node.isField);
  }

  private static List<Node> findChildren(
      List<Node> parents, Function<Node, @Nullable Node> findChild) {
    List<Node> children = new ArrayList<>();
    for (Node parent : parents) {
      Node child = findChild.apply(parent);
      // An index and a member name can lead to the same node.
      if (child != null && !children.contains(child)) {
        children.add(child);
      }
    }
    return children;
  }

  /** Returns no names if one of them is empty. The path hash matches such a field. */
  private static List<String> parseNames(String field) {
    try {
      return FieldPath.parse(field).names();
    } catch (DatabaseException exception) {
      return List.of();
    }
  }

  private static void addPath(Node root, List<String> names) {
    Node node = root;
    for (String name : names) {
      Node child =
          node.childrenByNameHash.computeIfAbsent(
              StringValueCursor.computeFieldHash(name), (long _) -> new Node());
      // A name with a leading zero is only a member name.
      if (FieldPath.isArrayIndex(name) && (name.length() == 1 || !name.startsWith("0"))) {
        node.childrenByIndex.put(Integer.parseInt(name), child);
      }
      node = child;
    }
    node.isField = true;
  }
}
