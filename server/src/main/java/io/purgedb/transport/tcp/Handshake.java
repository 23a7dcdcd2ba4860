package io.purgedb.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication by the cluster secret. The messages are, in order: the
 * client's {@link HandshakeMessage}, the server's handshake message, the client's proof, the
 * server's proof. The client proves first, so an unauthenticated client obtains nothing derived
 * from the secret. A client proves its first secret. A server accepts any of its secrets, and
 * proves the same one.
 */
abstract class Handshake extends ByteToMessageDecoder {
  private static final long TIMEOUT_MILLIS = 4000;

  private final List<String> secrets;
  private final boolean isClient;
  private @Nullable HandshakeMessage localMessage;
  private @Nullable HandshakeMessage remoteMessage;
  private @Nullable Future<?> timeout;
  private boolean isFinished;

  Handshake(List<String> secrets, boolean isClient) {
    this.secrets = isClient ? secrets.subList(0, 1) : secrets;
    this.isClient = isClient;
  }

  /** Validates {@code remote}, and returns the handshake message that this side has sent. */
  abstract HandshakeMessage handleMessage(Channel socket, HandshakeMessage remote);

  /** Takes over {@code socket}. This handler is removed when the call returns. */
  abstract void handleSuccess(Channel socket, HandshakeMessage remote, byte[] localProof);

  abstract void handleFailure(Channel socket, String reason);

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(
                () -> abort(context, "no handshake within " + TIMEOUT_MILLIS + " ms"),
                TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
    if (isFinished) {
      input.skipBytes(input.readableBytes());
    } else if (remoteMessage == null || localMessage == null) {
      if (input.readableBytes() >= HandshakeMessage.SIZE_BYTES) {
        readMessage(context.channel(), input);
      }
    } else if (input.readableBytes() >= HandshakeMessage.PROOF_BYTES) {
      byte[] proof = ByteBufUtil.getBytes(input.readSlice(HandshakeMessage.PROOF_BYTES));
      byte[] localProof = answerProof(proof, localMessage, remoteMessage);
      isFinished = true;
      handleSuccess(context.channel(), remoteMessage, localProof);
      context.pipeline().remove(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String reason;
    if (cause.getCause() instanceof SSLException failure) {
      reason =
          "TLS failed: " + Objects.requireNonNullElse(failure.getCause(), failure).getMessage();
    } else {
      reason =
          cause instanceof DecoderException
              ? String.valueOf(cause.getMessage())
              : describeEarlyClose();
    }
    abort(context, reason);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort(context, describeEarlyClose());
  }

  private void readMessage(Channel socket, ByteBuf input) {
    HandshakeMessage remote = HandshakeMessage.read(input);
    HandshakeMessage local = handleMessage(socket, remote);
    local.checkCompatibility(remote);
    remoteMessage = remote;
    localMessage = local;
    if (isClient) {
      socket.writeAndFlush(
          Unpooled.wrappedBuffer(local.computeProof(secrets.getFirst(), isClient, remote)));
    }
  }

  /** Returns this side's proof of the secret that {@code remoteProof} proves. */
  private byte[] answerProof(byte[] remoteProof, HandshakeMessage local, HandshakeMessage remote) {
    for (String secret : secrets) {
      if (MessageDigest.isEqual(remoteProof, remote.computeProof(secret, !isClient, local))) {
        return local.computeProof(secret, isClient, remote);
      }
    }
    throw new DecoderException("the peer has a different cluster.secret");
  }

  private String describeEarlyClose() {
    return remoteMessage == null
        ? "the peer closed the connection before its handshake message: it is stopping, has a different security.cluster_tls, or uses it and does not know this node as a member on the host of its certificate"
        : "the peer closed the connection during authentication: it is starting, or has a different"
            + " cluster.secret";
  }

  private void abort(ChannelHandlerContext context, String reason) {
    if (!isFinished) {
      isFinished = true;
      handleFailure(context.channel(), reason);
      context.close();
    }
  }
}
