package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.suppression.ScanPosition;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.runtime.Futures;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stores the orders of one database in its hidden documents, so they are as durable as any write.
 * Thread-safe. Each body is the JSON form of a record of this package.
 *
 * <ul>
 *   <li>{@code erasure/open/<id>/order}: the {@link Order}, until it is saved or, without a
 *       suppression entry, has searched for late leaves.
 *   <li>{@code erasure/open/<id>/marker}: a scan position or nothing; keeps a saved order open
 *       until it is erased.
 *   <li>{@code erasure/receipt/<id>}: the {@link Receipt}, for as long as the database exists.
 * </ul>
 *
 * <p>A document is created with a fixed revision and updated by naming its parent. A purge refuses
 * both forever, so a delayed coordinator cannot write an order back.
 */
record OrderRecords(DatabaseInfo database, DocumentService documents, QueryService queries) {
  /** An order, and the revision that its next version must name. */
  record StoredOrder(Order order, Revision revision) {}

  /** A document of an unfinished order: the {@link Order} itself, or else its marker. */
  record OpenDocument(String orderId, boolean isOrder) {}

  private record Page(List<String> orderIds, List<Receipt> receipts) {}

  private static final String OPEN_PREFIX = "erasure/open/";
  private static final String ORDER_SUFFIX = "/order";

  private static final int RECEIPT_PAGE_SIZE = 256;
  private static final Revision FIRST_REVISION = new Revision(1, 0, 1);

  /** Release 0.3.0 stored a scan position as {@link #FIRST_REVISION} of the marker. */
  private static final Revision EMPTY_MARKER_REVISION = new Revision(1, 0, 2);

  /** Returns the index of the shard that holds the order's ids or selector. */
  int getOrderShard(String orderId) {
    return database.computeKey(createOrderId(orderId)).getShardIndex(database.getShardCount());
  }

  /** Returns a value that differs for a restored database and for a retained registry. */
  String computeDatabaseInstance() {
    return queries.computeInstanceStartTime(database);
  }

  CompletableFuture<StoredOrder> createOrder(Order order) {
    return createDocument(createOrderId(order.receipt().id()), order.omitIds())
        .thenCompose(_ -> createReceipt(order.receipt()))
        .thenApply(_ -> new StoredOrder(order, FIRST_REVISION));
  }

  /** Completes a {@link #createOrder} that stored only the order. */
  CompletableFuture<Receipt> readOrCreateReceipt(String orderId) {
    return readReceiptIfPresent(orderId)
        .thenCompose(
            receipts ->
                receipts.isEmpty()
                    ? readOrder(orderId)
                        .thenCompose(stored -> createReceipt(stored.order().receipt()))
                    : completedFuture(receipts.getFirst()));
  }

  /**
   * Applies {@link Receipt#withAudit} to a saved receipt, and closes the order if that is final.
   */
  CompletableFuture<Receipt> storeAudit(
      String orderId,
      List<Obligation> owed,
      List<UnerasedDisk> disks,
      String time,
      @Nullable String auditError) {
    return updateReceipt(
            orderId,
            Receipt.State.SAVED,
            current -> current.withAudit(owed, disks, time, auditError))
        .thenCompose(
            receipt ->
                receipt.erasedAt() == null
                    ? completedFuture(receipt)
                    : closeOrder(orderId).thenApply(_ -> receipt));
  }

  private CompletableFuture<Receipt> createReceipt(Receipt receipt) {
    return createDocument(createReceiptId(receipt.id()), receipt).thenApply(_ -> receipt);
  }

  /** Fails with status 404 if the order is absent or purged. */
  CompletableFuture<StoredOrder> readOrder(String orderId) {
    return documents
        .read(database, createOrderId(orderId), false)
        .thenApply(
            document -> {
              Leaf winner = requireWinner(document);
              return new StoredOrder(parseBody(winner, Order.class), winner.revision());
            });
  }

