package io.purgedb.system.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes two running clusters each other's {@code peer_cluster}, over a link that can fail. */
public final class PeerClusters implements AutoCloseable {
  private final List<Integer> firstNodeIndexes;
  private final ProxyNetwork link;

  /** Restarts every node. */
  public PeerClusters(TestCluster first, TestCluster second, Duration roundTrip) {
    List<TestNode> nodes =
        Stream.concat(first.getNodes().stream(), second.getNodes().stream()).toList();
    firstNodeIndexes = IntStream.range(0, first.getNodes().size()).boxed().toList();
    link =
        new ProxyNetwork(
            nodes.stream()
                .map(
                    node ->
                        new InetSocketAddress(
                            InetAddress.ofLiteral("127.0.0.1"),
                            URI.create(node.getUrl()).getPort()))
                .toList());
    for (int index = 0; index < nodes.size(); index++) {
      link.setSendDelay(index, roundTrip.dividedBy(2));
      nodes.get(index).killProcess();
      configurePeer(nodes.get(index), listPeerUrls(index, nodes.size()));
    }
    nodes.forEach(TestNode::startProcess);
    nodes.forEach(TestNode::waitUntilUp);
  }

  public void cutLink() {
    link.isolateNodes(firstNodeIndexes);
  }

  public void healLink() {
    link.healLinks();
  }

  @Override
  public void close() {
    link.close();
  }

  private List<String> listPeerUrls(int nodeIndex, int nodeCount) {
    return IntStream.range(0, nodeCount)
        .filter(
            peerIndex ->
                firstNodeIndexes.contains(peerIndex) != firstNodeIndexes.contains(nodeIndex))
        .mapToObj(peerIndex -> link.getAddress(nodeIndex, peerIndex))
        .map(address -> "http://" + address.getHostString() + ":" + address.getPort())
        .toList();
  }

  private static void configurePeer(TestNode node, List<String> urls) {
    try {
      Files.writeString(node.getDirectory().resolve("peer-password"), Launcher.PASSWORD);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    NodeLayout layout = new NodeLayout(node);
    layout.writeConfiguration(
        layout
            .readConfiguration()
            .putPOJO("peer_cluster", Map.of("urls", urls, "password_file", "peer-password")));
  }
}
