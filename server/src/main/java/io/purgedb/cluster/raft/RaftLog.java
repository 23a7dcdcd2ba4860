package io.purgedb.cluster.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A voter's snapshot of the {@link ReplicatedState}, and the operations after it. */
public record RaftLog(byte @Nullable [] snapshot, List<byte[]> operations) {
  public boolean isEmpty() {
    return snapshot == null && operations.isEmpty();
  }
}
