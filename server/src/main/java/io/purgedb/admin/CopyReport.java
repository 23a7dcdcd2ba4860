package io.purgedb.admin;

import io.purgedb.index.feed.IndexStatus;
import io.purgedb.replication.copy.CopyStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one shard copy.
 *
 * @param reason why the copy is not serving, or null
 * @param hasLostState see {@link CopyStatus}, also for {@code hasUnacceptedLoss}
 * @param isCurrent whether it holds every change that was saved before the request
 * @param connectedNodes the peers whose changes it could pull and store after the request
 * @param pendingCount an upper bound of the peers' changes and purges that it has yet to check
 * @param registryCount the number of keys with purge covers
 * @param purgeLogCount the number of retained purge records
 */
public record CopyReport(
    String database,
    int shard,
    int node,
    CopyStatus.State state,
    @Nullable String reason,
    boolean hasLostState,
    boolean hasUnacceptedLoss,
    boolean isCurrent,
    List<Integer> connectedNodes,
    long pendingCount,
    long documentCount,
    long registryCount,
    long purgeLogCount,
    long purgeLogBytes,
    long liveBytes,
    List<Index> indexes) {

  /** One index of the copy. Its name is {@code ids} or {@code <design document>/<name>}. */
  public record Index(
      String name,
      IndexStatus.State state,
      long pendingCount,
      long documentCount,
      long diskBytes) {}

  public boolean hasReadyIndexes() {
    return indexes.stream().allMatch(index -> index.state() == IndexStatus.State.READY);
  }
}
