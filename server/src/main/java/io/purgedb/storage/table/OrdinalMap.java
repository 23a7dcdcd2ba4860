package io.purgedb.storage.table;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Values that few ordinals have. Each range of ordinals has a table, which keeps resizes short. */
final class OrdinalMap<T> {
  private static final int RANGE_BITS = 15;

  private final List<Int2ObjectOpenHashMap<T>> tables = new ArrayList<>();

  @Nullable T findValue(int ordinal) {
    int index = ordinal >>> RANGE_BITS;
    return index < tables.size() ? tables.get(index).get(ordinal) : null;
  }

  /** A null {@code value} removes the entry. */
  void setValue(int ordinal, @Nullable T value) {
    int index = ordinal >>> RANGE_BITS;
    while (tables.size() <= index) {
      tables.add(new Int2ObjectOpenHashMap<>(0));
    }
    if (value == null) {
      tables.get(index).remove(ordinal);
    } else {
      tables.get(index).put(ordinal, value);
    }
  }
}
