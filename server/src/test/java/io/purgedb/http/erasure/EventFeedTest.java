package io.purgedb.http.erasure;

import static io.purgedb.http.erasure.MirrorConsumer.PATH;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.SimulatedClient.Reply;
import io.purgedb.node.Worker;
import io.purgedb.rule.HoldScope;
import io.purgedb.rule.LegalHold;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Consumers of three ranges mirror a database of five simulated nodes. */
class EventFeedTest {
  private static final int NODE_COUNT = 5;
  private static final String BODY = "{\"note\":\"asthma\"}";

  private final QueryCluster cluster = new QueryCluster(NODE_COUNT, 8);
  private final List<String> ids = QueryCluster.createIds("p", 300);
  private final List<MirrorConsumer> consumers = new ArrayList<>();
  private final Map<String, List<String>> idsByHold = new TreeMap<>();
  private final Set<String> deletedIds = new HashSet<>();
  private SplittableRandom random = new SplittableRandom(0);
  private int isolatedNodeId = -1;

  private SimulatedClient connectClient() {
    int nodeId = random.nextInt(NODE_COUNT);
    nodeId = nodeId == isolatedNodeId ? 0 : nodeId;
    RouteTable routes = new RouteTable();
    new PurgeFeedRoutes(
            new PurgeFeed(cluster.getWorkers(nodeId).stream().map(Worker::getParts).toList()),
            cluster.getQueries(nodeId))
        .addTo(routes);
    return new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);
  }

  private void loadMirror() {
    cluster.write(ids, BODY);
    cluster.write("_design/app", "{}");
    Reply reply = connectClient().sendPut(PATH + "?ranges=3", "");
    assertThat(reply.status()).as(reply.text()).isEqualTo(201);
    reply
        .json()
        .get("cursors")
        .forEach(
            text -> consumers.add(new MirrorConsumer(text.stringValue(), this::connectClient)));
    assertThat(takeEvents()).hasSameSizeAs(ids);
  }

  /** Lets all consumers catch up, checks their documents, and returns their new events. */
  private List<String> takeEvents() {
    List<String> events = new ArrayList<>();
    Map<String, String> mirrored = new HashMap<>();
    for (MirrorConsumer consumer : consumers) {
      consumer.catchUp(random.nextInt(10, 200));
      events.addAll(consumer.events);
      consumer.events.clear();
      assertThat(mirrored.keySet()).noneMatch(consumer.revisions::containsKey);
      mirrored.putAll(consumer.revisions);
    }
    Map<String, String> expected = new HashMap<>();
    cluster.revisions.forEach((id, revision) -> expected.put(id, revision.toString()));
    expected.keySet().removeIf(id -> id.startsWith("_") || deletedIds.contains(id));
    expected.keySet().removeIf(this::isBlocked);
    mirrored.entrySet().removeIf(entry -> entry.getValue() == null && isBlocked(entry.getKey()));
    assertThat(mirrored).isEqualTo(expected);
    return events;
  }

  private boolean isBlocked(String id) {
    return idsByHold.values().stream().anyMatch(heldIds -> heldIds.contains(id));
  }

  private void placeHold(String name, List<String> heldIds) {
    HoldScope scope = HoldScope.createForIds(cluster.getDatabase().hashKey(), heldIds);
    setHold(
        name,
        new LegalHold(name, "case", "admin", "2027-01-01T00:00:00Z", true, 1, scope).formatJson());
    idsByHold.put(name, List.copyOf(heldIds));
  }

  private void releaseHold(String name) {
    setHold(name, null);
    idsByHold.remove(name);
  }

  private void setHold(String name, String json) {
    cluster.await(
        cluster.metadata.submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(), LegalHoldRules.PROPERTY_PREFIX + name, json)));
  }

  private void expireCheckpoints() {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      for (Worker worker : cluster.getWorkers(nodeId)) {
        for (ShardStore copy : worker.getParts().store().getShards()) {
          cluster.await(
              worker
                  .getReplication()
                  .expireCheckpoint(copy.getShard(), PurgeCheckpoint.EXTERNAL_PREFIX + "mirror"));
        }
      }
    }
  }

  private static List<String> formatEvents(String type, List<String> eventIds) {
    return eventIds.stream().map(id -> type + " " + id).toList();
  }

  private String listDetachedConsumers() {
    return connectClient()
        .sendGet("/patients/_purge_consumers")
        .json()
        .path("detached_consumers")
        .toString();
  }

  @Test
  void deliversUpdatesDeletionsPurgesAndRecreations() {
    loadMirror();
    cluster.write(ids.get(0), BODY);
    cluster.delete(ids.get(1));
    deletedIds.add(ids.get(1));
    cluster.purge(ids.subList(2, 4));
    cluster.write(ids.get(3), BODY);
    cluster.purge(List.of("_design/app"));

    assertThat(takeEvents())
        .containsOnly(
            "put " + ids.get(0),
            "remove " + ids.get(1),
            "remove " + ids.get(2),
            "put " + ids.get(3));
  }

  @Test
  void holdAndItsReleaseSendOnlyTheAffectedDocuments() {
    loadMirror();
    placeHold("first", ids.subList(0, 100));
    assertThat(takeEvents()).hasSameElementsAs(formatEvents("block", ids.subList(0, 100)));

    placeHold("second", List.of(ids.get(99), ids.get(100), "later"));
    assertThat(takeEvents()).hasSameElementsAs(formatEvents("block", ids.subList(99, 101)));
    cluster.write("later", BODY);
    assertThat(takeEvents()).containsOnly("block later");

    releaseHold("second");
    assertThat(takeEvents())
        .filteredOn(event -> !event.startsWith("block"))
        .containsExactlyInAnyOrder("put later", "put " + ids.get(100));
  }

  @Test
  void reseedSendsOnlyTheDifferencesAndEndsWhenTheConsumerSaysSo() {
    loadMirror();
    expireCheckpoints();
    cluster.purge(ids.subList(0, 20));
    cluster.write(ids.subList(20, 30), BODY);
    cluster.write("new", BODY);

    assertThat(takeEvents())
        .hasSameElementsAs(
            Stream.of(
                    formatEvents("remove", ids.subList(0, 20)),
                    formatEvents("put", ids.subList(20, 30)),
                    List.of("put new"))
                .flatMap(List::stream)
                .toList());
    takeEvents();
    assertThat(consumers).allMatch(consumer -> consumer.reseedCount == 1);
    assertThat(listDetachedConsumers()).isEqualTo("[\"mirror\"]");
    ObjectNode end = consumers.getFirst().createBody().put("reseeded", true);
    assertThat(connectClient().sendPut(PATH + "/checkpoint", end.toString()).status())
        .isEqualTo(200);
    assertThat(listDetachedConsumers()).isEmpty();
  }

  @Test
  void reseedIntoAReplacedDatabaseStartsItsChangesAgain() {
    loadMirror();
    cluster.await(cluster.metadata.submit(new MetadataCommand.DeleteDatabase("patients")));
    cluster.await(cluster.metadata.submit(new MetadataCommand.CreateDatabase("patients", 2)));
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    cluster.revisions.clear();
    consumers.forEach(consumer -> consumer.revisions.clear());
    cluster.write(ids.subList(0, 10), BODY);

    takeEvents();
    takeEvents();

    assertThat(consumers).allMatch(consumer -> consumer.reseedCount > 0);
  }

  @Test
  void commitReleasesOnlyThePurgesOfItsRange() {
    loadMirror();
    cluster.purge(ids.subList(0, 100));
    consumers.getFirst().catchUp(1000);
    cluster.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(takeEvents()).hasSameElementsAs(formatEvents("remove", ids.subList(0, 100)));
    assertThat(consumers).allMatch(consumer -> consumer.reseedCount == 0);
  }

  @Test
  void comparisonSkipsOtherRangesAndRefusesBadInput() {
    loadMirror();
    MirrorConsumer first = consumers.getFirst();
    String otherId = consumers.getLast().revisions.keySet().iterator().next();
    ObjectNode body = first.createBody();
    body.putObject("revisions").putNull(otherId);

    assertThat(connectClient().sendPost(PATH + "/compare", body.toString()).json())
        .hasToString("{\"events\":[],\"skipped\":[\"" + otherId + "\"]}");
    for (String revisions : List.of("[]", "{\"a\":1}", "{\"a\":\"x\"}", "{\"_local/a\":null}")) {
      String text = "{\"cursor\":\"%s\",\"revisions\":%s}".formatted(first.cursor, revisions);
      assertThat(connectClient().sendPost(PATH + "/compare", text).status()).isEqualTo(400);
    }
    for (String cursor :
        List.of("", "e1.", first.cursor + "0", first.cursor.replace("e1.e", "e1.f"))) {
      String text = "{\"cursor\":\"%s\"}".formatted(cursor);
      assertThat(connectClient().sendPost(PATH + "/events", text).status()).isEqualTo(400);
    }
    assertThat(connectClient().sendPut(PATH + "2?ranges=9", "").status()).isEqualTo(400);
  }

  /** The consumers advance by single batches between the edits, holds and faults. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void mirrorConvergesThroughFaults(long seed) {
    random = new SplittableRandom(seed);
    loadMirror();
    for (int step = 1; step <= 120; step++) {
      int start = random.nextInt(ids.size() - 40);
      List<String> range = ids.subList(start, start + random.nextInt(1, 40));
      List<String> editable = range.stream().filter(id -> !isBlocked(id)).toList();
      String holdName = "hold" + random.nextInt(3);
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> cluster.write(editable, BODY);
        case 3, 4 -> cluster.purge(editable);
        case 5, 6, 7 -> {
          if (idsByHold.containsKey(holdName)) {
            releaseHold(holdName);
          } else {
            placeHold(holdName, range);
          }
        }
        case 8 -> {
          healNetwork();
          cluster.restartNode(random.nextInt(NODE_COUNT));
        }
        case 9 -> {
          healNetwork();
          isolatedNodeId = random.nextInt(1, NODE_COUNT);
          cluster.network.isolate(isolatedNodeId);
          cluster.scheduler.runFor(Duration.ofSeconds(3));
        }
        case 10 -> {
          if (random.nextInt(3) == 0) {
            expireCheckpoints();
          }
        }
        default -> healNetwork();
      }
      consumers.get(random.nextInt(consumers.size())).consumeBatch(random.nextInt(1, 20));
      if (step % 20 == 0) {
        takeEvents();
      }
    }
  }

  private void healNetwork() {
    cluster.network.heal();
    isolatedNodeId = -1;
    cluster.scheduler.runFor(Duration.ofSeconds(5));
  }
}
