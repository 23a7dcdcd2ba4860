package io.purgedb.standby;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.admin.AdminJson;
import io.purgedb.backup.StateWriter;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.SavedOrder;
import io.purgedb.model.Archive;
import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.replication.quorum.RestoreProtocol;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The hidden documents in which a standby records its progress. It refuses edits, so they are
 * merged like the states of the stream. No scan returns them.
 */
record StandbyRecords(StateWriter writer, DatabaseInfo database, String linkId, long term) {
  private static final String PREFIX = "job/standby/";

  CompletableFuture<Checkpoint> readCheckpoint() {
    return readRecord(formatCheckpointName(), Checkpoint.class)
        .thenApply(stored -> stored.orElseGet(() -> Checkpoint.createInitial(database)));
  }

  /** Has no effect if a later checkpoint is stored. */
  CompletableFuture<?> storeCheckpoint(Checkpoint checkpoint) {
    return storeRecords(
        List.of(createRecord(formatCheckpointName(), checkpoint.computeVersion(), checkpoint)));
  }

  /** The copies refuse it once the database serves. */
  CompletableFuture<?> storePromotion(Promotion promotion) {
    return writer.storeStates(
        database,
        List.of(createRecord(formatPromotionName(), 1, promotion)),
        RestoreProtocol.Mode.PROMOTION);
  }

  CompletableFuture<Promotion> readPromotion() {
    return readRecord(formatPromotionName(), Promotion.class)
        .thenApply(stored -> stored.orElseGet(() -> Promotion.createUnknown(database)));
  }

  /**
   * Records that the operator's decision about each of a former primary's {@code states} is stored.
   */
  CompletableFuture<?> markDecided(List<Document> states) {
    return writer.storeStates(
        database,
        states.stream().map(state -> createRecord(formatDecisionName(state), 1, true)).toList(),
        RestoreProtocol.Mode.HANDOVER);
  }

  CompletableFuture<Boolean> isDecided(Document state) {
    return readRecord(formatDecisionName(state), Boolean.class).thenApply(Optional::isPresent);
  }

  /** The copies of the former primary may hold one state under different versions. */
  private String formatDecisionName(Document state) {
    String text =
        state.key().high()
            + " "
            + state.key().low()
            + " "
            + state.computeRemovalDigest()
            + state.leaves().stream().map(Leaf::revision).toList();
    DocumentKey hash = DocumentKey.compute(database.hashKey(), text.getBytes(UTF_8));
    return "%s/decision/%x-%x".formatted(formatCheckpointName(), hash.high(), hash.low());
  }

  /** Returns the name of a hidden document of this term, for a database that accepts edits. */
  String formatDocumentName(String suffix) {
    return PREFIX + formatCheckpointName() + "/" + suffix;
  }

  private String formatPromotionName() {
    return formatCheckpointName() + "/promotion";
  }

  /** Records that the standby has every cover and rule of {@code orders}. */
  CompletableFuture<?> markReceived(List<SavedOrder> orders) {
    return storeRecords(
        orders.stream()
            .map(
                order -> createRecord(order.id(), Integer.MAX_VALUE - order.retainedCount(), order))
            .toList());
  }

  /** Returns the marked state of the order that retains the fewest targets. */
  CompletableFuture<Optional<SavedOrder>> findReceivedOrder(String orderId) {
    return readRecord(orderId, SavedOrder.class);
  }

  private CompletableFuture<?> storeRecords(List<Document> records) {
    return writer.storeStates(database, records, RestoreProtocol.Mode.STREAM);
  }

  private String formatCheckpointName() {
    return linkId + "/" + term;
  }

  private <T> CompletableFuture<Optional<T>> readRecord(String name, Class<T> type) {
    return writer
        .readState(database, database.computeKey(HiddenIds.createId(PREFIX + name)))
        .thenApply(
            stored ->
                Optional.ofNullable(stored.getWinner())
                    .map(leaf -> AdminJson.MAPPER.readValue(leaf.content().body(), type)));
  }

  /** The stem version removes the leaves of all earlier versions. */
  private Document createRecord(String name, long version, Object value) {
    byte[] id = HiddenIds.createId(PREFIX + name);
    byte[] body = AdminJson.MAPPER.writeValueAsBytes(value);
    Revision revision =
        new Revision(1, version, DocumentKey.compute(database.hashKey(), body).low());
    Leaf leaf =
        new Leaf(
            revision,
            0,
            version,
            new long[0],
            Archive.EMPTY,
            new Content(false, body, new byte[0]));
    return new Document(
        database.computeKey(id), id, List.of(leaf), Covers.NONE, version, version - 1);
  }
}
