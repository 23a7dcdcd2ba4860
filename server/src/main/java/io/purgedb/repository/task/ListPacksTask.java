package io.purgedb.repository.task;

import io.purgedb.repository.DamagedObjectException;
import io.purgedb.repository.Manifest;
import java.io.IOException;
import java.util.Set;
import org.graalvm.polyglot.Context;
import org.jspecify.annotations.Nullable;

/** Lists the packs that {@code table} names. */
public record ListPacksTask(Manifest.StoredObject table)
    implements ShardTask<ListPacksTask.Result> {
  /** {@code damageMessage} is null unless the table is unreadable. */
  public record Result(Set<String> packNames, @Nullable String damageMessage) {}

  @Override
  public Result runTask(Context context) throws IOException {
    try {
      return new Result(context.objects().readTable(table).collectPackNames(), null);
    } catch (DamagedObjectException damage) {
      return new Result(Set.of(), String.valueOf(damage.getMessage()));
    }
  }
}
