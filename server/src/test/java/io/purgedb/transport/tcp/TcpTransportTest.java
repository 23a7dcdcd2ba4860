package io.purgedb.transport.tcp;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class TcpTransportTest {
  @Parameter boolean isLargeCluster;

  private WorkClass workClass = WorkClass.READ;

  private static final String SECRET = "0123456789abcdef0123456789abcdef";

  private final List<TestNode> nodes = new ArrayList<>();
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();

  private record Message(int sourceNodeId, int channelIndex, boolean isOnLoop, byte[] bytes) {}

  private final class TestNode {
    final int nodeId;
    final List<EpollEventLoop> loops = new ArrayList<>();
    final TcpTransport transport;
    final InetSocketAddress address;
    final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnects = new LinkedBlockingQueue<>();

    /** Unlike {@link #disconnects}, it has one element for each failure of a shared connection. */
    final BlockingQueue<Integer> firstChannelDisconnects = new LinkedBlockingQueue<>();

    TestNode(int nodeId, String secret, int workerCount, int port) throws IOException {
      this.nodeId = nodeId;
      for (int index = 0; index < workerCount + 3; index++) {
        loops.add(new EpollEventLoop("test", haltCauses::add));
      }
      transport =
          new TcpTransport(
              nodeId,
              List.of(secret),
              null,
              loops.subList(0, workerCount),
              loops.get(workerCount),
              loops.get(workerCount + 1),
              loops.getLast());
      nodes.add(this);
      for (int index = 0; index <= workerCount; index++) {
        installListener(index);
      }
      address = transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    void installListener(int channelIndex) {
      Network.Listener listener =
          new Network.Listener() {
            @Override
            public void onMessage(int sourceNodeId, ByteBuf message) {
              boolean isOnLoop = loops.get(channelIndex).getNettyLoop().inEventLoop();
              messages.add(
                  new Message(sourceNodeId, channelIndex, isOnLoop, ByteBufUtil.getBytes(message)));
            }

            @Override
            public void onDisconnect(int peerNodeId) {
              disconnects.add(peerNodeId);
              if (channelIndex == 0) {
                firstChannelDisconnects.add(peerNodeId);
              }
            }
          };
      CompletableFuture.runAsync(
              () -> getNetwork(channelIndex).setListener(listener), loops.get(channelIndex))
          .join();
    }

    <T> T callOnLoop(int channelIndex, Supplier<T> task) {
      return CompletableFuture.supplyAsync(task, loops.get(channelIndex)).join();
    }

    Network getNetwork(int channelIndex) {
      return channelIndex == loops.size() - 3
          ? transport.getMetadataNetwork()
          : transport.getWorkerNetwork(channelIndex);
    }

    void addPeer(TestNode peer) {
      Map<Integer, InetSocketAddress> addresses = new HashMap<>(Map.of(peer.nodeId, peer.address));
      while (isLargeCluster && addresses.size() <= TcpTransport.MAX_UNSHARED_NODE_COUNT) {
        addresses.put(100 + addresses.size(), address);
      }
      transport.setAddresses(addresses);
    }

    boolean send(int channelIndex, int targetNodeId, byte[] bytes) {
      return callOnLoop(
          channelIndex,
          () ->
              getNetwork(channelIndex)
                  .send(targetNodeId, workClass, buffer -> buffer.writeBytes(bytes)));
    }

    /** Blocks a loop, as a paused process would, until the returned future completes. */
    CompletableFuture<Void> pauseLoop(int channelIndex) {
      CompletableFuture<Void> resumption = new CompletableFuture<>();
      CompletableFuture<Void> pause = new CompletableFuture<>();
      loops
          .get(channelIndex)
          .execute(
              () -> {
                pause.complete(null);
                resumption.join();
              });
      pause.join();
      return resumption;
    }

    void close() {
      loops.forEach(EpollEventLoop::close);
    }
  }

  private TestNode startNode(int nodeId) throws IOException {
    return new TestNode(nodeId, SECRET, 2, 0);
  }

  private TestNode startClientOf(TestNode server) throws Exception {
    TestNode client = startNode(server.nodeId + 1);
    client.addPeer(server);
    assertThat(client.send(0, server.nodeId, new byte[0])).isTrue();
    assertThat(server.messages.take().bytes()).isEmpty();
    return client;
  }

  private static void sendUntilAccepted(TestNode source, int targetNodeId, byte[] bytes)
      throws InterruptedException {
    while (!source.send(0, targetNodeId, bytes)) {
      Thread.sleep(10);
    }
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void handshakeAboveTheLimitClosesOnlyTheOldestOne() throws IOException {
    TcpTransport transport = startNode(1).transport;
    EmbeddedChannel listener = new EmbeddedChannel();
    List<EmbeddedChannel> sockets = new ArrayList<>();
    for (int index = 0; index < 257; index++) {
      EmbeddedChannel socket = new EmbeddedChannel(listener, listener.id(), true, false);
      socket.freezeTime();
      socket.pipeline().addLast(new ServerHandshake(transport));
      sockets.add(socket);
    }

    assertThat(sockets.removeFirst().isOpen()).isFalse();
    assertThat(sockets).allMatch(EmbeddedChannel::isOpen);
    sockets.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void deliversOnTheSameChannelAndRepliesWithoutAnAddress() throws Exception {
    TestNode client = startNode(0);
    TestNode server = startNode(1);
    client.addPeer(server);
    assertThat(server.send(0, 0, new byte[1])).isFalse();
    for (int channelIndex = 0; channelIndex < 3; channelIndex++) {
      assertThat(client.send(channelIndex, 1, new byte[] {1})).isTrue();
      assertThat(server.messages.take())
          .usingRecursiveComparison()
          .isEqualTo(new Message(0, channelIndex, true, new byte[] {1}));
      assertThat(server.send(channelIndex, 0, new byte[] {2})).isTrue();
      assertThat(client.messages.take())
          .usingRecursiveComparison()
          .isEqualTo(new Message(1, channelIndex, true, new byte[] {2}));
    }
  }

  @Test
  void separatesNodesWhoseDataBelongsToDifferentClusters() throws Exception {
    TestNode server = startNode(0);
    server.transport.getClusterFence().setClusterId("first");
    TestNode client = startClientOf(server);

    client.transport.getClusterFence().setClusterId("second");
    assertThat(client.disconnects.take()).isZero();
    client.send(1, 0, new byte[1]);

    assertThat(client.disconnects.take()).isZero();
    assertThat(server.messages).isEmpty();
  }

  @Test
  void raiseOfTheFeatureLevelDisconnectsOnlyNodesOfAnEarlierRelease() throws Exception {
    TestNode server = startNode(0);
    TestNode earlier = startNode(1);
    TestNode current = startNode(2);
    earlier.transport.getClusterFence().setFeatureLevels(() -> new FeatureLevels(6, 6));
    for (TestNode client : List.of(earlier, current)) {
      client.addPeer(server);
      client.send(0, 0, new byte[1]);
      server.messages.take();
    }

    server.transport.getClusterFence().setFeatureLevels(() -> new FeatureLevels(7, 7));
    server.transport.getClusterFence().closeOutdatedSockets();

    assertThat(earlier.disconnects.poll(30, TimeUnit.SECONDS)).isZero();
    current.send(0, 0, new byte[1]);
    server.messages.take();
    assertThat(current.disconnects).isEmpty();
  }

  @Test
  void losesNothingWhenBothSidesConnectAtOnce() throws Exception {
    TestNode first = startNode(0);
    TestNode second = startNode(1);
    first.addPeer(second);
    second.addPeer(first);
    Random random = new Random(1);
    List<Integer> expectedHashes = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(19))];
      random.nextBytes(bytes);
      expectedHashes.add(Arrays.hashCode(bytes));
      assertThat(first.send(0, 1, bytes)).isTrue();
      assertThat(second.send(0, 0, bytes)).isTrue();
    }
    for (TestNode node : nodes) {
      List<Integer> hashes = new ArrayList<>();
      while (hashes.size() < expectedHashes.size()) {
        hashes.add(Arrays.hashCode(node.messages.take().bytes()));
      }
      assertThat(hashes).containsExactlyInAnyOrderElementsOf(expectedHashes);
      assertThat(node.disconnects).isEmpty();
    }
  }

  @Test
  void deliversAMessageAboveTheQueueLimitAndReportsProgress() throws Exception {
    TestNode server = startNode(0);
    TestNode client = startClientOf(server);
    byte[] bytes = new byte[129 << 20];
    new Random(1).nextBytes(bytes);
    assertThat(client.send(0, 0, bytes)).isTrue();
    assertThat(Arrays.mismatch(server.messages.take().bytes(), bytes)).isEqualTo(-1);
    long progress =
        server.callOnLoop(0, () -> server.getNetwork(0).getTransferProgress(client.nodeId));
    assertThat(progress).isGreaterThan(100);
  }

  @Test
  void catchUpMessageDoesNotOvertakeALargeMessage() throws Exception {
    TestNode server = startNode(0);
    TestNode client = startClientOf(server);
    assertThat(client.send(0, 0, new byte[32 << 20])).isTrue();
    workClass = WorkClass.CATCH_UP;
    assertThat(client.send(0, 0, new byte[1])).isTrue();
    assertThat(server.messages.take().bytes().length).isEqualTo(32 << 20);
  }

  @Test
  void refusesADifferentSecret() throws Exception {
    assertRefused(new TestNode(1, SECRET + "x", 2, 0), 1);
  }

  @Test
  void deliversBackgroundWorkToANodeWithFewerWorkers() throws Exception {
    TestNode client = new TestNode(1, SECRET, 3, 0);
    TestNode server = startNode(0);
    client.addPeer(server);
    workClass = WorkClass.CATCH_UP;
    assertThat(client.send(2, 0, new byte[1])).isTrue();
    assertThat(server.messages.take().channelIndex()).isZero();
  }

  @Test
  void refusesAnUnexpectedNodeId() throws Exception {
    assertRefused(startNode(1), 2);
  }

  private void assertRefused(TestNode server, int targetNodeId) throws Exception {
    TestNode client = startNode(0);
    client.transport.setAddresses(Map.of(targetNodeId, server.address));
    assertThat(client.send(0, targetNodeId, new byte[1])).isTrue();
    assertThat(client.disconnects.take()).isEqualTo(targetNodeId);
    assertThat(client.send(0, targetNodeId, new byte[1])).isFalse();
    assertThat(server.messages).isEmpty();
  }

  @Test
  void resetsAConnectionThatUsesAnotherProtocol() throws Exception {
    TestNode server = startNode(0);
    try (Socket socket = new Socket(server.address.getAddress(), server.address.getPort())) {
      socket.getOutputStream().write(new byte[100]);
      assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketException.class);
    }
    startClientOf(server);
  }

  @Test
  void refusesTheHandshakeOfRelease010() {
    HandshakeMessage local =
        new HandshakeMessage(FeatureLevels.SUPPORTED.min(), 0, 0, 0, new byte[16]);
    assertThatThrownBy(
            () -> local.checkCompatibility(new HandshakeMessage(1, 1, 0, 0, new byte[16])))
        .hasMessageContaining("protocol version is 1");
  }

  @Test
  void reconnectsToARestartedNode() throws Exception {
    TestNode server = startNode(0);
    TestNode client = startClientOf(server);
    server.close();
    assertThat(client.firstChannelDisconnects.take()).isZero();
    client.send(0, 0, new byte[] {1});
    assertThat(client.firstChannelDisconnects.take()).isZero();
    TestNode restarted = new TestNode(0, SECRET, 2, server.address.getPort());
    sendUntilAccepted(client, 0, new byte[] {2});
    assertThat(restarted.messages.take().bytes()).containsExactly(2);
  }

  @Test
  void smallMessagesOvertakeALargeOne() throws Exception {
    TestNode server = startNode(0);
    TestNode client = startClientOf(server);
    CompletableFuture<Void> resumption = client.pauseLoop(client.loops.size() - 1);
    List<byte[]> sent =
        List.of(new byte[] {1}, new byte[Network.LARGE_MESSAGE_BYTES], new byte[] {2});
    client
        .loops
        .getFirst()
        .execute(
            () ->
                sent.forEach(
                    bytes ->
                        client
                            .getNetwork(0)
                            .send(0, workClass, buffer -> buffer.writeBytes(bytes))));

    assertThat(server.messages.take().bytes()).isEqualTo(sent.get(0));
    assertThat(server.messages.take().bytes()).isEqualTo(sent.get(2));
    resumption.complete(null);
    assertThat(server.messages.take().bytes()).isEqualTo(sent.get(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {Network.LARGE_MESSAGE_BYTES / 2, 1 << 20})
  void boundsTheQueueToAPausedNodeAndThenReconnects(int sizeBytes) throws Exception {
    TestNode server = startNode(0);
    TestNode client = startClientOf(server);
    CompletableFuture<Void> resumption = server.pauseLoop(0);
    byte[] bytes = new byte[sizeBytes];
    int acceptedCount =
        client.callOnLoop(
            0,
            () -> {
              int count = 0;
              while (count < (200 << 20) / sizeBytes
                  && client
                      .transport
                      .getNetwork(0)
                      .send(0, workClass, buffer -> buffer.writeBytes(bytes))) {
                count++;
              }
              return count;
            });
    assertThat(acceptedCount)
        .isBetween(Peer.MAX_QUEUED_BYTES / bytes.length, 2 * Peer.MAX_QUEUED_BYTES / bytes.length);
    assertThat(client.disconnects.take()).isZero();
    resumption.complete(null);
    sendUntilAccepted(client, 0, new byte[] {7});
    Message message = server.messages.take();
    while (message.bytes().length == bytes.length) {
      message = server.messages.take();
    }
    assertThat(message.bytes()).containsExactly(7);
  }

  @Test
  void keepsAConnectionWhosePeerNeverReplies() throws Exception {
    TestNode client = startClientOf(startNode(0));
    assertThat(client.disconnects.poll(6, SECONDS)).isNull();
  }
}
