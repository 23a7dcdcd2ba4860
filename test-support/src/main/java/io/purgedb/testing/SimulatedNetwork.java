package io.purgedb.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The links between all simulated nodes. By default they are reliable and ordered, with a delay of
 * 50 to 500 microseconds. A partition drops messages silently; a crash is reported as a disconnect.
 */
public final class SimulatedNetwork {
  /** Decides whether one message is sent. {@code message} must not be modified. */
  @FunctionalInterface
  public interface MessageFilter {
    boolean isDelivered(int sourceNodeId, int targetNodeId, byte[] message);
  }

  private record Address(int nodeId, int workerIndex) {}

  private record Link(int sourceNodeId, int targetNodeId) {}

  /** One message. Its duplicates reach the same process or none, as {@link Network} requires. */
  private static final class Packet {
    final byte[] message;
    @Nullable Endpoint receiver;

    Packet(byte[] message) {
      this.message = message;
    }
  }

  private static final long MIN_DELAY_NANOS = 50_000;
  private static final long MAX_DELAY_NANOS = 500_000;

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<Integer, Integer> workerCounts = new HashMap<>();
  private final Map<Address, Endpoint> endpoints = new LinkedHashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final List<Runnable> heldDeliveries = new ArrayList<>();
  private MessageFilter holdFilter = (_, _, _) -> true;
  private MessageFilter filter = (_, _, _) -> true;
  private MessageFilter delayFilter = (_, _, _) -> true;
  private long filterDelayNanos;
  private long latencyNanos;
  private long maxReorderDelayNanos;
  private double lossRate;
  private double duplicationRate;
  private double reorderRate;
  private long messageCount;

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.random = scheduler.createRandom();
  }

  /** Returns the network of one worker, replacing the endpoint of an earlier process. */
  public Network createEndpoint(int nodeId, int workerIndex, SimulatedEventLoop loop) {
    Endpoint endpoint = new Endpoint(new Address(nodeId, workerIndex), loop);
    endpoints.put(endpoint.address, endpoint);
    workerCounts.merge(nodeId, workerIndex + 1, Math::max);
    loop.getProcess().addCrashListener(() -> reportCrash(endpoint.address));
    return endpoint;
  }

  /** Delays every later message by {@code latency}, without reordering. */
  public void setLatency(Duration latency) {
    latencyNanos = latency.toNanos();
  }

  public void setLossRate(double lossRate) {
    this.lossRate = lossRate;
  }

  public void setDuplicationRate(double duplicationRate) {
    this.duplicationRate = duplicationRate;
  }

  /** Holds a fraction {@code rate} of the messages for up to {@code maxExtraDelay}. */
  public void setReordering(double rate, Duration maxExtraDelay) {
    reorderRate = rate;
    maxReorderDelayNanos = maxExtraDelay.toNanos();
  }

  public void setFilter(MessageFilter filter) {
    this.filter = filter;
  }

  /** Holds every later message that contains {@code text} until {@link #releaseHeldMessages}. */
  public void holdMessagesContaining(String text) {
    holdMessagesUnless((_, _, message) -> !new String(message, ISO_8859_1).contains(text));
  }

  /** Holds every later message that {@code filter} does not deliver. Held messages stay held. */
  public void holdMessagesUnless(MessageFilter filter) {
    holdFilter = filter;
  }

  /** Delays every later message that {@code filter} does not deliver. The others overtake it. */
  public void delayMessagesUnless(MessageFilter filter, Duration delay) {
    delayFilter = filter;
    filterDelayNanos = delay.toNanos();
  }

  public boolean hasHeldMessages() {
    return !heldDeliveries.isEmpty();
  }

  public void releaseHeldMessages() {
    holdFilter = (_, _, _) -> true;
    heldDeliveries.forEach(delivery -> scheduler.schedule(0, delivery));
    heldDeliveries.clear();
  }

  /** Drops messages in one direction, including those in flight. */
  public void blockOneWay(int sourceNodeId, int targetNodeId) {
    blockedLinks.add(new Link(sourceNodeId, targetNodeId));
  }

  /** Drops messages between two nodes in both directions. */
  public void block(int firstNodeId, int secondNodeId) {
    blockOneWay(firstNodeId, secondNodeId);
    blockOneWay(secondNodeId, firstNodeId);
  }

  /** Blocks the links between {@code nodeId} and every node that has an endpoint. */
  public void isolate(int nodeId) {
    for (Address address : endpoints.keySet()) {
      if (address.nodeId() != nodeId) {
        block(nodeId, address.nodeId());
      }
    }
  }

  /** Unblocks all links. Loss, duplication and reordering stay as set. */
  public void heal() {
    blockedLinks.clear();
  }

  public boolean isBlocked(int sourceNodeId, int targetNodeId) {
    return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(sourceNodeId, targetNodeId));
  }

  /** Reports a failed connection to both nodes. Messages in flight still arrive. */
  public void disconnect(int firstNodeId, int secondNodeId) {
    for (Endpoint endpoint : endpoints.values()) {
      if (endpoint.address.nodeId() == firstNodeId) {
        endpoint.reportDisconnect(secondNodeId);
      } else if (endpoint.address.nodeId() == secondNodeId) {
        endpoint.reportDisconnect(firstNodeId);
      }
    }
  }

  public long getMessageCount() {
    return messageCount;
  }

  private void reportCrash(Address crashed) {
    for (Endpoint endpoint : endpoints.values()) {
      if (endpoint.address.workerIndex() % requireNonNull(workerCounts.get(crashed.nodeId()))
              == crashed.workerIndex()
          && !isBlocked(crashed.nodeId(), endpoint.address.nodeId())) {
        endpoint.reportDisconnect(crashed.nodeId());
      }
    }
  }

  private long drawDelayNanos() {
    return random.nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS + 1);
  }

  private final class Endpoint implements Network {
    private final Address address;
    private final SimulatedEventLoop loop;
    private final Map<Integer, Long> lastArrivalNanosByTarget = new HashMap<>();
    private @Nullable Listener listener;

    Endpoint(Address address, SimulatedEventLoop loop) {
      this.address = address;
      this.loop = loop;
    }

    @Override
    public int getLocalNodeId() {
      return address.nodeId();
    }

    @Override
    public void setListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public boolean send(int targetNodeId, WorkClass workClass, Consumer<ByteBuf> encoder) {
      if (targetNodeId == address.nodeId()) {
        throw new IllegalArgumentException("targetNodeId " + targetNodeId + " is the local node");
      }
      if (loop.getProcess().isCrashed()) {
        return false;
      }
      ByteBuf buffer = Unpooled.buffer();
      encoder.accept(buffer);
      byte[] message = ByteBufUtil.getBytes(buffer);
      messageCount++;
      scheduler.trace(Arrays.hashCode(message));
      if (!isBlocked(address.nodeId(), targetNodeId)
          && filter.isDelivered(address.nodeId(), targetNodeId, message)
          && random.nextDouble() >= lossRate) {
        Packet packet = new Packet(message);
        transmitMessage(targetNodeId, packet);
        if (random.nextDouble() < duplicationRate) {
          transmitMessage(targetNodeId, packet);
        }
      }
      return true;
    }

    private void transmitMessage(int targetNodeId, Packet packet) {
      if (!holdFilter.isDelivered(address.nodeId(), targetNodeId, packet.message)) {
        heldDeliveries.add(() -> deliverMessage(targetNodeId, packet));
        return;
      }
      if (!delayFilter.isDelivered(address.nodeId(), targetNodeId, packet.message)) {
        scheduler.schedule(filterDelayNanos, () -> deliverMessage(targetNodeId, packet));
        return;
      }
      long nowNanos = scheduler.getNanos();
      long arrivalNanos =
          lastArrivalNanosByTarget.merge(
              targetNodeId, nowNanos + latencyNanos + drawDelayNanos(), Math::max);
      if (random.nextDouble() < reorderRate) {
        arrivalNanos += random.nextLong(1 + (maxReorderDelayNanos >> random.nextInt(8)));
      }
      scheduler.schedule(arrivalNanos - nowNanos, () -> deliverMessage(targetNodeId, packet));
    }

    private void deliverMessage(int targetNodeId, Packet packet) {
      if (isBlocked(address.nodeId(), targetNodeId)) {
        return;
      }
      Endpoint target =
          endpoints.get(
              new Address(
                  targetNodeId,
                  address.workerIndex() % workerCounts.getOrDefault(targetNodeId, 1)));
      if (target == null || target.listener == null || target.loop.getProcess().isCrashed()) {
        reportDisconnect(targetNodeId);
      } else if (packet.receiver == null || packet.receiver == target) {
        packet.receiver = target;
        target.loop.execute(
            () ->
                requireNonNull(target.listener)
                    .onMessage(address.nodeId(), Unpooled.wrappedBuffer(packet.message)));
      }
    }

    private void reportDisconnect(int nodeId) {
      if (listener != null) {
        loop.schedule(drawDelayNanos(), () -> requireNonNull(listener).onDisconnect(nodeId));
      }
    }
  }
}
