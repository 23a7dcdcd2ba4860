package io.purgedb.selector;

import io.purgedb.model.DocumentKey;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Presents the arrays and objects of a large body as read-only views, which parse their children on
 * access. A complete tree can take 50 times the body's size. One thread at a time may use the
 * views.
 */
final class LazyJson {
  /** The most bytes of JSON that become one ordinary tree, unless they are a single scalar. */
  static final int MAX_TREE_BYTES = 16 << 10;

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** An array or object that is not parsed as a whole. */
  interface View {
    JsonNode mapView(TreeMapping next);

    int getSourceSizeBytes();
  }

  /** Adjacent elements of an array, or one large element. */
  private record Block(int start, int end) {}

  private record ParsedBlock(Block block, TreeMapping mapping, JsonNode elements) {}

  private final byte[] json;
  private final JsonOffsets offsets;
  private final Function<byte[], JsonNode> parser;
  private @Nullable ParsedBlock lastBlock;
  private byte @Nullable [] nameHashKey;

  /** Takes a validated object, and the {@code parser} for its parts. */
  LazyJson(byte[] json, Function<byte[], JsonNode> parser) {
    this.json = json;
    this.offsets = new JsonOffsets(json);
    this.parser = parser;
  }

  /** Returns an ordinary object of the top-level members that {@code isIncluded} accepts. */
  ObjectNode selectMembers(Predicate<String> isIncluded) {
    ObjectNode object = NODES.objectNode();
    long includedBytes = 0;
    for (int start = offsets.findNextStart(offsets.findNextStart(0) + 1);
        start >= 0;
        start = findNextMember(start)) {
      String name = parseName(start);
      if (isIncluded.test(name)) {
        int valueStart = findSuccessor(start);
        includedBytes += offsets.findEnd(valueStart) - valueStart;
        object.set(
            name, createNode(valueStart, includedBytes > MAX_TREE_BYTES, TreeMapping.IDENTITY));
      }
    }
    return object;
  }

  private int findSuccessor(int start) {
    return offsets.findNextStart(offsets.findEnd(start));
  }

  private int findNextMember(int nameStart) {
    return findSuccessor(findSuccessor(nameStart));
  }

  private String parseName(int start) {
    return JsonTrees.parseName(json, start, offsets.findEnd(start));
  }

  private JsonNode createNode(int start, boolean prefersView, TreeMapping mapping) {
    if (!prefersView || !offsets.isContainer(start)) {
      return mapping.mapTree(parser.apply(Arrays.copyOfRange(json, start, offsets.findEnd(start))));
    }
    return json[start] == '[' ? new ArrayView(start, mapping) : new ObjectView(start, mapping);
  }

  /** Keeps a large child in {@code largeChildren}, so that it is scanned only once. */
  private JsonNode getChild(int start, TreeMapping mapping, Int2ObjectMap<JsonNode> largeChildren) {
    return offsets.findEnd(start) - start > MAX_TREE_BYTES
        ? largeChildren.computeIfAbsent(start, _ -> createNode(start, true, mapping))
        : createNode(start, false, mapping);
  }

  private JsonNode parseBlock(Block block, TreeMapping mapping) {
    if (lastBlock == null || !lastBlock.block.equals(block) || !lastBlock.mapping.equals(mapping)) {
      byte[] array = Arrays.copyOfRange(json, block.start - 1, block.end + 1);
      array[0] = '[';
      array[array.length - 1] = ']';
      lastBlock = new ParsedBlock(block, mapping, mapping.mapTree(parser.apply(array)));
    }
    return lastBlock.elements;
  }

  /** The key is a hash of the whole body, so no body can be built from colliding names. */
  private int hashName(String name) {
    if (nameHashKey == null) {
      DocumentKey hash = DocumentKey.compute(new byte[2 * Long.BYTES], json);
      nameHashKey =
          ByteBuffer.allocate(2 * Long.BYTES).putLong(hash.high()).putLong(hash.low()).array();
    }
    ByteBuffer characters = ByteBuffer.allocate(Character.BYTES * name.length());
    characters.asCharBuffer().put(name);
    return (int) DocumentKey.compute(nameHashKey, characters.array()).low();
  }

  private final class ArrayView extends ArrayNode implements View {
    private final int start;
    private final TreeMapping mapping;

    ArrayView(int start, TreeMapping mapping) {
      super(NODES, new Elements(start, mapping));
      this.start = start;
      this.mapping = mapping;
    }

