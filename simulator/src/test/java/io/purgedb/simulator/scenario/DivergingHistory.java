package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.selectBody;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.rule.LegalHold;
import io.purgedb.selector.JsonTrees;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends random requests to one cluster, and records what they did. Each write has a token of its
 * own, and the record has the whole ancestry, which the database stems.
 */
final class DivergingHistory {
  /** {@code parent} is null for a root. */
  record Write(String id, String token, String patient, boolean isDeleted, Write parent) {
    boolean descendsFrom(Write other) {
      return token.equals(other.token) || (parent != null && parent.descendsFrom(other));
    }

    boolean isLocal() {
      return id.startsWith("_local/");
    }

    @Override
    public String toString() {
      return "%s(%s, %s%s)".formatted(token, id, patient, isDeleted ? ", deleted" : "");
    }
  }

  /** {@code patient} is that of a selector order, or null. */
  record Purge(String id, List<Write> leaves, boolean isWhole, String patient) {}

  record Order(String id, String patient) {}

  static final List<String> IDS =
      Stream.concat(
              IntStream.range(0, 8).mapToObj(index -> "d" + index),
              Stream.of("_local/a", "_local/b"))
          .toList();

  private static final int PATIENT_COUNT = 8;

  final Region region;
  final List<Purge> purges = new ArrayList<>();
  final List<Order> orders = new ArrayList<>();
  final Set<String> retainedIds = new HashSet<>();
  final Set<Write> writes = new HashSet<>();
  final List<String> log = new ArrayList<>();
  private final StandbyFixture fixture;
  private final SplittableRandom random;
  private final Map<String, Write> writesByToken;

  /** Both clusters share {@code writesByToken}. */
  DivergingHistory(StandbyFixture fixture, Region region, Map<String, Write> writesByToken) {
    this.fixture = fixture;
    this.region = region;
    this.writesByToken = writesByToken;
    random = fixture.random;
  }

  void runRequests(int count) {
    for (int index = 0; index < count; index++) {
      try {
        runRequest(IDS.get(random.nextInt(IDS.size())), "p" + random.nextInt(PATIENT_COUNT));
      } catch (CompletionException refusal) {
        DatabaseException.requireStatus(refusal, 403);
        log.add("refused");
      }
    }
  }

  /** Places a hold on a new leaf, and saves an order that retains it. */
  void saveRetainingOrder() {
    String id = IDS.get(random.nextInt(8));
    String patient = "retained" + log.size();
    try {
      saveConflict(id, null, patient);
    } catch (CompletionException refusal) {
      DatabaseException.requireStatus(refusal, 403);
    }
    retainedIds.add(id);
    log.add("hold and order " + patient);
    region.placeSelectorHold(patient, patient);
    boolean isStanding = random.nextBoolean();
    if (random.nextBoolean()) {
      recordWholePurge(
          id, () -> region.saveOrder(new ErasureService.IdScope(List.of(id)), isStanding));
    } else {
      orders.add(new Order(region.saveOrder(selectBody(patient), isStanding), patient));
    }
  }

  List<Write> readLeaves(String id) {
    return region.readState(id).leaves().stream().map(this::getWrite).toList();
  }

  List<Write> readAllLeaves() {
    return IDS.stream().flatMap(id -> readLeaves(id).stream()).toList();
  }

  /** Returns the leaves of the documents that a hold with {@code isIncluded} covers. */
  List<Write> readHeldLeaves(Predicate<LegalHold> isIncluded) {
    return IDS.stream()
        .filter(
            id ->
                region.getDatabase().getHolds().findHoldNames(region.readState(id)).stream()
                    .map(region.getDatabase().getHolds()::findHold)
                    .anyMatch(isIncluded))
        .flatMap(id -> readLeaves(id).stream())
        .toList();
  }

