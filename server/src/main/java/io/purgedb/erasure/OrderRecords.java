package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.AcceptedLosses;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseProperty;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.job.MonotonicDocument;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.index.search.IdRange;
import io.purgedb.migration.LegacyOrders;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.selector.Selector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the orders of one database in its hidden documents, so they are as durable as any write.
 * Thread-safe. Each body is the JSON form of a record of this package.
 *
 * <ul>
 *   <li>{@code erasure/open/<id>/order}: the {@link OrderRequest}, until the order is saved.
 *   <li>{@code erasure/open/<id>/decision}: the {@link Decision}, until the order is saved.
 *   <li>{@code erasure/open/<id>/targets}: the targets of each large proposed decision, for as
 *       long.
 *   <li>{@code erasure/open/<id>/marker}: keeps a saved order unfinished until it is erased. A
 *       reopened order has a marker with its {@code reopeningCount}.
 *   <li>{@code erasure/open/<id>/release}: a requested release, until it is saved.
 *   <li>{@code erasure/open/<id>/retention}: lists a {@link RetentionJob}, until it ends.
 *   <li>{@code erasure/plain/<id>}: lists an order whose request has text, until it is erased.
 *   <li>{@code erasure/receipt/<id>}: the {@link OrderRecord}, for as long as the database exists.
 *   <li>{@code erasure/partition/<hash>/<id>}: lists the record under its partition, for as long.
 * </ul>
 *
 * <p>The open documents are created as replicated roots, which their purge refuses forever. So a
 * delayed owner cannot write one back.
 */
record OrderRecords(DatabaseInfo database, DocumentService documents, QueryService queries) {
  record Page(List<String> orderIds, List<OrderRecord> orders) {}

  /** Follows the id of the order in the name of a {@link ReleaseJob}. */
  static final String RELEASE_SUFFIX = "/release";

  /** As {@link #RELEASE_SUFFIX}, for a {@link RetentionJob}. */
  static final String RETENTION_SUFFIX = "/retention";

  static final String OPEN_PREFIX = "erasure/open/";
  private static final String PLAIN_PREFIX = "erasure/plain/";
  private static final String REQUEST_SUFFIX = "/order";
  private static final String DECISION_SUFFIX = "/decision";
  private static final String TARGETS_SUFFIX = "/targets";
  private static final String MARKER_SUFFIX = "/marker";
  private static final int PAGE_SIZE = 256;
  private static final MonotonicDocument.Format<OrderRecord> RECORD_FORMAT =
      new MonotonicDocument.Format<>(
          AdminJson.MAPPER.constructType(OrderRecord.class),
          body -> AdminJson.MAPPER.readValue(LegacyOrders.upgradeRecord(body), OrderRecord.class),
          OrderRecord::mergeRecords);

  static OrderRecord parseRecord(Document document) {
    return requirePresent(RECORD_FORMAT.parseValue(document));
  }

  /** Returns the index of the shard that holds the order's request. */
  int getRequestShard(String orderId) {
    return database.getShard(database.computeKey(createRequestId(orderId))).index();
  }

  static byte[] createRequestId(String orderId) {
    return createOpenId(orderId, REQUEST_SUFFIX);
  }

  /** Returns whether {@code state} has the {@link OrderRequest} of an order with a selector. */
  boolean isSelectorRequest(Document state) {
    return !state.leaves().isEmpty()
        && HiddenIds.getName(state.id()).endsWith(REQUEST_SUFFIX)
        && parseRequest(state.leaves().getFirst().content().body()).order().submission().kind()
            != Receipt.Kind.IDS;
  }

  static byte[] createEntryId(HashedPartition partition, String orderId) {
    return HiddenIds.createId(formatEntryPrefix(partition) + orderId);
  }

  /** Equal contents get equal revisions, so a repeated creation adds no conflict. */
  static List<Revision> createRootPath(byte[] hashKey, Content content) {
    DocumentKey hash = DocumentKey.compute(hashKey, content.body());
    return List.of(new Revision(1, hash.high(), hash.low()));
  }

  static byte[] createDecisionId(String orderId) {
    return createOpenId(orderId, DECISION_SUFFIX);
  }

  /** Returns a value that differs for a restored database and for a retained registry. */
  String computeDatabaseInstance() {
    return queries.computeInstanceStartTime(database);
  }

