package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.formatMethodText;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.erasure.Receipt;
import io.purgedb.simulator.scenario.DivergingHistory.Purge;
import io.purgedb.simulator.scenario.DivergingHistory.Write;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the contract of a rejoin on two random histories, while nodes and the link fail. */
final class RandomHandoverTest {
  private static final int STORE_RULES = 5;
  private static final int STORE_CHECKPOINT = 6;

  /** One cluster directly before the rejoin. */
  private record Side(
      DivergingHistory history,
      List<Write> leaves,
      List<Write> heldLeaves,
      Set<String> standingPatients) {
    boolean hasMatch(String id, Set<String> patients) {
      return leaves.stream()
          .anyMatch(leaf -> leaf.id().equals(id) && patients.contains(leaf.patient()));
    }
  }

  private StandbyFixture fixture;
  private Side former;
  private Side promoted;
  private int sentOrderCount;

  @SeededTest
  void rejoinLosesNoLeafAndUndoesNoPurge(long seed) {
    fixture = new StandbyFixture(seed);
    divergeClusters(_ -> {});
    rejoinClusters();
  }

  @SeededTest
  void orderOfAPartialPassPurgesItsRetainedTargetsAfterTheRejoin(long seed) {
    fixture = new StandbyFixture(seed);
    Region west = fixture.west;
    divergeClusters(
        history -> {
          fixture.droppedTexts.add(
              fixture.random.nextBoolean() ? formatMethodText(STORE_RULES) : "\"retained");
          history.saveRetainingOrder();
        });
    rejoinClusters();

    west.listHoldNames().forEach(west::releaseHold);

    fixture.pollUntil(
        () -> west.listReceipts().stream().allMatch(receipt -> receipt.erasedAt() != null));
    assertThat(promoted.history.readAllLeaves())
        .noneMatch(leaf -> former.standingPatients.contains(leaf.patient()) && !leaf.isLocal());
    west.listReceipts().stream()
        .filter(Receipt::standing)
        .map(Receipt::id)
        .sorted(
            Comparator.comparing(id -> west.readReceipt(id).reference().startsWith("handover of")))
        .forEach(west::releaseOrder);
    DivergingHistory.IDS.forEach(id -> west.saveBody(id, "last"));
  }

  private void rejoinClusters() {
    Region east = fixture.east;
    Region west = fixture.west;
    CompletableFuture<Void> faults =
        CompletableFuture.allOf(east.injectFaults(2), west.injectFaults(2));
    fixture.lossRate = fixture.random.nextInt(3) * 0.02;
    fixture.waitUntil(faults::isDone);
    Set<String> listedIds = new TreeSet<>(fixture.startRejoin().keySet());
    checkLeaves(listedIds, listedIds);

    // A rebuilt copy sends all its documents, so a run that scans it may list further ones.
    NavigableMap<String, String> remaining;
    do {
      remaining = east.resolveHandover(Set.copyOf(listedIds), false);
    } while (listedIds.addAll(remaining.keySet()));
    assertThat(remaining.values()).isSubsetOf("legal_hold", "standing_order");
    checkLeaves(listedIds, remaining.keySet());

    // Only a legal hold keeps the operator from finishing.
    remaining = east.resolveHandover(Set.of(), true);
    assertThat(remaining.values()).isSubsetOf("legal_hold");
    if (!remaining.isEmpty()) {
      west.listHoldNames().forEach(west::releaseHold);
      assertThat(east.resolveHandover(Set.of(), true)).isEmpty();
    }
    fixture.waitForStandby();
  }

  /** {@code lastRequests} runs on the primary while its passes still send changes. */
  private void divergeClusters(Consumer<DivergingHistory> lastRequests) {
    Map<String, Write> writesByToken = new HashMap<>();
    DivergingHistory east = new DivergingHistory(fixture, fixture.east, writesByToken);
    DivergingHistory west = new DivergingHistory(fixture, fixture.west, writesByToken);
    east.runRequests(20);
    fixture.addStandby();
    east.log.add("COPIED");
    // The standby then has changes that the handover sends again.
    fixture.droppedTexts.add(formatMethodText(STORE_CHECKPOINT));
    east.runRequests(fixture.random.nextInt(8));
    lastRequests.accept(east);
    fixture.scheduler.runFor(Duration.ofMillis(fixture.random.nextInt(6000)));
    fixture.lossRate = 1;
    east.log.add("CUT");
    sentOrderCount = east.orders.size();
    east.runRequests(fixture.random.nextInt(25));
    fixture.west.forcePromotion();
    Set<String> sharedHoldNames = Set.copyOf(fixture.west.listHoldNames());
    west.runRequests(fixture.random.nextInt(25));
    east.runRequests(fixture.random.nextInt(5));
    for (Region region : List.of(fixture.east, fixture.west)) {
      IntStream.range(0, fixture.random.nextInt(4)).forEach(region::rebuildNode);
    }

    Set<String> releasedIds =
        Stream.of(fixture.east, fixture.west)
            .flatMap(region -> region.listReceipts().stream())
            .filter(receipt -> !receipt.standing())
            .map(Receipt::id)
            .collect(Collectors.toSet());
    List<String> holdNames = fixture.west.listHoldNames();
    former =
        new Side(
            east,
            east.readAllLeaves(),
            east.readHeldLeaves(
                hold -> !sharedHoldNames.contains(hold.name()) || holdNames.contains(hold.name())),
            listStandingPatients(east, releasedIds));
    promoted =
        new Side(
            west,
            west.readAllLeaves(),
            west.readHeldLeaves(hold -> !sharedHoldNames.contains(hold.name())),
            listStandingPatients(west, releasedIds));
  }

