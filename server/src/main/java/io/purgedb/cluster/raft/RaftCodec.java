package io.purgedb.cluster.raft;

import static io.purgedb.model.Encoding.readBytes;
import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.writeBytes;
import static io.purgedb.model.Encoding.writeList;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The binary forms of the MicroRaft objects that both files and messages contain. */
final class RaftCodec {
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();
  static final String GROUP_ID = "metadata";

  /** The type byte of an operation of the {@link ReplicatedState}. */
  private static final int STATE_OPERATION = 0;

  private RaftCodec() {}

  static void writeEndpoint(ByteBuf buffer, RaftEndpoint endpoint) {
    buffer.writeInt(VoterEndpoint.getNodeId(endpoint));
  }

  static RaftEndpoint readEndpoint(ByteBuf buffer) {
    return new VoterEndpoint(buffer.readInt());
  }

  static RaftGroupMembersView createMembers(
      long logIndex, List<RaftEndpoint> members, List<RaftEndpoint> voters) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(logIndex)
        .setMembers(members)
        .setVotingMembers(voters)
        .build();
  }

  static void writeMembers(ByteBuf buffer, RaftGroupMembersView view) {
    buffer.writeLong(view.getLogIndex());
    writeList(buffer, view.getMembers(), RaftCodec::writeEndpoint);
    writeList(buffer, view.getVotingMembers(), RaftCodec::writeEndpoint);
  }

  static RaftGroupMembersView readMembers(ByteBuf buffer) {
    return createMembers(
        buffer.readLong(),
        readList(buffer, RaftCodec::readEndpoint),
        readList(buffer, RaftCodec::readEndpoint));
  }

  static void writeEntry(ByteBuf buffer, BaseLogEntry entry) {
    buffer.writeLong(entry.getIndex()).writeInt(entry.getTerm()).writeByte(STATE_OPERATION);
    writeBytes(buffer, (byte[]) entry.getOperation());
  }

  static LogEntry readEntry(ByteBuf buffer) {
    LogEntry.LogEntryBuilder builder =
        FACTORY.createLogEntryBuilder().setIndex(buffer.readLong()).setTerm(buffer.readInt());
    int type = buffer.readByte();
    if (type != STATE_OPERATION) {
      throw new IllegalArgumentException("unknown Raft operation type " + type);
    }
    return builder.setOperation(readBytes(buffer)).build();
  }

  /** Writes a snapshot, which always has exactly one chunk. */
  static void writeSnapshot(ByteBuf buffer, SnapshotChunk chunk) {
    writeEntry(buffer, chunk);
    writeMembers(buffer, chunk.getGroupMembersView());
  }

  static SnapshotChunk readSnapshot(ByteBuf buffer) {
    LogEntry entry = readEntry(buffer);
    return FACTORY
        .createSnapshotChunkBuilder()
        .setIndex(entry.getIndex())
        .setTerm(entry.getTerm())
        .setOperation(entry.getOperation())
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(readMembers(buffer))
        .build();
  }
}
