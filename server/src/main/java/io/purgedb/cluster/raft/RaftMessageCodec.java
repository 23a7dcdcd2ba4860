package io.purgedb.cluster.raft;

import static io.purgedb.cluster.raft.RaftCodec.FACTORY;
import static io.purgedb.cluster.raft.RaftCodec.GROUP_ID;
import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.writeList;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;

/** The binary form of MicroRaft's messages: sender, term, a type byte and that type's fields. */
final class RaftMessageCodec {
  private static final int APPEND_ENTRIES_REQUEST = 0;
  private static final int APPEND_ENTRIES_SUCCESS_RESPONSE = 1;
  private static final int APPEND_ENTRIES_FAILURE_RESPONSE = 2;
  private static final int INSTALL_SNAPSHOT_REQUEST = 3;
  private static final int INSTALL_SNAPSHOT_RESPONSE = 4;
  private static final int PRE_VOTE_REQUEST = 5;
  private static final int PRE_VOTE_RESPONSE = 6;
  private static final int VOTE_REQUEST = 7;
  private static final int VOTE_RESPONSE = 8;

  private RaftMessageCodec() {}

  static void writeMessage(ByteBuf buffer, RaftMessage message) {
    RaftCodec.writeEndpoint(buffer, message.getSender());
    buffer.writeInt(message.getTerm());
    switch (message) {
      case AppendEntriesRequest request -> {
        buffer
            .writeByte(APPEND_ENTRIES_REQUEST)
            .writeInt(request.getPreviousLogTerm())
            .writeLong(request.getPreviousLogIndex())
            .writeLong(request.getCommitIndex())
            .writeLong(request.getQuerySequenceNumber())
            .writeLong(request.getFlowControlSequenceNumber());
        writeList(buffer, request.getLogEntries(), RaftCodec::writeEntry);
      }
      case AppendEntriesSuccessResponse response ->
          buffer
              .writeByte(APPEND_ENTRIES_SUCCESS_RESPONSE)
              .writeLong(response.getLastLogIndex())
              .writeLong(response.getQuerySequenceNumber())
              .writeLong(response.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse response ->
          buffer
              .writeByte(APPEND_ENTRIES_FAILURE_RESPONSE)
              .writeLong(response.getExpectedNextIndex())
              .writeLong(response.getQuerySequenceNumber())
              .writeLong(response.getFlowControlSequenceNumber());
      case InstallSnapshotRequest request -> {
        buffer
            .writeByte(INSTALL_SNAPSHOT_REQUEST)
            .writeBoolean(request.isSenderLeader())
            .writeInt(request.getSnapshotTerm())
            .writeLong(request.getSnapshotIndex())
            .writeInt(request.getTotalSnapshotChunkCount())
            .writeLong(request.getQuerySequenceNumber())
            .writeLong(request.getFlowControlSequenceNumber());
        Encoding.writeNullable(buffer, request.getSnapshotChunk(), RaftCodec::writeSnapshot);
        writeList(buffer, request.getSnapshottedMembers(), RaftCodec::writeEndpoint);
        RaftCodec.writeMembers(buffer, request.getGroupMembersView());
      }
      case InstallSnapshotResponse response ->
          buffer
              .writeByte(INSTALL_SNAPSHOT_RESPONSE)
              .writeLong(response.getSnapshotIndex())
              .writeInt(response.getRequestedSnapshotChunkIndex())
              .writeLong(response.getQuerySequenceNumber())
              .writeLong(response.getFlowControlSequenceNumber());
      case PreVoteRequest request ->
          buffer
              .writeByte(PRE_VOTE_REQUEST)
              .writeInt(request.getLastLogTerm())
              .writeLong(request.getLastLogIndex());
      case PreVoteResponse response ->
          buffer.writeByte(PRE_VOTE_RESPONSE).writeBoolean(response.isGranted());
      case VoteRequest request ->
          buffer
              .writeByte(VOTE_REQUEST)
              .writeInt(request.getLastLogTerm())
              .writeLong(request.getLastLogIndex())
              .writeBoolean(request.isSticky());
      case VoteResponse response ->
          buffer.writeByte(VOTE_RESPONSE).writeBoolean(response.isGranted());
      default -> throw new IllegalArgumentException("unsupported " + message.getClass());
    }
  }

  static RaftMessage readMessage(ByteBuf buffer) {
    RaftEndpoint sender = RaftCodec.readEndpoint(buffer);
    int term = buffer.readInt();
    int type = buffer.readByte();
    return switch (type) {
      case APPEND_ENTRIES_REQUEST ->
          FACTORY
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(buffer.readInt())
              .setPreviousLogIndex(buffer.readLong())
              .setCommitIndex(buffer.readLong())
              .setQuerySequenceNumber(buffer.readLong())
              .setFlowControlSequenceNumber(buffer.readLong())
              .setLogEntries(readList(buffer, RaftCodec::readEntry))
              .build();
      case APPEND_ENTRIES_SUCCESS_RESPONSE ->
          FACTORY
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(buffer.readLong())
              .setQuerySequenceNumber(buffer.readLong())
              .setFlowControlSequenceNumber(buffer.readLong())
              .build();
      case APPEND_ENTRIES_FAILURE_RESPONSE ->
          FACTORY
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(buffer.readLong())
              .setQuerySequenceNumber(buffer.readLong())
              .setFlowControlSequenceNumber(buffer.readLong())
              .build();
      case INSTALL_SNAPSHOT_REQUEST ->
          FACTORY
              .createInstallSnapshotRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSenderLeader(buffer.readBoolean())
              .setSnapshotTerm(buffer.readInt())
              .setSnapshotIndex(buffer.readLong())
              .setTotalSnapshotChunkCount(buffer.readInt())
              .setQuerySequenceNumber(buffer.readLong())
              .setFlowControlSequenceNumber(buffer.readLong())
              .setSnapshotChunk(Encoding.readNullable(buffer, RaftCodec::readSnapshot))
              .setSnapshottedMembers(readList(buffer, RaftCodec::readEndpoint))
              .setGroupMembersView(RaftCodec.readMembers(buffer))
              .build();
      case INSTALL_SNAPSHOT_RESPONSE ->
          FACTORY
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(buffer.readLong())
              .setRequestedSnapshotChunkIndex(buffer.readInt())
              .setQuerySequenceNumber(buffer.readLong())
              .setFlowControlSequenceNumber(buffer.readLong())
              .build();
      case PRE_VOTE_REQUEST ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(buffer.readInt())
              .setLastLogIndex(buffer.readLong())
              .build();
      case PRE_VOTE_RESPONSE ->
          FACTORY
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(buffer.readBoolean())
              .build();
      case VOTE_REQUEST ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(buffer.readInt())
              .setLastLogIndex(buffer.readLong())
              .setSticky(buffer.readBoolean())
              .build();
      case VOTE_RESPONSE ->
          FACTORY
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(buffer.readBoolean())
              .build();
      default -> throw new IllegalArgumentException("unknown Raft message type " + type);
    };
  }
}
