package io.purgedb.http.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.erasure.OrderCounter;
import io.purgedb.erasure.OrderPosition;
import io.purgedb.erasure.Receipt;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Partition;
import io.purgedb.model.ShardSplit;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.DocumentLoader;
import io.purgedb.shard.ShardQuery;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The devices of each partition, and when each last checked for purges. A device is the unlisted
 * local document {@code device/shard/partition:name}, which names no purge and retains none.
 * Partition and name identify a device: its id keeps the shard index of its registration through
 * every reshard, so each lookup tries the indexes of all former shard counts. Thread-safe.
 */
public final class DeviceRegistry {
  /**
   * The body of a device's document.
   *
   * @param startedAt the start of its latest check, which identifies that check
   * @param startedPosition the orders that were saved before that check; null in an earlier format
   * @param confirmedAt the start of the latest check that it completed
   * @param confirmedPosition the {@code startedPosition} of the completed check
   */
  private record Device(
      String name,
      Instant startedAt,
      @Nullable OrderPosition startedPosition,
      @Nullable Instant confirmedAt,
      @Nullable OrderPosition confirmedPosition) {
    /**
     * The start exceeds that of the previous check, even if another node's clock dated that one.
     */
    Device withNewCheck(Instant now, OrderPosition position) {
      return new Device(
          name,
          now.isAfter(startedAt) ? now : startedAt.plusMillis(1),
          position,
          confirmedAt,
          confirmedPosition);
    }

    Device withConfirmedCheck() {
      return new Device(name, startedAt, startedPosition, startedAt, startedPosition);
    }
  }

  /** The API's view of a {@link Device}. A position would reveal the orders of other partitions. */
  record DeviceRow(String name, Instant startedAt, @Nullable Instant confirmedAt) {}

  private record StoredDevice(int idShard, Device device) {}

  private static final int MAX_PARTITION_DEVICE_COUNT = 10_000;
  private static final String ID_PREFIX = "device/";
  private static final int MAX_NAME_LENGTH = 128;

  /**
   * Each range is a query of all shards, so beyond this many shards one scan of all devices is
   * faster.
   */
  private static final int MAX_RANGE_COUNT = 4;

  private final QueryService queries;
  private final DocumentService documents;

  public DeviceRegistry(QueryService queries, EditPipeline pipeline) {
    this.queries = queries;
    this.documents = pipeline.bindCaller(new EditCaller(null, List.of(), false));
  }

  /**
   * Counts the devices that have completed no check that started after the purges of {@code
   * receipt}, in the partitions of its shards that {@code isAffected} accepts.
   */
  public CompletableFuture<Long> countUnconfirmed(
      DatabaseInfo database, Receipt receipt, Predicate<Partition> isAffected) {
    // No reshard can convert the shards of an order that did not record their count.
    Set<Integer> shards =
        receipt.shardCount() != null
            ? Set.copyOf(receipt.shards())
            : IntStream.range(0, database.getShardCount()).boxed().collect(Collectors.toSet());
    List<String> prefixes =
        shards.size() > MAX_RANGE_COUNT
            ? List.of(ID_PREFIX)
            : shards.stream()
                .flatMap(shard -> listIdShards(database, shard).stream())
                .distinct()
                .map(shard -> ID_PREFIX + shard + "/")
                .toList();
    String instance = queries.computeInstanceStartTime(database);
    return readDevices(
            database,
            prefixes,
            partition ->
                shards.contains(getShard(database, partition)) && isAffected.test(partition))
        .thenApply(
            devices ->
                devices.stream()
                    .map(Device::confirmedPosition)
                    .filter(
                        confirmed ->
                            confirmed == null
                                || receipt.savedAt() == null
                                || !confirmed.includesOrder(receipt.position(), instance))
                    .count());
  }

  /** Registers the device if it is new, and returns the start of its check. */
  CompletableFuture<Instant> startCheck(DatabaseInfo database, Partition partition, String name) {
    List<byte[]> ids = listIds(database, partition, name);
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    return new OrderCounter(database, queries)
        .readPosition()
        .thenCompose(
            position ->
                findDocument(database, ids)
                    .thenCompose(
                        document ->
                            DocumentLoader.hasLiveWinner(document)
                                ? saveDevice(
                                    database,
                                    document.id(),
                                    parseDevice(document).withNewCheck(now, position))
                                : checkCapacity(database, partition)
                                    .thenCompose(
                                        _ ->
                                            saveDevice(
                                                database,
                                                ids.getFirst(),
                                                new Device(name, now, position, null, null)))))
        .thenApply(Device::startedAt);
  }

  /**
   * Has no effect after the start of a later check. Fails with status 404 for an unknown device, or
   * 409 if no check started that late.
   */
  CompletableFuture<?> confirmCheck(
      DatabaseInfo database, Partition partition, String name, Instant startedAt) {
    return findDocument(database, listIds(database, partition, name))
        .thenCompose(
            document -> {
              if (!DocumentLoader.hasLiveWinner(document)) {
                throw DatabaseException.createNotFound("The device is not registered.");
              }
              Device device = parseDevice(document);
              if (startedAt.isAfter(device.startedAt)) {
                throw new DatabaseException(
                    409,
                    "conflict",
                    "`started_at` is after the start of the device's latest check.");
              }
              return startedAt.equals(device.startedAt)
                  ? saveDevice(database, document.id(), device.withConfirmedCheck())
                  : completedFuture(null);
            });
  }

