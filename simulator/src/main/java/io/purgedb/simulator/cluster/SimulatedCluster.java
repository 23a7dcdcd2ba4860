package io.purgedb.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The nodes, network and metadata of one run, with one database. */
public final class SimulatedCluster {
  private static final String DATABASE_NAME = "records";

  public final Scheduler scheduler;
  public final SimulatedNetwork network;
  public final ClusterConfig config;
  public final Coverage coverage = new Coverage();
  public final List<SimulatedNode> nodes = new ArrayList<>();
  public final InMemoryMetadataService metadata;
  private final @Nullable Consumer<String> traceOutput;

  /** Starts the nodes and creates the database. {@code traceOutput} may be null. */
  public SimulatedCluster(
      Scheduler scheduler, ClusterConfig config, @Nullable Consumer<String> traceOutput) {
    this.scheduler = scheduler;
    this.config = config;
    this.traceOutput = traceOutput;
    network = new SimulatedNetwork(scheduler);
    metadata = new InMemoryMetadataService(config.nodeCount());
    for (int id = 0; id < config.nodeCount() + config.spareNodeCount(); id++) {
      nodes.add(new SimulatedNode(this, id));
    }
    nodes.forEach(SimulatedNode::start);
    scheduler.runFor(Duration.ofMillis(50));
    DatabaseInfo database = metadata.createDatabase(DATABASE_NAME, config.shardCount());
    metadata.submit(new MetadataCommand.SetRevsLimit(database.id(), config.revsLimit())).join();
    scheduler.runFor(Duration.ofMillis(50));
  }

  public DatabaseInfo getDatabase() {
    return requireNonNull(metadata.getCurrent().databases().get(DATABASE_NAME));
  }

  /** Returns the nodes that have not been removed, and may therefore coordinate requests. */
  public List<SimulatedNode> listUnfencedNodes() {
    return nodes.stream().filter(node -> !metadata.getCurrent().hasDeparted(node.id)).toList();
  }

  /** Returns the copies of all running nodes. */
  public List<SimulatedCopy> getCopies() {
    List<SimulatedCopy> copies = new ArrayList<>();
    nodes.forEach(node -> copies.addAll(node.getCopies()));
    return copies;
  }

  /** Returns why the copies are not all serving with equal documents, or null if they are. */
  public @Nullable String findDivergence() {
    if (!getDatabase().moves().isEmpty()) {
      return "copies are moving: "
          + getDatabase().moves()
          + ", "
          + getCopies().stream().map(SimulatedCopy::status).toList();
    }
    List<SimulatedCopy> copies = getCopies();
    if (copies.size() != config.shardCount() * getDatabase().placement().getFirst().size()) {
      return copies.size() + " copies are open";
    }
    Map<ShardId, Map<DocumentKey, Long>> digestsByShard = new HashMap<>();
    for (SimulatedCopy copy : copies) {
      if (copy.status().state() != CopyStatus.State.SERVING) {
        return copy + " is " + copy.status();
      }
      Map<DocumentKey, Long> digests = copy.getDigests();
      if (!digestsByShard.computeIfAbsent(copy.getShard(), _ -> digests).equals(digests)) {
        return copy + " differs from a peer";
      }
    }
    return null;
  }

  /** Writes a line of the replay trace. The arguments are formatted only if tracing is on. */
  public void trace(Object... words) {
    if (traceOutput != null) {
      StringBuilder line = new StringBuilder("%11.6f".formatted(scheduler.getNanos() / 1e9));
      for (Object word : words) {
        line.append(' ').append(word);
      }
      traceOutput.accept(line.toString());
    }
  }
}