  private void runRequest(String id, String patient) {
    List<Leaf> leaves = region.readState(id).leaves();
    Leaf leaf = leaves.isEmpty() ? null : leaves.get(random.nextInt(leaves.size()));
    int choice = random.nextInt(id.startsWith("_local/") ? 55 : 100);
    if (choice < 45) {
      saveUpdate(id, leaf, patient, leaf != null && choice < 5 && !id.startsWith("_local/"));
    } else if (choice < 55) {
      saveUpdates(id, leaf, patient);
    } else if (choice < 70) {
      saveConflict(id, leaf, patient);
    } else if (choice < 78 && leaf != null) {
      log.add("purge " + getWrite(leaf));
      recordPurges(
          null,
          () -> region.saveEdit(new Edit.Purge(id.getBytes(UTF_8), List.of(leaf.revision()))));
    } else if (choice < 83) {
      log.add("purge " + id);
      recordWholePurge(id, () -> region.purgeDocument(id));
    } else if (choice < 85) {
      log.add("order " + id);
      recordWholePurge(
          id,
          () -> region.saveOrder(new ErasureService.IdScope(List.of(id)), random.nextBoolean()));
    } else if (choice < 92) {
      boolean isStanding = random.nextBoolean();
      log.add("order " + patient + (isStanding ? " standing" : ""));
      recordPurges(
          patient,
          () -> orders.add(new Order(region.saveOrder(selectBody(patient), isStanding), patient)));
    } else if (choice < 95) {
      region.listReceipts().stream()
          .filter(Receipt::standing)
          .findFirst()
          .ifPresent(
              receipt -> {
                log.add("release " + receipt.id());
                region.releaseOrder(receipt.id());
              });
    } else if (choice < 98 || region.listHoldNames().isEmpty()) {
      String name = "hold" + random.nextInt(1 << 20);
      log.add(name + " " + patient);
      region.placeSelectorHold(name, patient);
    } else {
      log.add("release " + region.listHoldNames().getFirst());
      recordPurges(null, () -> releaseHold(region.listHoldNames().getFirst()));
    }
  }

  /** Waits until the orders have purged what only this hold retained. */
  private void releaseHold(String name) {
    region.releaseHold(name);
    fixture.pollUntil(
        () ->
            region.listReceipts().stream()
                .noneMatch(receipt -> receipt.legalHolds().contains(name)));
  }

  /** The purge of an id also covers the edits of the trees that earlier purges have removed. */
  private void recordWholePurge(String id, Runnable request) {
    recordPurges(null, request);
    if (readLeaves(id).isEmpty() && purges.stream().anyMatch(purge -> purge.id().equals(id))) {
      purges.add(new Purge(id, List.of(), true, null));
    }
  }

  private void recordPurges(String patient, Runnable request) {
    List<Write> before = readAllLeaves();
    request.run();
    List<Write> after = readAllLeaves();
    for (String id : IDS) {
      List<Write> purged =
          before.stream().filter(write -> write.id().equals(id) && !after.contains(write)).toList();
      if (!purged.isEmpty()) {
        purges.add(
            new Purge(
                id, purged, after.stream().noneMatch(write -> write.id().equals(id)), patient));
      }
    }
  }

  /** Makes more edits than the history retains. */
  private void saveUpdates(String id, Leaf first, String patient) {
    Leaf leaf = first;
    for (int index = 0; index < 12; index++) {
      leaf = saveUpdate(id, leaf, patient, false);
    }
  }

  private Leaf saveUpdate(String id, Leaf parent, String patient, boolean isDeleted) {
    Write write = createWrite(id, parent == null ? null : getWrite(parent), patient, isDeleted);
    return saveWrite(
        write,
        new Edit.Update(
            id.getBytes(UTF_8), parent == null ? null : parent.revision(), createBody(write)));
  }

  /** Replicates a sibling of {@code leaf}, or a root. */
  private void saveConflict(String id, Leaf leaf, String patient) {
    boolean isRoot = leaf == null || leaf.getAncestorCount() == 0;
    Write write = createWrite(id, isRoot ? null : getWrite(leaf).parent(), patient, false);
    List<Revision> path =
        new ArrayList<>(isRoot ? List.of(new Revision(1, 0, 0)) : leaf.getPath(Integer.MAX_VALUE));
    path.set(0, new Revision(path.getFirst().generation(), random.nextLong(), random.nextLong()));
    saveWrite(write, new Edit.Replicate(id.getBytes(UTF_8), path, createBody(write)));
  }

  private Write createWrite(String id, Write parent, String patient, boolean isDeleted) {
    Write write = new Write(id, "t" + writesByToken.size(), patient, isDeleted, parent);
    writesByToken.put(write.token(), write);
    return write;
  }

  private Leaf saveWrite(Write write, Edit edit) {
    log.add(write + " from " + write.parent());
    region.saveEdit(edit);
    writes.add(write);
    return region.readState(write.id()).leaves().stream()
        .filter(leaf -> getWrite(leaf).equals(write))
        .findFirst()
        .orElseThrow();
  }

  private static Content createBody(Write write) {
    String json = "{\"patient\":\"%s\",\"token\":\"%s\"}".formatted(write.patient(), write.token());
    return new Content(write.isDeleted(), json.getBytes(UTF_8), new byte[0]);
  }

  private Write getWrite(Leaf leaf) {
    return writesByToken.get(JsonTrees.parse(leaf.content().body()).path("token").asString());
  }
}
