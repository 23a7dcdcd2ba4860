package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.admin.AdminJson;
import io.purgedb.backup.BackupService;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.node.Worker;
import io.purgedb.replication.Replication;
import io.purgedb.rule.LegalHold;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.standby.LinkStatus;
import io.purgedb.standby.PeerCluster;
import io.purgedb.standby.Resolution;
import io.purgedb.standby.StandbyService;
import io.purgedb.testing.Scheduler;
import io.purgedb.users.UserDeletions;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Two clusters, and a link between them that delays, repeats and loses messages. */
final class StandbyFixture {
  static final String NAME = "records";
  static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int READ_CLUSTER_ID = 28;

  record Services(
      SimulatedNode node, ErasureService erasures, BackupService backups, StandbyService standbys) {
    LegalHoldService openHolds() {
      return new LegalHoldService(backups.getContext().loop(), node.metadata, erasures);
    }

    /** Resolves the name as the HTTP API does. */
    DatabaseInfo getDatabase() {
      ClusterMetadata state = node.metadata.readLatest().join();
      LinkRules.checkNotStandby(state, NAME);
      return state.findServingDatabase(NAME);
    }
  }

  final Scheduler scheduler;
  final SplittableRandom random;
  private final int shardCount;
  final Region east;
  final Region west;
  double lossRate;

  /** The link loses each message that has one of these texts. */
  final Set<String> droppedTexts = new TreeSet<>();

  /** As {@link #droppedTexts}, also for the messages and repetitions that are in flight. */
  final Set<String> undeliveredTexts = new TreeSet<>();

  /** The link delivers each message that has one of these texts, and loses its response. */
  final Set<String> unansweredTexts = new TreeSet<>();

  /** Receives the messages of {@link #east} if it is not null. */
  private Region replacement;

  StandbyFixture(long seed) {
    this(seed, 3);
  }

  StandbyFixture(long seed, int shardCount) {
    this.shardCount = shardCount;

    scheduler = new Scheduler(seed);
    random = scheduler.createRandom();
    east = new Region();
    west = new Region();
    west.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
  }

  /** Makes {@link #west} a complete standby of {@link #east}. */
  StandbyFixture addStandby() {
    east.runCommand(standbys -> standbys.addStandby(NAME));
    waitForStandby();
    return this;
  }

  /** Gives the URLs of {@link #west} to an empty cluster. */
  void replaceStandbyCluster() {
    replacement = new Region();
    replacement.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
  }

  Region getPrimary() {
    return west.hasPhase(LinkPhase::isServing) ? west : east;
  }

  /** Waits until the standby has every change that was saved before the call. */
  void waitForStandby() {
    waitUntil(
        () ->
            getPrimary().hasPhase(LinkPhase.PRIMARY::equals)
                && getPrimary().getPeer().hasPhase(LinkPhase.STANDBY::equals));
    Set<String> times = new HashSet<>();
    pollUntil(
        () -> {
          Optional.ofNullable(getPrimary().getPeer().readStatus().completeThrough())
              .ifPresent(times::add);
          return times.size() > 2;
        });
  }

  /** Ends every fault of the link, and waits for a complete standby. */
  void healLink() {
    endLinkFaults();
    waitForStandby();
  }

  /**
   * Ends every fault of the link, and returns what the rejoin of {@link #east} leaves unresolved.
   */
  NavigableMap<String, String> startRejoin() {
    endLinkFaults();
    waitUntil(
        () -> east.hasPhase(phase -> phase == LinkPhase.UNRESOLVED || phase == LinkPhase.STANDBY));
    return east.resolveHandover(Set.of(), false);
  }

  private void endLinkFaults() {
    lossRate = 0;
    droppedTexts.clear();
    undeliveredTexts.clear();
    unansweredTexts.clear();
  }

  /** Returns the text that only the messages of the peer method {@code methodId} have. */
  static String formatMethodText(int methodId) {
    return "\"method_id\":" + methodId + ",";
  }

