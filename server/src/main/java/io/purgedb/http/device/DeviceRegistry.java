package io.purgedb.http.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.erasure.OrderCounter;
import io.purgedb.coordinator.erasure.OrderPosition;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Partition;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.DocumentLoader;
import io.purgedb.shard.ShardQuery;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The devices of each partition, and when each last checked for purges. A device is the unlisted
 * local document {@code device/shard/partition:name}, which names no purge and retains none.
 * Thread-safe.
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

  private static final int MAX_PARTITION_DEVICE_COUNT = 10_000;
  private static final String ID_PREFIX = "device/";
  private static final int MAX_NAME_LENGTH = 128;

  /**
   * Each range is a query of all shards, so beyond this count one scan of all devices is faster.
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
    List<String> prefixes =
        receipt.shards().stream().map(shard -> ID_PREFIX + shard + "/").toList();
    String instance = queries.computeInstanceStartTime(database);
    AtomicLong count = new AtomicLong();
    Consumer<Document> counter =
        document -> {
          OrderPosition confirmed = parseDevice(document).confirmedPosition;
          String id = URLDecoder.decode(HiddenIds.getName(document.id()), UTF_8);
          int partitionStart = id.indexOf('/', ID_PREFIX.length()) + 1;
          if ((confirmed == null || !confirmed.includesOrder(receipt.position(), instance))
              && prefixes.contains(id.substring(0, partitionStart))
              && isAffected.test(new Partition(id.substring(partitionStart, id.indexOf(':'))))) {
            count.incrementAndGet();
          }
        };
    return Futures.awaitAll(
            (prefixes.size() > MAX_RANGE_COUNT ? List.of(ID_PREFIX) : prefixes)
                .stream()
                    .map(
                        prefix ->
                            visitDocuments(openRange(database, prefix, Long.MAX_VALUE), counter))
                    .toList())
        .thenApply(_ -> count.get());
  }

  /** Registers the device if it is new, and returns the start of its check. */
  CompletableFuture<Instant> startCheck(DatabaseInfo database, Partition partition, String name) {
    byte[] id = createId(database, partition, name);
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    return new OrderCounter(database, queries)
        .readPosition()
        .thenCompose(
            position ->
                documents
                    .read(database, id, false)
                    .thenCompose(
                        document ->
                            DocumentLoader.hasLiveWinner(document)
                                ? completedFuture(parseDevice(document).withNewCheck(now, position))
                                : checkCapacity(database, partition)
                                    .thenApply(_ -> new Device(name, now, position, null, null))))
        .thenCompose(device -> saveDevice(database, id, device).thenApply(_ -> device.startedAt));
  }

  /**
   * Has no effect after the start of a later check. Fails with status 404 for an unknown device, or
   * 409 if no check started that late.
   */
  CompletableFuture<?> confirmCheck(
      DatabaseInfo database, Partition partition, String name, Instant startedAt) {
    byte[] id = createId(database, partition, name);
    return documents
        .read(database, id, false)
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
                  ? saveDevice(database, id, device.withConfirmedCheck())
                  : completedFuture(null);
            });
  }

  CompletableFuture<?> removeDevice(DatabaseInfo database, Partition partition, String name) {
    return documents.edit(
        database, new Edit.Update(createId(database, partition, name), null, Content.TOMBSTONE));
  }

  CompletableFuture<List<DeviceRow>> listDevices(DatabaseInfo database, Partition partition) {
    List<Device> devices = new ArrayList<>();
    return visitDocuments(
            openRange(database, formatPrefix(database, partition), Long.MAX_VALUE),
            document -> devices.add(parseDevice(document)))
        .thenApply(
            _ ->
                devices.stream()
                    .map(device -> new DeviceRow(device.name, device.startedAt, device.confirmedAt))
                    .toList());
  }

  private CompletableFuture<Void> checkCapacity(DatabaseInfo database, Partition partition) {
    return openRange(database, formatPrefix(database, partition), 0)
        .readDocumentCount()
        .thenAccept(
            count -> {
              if (count >= MAX_PARTITION_DEVICE_COUNT) {
                throw DatabaseException.createForbidden(
                    "The partition has its limit of " + MAX_PARTITION_DEVICE_COUNT + " devices.");
              }
            });
  }

  private CompletableFuture<EditResult> saveDevice(
      DatabaseInfo database, byte[] id, Device device) {
    return documents.edit(
        database,
        new Edit.Update(
            id, null, new Content(false, AdminJson.MAPPER.writeValueAsBytes(device), new byte[0])));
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

  private static byte[] createId(DatabaseInfo database, Partition partition, String name) {
    byte[] id =
        HiddenIds.createUnlistedId(
            formatPrefix(database, partition) + URLEncoder.encode(name, UTF_8));
    if (name.length() > MAX_NAME_LENGTH || id.length > DocumentIds.MAX_SIZE_BYTES) {
      throw DatabaseException.createBadRequest(
          "The device name exceeds "
              + MAX_NAME_LENGTH
              + " characters, or with its partition the size of an id.");
    }
    return id;
  }

  private static String formatPrefix(DatabaseInfo database, Partition partition) {
    return ID_PREFIX
        + ShardQuery.getShardOf(database, partition).nextSetBit(0)
        + "/"
        + URLEncoder.encode(partition.name(), UTF_8)
        + ":";
  }
}
