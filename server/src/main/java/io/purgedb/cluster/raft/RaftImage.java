package io.purgedb.cluster.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole persistent state of one voter. Its binary form is its components in this order.
 *
 * @param snapshot the only chunk of the newest snapshot
 * @param entries the log after the snapshot
 */
record RaftImage(
    RaftGroupMembersView initialMembers,
    int term,
    @Nullable RaftEndpoint votedFor,
    @Nullable SnapshotChunk snapshot,
    List<LogEntry> entries) {

  static final Codec<RaftImage> CODEC =
      new Codec<>(
          (buffer, image) -> {
            RaftCodec.writeMembers(buffer, image.initialMembers);
            buffer.writeInt(image.term);
            Encoding.writeNullable(buffer, image.votedFor, RaftCodec::writeEndpoint);
            Encoding.writeNullable(buffer, image.snapshot, RaftCodec::writeSnapshot);
            Encoding.writeList(buffer, image.entries, RaftCodec::writeEntry);
          },
          buffer ->
              new RaftImage(
                  RaftCodec.readMembers(buffer),
                  buffer.readInt(),
                  Encoding.readNullable(buffer, RaftCodec::readEndpoint),
                  Encoding.readNullable(buffer, RaftCodec::readSnapshot),
                  Encoding.readList(buffer, RaftCodec::readEntry)));

  /** Raft's order of logs: by the term of the last entry, and then by its index. */
  static final Comparator<RaftImage> LOG_ORDER =
      Comparator.comparing(
          RaftImage::getLastEntry,
          Comparator.nullsFirst(
              Comparator.comparingInt(BaseLogEntry::getTerm)
                  .thenComparingLong(BaseLogEntry::getIndex)));

  static RaftImage createEmpty(List<Integer> voterIds) {
    List<RaftEndpoint> voters = voterIds.stream().<RaftEndpoint>map(VoterEndpoint::new).toList();
    return new RaftImage(RaftCodec.createMembers(0, voters, voters), 0, null, null, List.of());
  }

  /** Returns whether the voter has yet to finish its first recovery on this directory. */
  boolean isNew() {
    return term == 0 && votedFor == null;
  }

  boolean isLogEmpty() {
    return getLastEntry() == null;
  }

  RaftLog getLog() {
    return new RaftLog(
        snapshot == null ? null : (byte[]) snapshot.getOperation(),
        entries.stream().map(entry -> (byte[]) entry.getOperation()).toList());
  }

  List<Integer> getVoterIds() {
    RaftGroupMembersView members =
        snapshot == null ? initialMembers : snapshot.getGroupMembersView();
    return members.getVotingMembers().stream().map(VoterEndpoint::getNodeId).sorted().toList();
  }

  RaftImage withTerm(int newTerm, @Nullable RaftEndpoint newVotedFor) {
    return new RaftImage(initialMembers, newTerm, newVotedFor, snapshot, entries);
  }

  RaftImage withLog(@Nullable SnapshotChunk newSnapshot, List<LogEntry> newEntries) {
    return new RaftImage(initialMembers, term, votedFor, newSnapshot, newEntries);
  }

  private @Nullable BaseLogEntry getLastEntry() {
    return entries.isEmpty() ? snapshot : entries.getLast();
  }
}
