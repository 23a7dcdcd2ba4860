package io.purgedb.transport;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.function.Consumer;

/**
 * Encodes and counts the messages of an {@link Rpc}, without allocating.
 *
 * <p>A message is a kind byte and a 64-bit call id, whose highest byte is the caller's worker
 * index. A request adds the method id, the work class, the timeout in milliseconds, the caller's
 * worker count and its body, a response its body, and a failure its status, error and reason. Two
 * notices without a body, a probe and its echo control the {@link CallTimeout} of a call with a
 * large message. A caller may send a cancellation without a body, and receive a backlog notice,
 * whose body is a method id. If the kind has {@link #FENCE_FLAG}, the sender's {@link LeaseFence}
 * follows the call id.
 */
final class MessageSender {
  static final int REQUEST = 0;
  static final int RESPONSE = 1;
  static final int INTERIM_RESPONSE = 2;
  static final int FAILURE = 3;
  static final int PING = 4;
  static final int PONG = 5;
  static final int LARGE_REQUEST_RECEIVED = 6;
  static final int LARGE_RESPONSE_SENT = 7;
  static final int TRANSFER_PROBE = 8;
  static final int TRANSFER_ECHO = 9;
  static final int CANCELLATION = 10;
  static final int BACKLOG_NOTICE = 11;
  static final int FENCE_FLAG = 0x40;

  static final Codec<DatabaseException> FAILURE_CODEC =
      new Codec<>(
          (buffer, error) -> {
            Encoding.writeString(buffer.writeShort(error.getStatus()), error.getError());
            Encoding.writeString(buffer, error.getReason());
          },
          buffer ->
              new DatabaseException(
                  buffer.readShort(), Encoding.readString(buffer), Encoding.readString(buffer)));

  static final Codec<Integer> METHOD_ID_CODEC =
      new Codec<>(ByteBuf::writeByte, buffer -> (int) buffer.readUnsignedByte());

  private static final Object NO_BODY = new Object();
  private static final Codec<Object> NO_BODY_CODEC = Codec.createForConstant(NO_BODY);

  final MessageCounters counters = new MessageCounters();
  LeaseFence leaseFence = new LeaseFence();

  private final Network network;
  private final int workerCount;
  private final Consumer<ByteBuf> encoder = this::encodeMessage;

  // The message that is being sent.
  private int kind;
  private long callId;
  private int methodId;
  private WorkClass workClass = WorkClass.CONTROL;
  private int timeoutMillis;
  private Codec<Object> codec = NO_BODY_CODEC;
  private Object body = NO_BODY;

  private int lastSizeBytes;

  MessageSender(Network network, int workerCount) {
    this.network = network;
    this.workerCount = workerCount;
  }

  /** Returns whether the network accepted the request. */
  <Q> boolean sendRequest(
      int nodeId,
      long callId,
      WorkClass workClass,
      Method<Q, ?> method,
      Q request,
      long timeoutNanos) {
    timeoutMillis = Math.clamp(timeoutNanos / 1_000_000, 1, 0xFFFF);
    return sendMessage(
        nodeId, REQUEST, callId, method.id(), workClass, method.requestCodec(), request);
  }

  void sendEmptyMessage(int nodeId, int kind, long callId) {
    sendMessage(
        nodeId, kind, callId, MessageCounters.PING_ID, WorkClass.CONTROL, NO_BODY_CODEC, NO_BODY);
  }

  /** {@code workClass} is that of the request, which the cancellation must not overtake. */
  void sendCancellation(int nodeId, long callId, WorkClass workClass) {
    sendMessage(
        nodeId, CANCELLATION, callId, MessageCounters.PING_ID, workClass, NO_BODY_CODEC, NO_BODY);
  }

  void sendBacklogNotice(int nodeId, long callId, int backloggedMethodId) {
    sendMessage(
        nodeId,
        BACKLOG_NOTICE,
        callId,
        MessageCounters.PING_ID,
        WorkClass.CONTROL,
        METHOD_ID_CODEC,
        backloggedMethodId);
  }

  /** Its work class queues it behind the large messages to {@code nodeId}. */
  void sendProbeMessage(int nodeId, int kind, long callId, boolean isResponse) {
    sendMessage(
        nodeId,
        kind,
        callId,
        MessageCounters.PING_ID,
        WorkClass.CATCH_UP,
        Codec.BOOLEAN,
        isResponse);
  }

  /** Returns whether the network accepted the message. */
  @SuppressWarnings("unchecked") // The codec gets no other value than the body.
  <T> boolean sendMessage(
      int nodeId,
      int kind,
      long callId,
      int methodId,
      WorkClass workClass,
      Codec<T> codec,
      T body) {
    this.kind = kind;
    this.callId = callId;
    this.methodId = methodId;
    this.workClass = workClass;
    this.codec = (Codec<Object>) codec;
    this.body = body;
    boolean isQueued = network.send(nodeId, workClass, encoder);
    this.body = NO_BODY;
    return isQueued;
  }

  boolean wasLastMessageLarge() {
    return lastSizeBytes >= Network.LARGE_MESSAGE_BYTES;
  }

  private void encodeMessage(ByteBuf buffer) {
    int startIndex = buffer.writerIndex();
    long fenceVersion = kind <= FAILURE ? leaseFence.getVersion() : 0;
    if (fenceVersion == 0) {
      buffer.writeByte(kind).writeLong(callId);
    } else {
      Encoding.writeVarLong(buffer.writeByte(kind | FENCE_FLAG).writeLong(callId), fenceVersion);
    }
    if (kind == REQUEST) {
      buffer
          .writeByte(methodId)
          .writeInt(workClass.getIndex() << 24 | timeoutMillis << 8 | (workerCount & 0xFF));
    }
    codec.writer().accept(buffer, body);
    lastSizeBytes = buffer.writerIndex() - startIndex;
    counters.recordMessage(methodId, lastSizeBytes);
  }
}