  void waitUntil(BooleanSupplier condition) {
    scheduler.runUntil(condition, TIMEOUT);
  }

  /** As {@link #waitUntil}, for a condition that sends requests. */
  void pollUntil(BooleanSupplier condition) {
    long deadlineNanos = scheduler.getNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(scheduler.getNanos()).isLessThan(deadlineNanos);
      scheduler.runFor(Duration.ofMillis(100));
    }
  }

  /** Repeats {@code request} on random nodes after status 503, or the 404 of a demotion. */
  <T> CompletableFuture<T> callWithRetries(
      Supplier<Region> region, Function<Services, CompletableFuture<T>> request) {
    return region
        .get()
        .callAnyNode(request)
        .exceptionallyCompose(
            failure -> {
              if (!DatabaseException.hasStatus(failure, 404)) {
                DatabaseException.requireStatus(failure, 503);
              }
              return createDelay(100).thenCompose(_ -> callWithRetries(region, request));
            });
  }

  CompletableFuture<Void> createDelay(long millis) {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    scheduler.schedule(TimeUnit.MILLISECONDS.toNanos(millis), () -> delay.complete(null));
    return delay;
  }

  /** Stores {@code body} as a child of the winner, unless that has it. */
  static CompletableFuture<Boolean> writeBody(Services services, String id, String body) {
    DatabaseInfo database = services.getDatabase();
    DocumentService documents = services.node().getClientDocuments();
    return documents
        .read(database, id.getBytes(UTF_8), false)
        .thenCompose(
            stored -> {
              Leaf winner = stored.getWinner();
              Edit edit =
                  new Edit.Update(
                      id.getBytes(UTF_8),
                      winner == null ? null : winner.revision(),
                      createContent(body));
              return listBodies(stored).contains(body)
                  ? completedFuture(true)
                  : documents.edit(database, edit).thenApply(_ -> true);
            })
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 409);
              return writeBody(services, id, body);
            });
  }

  static CompletableFuture<Document> readDocument(Services services, String id) {
    return services
        .node()
        .getClientDocuments()
        .read(services.getDatabase(), id.getBytes(UTF_8), true);
  }

  /** A body is the value of the field {@code patient}. */
  static Content createContent(String body) {
    return new Content(false, ("{\"patient\":\"" + body + "\"}").getBytes(UTF_8), new byte[0]);
  }

  static List<String> listBodies(Document document) {
    return document.leaves().stream()
        .map(leaf -> JsonTrees.parse(leaf.content().body()).path("patient").asString())
        .toList();
  }

  static ErasureService.SelectorScope selectBody(String body) {
    return new ErasureService.SelectorScope(
        Selector.parseExact(JsonTrees.parse(createContent(body).body())));
  }

  private CompletableFuture<Void> crossLink() {
    return random.nextDouble() < lossRate ? new CompletableFuture<>() : createDelay(40);
  }

  /** One cluster. Its blocking methods repeat their request after status 503. */
  final class Region {
    final SimulatedCluster cluster;
    private final Map<Integer, Services> servicesByNodeId = new HashMap<>();

    private Region() {
      cluster =
          new SimulatedCluster(
              scheduler,
              new ClusterConfig(
                  3,
                  1,
                  shardCount,
                  4,
                  WriteRouting.LOCAL_COPY,
                  ClusterConfig.createSingleShard(random).worker()),
              null);
      for (SimulatedNode node : cluster.nodes) {
        node.setStartListener(() -> startServices(node));
        startServices(node);
      }
    }

    /** Returns a fixture that uses the services of the running nodes, which must not restart. */
    SuppressionFixture createRequests() {
      SuppressionFixture requests = new SuppressionFixture(cluster);
      for (Services services : servicesByNodeId.values()) {
        requests.erasureServices.put(services.node.getQueries(), services.erasures);
        requests.restores.services.put(services.node.getQueries(), services.backups);
      }
      return requests;
    }

    Region getPeer() {
      return this != east ? east : replacement == null ? west : replacement;
    }

    boolean hasPhase(Predicate<LinkPhase> isExpected) {
      return cluster.metadata.getCurrent().databases().values().stream()
          .anyMatch(database -> LinkRules.hasPhase(database, isExpected));
    }

    <T> T runRequest(Function<Services, CompletableFuture<T>> request) {
      CompletableFuture<T> result = callWithRetries(() -> this, request);
      waitUntil(result::isDone);
      return result.join();
    }

    void runCommand(Function<StandbyService, CompletableFuture<?>> command) {
      runRequest(services -> command.apply(services.standbys()).thenApply(_ -> true));
    }

    void forcePromotion() {
      runCommand(standbys -> standbys.forcePromotion(NAME, Instant.EPOCH));
    }

    LinkStatus readStatus() {
      return runRequest(services -> services.standbys().listStatuses()).getFirst();
    }

    void saveBody(String id, String body) {
      runRequest(services -> writeBody(services, id, body));
    }

    void saveEdit(Edit edit) {
      runRequest(
          services -> services.node().getClientDocuments().edit(services.getDatabase(), edit));
    }

    void purgeDocument(String id) {
      saveEdit(new Edit.PurgeAll(id.getBytes(UTF_8)));
    }

    Document readState(String id) {
      return runRequest(services -> readDocument(services, id));
    }

    List<String> readBodies(String id) {
      return listBodies(readState(id));
    }

    String submitOrder(ErasureService.Scope scope) {
      return runRequest(
              services ->
                  services.erasures().submitOrder(services.getDatabase(), scope, "test", "admin"))
          .id();
    }

    void placeHold(String... ids) {
      runRequest(
          services ->
              services
                  .openHolds()
                  .placeHold(
                      services.getDatabase(),
                      new LegalHoldService.HoldRequest(
                          "case", "test", "admin", true, List.of(ids), null, null)));
    }

    void placeSelectorHold(String name, String body) {
      LegalHoldService.HoldRequest request =
          new LegalHoldService.HoldRequest(
              name, "test", "admin", false, List.of(), selectBody(body).selector(), null);
      runRequest(services -> services.openHolds().placeHold(services.getDatabase(), request));
    }

    List<String> listHoldNames() {
      return getDatabase().getHolds().listHolds().stream().map(LegalHold::name).toList();
    }

    void releaseHold() {
      releaseHold("case");
    }

    void releaseHold(String name) {
      runRequest(services -> services.openHolds().releaseHold(services.getDatabase(), name));
    }

    /** Returns the id of an order once its purges are saved. */
    String saveOrder(ErasureService.Scope scope, boolean isStanding) {
      ErasureService.Order order = new ErasureService.Order(scope, "test", "admin", isStanding);
      String orderId =
          runRequest(services -> services.erasures().submitOrder(services.getDatabase(), order))
              .id();
      pollUntil(() -> readReceipt(orderId).savedAt() != null);
      return orderId;
    }

    /** On a former primary: returns the cause of each id that remains unresolved. */
    NavigableMap<String, String> resolveHandover(Set<String> keepIds, boolean dropsOthers) {
      Resolution resolution = new Resolution(keepIds, dropsOthers);
      return runRequest(services -> services.standbys().resolveHandover(NAME, resolution));
    }

    /** Restarts a node on an empty disk, and waits until it has caught up. */
    void rebuildNode(int nodeId) {
      SimulatedNode node = cluster.nodes.get(nodeId);
      node.eraseDisk();
      node.start();
      waitUntil(() -> cluster.nodes.stream().allMatch(SimulatedNode::hasRecovered));
    }

    DatabaseInfo getDatabase() {
      return cluster.metadata.getCurrent().findServingDatabase(NAME);
    }

    void releaseOrder(String orderId) {
      runRequest(
          services -> services.erasures().releaseOrder(services.getDatabase(), orderId, "admin"));
    }

    Receipt readReceipt(String orderId) {
      return runRequest(
          services -> services.erasures().readReceipt(services.getDatabase(), orderId));
    }

    List<Receipt> listReceipts() {
      return runRequest(
          services ->
              services
                  .erasures()
                  .listReceipts(services.getDatabase(), null, ReceiptFilter.NONE, 100));
    }

    Receipt waitForState(String orderId, Receipt.State state) {
      pollUntil(() -> readReceipt(orderId).state() == state);
      return readReceipt(orderId);
    }

    /** Crashes, reboots or isolates one node at a time. */
    CompletableFuture<Void> injectFaults(int faultCount) {
      if (faultCount == 0) {
        return completedFuture(null);
      }
      SimulatedNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      List<Runnable> faults =
          List.of(node::crashProcess, node::cutPower, () -> cluster.network.isolate(node.id));
      return createDelay(random.nextInt(2500))
          .thenRun(faults.get(random.nextInt(faults.size())))
          .thenCompose(_ -> createDelay(random.nextInt(1500)))
          .thenRun(
              () -> {
                cluster.network.heal();
                if (!node.isRunning()) {
                  node.start();
                }
              })
          .thenCompose(_ -> injectFaults(faultCount - 1));
    }

    boolean hasText(String text) {
      return cluster.nodes.stream().anyMatch(node -> node.disk.containsText(text));
    }

    private <T> CompletableFuture<T> callAnyNode(Function<Services, CompletableFuture<T>> request) {
      SimulatedNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      return node.call(() -> completedFuture(servicesByNodeId.get(node.id)).thenCompose(request));
    }

    private void startServices(SimulatedNode node) {
      List<Worker> workers = node.getWorkers();
      List<Replication> replications = workers.stream().map(Worker::getReplication).toList();
      DocumentCoordinator coordinator =
          new DocumentCoordinator(replications, WriteRouting.LOCAL_COPY);
      ErasureService erasures =
          new ErasureService(
              workers.stream().map(Worker::getErasureWorker).toList(),
              coordinator,
              node.getQueries());
      JobRunner runner = workers.getFirst().getJobRunner();
      BackupService backups =
          new BackupService(
              replications,
              coordinator,
              node.getQueries(),
              erasures,
              runner,
              UserDeletions::applyRestoredPurges);
      PeerCluster peer =
          (message, timeout) ->
              sendMessage(message, timeout)
                  .whenCompleteAsync((_, _) -> {}, workers.getFirst().getLoop());
      servicesByNodeId.put(
          node.id,
          new Services(
              node,
              erasures,
              backups,
              new StandbyService(backups.getContext(), peer, runner, node.id)));
    }

    private CompletableFuture<byte[]> sendMessage(byte[] message, Duration timeout) {
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      scheduler.schedule(
          timeout.toNanos(),
          () ->
              response.completeExceptionally(
                  DatabaseException.createUnavailable("The link timed out.")));
      String text = new String(message, StandardCharsets.ISO_8859_1);
      if (droppedTexts.stream().anyMatch(text::contains)) {
        return response;
      }
      if (replacement != null && text.contains(formatMethodText(READ_CLUSTER_ID))) {
        // All simulated clusters have one id.
        return completedFuture(
            Codecs.encode(AdminJson.createCodec(String.class).writer(), "replacement"));
      }
      Supplier<CompletableFuture<byte[]>> delivery =
          () ->
              undeliveredTexts.stream().anyMatch(text::contains)
                  ? new CompletableFuture<>()
                  : getPeer()
                      .callAnyNode(
                          services -> services.standbys().getResponder().answerMessage(message));
      crossLink()
          .thenCompose(
              _ -> {
                if (random.nextInt(10) == 0) {
                  createDelay(random.nextInt(8000)).thenCompose(_ -> delivery.get());
                }
                return delivery.get();
              })
          .whenComplete(
              (bytes, failure) ->
                  (unansweredTexts.stream().anyMatch(text::contains)
                          ? new CompletableFuture<Void>()
                          : crossLink())
                      .thenApply(
                          _ ->
                              failure == null
                                  ? response.complete(bytes)
                                  : response.completeExceptionally(failure)));
      return response;
    }
  }
}