  /**
   * Returns whether a restore or a reshard has created the database, and it is not {@code
   * instance}. A promotion is no restore, although it changes the instance too.
   */
  boolean isRestoredFrom(@Nullable String instance) {
    return RestoreRules.isRestored(database)
        && !getCurrentDatabase()
            .properties()
            .containsKey(DatabaseProperty.PROMOTION_VERSION.getPropertyName())
        && !computeDatabaseInstance().equals(instance);
  }

  /** Read it before the purges that it is to precede. */
  @Nullable String getLossMarker() {
    return AcceptedLosses.getMarker(getLastKnownDatabase());
  }

  /** Returns the argument for {@link OrderRecord#applyLossMarker}. */
  @Nullable String getLossMarkerSinceDemotion() {
    return AcceptedLosses.getMarkerSinceDemotion(getLastKnownDatabase());
  }

  private DatabaseInfo getLastKnownDatabase() {
    return queries.getMetadata().getCurrent().findDatabase(database.id()).orElse(database);
  }

  OrderRecord.Saved createSavedPhase(
      EventLoop loop, Optional<OrderPosition> position, @Nullable String lossMarker) {
    return new OrderRecord.Saved(
        OrderRecord.formatTime(loop),
        position.orElse(null),
        computeDatabaseInstance(),
        List.of(),
        List.of(),
        lossMarker);
  }

  /** Call it once the purges of an order are saved. */
  CompletableFuture<Optional<OrderPosition>> raisePosition() {
    return new OrderCounter(database, queries).raisePosition();
  }

  /** Throws status 404 if the database was deleted or replaced. */
  DatabaseInfo getCurrentDatabase() {
    return queries.getMetadata().getCurrent().getCurrentState(database);
  }

  /** Returns false if the database was deleted or replaced. */
  boolean acceptsHandover() {
    return queries
        .getMetadata()
        .getCurrent()
        .findDatabase(database.id())
        .filter(current -> LinkRules.hasPhase(current, LinkPhase::acceptsHandover))
        .isPresent();
  }

  DigestKey deriveDigestKey(String orderId) {
    return DigestKey.deriveForOrder(database.hashKey(), orderId);
  }

  CompletableFuture<OrderRecord> createOrder(OrderRequest request) {
    return createPartitionEntry(request.order())
        .thenCompose(_ -> createOpenDocument(request.order().getId(), REQUEST_SUFFIX, request))
        .thenCompose(_ -> createRecord(request));
  }

  CompletableFuture<?> createPartitionEntry(OrderRecord order) {
    HashedPartition partition = order.submission().partition();
    return partition == null
        ? completedFuture(null)
        : createDocument(createEntryId(partition, order.getId()), Map.of());
  }

  private CompletableFuture<OrderRecord> createRecord(OrderRequest request) {
    CompletableFuture<?> entry =
        request.order().submission().isLeavesOnly()
            ? createDocument(HiddenIds.createId(PLAIN_PREFIX + request.order().getId()), Map.of())
            : completedFuture(null);
    return entry.thenCompose(
        _ -> mergeRecord(request.order().withShardCount(database.getShardCount())));
  }

  /** Returns the unfinished orders with {@code leaves_only}, whose request has text. */
  CompletableFuture<List<OrderRecord>> listPlainRequests() {
    return readListedRecords(PLAIN_PREFIX, null, Integer.MAX_VALUE).thenApply(Page::orders);
  }

  /** Also completes a {@link #createOrder} that stored only the request. */
  CompletableFuture<OrderRecord> readOrCreateRecord(String orderId) {
    return findRecord(orderId)
        .thenCompose(
            order ->
                order.isPresent()
                    ? completedFuture(order.get())
                    : findRequest(orderId)
                        .thenCompose(request -> createRecord(requirePresent(request))));
  }

  /** Fails with status 404 if there is no record. */
  CompletableFuture<OrderRecord> readRecord(String orderId) {
    return findRecord(orderId).thenApply(OrderRecords::requirePresent);
  }

  /** Applies {@link OrderRecord#mergeRecords} to the stored record, and returns the result. */
  CompletableFuture<OrderRecord> mergeRecord(OrderRecord order) {
    return openRecord(order.getId())
        .updateValue(stored -> OrderRecord.mergeRecords(stored.orElse(order), order));
  }

  /** {@code change} must keep the release, and must not return to an earlier phase. */
  CompletableFuture<OrderRecord> updateRecord(String orderId, UnaryOperator<OrderRecord> change) {
    return openRecord(orderId).updateValue(stored -> change.apply(requirePresent(stored)));
  }

