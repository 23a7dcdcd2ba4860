package io.purgedb.rule;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.RuleId;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;

/** Counts in memory how often the orders of one copy have refused each of its latest updates. */
public final class RefusedWrites {
  /** {@code writeHash} identifies the document and the body, on every copy. */
  public record Count(long writeHash, long refusalCount, long ageNanos) {}

  private record Write(RuleId orderId, long hash) {}

  private record History(long refusalCount, long latestNanos) {}

  /** Exceeds the 100 documents of a push of RxDB, which repeats them in order. */
  private static final int MAX_WRITE_COUNT = 256;

  private final LinkedHashMap<Write, History> histories = new LinkedHashMap<>(0);

  public void recordRefusal(RuleId orderId, DocumentKey key, Edit.Update update, long nowNanos) {
    Write write = new Write(orderId, key.low() ^ Arrays.hashCode(update.content().body()));
    History previous = histories.get(write);
    histories.putLast(
        write, new History(previous == null ? 1 : previous.refusalCount + 1, nowNanos));
    if (histories.size() > MAX_WRITE_COUNT) {
      histories.pollFirstEntry();
    }
  }

  public List<Count> listCounts(RuleId orderId, long nowNanos) {
    return histories.entrySet().stream()
        .filter(entry -> entry.getKey().orderId.equals(orderId))
        .map(
            entry ->
                new Count(
                    entry.getKey().hash,
                    entry.getValue().refusalCount,
                    nowNanos - entry.getValue().latestNanos))
        .toList();
  }
}
