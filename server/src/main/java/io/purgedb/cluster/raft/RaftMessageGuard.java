package io.purgedb.cluster.raft;

import static io.purgedb.cluster.raft.RaftCodec.FACTORY;

import io.microraft.exception.IndeterminateStateException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesRequest.AppendEntriesRequestBuilder;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;

/**
 * Corrects defects of MicroRaft 0.7 at its message boundary. It relies on {@link
 * RaftNodeImpl#handle} running the handler synchronously. See journal/metadata-raft.md.
 */
final class RaftMessageGuard {
  /** While a rewritten request is handled: the amount by which its response overstates the log. */
  private long responseIndexOffset;

  /** Passes {@code message} to {@code node}. */
  void deliver(RaftNodeImpl node, RaftMessage message) {
    int term = node.getTerm().getTerm();
    // MicroRaft would count a follower's response from an earlier term toward a commit or a read.
    if (isFollowerResponse(message) && message.getTerm() < term) {
      return;
    }
    // MicroRaft abandons a pre-vote only when the term changes, and starts none while one is open.
    // A restarted follower would never campaign after the leader of its term fails.
    if (isLeaderRequest(message)
        && message.getTerm() == term
        && node.state().preCandidateState() != null) {
      node.toFollower(term);
    }
    // A rejection repeats the proposed term unless its sender has a higher one. MicroRaft ignores
    // that, so the voter with the best log would be refused for its term for ever.
    if (message instanceof PreVoteResponse response
        && !response.isGranted()
        && response.getTerm() > term + 1) {
      node.toFollower(response.getTerm());
      return;
    }
    if (message instanceof InstallSnapshotRequest request && request.getTerm() >= term) {
      discardConflictingSuffix(node, request);
    }
    if (message instanceof AppendEntriesRequest request) {
      deliverEntries(node, request);
    } else {
      node.handle(message);
    }
  }

  /** Returns the message to send in place of {@code message}. */
  RaftMessage correctOutgoing(RaftMessage message) {
    if (responseIndexOffset == 0 || !(message instanceof AppendEntriesSuccessResponse response)) {
      return message;
    }
    return FACTORY
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(response.getGroupId())
        .setSender(response.getSender())
        .setTerm(response.getTerm())
        .setLastLogIndex(response.getLastLogIndex() - responseIndexOffset)
        .setQuerySequenceNumber(response.getQuerySequenceNumber())
        .setFlowControlSequenceNumber(response.getFlowControlSequenceNumber())
        .build();
  }

  /**
   * MicroRaft would keep the entries after a snapshot even if they follow an entry of another term.
   * The voter would then take its log for older than its snapshot.
   */
  private static void discardConflictingSuffix(RaftNodeImpl node, InstallSnapshotRequest request) {
    RaftLog log = node.state().log();
    long index = request.getSnapshotIndex();
    if (index > node.state().commitIndex()
        && log.containsLogEntry(index)
        && log.getLogEntry(index).getTerm() != request.getSnapshotTerm()) {
      log.truncateEntriesFrom(index);
      node.state().invalidateFuturesFrom(index, new IndeterminateStateException());
    }
  }

  private void deliverEntries(RaftNodeImpl node, AppendEntriesRequest request) {
    RaftLog log = node.state().log();
    long previousIndex = request.getPreviousLogIndex();
    if (log.snapshotIndex() > 0
        && previousIndex <= log.snapshotIndex()
        && previousIndex != log.lastLogOrSnapshotIndex()) {
      responseIndexOffset = log.lastLogOrSnapshotIndex() - log.snapshotIndex();
      node.handle(bypassConsistencyCheck(request, log));
      responseIndexOffset = 0;
    } else {
      // MicroRaft would lower its commit index to the end of a request that ends below it.
      long lastIndex = previousIndex + request.getLogEntries().size();
      node.handle(
          copyRequest(request)
              .setCommitIndex(Math.min(request.getCommitIndex(), lastIndex))
              .build());
    }
  }

  /**
   * MicroRaft rejects a request whose previous entry is inside the follower's snapshot, and the
   * leader then repeats it forever. A snapshot is committed, so it matches the leader's log. The
   * rewritten request names the follower's last entry, which passes the check; MicroRaft still
   * compares the entries after the snapshot by their own indexes. It commits nothing, because
   * MicroRaft would derive the commit limit from the false previous index.
   */
  private static RaftMessage bypassConsistencyCheck(AppendEntriesRequest request, RaftLog log) {
    return copyRequest(request)
        .setPreviousLogIndex(log.lastLogOrSnapshotIndex())
        .setPreviousLogTerm(log.lastLogOrSnapshotTerm())
        .setCommitIndex(0)
        .setLogEntries(
            request.getLogEntries().stream()
                .filter(entry -> entry.getIndex() > log.snapshotIndex())
                .toList())
        .build();
  }

  /** Returns a builder with every field of {@code request} except the commit index. */
  private static AppendEntriesRequestBuilder copyRequest(AppendEntriesRequest request) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(request.getGroupId())
        .setSender(request.getSender())
        .setTerm(request.getTerm())
        .setPreviousLogIndex(request.getPreviousLogIndex())
        .setPreviousLogTerm(request.getPreviousLogTerm())
        .setLogEntries(request.getLogEntries())
        .setQuerySequenceNumber(request.getQuerySequenceNumber())
        .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber());
  }

  private static boolean isFollowerResponse(RaftMessage message) {
    return message instanceof AppendEntriesSuccessResponse
        || message instanceof AppendEntriesFailureResponse
        || message instanceof InstallSnapshotResponse;
  }

  private static boolean isLeaderRequest(RaftMessage message) {
    return message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest;
  }
}