  CompletableFuture<Optional<OrderRequest>> findRequest(String orderId) {
    return readOpenBodies(orderId, REQUEST_SUFFIX)
        .thenApply(bodies -> bodies.findFirst().map(this::parseRequest));
  }

  /** Returns {@code decision} with a reference in place of its targets. */
  CompletableFuture<Decision> saveTargets(Decision decision) {
    DocumentKey hash =
        DocumentKey.compute(
            database.hashKey(), AdminJson.MAPPER.writeValueAsBytes(List.of(decision.targets())));
    return createOpenDocument(decision.orderId(), TARGETS_SUFFIX, List.of(decision.targets()))
        .thenApply(_ -> decision.withTargets("", hash));
  }

  /**
   * Reverses {@link #saveTargets}. Returns nothing if the order is saved, or if a backup lacked its
   * targets.
   */
  CompletableFuture<Optional<Decision>> loadTargets(Decision decision) {
    return decision.targetsHash() == null
        ? completedFuture(Optional.of(decision))
        : readOpenBodies(decision.orderId(), TARGETS_SUFFIX)
            .thenApply(
                bodies ->
                    bodies
                        .filter(
                            body ->
                                DocumentKey.compute(database.hashKey(), body)
                                    .equals(decision.targetsHash()))
                        .findFirst()
                        .map(
                            body ->
                                decision.withTargets(
                                    AdminJson.MAPPER.readValue(body, String[].class)[0], null)));
  }

  /** Call it before Apply. A restore or deletion that interrupts Apply copies no batch. */
  CompletableFuture<Decision> saveDecision(Decision decision) {
    return createOpenDocument(decision.orderId(), DECISION_SUFFIX, decision)
        .thenApply(_ -> decision);
  }

  /** Each database's decision includes the targets of that of its predecessor. */
  CompletableFuture<Optional<Decision>> findDecision(String orderId) {
    return readOpenBodies(orderId, DECISION_SUFFIX)
        .thenApply(
            bodies ->
                bodies
                    .map(body -> AdminJson.MAPPER.readValue(body, Decision.class))
                    .max(Comparator.comparingLong(each -> each.outcome().targetCount())))
        .thenCompose(
            decision -> decision.map(this::loadTargets).orElse(completedFuture(Optional.empty())));
  }

  /** Returns {@code state} with a child of each leaf, whose body is {@code body}. */
  static Document replaceBodies(Document state, Object body) {
    Content content = createContent(body);
    Document next = state;
    for (Leaf leaf : state.leaves()) {
      Revision parent = leaf.revision();
      Revision child = new Revision(parent.generation() + 1, parent.hashHigh(), parent.hashLow());
      next =
          new Mutation.AddLeaf(
                  state.id(), List.of(child, parent), leaf.epoch(), content, Integer.MAX_VALUE)
              .applyTo(next);
    }
    return next;
  }

  static Content createContent(Object body) {
    return new Content(false, AdminJson.MAPPER.writeValueAsBytes(body), new byte[0]);
  }

  /** Purges the request and the decision of a saved order, which stays unfinished. */
  CompletableFuture<?> purgeRequest(OrderRecord order) {
    String orderId = order.getId();
    return markUnfinished(order)
        .thenCompose(_ -> purgeOpenDocument(orderId, REQUEST_SUFFIX))
        .thenCompose(
            _ ->
                order.submission().kind() == Receipt.Kind.IDS
                    ? completedFuture(null)
                    : CompletableFuture.allOf(
                        purgeOpenDocument(orderId, DECISION_SUFFIX),
                        purgeOpenDocument(orderId, TARGETS_SUFFIX)));
  }

  CompletableFuture<?> markUnfinished(OrderRecord order) {
    return createOpenDocument(
        order.getId(), formatMarkerSuffix(order.getReopeningCount()), Map.of());
  }

  private static String formatMarkerSuffix(int reopeningCount) {
    return reopeningCount == 0 ? MARKER_SUFFIX : MARKER_SUFFIX + reopeningCount;
  }

  CompletableFuture<?> closeOrder(OrderRecord order) {
    String orderId = order.getId();
    byte[] entryId = HiddenIds.createId(PLAIN_PREFIX + orderId);
    return documents
        .read(database, entryId, false)
        .thenCompose(
            entry ->
                entry.leaves().isEmpty()
                    ? completedFuture(null)
                    : documents.edit(database, new Edit.PurgeAll(entryId, 0)))
        .thenCompose(
            _ ->
                Futures.runInSequence(
                    IntStream.rangeClosed(0, order.getReopeningCount()).boxed().toList(),
                    count -> purgeOpenDocument(orderId, formatMarkerSuffix(count))));
  }