  /** Fails with status 409 if another coordinator has replaced or purged {@code previous}. */
  CompletableFuture<StoredOrder> replaceOrder(StoredOrder previous, Order next) {
    return documents
        .edit(
            database,
            new Edit.Update(
                createOrderId(next.receipt().id()),
                previous.revision(),
                createContent(next.omitIds())))
        .thenApply(result -> new StoredOrder(next, result.revisions().getFirst()));
  }

  /** Fails with status 409 unless the order was running at some time during the call. */
  CompletableFuture<Void> requireRunning(String orderId) {
    return readReceipt(orderId)
        .thenAccept(
            receipt -> {
              if (receipt.state() != Receipt.State.RUNNING) {
                throw DatabaseException.createConflict();
              }
            });
  }

  /** Call it before the order drops its selector. Each coordinator's position is its own leaf. */
  CompletableFuture<?> saveScanPosition(String orderId, ScanPosition position) {
    Content content = createContent(position);
    DocumentKey hash = DocumentKey.compute(database.hashKey(), content.body());
    return documents.edit(
        database,
        new Edit.Replicate(
            createMarkerId(orderId), List.of(new Revision(1, hash.high(), hash.low())), content));
  }

  /**
   * First stores {@code error} and the searched database, because no search can follow without the
   * selector.
   */
  CompletableFuture<?> finishSearch(String orderId, @Nullable String error) {
    return updateReceipt(orderId, Receipt.State.SAVED, receipt -> receipt.withError(error))
        .thenCompose(_ -> readScanPositions(orderId))
        .thenCompose(
            positions ->
                positions.isEmpty()
                    ? completedFuture(null)
                    : saveScanPosition(
                        orderId,
                        positions.getFirst().withSearchedInstance(computeDatabaseInstance())))
        .thenCompose(_ -> purgeOrder(orderId));
  }

  CompletableFuture<Receipt> recordLatePurges(String orderId, List<String> documentIds) {
    DigestKey key = deriveDigestKey(orderId);
    List<String> digests =
        documentIds.stream()
            .map(id -> key.digestTargets(key.multiplyIds(BigInteger.ONE, List.of(id))))
            .toList();
    return updateReceipt(orderId, Receipt.State.SAVED, receipt -> receipt.withLatePurges(digests));
  }

  /** The first has the lowest fence, which alone is known to precede the state saved. */
  private CompletableFuture<List<ScanPosition>> readScanPositions(String orderId) {
    return documents
        .read(database, createMarkerId(orderId), false)
        .thenApply(
            marker ->
                marker.leaves().stream()
                    .filter(leaf -> !parseBody(leaf, Map.class).isEmpty())
                    .map(leaf -> parseBody(leaf, ScanPosition.class))
                    .sorted(Comparator.comparingInt(ScanPosition::resolveFenceNumber))
                    .toList());
  }

  /** Purges the ids and the selector of a saved order, which stays open. */
  CompletableFuture<?> purgeOrder(String orderId) {
    // A restore may combine a purged marker with a receipt that was read before it became final.
    return documents
        .edit(
            database,
            new Edit.Replicate(
                createMarkerId(orderId), List.of(EMPTY_MARKER_REVISION), createContent(Map.of())))
        .exceptionally(
            failure -> {
              DatabaseException.requireStatus(failure, 403);
              return null;
            })
        .thenCompose(_ -> purgeDocument(createOrderId(orderId)));
  }

  CompletableFuture<?> closeOrder(String orderId) {
    return purgeDocument(createMarkerId(orderId));
  }

  /** Fails with status 404 if there is no receipt. */
  CompletableFuture<Receipt> readReceipt(String orderId) {
    return documents
        .read(database, createReceiptId(orderId), false)
        .thenApply(OrderRecords::parseReceipt);
  }

  /**
   * Applies {@code change} if the receipt has {@code expectedState}, and returns the stored
   * receipt.
   */
  CompletableFuture<Receipt> updateReceipt(
      String orderId, Receipt.State expectedState, UnaryOperator<Receipt> change) {
    byte[] id = createReceiptId(orderId);
    return documents
        .read(database, id, false)
        .thenCompose(
            document -> {
              Receipt current = parseReceipt(document);
              Receipt next = current.state() == expectedState ? change.apply(current) : current;
              if (next.equals(current) || Receipt.PROGRESS_ORDER.compare(next, current) < 0) {
                return completedFuture(current);
              }
              return documents
                  .edit(
                      database,
                      new Edit.Update(id, requireWinner(document).revision(), createContent(next)))
                  .thenApply(_ -> next);
            });
  }

