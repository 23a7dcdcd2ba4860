package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.backup.RestoreService.UploadResult;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Revision;
import io.purgedb.selector.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Compares random edits, purges, orders, holds, restores and reshards with a model. No purged leaf
 * returns, no held leaf disappears, a restore stores, lists or has reason to omit each leaf, a
 * retained leaf stays restorable while its hold lasts, and every order ends with the last hold.
 */
abstract class RestoreModelTestBase extends HoldRestoreTestBase {
  private static final List<String> IDS = List.of("a", "b");
  private static final int PATIENT_COUNT = 6;
  private static final int STEP_COUNT = 32;
  private static final int MAX_SHARD_COUNT = 4;

  /** The first steps mostly write, then hold and order, so that restores meet retained targets. */
  private static final List<Range> OPERATION_RANGES =
      List.of(
          new Range(0, 7), new Range(0, 7), new Range(6, 13), new Range(7, 16), new Range(0, 24));

  private record Range(int start, int end) {}

  private record SavedLeaf(String id, Revision revision, int patient, SavedLeaf parent, int step) {}

  /** The scope of a hold or an order: one id, or else the leaves of one patient. */
  private record Scope(String id, int patient) {
    boolean includesAny(List<SavedLeaf> leaves) {
      return leaves.stream()
          .anyMatch(leaf -> id == null ? leaf.patient == patient : leaf.id.equals(id));
    }

    String formatSelector() {
      return id == null ? "{\"patient\":" + patient + "}" : null;
    }
  }

  private record Snapshot(RestoreFixture.Backup backup, Map<String, List<SavedLeaf>> leavesById) {}

  /** The leaves of a target that {@code holdNames} retain, and a backup that has them. */
  private record RetainedTarget(List<SavedLeaf> leaves, Set<String> holdNames, Snapshot snapshot) {}

  private final Map<Revision, SavedLeaf> savedLeaves = new HashMap<>();
  private final Set<SavedLeaf> purgedLeaves = new HashSet<>();
  private final Map<String, Scope> holdsByName = new TreeMap<>();
  private final Map<String, Scope> ordersById = new TreeMap<>();
  private final Set<String> orderedIds = new HashSet<>();
  private final Map<String, Integer> purgeStepsById = new HashMap<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final List<RetainedTarget> retainedTargets = new ArrayList<>();
  final List<String> history = new ArrayList<>();
  private Map<String, List<SavedLeaf>> leavesById;

  /** Call it on a running cluster. */
  void runRandomSteps() {
    leavesById = readLeaves();
    takeSnapshot();
    try {
      for (int step = 0; step < STEP_COUNT; step++) {
        beginStep(step);
        runRandomOperation(OPERATION_RANGES.get(Math.min(step / 4, OPERATION_RANGES.size() - 1)));
      }
      checkRetainedTargets();
      checkEndOfOrders();
    } catch (AssertionError | DatabaseException failure) {
      throw new AssertionError("after " + history, failure);
    }
  }

  /** Lets a subclass run further operations. */
  void beginStep(int step) {}

  /** Precedes a restore or a reshard. */
  void prepareReplacement() {}

  /** Follows a reshard. */
  void discardBackups() {}

  RestoreFixture.Backup takeBackup() {
    return restores.takeBackup();
  }

  UploadResult restoreBackup(RestoreFixture.Backup backup, boolean replacesDatabase) {
    return replacesDatabase
        ? restores.restoreBackup(backup)
        : restoreInNewDatabase(backup, restores.takeBackup());
  }

  private void runRandomOperation(Range range) {
    switch (fixture.random.nextInt(range.start, range.end)) {
      case 0, 1, 2 -> writeLeaf(false);
      case 3 -> writeLeaf(true);
      case 4, 5 -> takeSnapshot();
      case 6 -> writeLeaf(fixture.random.nextInt(4) == 0);
      case 7, 8, 9 -> placeRandomHold();
      case 10, 11, 12 -> saveRandomOrder();
      case 13, 14, 15 -> restoreSnapshot(pickElement(snapshots), false);
      case 16, 17, 18 -> releaseRandomHold();
      case 19, 20 -> purgeRandomId();
      case 21 -> releaseRandomOrder();
      case 22 -> restoreSnapshot(pickElement(snapshots), true);
      default -> reshardDatabase();
    }
  }