  CompletableFuture<?> requestRelease(String orderId, OrderRecord.Release release) {
    return createOpenDocument(orderId, RELEASE_SUFFIX, release);
  }

  CompletableFuture<Optional<OrderRecord.Release>> findRequestedRelease(String orderId) {
    return readOpenBodies(orderId, RELEASE_SUFFIX)
        .thenApply(
            bodies ->
                bodies
                    .findFirst()
                    .map(json -> AdminJson.MAPPER.readValue(json, OrderRecord.Release.class)));
  }

  CompletableFuture<?> openRetention(String orderId) {
    return createOpenDocument(orderId, RETENTION_SUFFIX, Map.of());
  }

  CompletableFuture<?> closeRetention(String orderId) {
    return purgeOpenDocument(orderId, RETENTION_SUFFIX);
  }

  CompletableFuture<?> closeRelease(String orderId) {
    return purgeOpenDocument(orderId, RELEASE_SUFFIX);
  }

  /**
   * Returns the names of the unfinished jobs of the orders below {@code beforeId}, newest first,
   * from at most {@code limit} documents.
   */
  CompletableFuture<List<String>> listUnfinishedJobs(@Nullable String beforeId, int limit) {
    return readRows(OPEN_PREFIX, beforeId, limit, false)
        .thenApply(
            rows ->
                rows.stream()
                    .map(row -> HiddenIds.getName(row.id()).substring(OPEN_PREFIX.length()))
                    .map(
                        name ->
                            name.endsWith(RELEASE_SUFFIX) || name.endsWith(RETENTION_SUFFIX)
                                ? name
                                : OrderIds.getPrefix(name))
                    .distinct()
                    .toList());
  }

  /**
   * Adds the accepted orders below {@code beforeId} to {@code matches}, newest first, until it has
   * {@code limit}.
   */
  CompletableFuture<List<OrderRecord>> findOrders(
      @Nullable String beforeId, ReceiptFilter filter, int limit, List<OrderRecord> matches) {
    int pageSize = filter.equals(ReceiptFilter.NONE) ? limit : PAGE_SIZE;
    HashedPartition partition = HashedPartition.fromPartition(database, filter.partition());
    CompletableFuture<Page> pageRead =
        partition != null
            ? readListedRecords(formatEntryPrefix(partition), beforeId, pageSize)
            : filter.acceptsOnlyOpenOrders()
                ? readUnfinishedPage(beforeId, pageSize)
                : readPage(beforeId, pageSize);
    return pageRead.thenCompose(
        page -> {
          addMatches(page, filter, limit, matches);
          return page.orderIds().isEmpty() || matches.size() == limit
              ? completedFuture(matches)
              : findOrders(page.orderIds().getLast(), filter, limit, matches);
        });
  }

  void addMatches(Page page, ReceiptFilter filter, int limit, List<OrderRecord> matches) {
    page.orders().stream()
        .map(order -> order.applyLossMarker(getLossMarkerSinceDemotion()))
        .filter(order -> filter.acceptsReceipt(Receipt.describeOrder(order)))
        .limit((long) limit - matches.size())
        .forEach(matches::add);
  }

  /** Returns the ids of up to {@code limit} orders below {@code beforeId}, newest first. */
  CompletableFuture<List<String>> listOrderIds(@Nullable String beforeId, int limit) {
    return listIdSuffixes(RegistryRecords.RECEIPT_PREFIX, beforeId, limit);
  }

  static DatabaseException createNoOrderError() {
    return DatabaseException.createNotFound("The erasure order does not exist.");
  }

  CompletableFuture<Page> readPage(@Nullable String beforeId, int limit) {
    return readRows(RegistryRecords.RECEIPT_PREFIX, beforeId, limit, true)
        .thenCompose(rows -> Futures.collectAll(rows.stream().map(this::resolveRow).toList()))
        .thenApply(orders -> new Page(orders.stream().map(OrderRecord::getId).toList(), orders));
  }

  /** A request is stored before its record. */
  private CompletableFuture<Page> readUnfinishedPage(@Nullable String beforeId, int limit) {
    return listUnfinishedJobs(beforeId, limit)
        .thenApply(names -> names.stream().map(OrderIds::getPrefix).distinct().toList())
        .thenCompose(this::readRecords);
  }

