package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.admin.AdminService;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.ChunkService;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.rule.HoldScope;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.Futures;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEncryption;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.testing.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Simulated nodes with production storage, replication and indexes, and one database. */
public final class QueryCluster {
  record Node(
      SimulatedProcess process,
      SimulatedFileSystem fileSystem,
      DocumentService documents,
      QueryService queries,
      List<Worker> workers) {}

  private static final int WORKER_COUNT = 2;

  public final Scheduler scheduler = new Scheduler(1);
  public final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  public final InMemoryMetadataService metadata;
  public final Map<String, Revision> revisions = new HashMap<>();
  private final Map<Integer, Node> nodes = new HashMap<>();
  private final Worker.Config config;

  public QueryCluster(int nodeCount, int shardCount) {
    this(nodeCount, shardCount, false);
  }

  public QueryCluster(int nodeCount, int shardCount, boolean isPartitioned) {
    this(nodeCount, shardCount, isPartitioned, Worker.Config.DEFAULT);
  }

  public QueryCluster(int nodeCount, int shardCount, boolean isPartitioned, Worker.Config config) {
    this.config = config;
    metadata = new InMemoryMetadataService(nodeCount);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      startNode(nodeId, createFileSystem());
    }
    scheduler.runFor(Duration.ofMillis(100));
    metadata
        .submit(new MetadataCommand.CreateDatabase("patients", shardCount, isPartitioned))
        .join();
    scheduler.runFor(Duration.ofSeconds(1));
  }

  SimulatedFileSystem createFileSystem() {
    SimulatedFileSystem fileSystem = new SimulatedFileSystem(scheduler.createRandom());
    fileSystem.setCacheMissRate(0.2);
    return fileSystem;
  }

  void startNode(int nodeId, SimulatedFileSystem fileSystem) {
    SimulatedProcess process = scheduler.createProcess("node" + nodeId);
    List<Worker> workers = new ArrayList<>();
    for (int index = 0; index < WORKER_COUNT; index++) {
      int workerIndex = index;
      SimulatedEventLoop loop = process.createLoop();
      workers.add(
          scheduler.await(
              CompletableFuture.supplyAsync(
                  () -> openWorker(loop, fileSystem, nodeId, workerIndex), loop)));
    }
    DocumentService documents =
        new DocumentCoordinator(
            workers.stream().map(Worker::getReplication).toList(), WriteRouting.LOCAL_COPY);
    QueryService queries =
        new QueryService(
            workers.stream().map(Worker::getQueryWorker).toList(), documents, metadata);
    nodes.put(nodeId, new Node(process, fileSystem, documents, queries, workers));
  }

  public SimulatedProcess getProcess(int nodeId) {
    return getNode(nodeId).process();
  }

  /** Crashes the process of a node, and starts it again on the same files. */
  public void restartNode(int nodeId) {
    getNode(nodeId).process().crash();
    getFileSystem(nodeId).crashProcess();
    startNode(nodeId, getFileSystem(nodeId));
    scheduler.runFor(Duration.ofSeconds(2));
  }

  private Worker openWorker(
      SimulatedEventLoop loop, SimulatedFileSystem fileSystem, int nodeId, int workerIndex) {
    try {
      Path directory = Path.of("/data/worker" + workerIndex);
      return new Worker(
          loop,
          fileSystem,
          new SimulatedEncryption(loop.getNanos(), nodeId * WORKER_COUNT + workerIndex)
              .setHasKey(true)
              .openDirectory(fileSystem, directory),
          network.createEndpoint(nodeId, workerIndex, loop),
          metadata,
          directory,
          null,
          workerIndex,
          WORKER_COUNT,
          config);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  Node getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public List<Worker> getWorkers(int nodeId) {
    return getNode(nodeId).workers();
  }

  public SimulatedFileSystem getFileSystem(int nodeId) {
    return getNode(nodeId).fileSystem();
  }

  public AdminService createAdminService(int nodeId) {
    return new AdminService(
        getWorkers(nodeId).stream().map(Worker::getAdminWorker).toList(), metadata);
  }

  /** Stores attachments above 4 bytes in chunks of 7 bytes. */
  public AttachmentService createAttachmentService(int nodeId) {
    DocumentService documents = getNode(nodeId).documents();
    return new AttachmentService(
        documents, (ChunkService) documents, new AttachmentService.Sizes(4, 7));
  }

  public EditPipeline createPipeline(int nodeId) {
    return EditPipeline.createForNode(
        getWorkers(nodeId).getFirst().getLoop(),
        getNode(nodeId).documents(),
        getQueries(nodeId),
        createAttachmentService(nodeId));
  }

  public DocumentService getDocuments(int nodeId) {
    return getNode(nodeId).documents();
  }

  public QueryService getQueries(int nodeId) {
    return getNode(nodeId).queries();
  }

  public DatabaseInfo getDatabase() {
    return metadata.getCurrent().databases().get("patients");
  }

  /** Creates or updates each of {@code ids} through node 0. */
  public void write(List<String> ids, String body) {
    writeContent(ids, createContent(body));
  }

  public void write(String id, String body) {
    write(List.of(id), body);
  }

  public void delete(String id) {
    writeContent(List.of(id), Content.TOMBSTONE);
  }

  public void purge(List<String> ids) {
    await(
        Futures.collectAll(
            ids.stream().map(id -> startEdit(new Edit.PurgeAll(id.getBytes(UTF_8)))).toList()));
    ids.forEach(revisions::remove);
  }

  public void blockReads(String id) {
    HoldScope scope = HoldScope.createForIds(getDatabase().hashKey(), List.of(id));
    LegalHold hold = new LegalHold("case", "case", "admin", "2027-01-01T00:00:00Z", true, 1, scope);
    await(
        metadata.submit(
            new MetadataCommand.SetDatabaseProperty(
                getDatabase().id(),
                LegalHoldRules.PROPERTY_PREFIX + hold.name(),
                hold.formatJson())));
  }

  public CompletableFuture<EditResult> startEdit(Edit edit) {
    return getQueries(0).getDocumentService().edit(getDatabase(), edit);
  }

  public CompletableFuture<Revision> startWrite(String id, Content content) {
    return startEdit(new Edit.Update(id.getBytes(UTF_8), revisions.get(id), content))
        .thenApply(result -> revisions.compute(id, (_, _) -> result.revisions().getFirst()));
  }

  public <T> T await(CompletableFuture<T> future) {
    return scheduler.await(future);
  }

  public DatabaseException awaitFailure(CompletableFuture<?> future) {
    scheduler.runUntil(future::isDone);
    return (DatabaseException) future.exceptionNow();
  }

  private void writeContent(List<String> ids, Content content) {
    for (int start = 0; start < ids.size(); start += 200) {
      await(
          Futures.collectAll(
              ids.stream().skip(start).limit(200).map(id -> startWrite(id, content)).toList()));
    }
  }

  public static Content createContent(String body) {
    return new Content(false, body.getBytes(UTF_8), new byte[0]);
  }

  public static List<String> createIds(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + (100_000 + index)).toList();
  }

  static String getId(Document document) {
    return new String(document.id(), UTF_8);
  }
}
