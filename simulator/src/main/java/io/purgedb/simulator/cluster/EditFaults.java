package io.purgedb.simulator.cluster;

import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.testing.SimulatedNetwork.MessageFilter;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Interrupts consecutive edits at random steps of the protocol. Faults at random times almost never
 * form the chains of interruptions on which the safety of a purge depends.
 */
public final class EditFaults {
  private static final int NO_NODE_ID = -1;
  private static final MessageFilter NO_FILTER = (_, _, _) -> true;

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private MessageFilter editFilter = NO_FILTER;

  /** This node receives only the messages that were held before its isolation. */
  private int isolatedNodeId = NO_NODE_ID;

  private int coordinatorId;
  private boolean hadHeldMessages;
  private int remainingIsolatedEditCount;

  public EditFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    network = cluster.network;
    random = cluster.scheduler.createRandom();
    network.setFilter(
        (sourceId, targetId, message) ->
            sourceId != isolatedNodeId
                && targetId != isolatedNodeId
                && editFilter.isDelivered(sourceId, targetId, message));
  }

  public boolean isIsolated(SimulatedNode node) {
    return node.id == isolatedNodeId;
  }

  /** Selects the fault of the next edit, which may be none. {@code node} is its coordinator. */
  public void prepareEdit(SimulatedNode node) {
    coordinatorId = node.id;
    hadHeldMessages = network.hasHeldMessages();
    int choice = random.nextInt(16);
    if (choice == 0) {
      delayMessages(Messages::isProposal, Event.DELAYED_EDIT);
    } else if (choice == 1) {
      isolateSenderOfSecondPhase();
    } else if (choice < 11 && isolatedNodeId == NO_NODE_ID) {
      isolateReceiverOfProposal();
    } else if (choice < 14) {
      delayMessages(Messages::isSecondPhase, Event.DELAYED_SECOND_PHASE);
    }
  }

  /** Restarts the crashed nodes. May deliver the held messages, and end an isolation. */
  public void finishEdit() {
    editFilter = NO_FILTER;
    network.holdMessagesUnless(NO_FILTER);
    cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    if (isolatedNodeId != NO_NODE_ID && remainingIsolatedEditCount-- == 0) {
      // Most messages stay held until a later isolation.
      if (random.nextInt(8) < (hadHeldMessages ? 4 : 1)) {
        network.releaseHeldMessages();
        cluster.scheduler.runFor(Duration.ofMillis(20));
      }
      endIsolation();
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(3) * 300L));
    }
  }

  public void stopFaults() {
    endIsolation();
    network.setFilter(NO_FILTER);
    network.releaseHeldMessages();
  }

  /** The sender crashes, so the messages arrive after the response to their edit. */
  private void delayMessages(Predicate<byte[]> isDelayed, Event event) {
    network.holdMessagesUnless(
        (sourceId, _, message) -> {
          if (isDelayed.test(message)) {
            crashSender(sourceId, event);
          }
          return !isDelayed.test(message);
        });
  }

  private void isolateReceiverOfProposal() {
    editFilter =
        (sourceId, targetId, message) -> {
          if (Messages.isProposal(message) && isolatedNodeId == NO_NODE_ID) {
            crashSender(sourceId, Event.INTERRUPTED_EDIT);
            isolateNode(targetId);
            return true;
          }
          return !Messages.isProposal(message);
        };
  }

  private void isolateSenderOfSecondPhase() {
    editFilter =
        (sourceId, _, message) -> {
          if (Messages.isSecondPhase(message)) {
            editFilter = NO_FILTER;
            isolateNode(sourceId);
          }
          return sourceId != isolatedNodeId;
        };
  }

  private void isolateNode(int nodeId) {
    cluster.trace("isolate", cluster.nodes.get(nodeId));
    isolatedNodeId = nodeId;
    remainingIsolatedEditCount = random.nextInt(4) == 0 ? 2 : 1;
  }

  private void endIsolation() {
    cluster.trace("heal");
    isolatedNodeId = NO_NODE_ID;
  }

  /** Also crashes the coordinator, which would repeat the edit. */
  private void crashSender(int nodeId, Event event) {
    SimulatedNode sender = cluster.nodes.get(nodeId);
    cluster.scheduler.schedule(
        0,
        () -> {
          if (sender.isRunning()) {
            cluster.coverage.record(event);
            cluster.trace(event, sender);
            sender.crashProcess();
            if (nodeId != coordinatorId) {
              cluster.nodes.get(coordinatorId).crashProcess();
            }
          }
        });
  }
}