  private static Set<String> listStandingPatients(
      DivergingHistory history, Set<String> releasedIds) {
    return history.orders.stream()
        .filter(order -> !releasedIds.contains(order.id()))
        .map(DivergingHistory.Order::patient)
        .collect(Collectors.toSet());
  }

  /** The operator has kept those of {@code listedIds} that are not among {@code unresolvedIds}. */
  private void checkLeaves(Set<String> listedIds, Set<String> unresolvedIds) {
    List<Write> result = promoted.history.readAllLeaves();
    for (String id : DivergingHistory.IDS) {
      List<Write> leaves = result.stream().filter(leaf -> leaf.id().equals(id)).toList();
      String description =
          "%s: former %s, promoted %s, result %s, listed %s, unresolved %s%nformer: %s%npromoted: %s"
              .formatted(
                  id,
                  selectLeaves(former.leaves, id),
                  selectLeaves(promoted.leaves, id),
                  leaves,
                  listedIds,
                  unresolvedIds,
                  former.history.log,
                  promoted.history.log);
      List<Write> ownHeld = selectLeaves(promoted.heldLeaves, id);
      if (!ownHeld.isEmpty()) {
        assertThat(leaves).as("held; " + description).isEqualTo(ownHeld);
      }
      if (!unresolvedIds.contains(id)) {
        assertThat(leaves)
            .as("held; " + description)
            .containsAll(selectLeaves(former.heldLeaves, id));
        assertThat(listLostLeaves(id, former, promoted, leaves))
            .as("lost; " + description)
            .isEmpty();
        assertThat(listLostLeaves(id, promoted, former, leaves))
            .as("lost; " + description)
            .allMatch(leaf -> leaf.isLocal() && listedIds.contains(id));
      }
      if (!listedIds.contains(id)) {
        assertThat(leaves.stream().filter(this::isErased)).as("returned; " + description).isEmpty();
        assertThat(leaves.stream().filter(leaf -> isSuperseded(leaf, leaves)))
            .as("superseded; " + description)
            .isEmpty();
      }
    }
  }

  private static List<Write> selectLeaves(List<Write> leaves, String id) {
    return leaves.stream().filter(leaf -> leaf.id().equals(id)).toList();
  }

  /** The order purges a retained target after its hold, until which the check of holds applies. */
  private List<Write> listLostLeaves(String id, Side own, Side other, List<Write> result) {
    List<Write> writes =
        Stream.of(former, promoted).flatMap(side -> side.history.writes.stream()).toList();
    return selectLeaves(own.leaves, id).stream()
        .filter(leaf -> !result.contains(leaf) && !isSuperseded(leaf, writes))
        .filter(_ -> !former.history.retainedIds.contains(id))
        .filter(leaf -> former.history.retainedIds.isEmpty() || !isRetainedMatch(leaf))
        .filter(leaf -> leaf.isLocal() || !other.standingPatients.contains(leaf.patient()))
        .filter(
            leaf -> other.history.purges.stream().noneMatch(purge -> mayCover(purge, leaf, own)))
        .toList();
  }

  /** A match of the former primary's standing order exists there only while a hold retains it. */
  private boolean isRetainedMatch(Write leaf) {
    return !leaf.isLocal()
        && former.leaves.contains(leaf)
        && former.standingPatients.contains(leaf.patient());
  }

  private boolean isSuperseded(Write leaf, List<Write> writes) {
    return writes.stream().anyMatch(write -> !write.equals(leaf) && write.descendsFrom(leaf))
        || (leaf.isLocal()
            && !promoted.history.writes.contains(leaf)
            && promoted.history.writes.stream().anyMatch(write -> write.id().equals(leaf.id())));
  }

  /** A selector order covers no edit of a document that has ceased to match it. */
  private static boolean mayCover(Purge purge, Write leaf, Side holder) {
    return purge.id().equals(leaf.id())
        && (purge.leaves().stream().anyMatch(purged -> purged.descendsFrom(leaf))
            || ((purge.isWhole() || purge.leaves().stream().anyMatch(leaf::descendsFrom))
                && (purge.patient() == null
                    || leaf.isDeleted()
                    || holder.hasMatch(leaf.id(), Set.of(purge.patient())))));
  }

  private boolean isErased(Write leaf) {
    if (leaf.isLocal()) {
      return false;
    }
    boolean isPurged =
        Stream.of(former, promoted)
            .flatMap(side -> side.history.purges.stream())
            .flatMap(purge -> purge.leaves().stream())
            .anyMatch(purged -> purged.descendsFrom(leaf) || leaf.descendsFrom(purged));
    boolean matchesOrder =
        former.standingPatients.contains(leaf.patient())
            || promoted.standingPatients.contains(leaf.patient())
            || (promoted.history.writes.contains(leaf)
                && former.history.orders.stream()
                    .skip(sentOrderCount)
                    .anyMatch(order -> order.patient().equals(leaf.patient())))
            || (former.history.writes.contains(leaf)
                && promoted.history.orders.stream()
                    .anyMatch(order -> order.patient().equals(leaf.patient())));
    return isPurged || (matchesOrder && !promoted.history.readHeldLeaves(_ -> true).contains(leaf));
  }
}
