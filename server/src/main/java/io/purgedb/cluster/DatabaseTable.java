package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The databases of one metadata state, in the order of their names. Immutable. A change copies
 * arrays of references, and encodes and counts only the changed database.
 */
public final class DatabaseTable extends AbstractMap<String, DatabaseInfo> {
  /** A database with its binary form, and a hash of that. */
  private static final class Row {
    final DatabaseInfo database;
    final byte[] bytes;
    final long digest;

    Row(DatabaseInfo database) {
      this.database = database;
      bytes = Codecs.encode(MetadataCodec::writeDatabase, database);
      digest = DocumentKey.compute(new byte[MetadataRules.HASH_KEY_BYTES], bytes).low();
    }
  }

  private final Row[] rowsByName;
  private final Row[] rowsById;
  private final Map<Integer, Integer> copyCountsByNodeId = new HashMap<>();
  private int sizeBytes;
  private int accessLogCount;
  private int closedCount;
  private long digest;
  private volatile @Nullable List<DatabaseInfo> linkedDatabases;

  private DatabaseTable(Row[] rowsByName, Row[] rowsById) {
    this.rowsByName = rowsByName;
    this.rowsById = rowsById;
  }

  public static DatabaseTable copyOf(Map<String, DatabaseInfo> databases) {
    if (databases instanceof DatabaseTable table) {
      return table;
    }
    Row[] rowsByName = databases.values().stream().map(Row::new).toArray(Row[]::new);
    Row[] rowsById = rowsByName.clone();
    Arrays.sort(rowsByName, Comparator.comparing(row -> row.database.name()));
    Arrays.sort(rowsById, Comparator.comparingLong(row -> row.database.id()));
    DatabaseTable table = new DatabaseTable(rowsByName, rowsById);
    for (Row row : rowsByName) {
      table.addToTotals(row, 1);
    }
    return table;
  }

  @Override
  public @Nullable DatabaseInfo get(@Nullable Object name) {
    int index = name instanceof String text ? searchName(text) : -1;
    return index < 0 ? null : rowsByName[index].database;
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return get(name) != null;
  }

  @Override
  public Set<Entry<String, DatabaseInfo>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<String, DatabaseInfo>> iterator() {
        return Arrays.stream(rowsByName)
            .map(row -> Map.entry(row.database.name(), row.database))
            .iterator();
      }