  void writeLeaf(boolean isConflict) {
    String id = pickElement(IDS);
    int patient = fixture.random.nextInt(PATIENT_COUNT);
    history.add((isConflict ? "push " : "write ") + id + "=" + patient);
    String body = "{\"patient\":%d,\"step\":%d}".formatted(patient, history.size());
    SavedLeaf parent =
        isConflict || leavesById.get(id).isEmpty() ? null : pickElement(leavesById.get(id));
    runUnlessForbidden(
        () -> {
          Revision revision =
              isConflict
                  ? pushRevision(id, body)
                  : saveDocument(id, parent == null ? null : parent.revision, body);
          if (revision != null) {
            assertThat(isHeld(id)).as("%s is held, and was written", id).isFalse();
            savedLeaves.put(revision, new SavedLeaf(id, revision, patient, parent, history.size()));
            leavesById.get(id).remove(parent);
            leavesById.get(id).add(savedLeaves.get(revision));
          }
        });
    checkChanges(_ -> false);
  }

  void purgeRandomId() {
    String id = pickElement(IDS);
    history.add("purge " + id);
    boolean isPurged = runUnlessForbidden(() -> purgeId(id));
    checkChanges(each -> isPurged && each.equals(id));
    if (isPurged) {
      assertThat(leavesById.get(id)).isEmpty();
      purgeStepsById.put(id, history.size());
    }
  }

  void placeRandomHold() {
    String name = "hold" + history.size();
    Scope scope = createRandomScope();
    history.add("place " + name + " " + scope);
    placeHold(name, scope.id == null ? List.of() : List.of(scope.id), scope.formatSelector());
    holdsByName.put(name, scope);
    retainedTargets.stream()
        .filter(target -> scope.includesAny(target.leaves))
        .forEach(target -> target.holdNames.add(name));
    checkChanges(_ -> false);
  }

  private void releaseRandomHold() {
    if (!holdsByName.isEmpty()) {
      String name = pickElement(List.copyOf(holdsByName.keySet()));
      if (retainedTargets.stream().anyMatch(target -> target.holdNames.equals(Set.of(name)))) {
        checkRetainedTargets();
      }
      endHold(name);
    }
  }

  private void endHold(String name) {
    history.add("release " + name);
    releaseHold(name);
    holdsByName.remove(name);
    retainedTargets.forEach(target -> target.holdNames.remove(name));
    retainedTargets.removeIf(target -> target.holdNames.isEmpty());
    checkChanges(orderedIds::contains);
  }

  void saveRandomOrder() {
    Scope scope = createRandomScope();
    history.add("order " + scope);
    List<String> targetIds =
        IDS.stream()
            .filter(id -> id.equals(scope.id) || scope.includesAny(leavesById.get(id)))
            .toList();
    ordersById.put(
        saveOrder(
            scope.id != null
                ? new ErasureService.IdScope(List.of(scope.id))
                : new ErasureService.SelectorScope(
                    Selector.parseExact(scope.formatSelector().getBytes(UTF_8)))),
        scope);
    orderedIds.addAll(targetIds);
    checkChanges(targetIds::contains);
    for (String id : targetIds.stream().filter(this::isHeld).toList()) {
      Set<String> names = new TreeSet<>(holdsByName.keySet());
      names.removeIf(name -> !holdsByName.get(name).includesAny(leavesById.get(id)));
      retainedTargets.add(
          new RetainedTarget(List.copyOf(leavesById.get(id)), names, takeSnapshot()));
    }
  }

  private void releaseRandomOrder() {
    if (!ordersById.isEmpty()) {
      String orderId = pickElement(List.copyOf(ordersById.keySet()));
      history.add("release order " + ordersById.get(orderId));
      releaseOrder(orderId);
      checkChanges(_ -> false);
    }
  }

  private void reshardDatabase() {
    int shardCount = 2 * cluster.getDatabase().getShardCount();
    if (shardCount <= MAX_SHARD_COUNT) {
      checkRetainedTargets();
      prepareReplacement();
      history.add("reshard");
      fixture.callBackups(
          service ->
              service
                  .getRestores()
                  .beginReshard(cluster.getDatabase(), shardCount, "step" + history.size()));
      restores.waitUntil(() -> cluster.getDatabase().getShardCount() == shardCount);
      // The fixture cannot split the shards of a backup.
      snapshots.clear();
      discardBackups();
      retainedTargets.clear();
      takeSnapshot();
      checkChanges(_ -> false);
    }
  }

  private Snapshot takeSnapshot() {
    history.add("backup " + snapshots.size());
    snapshots.add(new Snapshot(takeBackup(), readLeaves()));
    return snapshots.getLast();
  }