    @Override
    public JsonNode mapView(TreeMapping next) {
      return new ArrayView(start, mapping.appendMapping(next));
    }

    @Override
    public int getSourceSizeBytes() {
      return offsets.findEnd(start) - start;
    }
  }

  private final class ObjectView extends ObjectNode implements View {
    private final int start;
    private final TreeMapping mapping;

    ObjectView(int start, TreeMapping mapping) {
      super(NODES, new Members(start, mapping));
      this.start = start;
      this.mapping = mapping;
    }

    @Override
    public JsonNode mapView(TreeMapping next) {
      return new ObjectView(start, mapping.appendMapping(next));
    }

    @Override
    public int getSourceSizeBytes() {
      return offsets.findEnd(start) - start;
    }
  }

  private final class Elements extends AbstractList<JsonNode> {
    private final TreeMapping mapping;
    private final NavigableMap<Integer, Block> blocksByFirstIndex = new TreeMap<>();
    private final Int2ObjectMap<JsonNode> largeChildren = new Int2ObjectOpenHashMap<>(0);
    private int elementCount;

    Elements(int arrayStart, TreeMapping mapping) {
      this.mapping = mapping;
      for (int start = offsets.findNextStart(arrayStart + 1); start >= 0; ) {
        int firstIndex = elementCount;
        int blockStart = start;
        int end;
        do {
          elementCount++;
          end = offsets.findEnd(start);
          start = offsets.findNextStart(end);
        } while (start >= 0 && offsets.findEnd(start) - blockStart <= MAX_TREE_BYTES);
        blocksByFirstIndex.put(firstIndex, new Block(blockStart, end));
      }
    }

    @Override
    public JsonNode get(int index) {
      Map.Entry<Integer, Block> entry =
          Objects.requireNonNull(
              blocksByFirstIndex.floorEntry(Objects.checkIndex(index, elementCount)));
      Block block = entry.getValue();
      return block.end - block.start > MAX_TREE_BYTES
          ? getChild(block.start, mapping, largeChildren)
          : parseBlock(block, mapping).get(index - entry.getKey());
    }

    @Override
    public int size() {
      return elementCount;
    }
  }

  /** A repeated name has the position of its first member, and the value of its last. */
  private final class Members extends AbstractMap<String, JsonNode> {
    private final TreeMapping mapping;
    private final IntArrayList nameStarts = new IntArrayList();
    private final Int2IntMap indexesBySlot = new Int2IntOpenHashMap(0);
    private final Int2ObjectMap<JsonNode> largeChildren = new Int2ObjectOpenHashMap<>(0);
    private final int objectStart;
    private boolean isIndexed;

    Members(int objectStart, TreeMapping mapping) {
      this.objectStart = objectStart;
      this.mapping = mapping;
    }

    private void indexNames() {
      if (isIndexed) {
        return;
      }
      isIndexed = true;
      for (int start = offsets.findNextStart(objectStart + 1);
          start >= 0;
          start = findNextMember(start)) {
        int slot = findSlot(readName(start));
        if (indexesBySlot.containsKey(slot)) {
          nameStarts.set(indexesBySlot.get(slot), start);
        } else {
          indexesBySlot.put(slot, nameStarts.size());
          nameStarts.add(start);
        }
      }
    }

    private String readName(int nameStart) {
      return mapping.nameMapper().apply(parseName(nameStart));
    }

    private JsonNode readValue(int nameStart) {
      return getChild(findSuccessor(nameStart), mapping, largeChildren);
    }

    /** Returns the first number from the hash of {@code name} that no other name has taken. */
    private int findSlot(String name) {
      int slot = hashName(name);
      while (indexesBySlot.containsKey(slot)
          && !readName(nameStarts.getInt(indexesBySlot.get(slot))).equals(name)) {
        slot++;
      }
      return slot;
    }

    @Override
    public @Nullable JsonNode get(Object name) {
      indexNames();
      int index = indexesBySlot.getOrDefault(findSlot((String) name), -1);
      return index < 0 ? null : readValue(nameStarts.getInt(index));
    }

    @Override
    public Set<Entry<String, JsonNode>> entrySet() {
      indexNames();
      return new AbstractSet<>() {
        @Override
        public Iterator<Entry<String, JsonNode>> iterator() {
          return nameStarts
              .intStream()
              .mapToObj(start -> Map.entry(readName(start), readValue(start)))
              .iterator();
        }

        @Override
        public int size() {
          return nameStarts.size();
        }
      };
    }
  }
}
