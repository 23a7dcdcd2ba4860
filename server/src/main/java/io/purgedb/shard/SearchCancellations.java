package io.purgedb.shard;

import io.purgedb.index.search.GroupSearch;
import io.purgedb.transport.Codec;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The ids of the searches that their coordinators no longer await, running or yet to arrive. */
public final class SearchCancellations implements ShardEvaluator<Long, Boolean> {
  public static final ShardMethod<Long, Boolean> METHOD =
      ShardMethod.create(149, Codec.LONG, Codec.BOOLEAN)
          .withAffinity(ShardMethod.CopyAffinity.STRONG);

  private final Set<Long> searchIds = new HashSet<>();

  @Override
  public CompletableFuture<Boolean> evaluate(Evaluation evaluation, Long searchId) {
    if (searchIds.add(searchId)) {
      evaluation.getLoop().schedule(GroupSearch.TIMEOUT_NANOS, () -> searchIds.remove(searchId));
    }
    return CompletableFuture.completedFuture(true);
  }

  boolean isCancelled(long searchId) {
    return searchIds.contains(searchId);
  }
}