  /** Reads the orders whose ids follow {@code prefix} in the ids of other documents. */
  private CompletableFuture<Page> readListedRecords(
      String prefix, @Nullable String beforeId, int limit) {
    return listIdSuffixes(prefix, beforeId, limit).thenCompose(this::readRecords);
  }

  private CompletableFuture<List<String>> listIdSuffixes(
      String prefix, @Nullable String beforeId, int limit) {
    return readRows(prefix, beforeId, limit, false)
        .thenApply(
            rows ->
                rows.stream()
                    .map(row -> HiddenIds.getName(row.id()).substring(prefix.length()))
                    .toList());
  }

  private static String formatEntryPrefix(HashedPartition partition) {
    return RegistryRecords.PARTITION_ENTRY_PREFIX + Long.toHexString(partition.hash()) + "/";
  }

  CompletableFuture<Page> readRecords(List<String> orderIds) {
    return Futures.collectAll(orderIds.stream().map(this::findRecord).toList())
        .thenApply(
            orders -> new Page(orderIds, orders.stream().flatMap(Optional::stream).toList()));
  }

  /** A row has the body of its winner only. */
  private CompletableFuture<OrderRecord> resolveRow(Document row) {
    String orderId = HiddenIds.getName(row.id()).substring(RegistryRecords.RECEIPT_PREFIX.length());
    return row.leaves().size() == 1
        ? completedFuture(parseRecord(row).withShardCount(database.getShardCount()))
        : readRecord(orderId);
  }

  private CompletableFuture<List<Document>> readRows(
      String prefix, @Nullable String beforeId, int limit, boolean includesBodies) {
    IdRange range =
        new IdRange(
            HiddenIds.createId(prefix + (beforeId != null ? beforeId : "~")),
            false,
            HiddenIds.createId(prefix),
            false,
            true,
            true);
    List<Document> rows = new ArrayList<>();
    return queries
        .openRange(database, range, 0, limit, includesBodies)
        .forEachDocument(rows::add)
        .thenApply(_ -> rows);
  }

  CompletableFuture<Optional<OrderRecord>> findRecord(String orderId) {
    return openRecord(orderId).readValue();
  }

  private MonotonicDocument<OrderRecord> openRecord(String orderId) {
    return new MonotonicDocument<>(
        documents,
        database,
        RegistryRecords.RECEIPT_PREFIX + orderId,
        new MonotonicDocument.Format<>(
            RECORD_FORMAT.type(),
            RECORD_FORMAT.parser().andThen(order -> order.withShardCount(database.getShardCount())),
            RECORD_FORMAT.merger()));
  }

  private OrderRequest parseRequest(byte[] body) {
    return AdminJson.MAPPER.readValue(
        LegacyOrders.upgradeRequest(
            body,
            database::computeKey,
            (json, isLeavesOnly) ->
                OrderPlanner.formatRuleSelector(database, Selector.parseExact(json), isLeavesOnly)),
        OrderRequest.class);
  }

  private CompletableFuture<Stream<byte[]>> readOpenBodies(String orderId, String suffix) {
    return documents
        .read(database, createOpenId(orderId, suffix), false)
        .thenApply(document -> document.leaves().stream().map(leaf -> leaf.content().body()));
  }

  /** Has no effect if the document was purged. Different bodies become conflicts. */
  private CompletableFuture<?> createOpenDocument(String orderId, String suffix, Object body) {
    return createDocument(createOpenId(orderId, suffix), body);
  }

  private CompletableFuture<?> createDocument(byte[] id, Object body) {
    Content content = createContent(body);
    return documents
        .edit(
            database, new Edit.Replicate(id, createRootPath(database.hashKey(), content), content))
        .exceptionally(
            failure -> {
              DatabaseException.requireStatus(failure, 403);
              return null;
            });
  }

  private CompletableFuture<EditResult> purgeOpenDocument(String orderId, String suffix) {
    return documents.edit(database, new Edit.PurgeAll(createOpenId(orderId, suffix), 0));
  }

  private static <T> T requirePresent(Optional<T> value) {
    return value.orElseThrow(OrderRecords::createNoOrderError);
  }

  private static byte[] createOpenId(String orderId, String suffix) {
    return HiddenIds.createId(OPEN_PREFIX + orderId + suffix);
  }
}