  /** Fails with status 404 for an unknown device. */
  CompletableFuture<?> removeDevice(DatabaseInfo database, Partition partition, String name) {
    return Futures.collectAll(
            listIds(database, partition, name).stream()
                .map(id -> documents.read(database, id, false))
                .toList())
        .thenCompose(
            stored -> {
              List<Document> registered =
                  stored.stream().filter(DocumentLoader::hasLiveWinner).toList();
              if (registered.isEmpty()) {
                throw DatabaseException.createNotFound("missing");
              }
              return Futures.runInSequence(
                  registered.reversed(),
                  document ->
                      documents.edit(
                          database, new Edit.Update(document.id(), null, Content.TOMBSTONE)));
            });
  }

  CompletableFuture<List<DeviceRow>> listDevices(DatabaseInfo database, Partition partition) {
    return readDevices(database, listPrefixes(database, partition), _ -> true)
        .thenApply(
            devices ->
                devices.stream()
                    .map(device -> new DeviceRow(device.name, device.startedAt, device.confirmedAt))
                    .toList());
  }

  /** Returns the first of {@code ids} that is a registered device, or else the last one. */
  private CompletableFuture<Document> findDocument(DatabaseInfo database, List<byte[]> ids) {
    return documents
        .read(database, ids.getFirst(), false)
        .thenCompose(
            document ->
                DocumentLoader.hasLiveWinner(document) || ids.size() == 1
                    ? completedFuture(document)
                    : findDocument(database, ids.subList(1, ids.size())));
  }

  /** Returns each device once, from the document that {@link #findDocument} selects. */
  private CompletableFuture<List<Device>> readDevices(
      DatabaseInfo database, List<String> prefixes, Predicate<Partition> isIncluded) {
    Map<String, StoredDevice> devicesByName = new ConcurrentSkipListMap<>();
    Consumer<Document> collector =
        document -> {
          String[] idParts =
              HiddenIds.getName(document.id()).substring(ID_PREFIX.length()).split("/", 2);
          String partitionName = idParts[1].substring(0, idParts[1].indexOf(':'));
          if (isIncluded.test(new Partition(URLDecoder.decode(partitionName, UTF_8)))) {
            devicesByName.merge(
                idParts[1],
                new StoredDevice(Integer.parseInt(idParts[0]), parseDevice(document)),
                BinaryOperator.maxBy(Comparator.comparingInt(StoredDevice::idShard)));
          }
        };
    return Futures.awaitAll(
            prefixes.stream()
                .map(
                    prefix ->
                        visitDocuments(openRange(database, prefix, Long.MAX_VALUE), collector))
                .toList())
        .thenApply(_ -> devicesByName.values().stream().map(StoredDevice::device).toList());
  }

  private CompletableFuture<Void> checkCapacity(DatabaseInfo database, Partition partition) {
    return openRange(database, listPrefixes(database, partition).getFirst(), 0)
        .readDocumentCount()
        .thenAccept(
            count -> {
              if (count >= MAX_PARTITION_DEVICE_COUNT) {
                throw DatabaseException.createForbidden(
                    "The partition has its limit of " + MAX_PARTITION_DEVICE_COUNT + " devices.");
              }
            });
  }

  private CompletableFuture<Device> saveDevice(DatabaseInfo database, byte[] id, Device device) {
    return documents
        .edit(
            database,
            new Edit.Update(
                id,
                null,
                new Content(false, AdminJson.MAPPER.writeValueAsBytes(device), new byte[0])))
        .thenApply(_ -> device);
  }

  /** {@code prefix} ends with an ASCII separator. */
  private RangeReader openRange(DatabaseInfo database, String prefix, long limit) {
    byte[] upperBound = HiddenIds.createUnlistedId(prefix);
    upperBound[upperBound.length - 1]++;
    return queries.openRange(
        database,
        IdRange.ALL.restrictToScope(
            new IdRange.Scope(HiddenIds.createUnlistedId(prefix), upperBound), true),
        0,
        limit,
        true);
  }

  private static CompletableFuture<Void> visitDocuments(
      RangeReader reader, Consumer<Document> visitor) {
    return reader
        .readBatch()
        .thenCompose(
            batch -> {
              batch.forEach(visitor);
              return reader.isFinished() ? completedFuture(null) : visitDocuments(reader, visitor);
            });
  }

  private static Device parseDevice(Document document) {
    return AdminJson.MAPPER.readValue(document.leaves().getFirst().content().body(), Device.class);
  }

  /** Returns the ids that the device can have. A new device gets the first. */
  private static List<byte[]> listIds(DatabaseInfo database, Partition partition, String name) {
    List<byte[]> ids =
        listPrefixes(database, partition).stream()
            .map(prefix -> HiddenIds.createUnlistedId(prefix + URLEncoder.encode(name, UTF_8)))
            .toList();
    if (name.length() > MAX_NAME_LENGTH || ids.getFirst().length > DocumentIds.MAX_SIZE_BYTES) {
      throw DatabaseException.createBadRequest(
          "The device name exceeds "
              + MAX_NAME_LENGTH
              + " characters, or with its partition the size of an id.");
    }
    return ids;
  }

  private static List<String> listPrefixes(DatabaseInfo database, Partition partition) {
    return listIdShards(database, getShard(database, partition)).stream()
        .map(shard -> ID_PREFIX + shard + "/" + URLEncoder.encode(partition.name(), UTF_8) + ":")
        .toList();
  }

  /** Returns {@code shard} and its index under each possible former shard count, descending. */
  private static List<Integer> listIdShards(DatabaseInfo database, int shard) {
    int shardCount = database.getShardCount();
    return IntStream.iterate(
            shardCount,
            count -> count == shardCount || ShardSplit.canSplit(count, shardCount),
            count -> count / 2)
        .mapToObj(count -> shard / (shardCount / count))
        .distinct()
        .toList();
  }

  private static int getShard(DatabaseInfo database, Partition partition) {
    return ShardQuery.getShardOf(database, partition).nextSetBit(0);
  }
}