  DigestKey deriveDigestKey(String orderId) {
    return DigestKey.deriveForOrder(database.hashKey(), orderId);
  }

  /**
   * Adds accepted receipts below {@code beforeId} to {@code matches}, newest first, until it has
   * {@code limit}.
   */
  CompletableFuture<List<Receipt>> findReceipts(
      @Nullable String beforeId, ReceiptFilter filter, int limit, List<Receipt> matches) {
    int pageSize = filter.equals(ReceiptFilter.NONE) ? limit : RECEIPT_PAGE_SIZE;
    CompletableFuture<Page> pageRead =
        filter.acceptsOnlyOpenOrders()
            ? readOpenPage(beforeId, pageSize)
            : readPage(beforeId, pageSize);
    return pageRead.thenCompose(
        page -> {
          page.receipts().stream()
              .filter(filter::acceptsReceipt)
              .limit((long) limit - matches.size())
              .forEach(matches::add);
          return page.orderIds().isEmpty() || matches.size() == limit
              ? completedFuture(matches)
              : findReceipts(page.orderIds().getLast(), filter, limit, matches);
        });
  }

  /**
   * Returns the newest unfinished order between the exclusive bounds {@code afterId} and {@code
   * beforeId} whose receipt {@link Receipt#mayNamePurgedIds}, or else {@code afterId}.
   */
  CompletableFuture<String> findNewestOverlappingOrder(String afterId, @Nullable String beforeId) {
    return listOpenOrders(beforeId, RECEIPT_PAGE_SIZE)
        .thenCompose(
            orderIds ->
                readReceiptPage(orderIds.stream().filter(id -> id.compareTo(afterId) > 0).toList()))
        .thenCompose(
            page ->
                page.orderIds().isEmpty()
                    ? completedFuture(afterId)
                    : page.receipts().stream()
                        .filter(Receipt::mayNamePurgedIds)
                        .findFirst()
                        .map(receipt -> completedFuture(receipt.id()))
                        .orElseGet(
                            () -> findNewestOverlappingOrder(afterId, page.orderIds().getLast())));
  }

  /** Passes each stored order below {@code beforeId} to {@code visitor}, one at a time. */
  CompletableFuture<Void> visitOrders(@Nullable String beforeId, Consumer<Order> visitor) {
    return listOpenDocuments(beforeId, RECEIPT_PAGE_SIZE)
        .thenCompose(
            open -> {
              CompletableFuture<Void> visits = completedFuture(null);
              for (OpenDocument document : open) {
                if (document.isOrder()) {
                  visits =
                      visits
                          .thenCompose(_ -> readOrder(document.orderId()))
                          .thenAccept(stored -> visitor.accept(stored.order()));
                }
              }
              return open.size() < RECEIPT_PAGE_SIZE
                  ? visits
                  : visits.thenCompose(_ -> visitOrders(open.getLast().orderId(), visitor));
            });
  }

  /** Adds the orders below {@code beforeId} that retain their selector to {@code orderIds}. */
  CompletableFuture<List<String>> findOrdersWithSelector(
      @Nullable String beforeId, List<String> orderIds) {
    return listOpenDocuments(beforeId, RECEIPT_PAGE_SIZE)
        .thenCompose(
            open ->
                readReceiptPage(
                        open.stream()
                            .filter(OpenDocument::isOrder)
                            .map(OpenDocument::orderId)
                            .toList())
                    .thenCompose(
                        page -> {
                          page.receipts().stream()
                              .filter(Receipt::retainsSelector)
                              .map(Receipt::id)
                              .forEach(orderIds::add);
                          return open.size() < RECEIPT_PAGE_SIZE
                              ? completedFuture(orderIds)
                              : findOrdersWithSelector(open.getLast().orderId(), orderIds);
                        }));
  }

