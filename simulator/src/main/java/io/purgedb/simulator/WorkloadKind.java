package io.purgedb.simulator;

import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.erasure.OrderSimulation;
import io.purgedb.simulator.hold.HoldSimulation;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The random simulations that a seed can select a run of. */
public enum WorkloadKind {
  DOCUMENTS,
  ORDERS,
  HOLDS,
  TRANSFERS;

  /** {@code traceOutput} receives a line for each request, response and fault, unless null. */
  public SimulatedCluster runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return switch (this) {
      case DOCUMENTS -> Simulation.runRandom(seed, traceOutput).cluster;
      case ORDERS -> OrderSimulation.runRandom(seed, traceOutput);
      case TRANSFERS -> OrderSimulation.runTransfers(seed, traceOutput);
      case HOLDS -> HoldSimulation.runRandom(seed, traceOutput);
    };
  }

  /** Returns the events that must occur in a batch of seeds. */
  Set<Event> getRequiredEvents() {
    if (this == DOCUMENTS) {
      return EnumSet.complementOf(EnumSet.range(Event.ERASED_ORDER, Event.APPENDED_RECORD));
    }
    if (this == TRANSFERS) {
      return EnumSet.of(
          Event.RECORD_REQUEST,
          Event.IMPORTED_SEGMENT,
          Event.APPENDED_RECORD,
          Event.EMPTY_DISK,
          Event.MOVE,
          Event.SAVED_PURGE,
          Event.ERASED_ORDER,
          Event.PROCESS_CRASH,
          Event.POWER_LOSS,
          Event.PARTITION);
    }
    if (this == HOLDS) {
      return EnumSet.range(Event.PLACED_HOLD, Event.HELD_ORDER);
    }
    EnumSet<Event> events = EnumSet.range(Event.ERASED_ORDER, Event.EXEMPTION);
    events.addAll(EnumSet.range(Event.SAVED_WRITE, Event.STEMMING));
    events.addAll(EnumSet.range(Event.INTERRUPTED_EDIT, Event.UNMOUNTED_DIRECTORY));
    events.addAll(EnumSet.of(Event.MOVE, Event.PARTITION, Event.BIT_FLIP, Event.FULL_DISK));
    return events;
  }

  public String formatReplayCommand(long seed) {
    return "bin/simulate --seed "
        + seed
        + (this == DOCUMENTS ? "" : " --" + name().toLowerCase(Locale.ROOT));
  }
}