      @Override
      public int size() {
        return rowsByName.length;
      }
    };
  }

  public @Nullable DatabaseInfo findById(long id) {
    int index = searchId(id);
    return index < 0 ? null : rowsById[index].database;
  }

  public boolean hasAccessLog() {
    return accessLogCount > 0;
  }

  boolean hasClosedDatabase() {
    return closedCount > 0;
  }

  /** Returns the databases that do not serve. Their names start with an underscore. */
  public List<DatabaseInfo> listHidden() {
    return Arrays.stream(rowsByName)
        .map(row -> row.database)
        .takeWhile(database -> database.name().compareTo("a") < 0)
        .filter(database -> !database.getState().isServing())
        .toList();
  }

  /**
   * Returns the databases in the state {@link DatabaseState.Linked}. Only the first call visits
   * all.
   */
  List<DatabaseInfo> listLinked() {
    List<DatabaseInfo> linked = linkedDatabases;
    if (linked == null) {
      linked =
          values().stream()
              .filter(database -> database.getState() instanceof DatabaseState.Linked)
              .toList();
      linkedDatabases = linked;
    }
    return linked;
  }

  /** Returns the names that only one of the tables has, or whose databases differ. */
  public List<String> listChangedNames(DatabaseTable other) {
    List<String> names = new ArrayList<>();
    int index = 0;
    int otherIndex = 0;
    while (index < rowsByName.length || otherIndex < other.rowsByName.length) {
      int order;
      if (index == rowsByName.length || otherIndex == other.rowsByName.length) {
        order = index == rowsByName.length ? 1 : -1;
      } else if (hasSameContent(rowsByName[index], other.rowsByName[otherIndex])) {
        index++;
        otherIndex++;
        continue;
      } else {
        order = getName(index).compareTo(other.getName(otherIndex));
      }
      names.add(order <= 0 ? getName(index) : other.getName(otherIndex));
      index += order <= 0 ? 1 : 0;
      otherIndex += order >= 0 ? 1 : 0;
    }
    return names;
  }

  /** Returns a table with {@code database} in place of those with its name or its id. */
  DatabaseTable withDatabase(DatabaseInfo database) {
    DatabaseInfo former = findById(database.id());
    DatabaseTable base =
        (former == null ? this : withoutName(former.name())).withoutName(database.name());
    Row row = new Row(database);
    return base.createSuccessor(
        insertRow(base.rowsByName, ~base.searchName(database.name()), row),
        insertRow(base.rowsById, ~base.searchId(database.id()), row),
        row,
        1);
  }

  DatabaseTable withoutName(String name) {
    int index = searchName(name);
    if (index < 0) {
      return this;
    }
    Row row = rowsByName[index];
    return createSuccessor(
        removeRow(rowsByName, index), removeRow(rowsById, searchId(row.database.id())), row, -1);
  }

  /** Returns the number of shard copies that the placements give {@code nodeId}. */
  int getCopyCount(int nodeId) {
    return copyCountsByNodeId.getOrDefault(nodeId, 0);
  }

  /** Returns the total size of the databases' binary forms. */
  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns a hash of the content. */
  long getDigest() {
    return digest;
  }

  void writeDatabases(ByteBuf buffer) {
    Encoding.writeList(
        buffer.ensureWritable(sizeBytes),
        Arrays.asList(rowsByName),
        (_, row) -> buffer.writeBytes(row.bytes));
  }

  private DatabaseTable createSuccessor(Row[] byName, Row[] byId, Row changedRow, int sign) {
    DatabaseTable next = new DatabaseTable(byName, byId);
    next.copyCountsByNodeId.putAll(copyCountsByNodeId);
    next.sizeBytes = sizeBytes;
    next.accessLogCount = accessLogCount;
    next.closedCount = closedCount;
    next.digest = digest;
    next.addToTotals(changedRow, sign);
    return next;
  }

  private void addToTotals(Row row, int sign) {
    sizeBytes += sign * row.bytes.length;
    accessLogCount += row.database.hasAccessLog() ? sign : 0;
    closedCount += row.database.lifecycle().closesReplacedDatabase() ? sign : 0;
    digest += sign * row.digest;
    for (List<Integer> nodeIds : row.database.placement()) {
      nodeIds.forEach(nodeId -> copyCountsByNodeId.merge(nodeId, sign, Integer::sum));
    }
  }

  /** Successive tables share their rows, so most comparisons load neither row. */
  private static boolean hasSameContent(Row first, Row second) {
    return first == second || first.digest == second.digest;
  }

  private String getName(int index) {
    return rowsByName[index].database.name();
  }

  private int searchName(String name) {
    return searchRows(rowsByName, database -> database.name().compareTo(name));
  }

  private int searchId(long id) {
    return searchRows(rowsById, database -> Long.compare(database.id(), id));
  }

  @SuppressWarnings("NullAway") // The comparator ignores the key.
  private static int searchRows(Row[] rows, ToIntFunction<DatabaseInfo> compareToKey) {
    return Arrays.binarySearch(rows, null, (row, _) -> compareToKey.applyAsInt(row.database));
  }

  private static Row[] insertRow(Row[] rows, int index, Row row) {
    Row[] result = Arrays.copyOf(rows, rows.length + 1);
    System.arraycopy(rows, index, result, index + 1, rows.length - index);
    result[index] = row;
    return result;
  }

  private static Row[] removeRow(Row[] rows, int index) {
    Row[] result = Arrays.copyOf(rows, rows.length - 1);
    System.arraycopy(rows, index + 1, result, index, result.length - index);
    return result;
  }
}