  /**
   * Returns the unfinished orders below {@code beforeId}, newest first, from at most {@code limit}
   * documents.
   */
  CompletableFuture<List<String>> listOpenOrders(@Nullable String beforeId, int limit) {
    return listOpenDocuments(beforeId, limit)
        .thenApply(open -> open.stream().map(OpenDocument::orderId).distinct().toList());
  }

  /** As {@link #listOpenOrders}. An order precedes its marker. */
  CompletableFuture<List<OpenDocument>> listOpenDocuments(@Nullable String beforeId, int limit) {
    return readRows(OPEN_PREFIX, beforeId, limit, false)
        .thenApply(
            rows ->
                rows.stream()
                    .map(row -> HiddenIds.getName(row.id()))
                    .map(
                        name ->
                            new OpenDocument(
                                name.substring(OPEN_PREFIX.length(), name.lastIndexOf('/')),
                                name.endsWith(ORDER_SUFFIX)))
                    .toList());
  }

  private CompletableFuture<Page> readPage(@Nullable String beforeId, int limit) {
    return readRows(RegistryRecords.RECEIPT_PREFIX, beforeId, limit, true)
        .thenCompose(rows -> Futures.collectAll(rows.stream().map(this::resolveReceipt).toList()))
        .thenApply(receipts -> new Page(receipts.stream().map(Receipt::id).toList(), receipts));
  }

  private CompletableFuture<Page> readOpenPage(@Nullable String beforeId, int limit) {
    return listOpenOrders(beforeId, limit).thenCompose(this::readReceiptPage);
  }

  private CompletableFuture<Page> readReceiptPage(List<String> orderIds) {
    return Futures.concatenateAll(orderIds.stream().map(this::readReceiptIfPresent).toList())
        .thenApply(receipts -> new Page(orderIds, receipts));
  }

  /** An order is stored before its receipt. */
  private CompletableFuture<List<Receipt>> readReceiptIfPresent(String orderId) {
    return readReceipt(orderId)
        .thenApply(List::of)
        .exceptionally(
            failure -> {
              DatabaseException.requireStatus(failure, 404);
              return List.of();
            });
  }

  /** A row has the body of its winner only. */
  private CompletableFuture<Receipt> resolveReceipt(Document row) {
    return (row.leaves().size() == 1
            ? completedFuture(row)
            : documents.read(database, row.id(), false))
        .thenApply(OrderRecords::parseReceipt);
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

  private CompletableFuture<EditResult> createDocument(byte[] id, Object body) {
    return documents.edit(
        database, new Edit.Replicate(id, List.of(FIRST_REVISION), createContent(body)));
  }

  private CompletableFuture<EditResult> purgeDocument(byte[] id) {
    return documents.edit(database, new Edit.PurgeAll(id, 0));
  }

  /** A write with an unknown outcome may remain as a conflict, so the most advanced leaf counts. */
  private static Receipt parseReceipt(Document document) {
    requireWinner(document);
    return Collections.max(
        document.leaves().stream().map(leaf -> parseBody(leaf, Receipt.class)).toList(),
        Receipt.PROGRESS_ORDER);
  }

  private static Leaf requireWinner(Document document) {
    Leaf winner = document.getWinner();
    if (winner == null) {
      throw createNoOrderError();
    }
    return winner;
  }

  static DatabaseException createNoOrderError() {
    return DatabaseException.createNotFound("The erasure order does not exist.");
  }

  private static <T> T parseBody(Leaf leaf, Class<T> type) {
    return AdminJson.MAPPER.readValue(leaf.content().body(), type);
  }

  private static Content createContent(Object body) {
    return new Content(false, AdminJson.MAPPER.writeValueAsBytes(body), new byte[0]);
  }

  private static byte[] createOrderId(String orderId) {
    return HiddenIds.createId(OPEN_PREFIX + orderId + ORDER_SUFFIX);
  }

  private static byte[] createMarkerId(String orderId) {
    return HiddenIds.createId(OPEN_PREFIX + orderId + "/marker");
  }

  private static byte[] createReceiptId(String orderId) {
    return HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId);
  }
}