  /** Returns the listed ids. A new database gets the latest registry. */
  private Set<String> restoreSnapshot(Snapshot snapshot, boolean replacesDatabase) {
    prepareReplacement();
    history.add((replacesDatabase ? "replace with " : "restore ") + snapshots.indexOf(snapshot));
    UploadResult result = restoreBackup(snapshot.backup, replacesDatabase);
    Set<String> listedIds =
        result.unresolved().stream().map(document -> document.id()).collect(Collectors.toSet());
    Map<String, List<SavedLeaf>> restored = readSettledLeaves();
    for (String id : IDS) {
      List<SavedLeaf> backupLeaves = snapshot.leavesById.get(id);
      if (replacesDatabase && isHeld(id)) {
        assertThat(restored.get(id)).containsExactlyInAnyOrderElementsOf(leavesById.get(id));
      } else if (!listedIds.contains(id) && !mayBeOrdered(id, backupLeaves)) {
        int purgeStep = purgeStepsById.getOrDefault(id, 0);
        assertThat(backupLeaves)
            .filteredOn(leaf -> leaf.step > purgeStep)
            .allMatch(restored.get(id)::contains);
      }
    }
    leavesById = restored;
    return listedIds;
  }

  private boolean mayBeOrdered(String id, List<SavedLeaf> leaves) {
    return orderedIds.contains(id)
        || ordersById.values().stream().anyMatch(scope -> scope.includesAny(leaves));
  }

  private void checkRetainedTargets() {
    for (RetainedTarget target : retainedTargets) {
      String id = target.leaves.getFirst().id;
      if (!leavesById.get(id).containsAll(target.leaves)
          && !restoreSnapshot(target.snapshot, false).contains(id)) {
        assertThat(leavesById.get(id))
            .as("held by %s", target.holdNames)
            .containsAll(target.leaves);
      }
    }
  }

  private void checkEndOfOrders() {
    List<RetainedTarget> targets = List.copyOf(retainedTargets);
    List.copyOf(holdsByName.keySet()).forEach(this::endHold);
    ordersById.keySet().forEach(id -> fixture.waitForState(id, Receipt.State.ERASED));
    targets.forEach(target -> purgedLeaves.addAll(target.leaves));
    restoreSnapshot(
        targets.isEmpty() ? pickElement(snapshots) : pickElement(targets).snapshot, true);
  }

  /** Outside a restore, a leaf ends only through a purge of an id that no hold covers. */
  void checkChanges(Predicate<String> mayBePurged) {
    Map<String, List<SavedLeaf>> current = readSettledLeaves();
    for (String id : IDS) {
      assertThat(leavesById.get(id)).containsAll(current.get(id));
      if (isHeld(id) || !mayBePurged.test(id) || !current.get(id).isEmpty()) {
        assertThat(current.get(id)).containsAll(leavesById.get(id));
      } else {
        leavesById.get(id).forEach(this::recordPurge);
      }
    }
    leavesById = current;
  }

  private void recordPurge(SavedLeaf leaf) {
    for (SavedLeaf each = leaf; each != null; each = each.parent) {
      purgedLeaves.add(each);
    }
  }

  private Map<String, List<SavedLeaf>> readSettledLeaves() {
    scheduler.runFor(Duration.ofSeconds(3));
    Map<String, List<SavedLeaf>> current = readLeaves();
    current.values().forEach(leaves -> assertThat(leaves).noneMatch(purgedLeaves::contains));
    return current;
  }

  private Map<String, List<SavedLeaf>> readLeaves() {
    Map<String, List<SavedLeaf>> current = new TreeMap<>();
    for (String id : IDS) {
      current.put(id, new ArrayList<>(readRevisions(id).stream().map(savedLeaves::get).toList()));
    }
    return current;
  }

  private boolean isHeld(String id) {
    return holdsByName.values().stream().anyMatch(scope -> scope.includesAny(leavesById.get(id)));
  }

  /** A selector mostly matches a stored leaf. */
  private Scope createRandomScope() {
    String id = pickElement(IDS);
    if (fixture.random.nextInt(3) == 0) {
      return new Scope(id, -1);
    }
    return leavesById.get(id).isEmpty() || fixture.random.nextInt(4) == 0
        ? new Scope(null, fixture.random.nextInt(PATIENT_COUNT))
        : new Scope(null, pickElement(leavesById.get(id)).patient);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(fixture.random.nextInt(elements.size()));
  }

  /** Returns false after status 403. */
  private static boolean runUnlessForbidden(Runnable request) {
    try {
      request.run();
      return true;
    } catch (DatabaseException failure) {
      DatabaseException.requireStatus(failure, 403);
      return false;
    }
  }
}
