package io.purgedb.replication.quorum;

import static io.purgedb.model.DocumentCodec.readKey;
import static io.purgedb.model.DocumentCodec.readRevisions;
import static io.purgedb.model.DocumentCodec.readShard;
import static io.purgedb.model.DocumentCodec.writeKey;
import static io.purgedb.model.DocumentCodec.writeRevisions;
import static io.purgedb.model.DocumentCodec.writeShard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditCodec;
import io.purgedb.model.EditResult;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.ShardId;
import io.purgedb.transport.Codec;
import io.purgedb.transport.LeaseFence;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;

/** The message with which a coordinator hands an edit to one copy. */
public final class EditProtocol {
  /**
   * One attempt of an edit.
   *
   * @param requestId random, and equal in all attempts of one client request
   * @param assumption the state on which the edit was decided, so that it does nothing if it runs
   *     much later: 0, or a {@link Resend}'s. See {@link io.purgedb.model.EditAssumptions}
   * @param mayBeStored whether an earlier attempt has an unknown outcome
   * @param holdVersion the copy must know the legal holds of at least this version
   * @param fenceVersion the highest {@link LeaseFence} under which a copy may store the edit
   */
  public record Request(
      ShardId shard,
      DocumentKey key,
      Edit edit,
      long requestId,
      long assumption,
      boolean mayBeStored,
      long holdVersion,
      long fenceVersion) {
    /** Creates an internal request for a database that never had a legal hold. */
    public Request(
        ShardId shard,
        DocumentKey key,
        Edit edit,
        long requestId,
        long assumption,
        boolean mayBeStored) {
      this(shard, key, edit, requestId, assumption, mayBeStored, 0, LeaseFence.UNCHECKED);
    }
  }

  /** The answer to a {@link Request} that was not refused. */
  public sealed interface Response {}

  /** The edit is durable on a quorum. */
  public record Saved(EditResult result) implements Response {}

  /** The assumption was wrong; the coordinator may send the edit again with this one. */
  public record Resend(long assumption) implements Response {}

  private static final int RESEND_TAG = 0;
  private static final int SAVED_TAG = 1;
  private static final int MAY_BE_STORED_FLAG = 1;
  private static final int FENCE_FLAG = 2;

  public static final Method<Request, Response> EDIT =
      new Method<Request, Response>(
              MethodId.EDIT_DOCUMENT,
              new Codec<>(EditProtocol::writeRequest, EditProtocol::readRequest),
              new Codec<>(EditProtocol::writeResponse, EditProtocol::readResponse))
          .asSheddableIf(request -> isSheddable(request.edit()))
          .withRouting(WorkerRouting.toOwner(Request::shard));

  private EditProtocol() {}

  /** Returns false for purges, and for internal records such as those of erasure orders. */
  public static boolean isSheddable(Edit edit) {
    return (edit instanceof Edit.Update || edit instanceof Edit.Replicate)
        && !HiddenIds.isHidden(edit.id());
  }

  private static void writeRequest(ByteBuf buffer, Request request) {
    writeShard(buffer, request.shard());
    writeKey(buffer, request.key());
    EditCodec.writeEdit(buffer, request.edit());
    boolean hasFence = request.fenceVersion() != LeaseFence.UNCHECKED;
    buffer
        .writeLong(request.requestId())
        .writeLong(request.assumption())
        .writeByte((request.mayBeStored() ? MAY_BE_STORED_FLAG : 0) | (hasFence ? FENCE_FLAG : 0));
    Encoding.writeVarLong(buffer, request.holdVersion());
    if (hasFence) {
      Encoding.writeVarLong(buffer, request.fenceVersion());
    }
  }

  private static Request readRequest(ByteBuf buffer) {
    ShardId shard = readShard(buffer);
    DocumentKey key = readKey(buffer);
    Edit edit = EditCodec.readEdit(buffer);
    long requestId = buffer.readLong();
    long assumption = buffer.readLong();
    int flags = buffer.readByte();
    return new Request(
        shard,
        key,
        edit,
        requestId,
        assumption,
        (flags & MAY_BE_STORED_FLAG) != 0,
        Encoding.readVarLong(buffer),
        (flags & FENCE_FLAG) != 0 ? Encoding.readVarLong(buffer) : LeaseFence.UNCHECKED);
  }

  private static void writeResponse(ByteBuf buffer, Response response) {
    switch (response) {
      case Saved(EditResult result) -> {
        writeRevisions(buffer.writeByte(SAVED_TAG), result.revisions());
        writeRevisions(buffer, result.remaining());
      }
      case Resend(long assumption) -> buffer.writeByte(RESEND_TAG).writeLong(assumption);
    }
  }

  private static Response readResponse(ByteBuf buffer) {
    int tag = buffer.readByte();
    return switch (tag) {
      case SAVED_TAG -> new Saved(new EditResult(readRevisions(buffer), readRevisions(buffer)));
      case RESEND_TAG -> new Resend(buffer.readLong());
      default -> throw new IllegalArgumentException("unknown edit response tag " + tag);
    };
  }
}
