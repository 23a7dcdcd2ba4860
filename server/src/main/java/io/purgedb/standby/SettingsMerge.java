package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseProperty;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.coordinator.job.MonotonicDocument;
import io.purgedb.model.LeafOutcome;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * Gives a promoted database the properties that its former primary had not streamed. It removes
 * none, and merges each only once, so a repeated handover restores no released legal hold.
 */
final class SettingsMerge {
  private static final String SECURITY_ID = "_security";
  private static final String HOLD_ID_PREFIX = "_legal_holds/";
  private static final int MAX_RENAMED_PREFIX_LENGTH = 32;

  private static final JavaType DIGESTS_TYPE =
      AdminJson.MAPPER.getTypeFactory().constructCollectionType(TreeSet.class, Long.class);
  private static final MonotonicDocument.Format<Set<Long>> DIGESTS_FORMAT =
      new MonotonicDocument.Format<>(
          DIGESTS_TYPE,
          body -> AdminJson.MAPPER.readValue(body, DIGESTS_TYPE),
          SettingsMerge::uniteDigests);

  private final DatabaseInfo database;
  private final Promotion promotion;
  private final Checkpoint checkpoint;
  private final Set<Long> mergedDigests;
  private final Resolution resolution;
  private final List<MetadataCommand> commands = new ArrayList<>();
  private final Set<Long> newDigests = new TreeSet<>();
  private final Set<Long> uncertainDigests = new TreeSet<>();
  private final Set<String> holdNames = new TreeSet<>();
  private final Set<String> unsentHoldNames = new TreeSet<>();
  private final Map<String, String> causesById = new TreeMap<>();

  private SettingsMerge(
      DatabaseInfo database,
      Promotion promotion,
      Checkpoint checkpoint,
      Set<Long> mergedDigests,
      Resolution resolution) {
    this.database = database;
    this.promotion = promotion;
    this.checkpoint = checkpoint;
    this.mergedDigests = mergedDigests;
    this.resolution = resolution;
  }

  /** {@code checkpoint} is the last one of the stream. */
  static CompletableFuture<HandoverProtocol.Start> mergeSettings(
      LinkSession session, HandoverProtocol.Opening opening, Checkpoint checkpoint) {
    StandbyRecords records = session.openRecords(session.getLink().term());
    MonotonicDocument<Set<Long>> merged =
        new MonotonicDocument<>(
            session.context().indexes(),
            session.database(),
            records.formatDocumentName("merged_properties"),
            DIGESTS_FORMAT);
    return records
        .readPromotion()
        .thenCompose(
            promotion ->
                merged
                    .readValue()
                    .thenCompose(
                        digests ->
                            session
                                .context()
                                .metadata()
                                .readLatest()
                                .thenApply(
                                    cluster ->
                                        new SettingsMerge(
                                            cluster.getDatabase(session.database().id()),
                                            promotion,
                                            checkpoint,
                                            digests.orElse(Set.of()),
                                            opening.resolution()))))
        .thenCompose(
            merge -> {
              merge.commands.addAll(
                  LegalHoldRules.importLossRecords(
                      session.context().metadata().getCurrent(),
                      merge.database,
                      opening.settings().lossRecords()));
              opening
                  .settings()
                  .properties()
                  .forEach(
                      (name, value) -> merge.addProperty(name, value, session.getLink().term()));
              merge.addRevsLimit(opening.settings().revsLimit());
              return storeDigests(merged, merge.uncertainDigests)
                  .thenCompose(
                      _ ->
                          Futures.runInSequence(
                              merge.commands, session.context().metadata()::submit))
                  .thenCompose(_ -> storeDigests(merged, merge.newDigests))
                  .thenApply(
                      _ ->
                          new HandoverProtocol.Start(
                              checkpoint.positions(),
                              merge.holdNames,
                              merge.unsentHoldNames,
                              merge.causesById));
            });
  }

  private static CompletableFuture<Set<Long>> storeDigests(
      MonotonicDocument<Set<Long>> document, Set<Long> digests) {
    return digests.isEmpty()
        ? completedFuture(digests)
        : document.updateValue(stored -> uniteDigests(stored.orElse(Set.of()), digests));
  }

  private static Set<Long> uniteDigests(Set<Long> first, Set<Long> second) {
    Set<Long> union = new TreeSet<>(first);
    union.addAll(second);
    return union;
  }

  private void addProperty(String name, String value, long term) {
    long digest = Promotion.digestProperty(database, name, value);
    boolean isUnsent = !promotion.propertyDigests().contains(digest);
    boolean isNew = isUnsent && !mergedDigests.contains(digest);
    if (name.startsWith(LegalHoldRules.PROPERTY_PREFIX)) {
      LegalHold hold = LegalHold.parseJson(value);
      if (isNew && mayBeReleased(hold)) {
        uncertainDigests.add(digestUncertainty(hold));
      }
      addHold(hold, value, term, isUnsent, isNew);
    } else if (isNew && !addSetting(name, limitValue(name, value))) {
      return;
    }
    if (isNew) {
      newDigests.add(digest);
    }
  }

  /**
   * A backup that the former primary made after the promotion lacks the purges of this database.
   */
  private String limitValue(String name, String value) {
    return name.startsWith(RepositoryProperties.PREFIX)
        ? Long.toString(
            Math.min(
                Long.parseLong(value),
                TimeUnit.MILLISECONDS.toSeconds(checkpoint.completeThroughMillis())))
        : value;
  }

  /** Returns whether nothing tells if this database has released {@code hold}, or never had it. */
  private boolean mayBeReleased(LegalHold hold) {
    String promotionVersion =
        database
            .properties()
            .getOrDefault(DatabaseProperty.PROMOTION_VERSION.getPropertyName(), "0");
    return promotion.isUnknown()
        && !isSameHold(hold, database.getHolds().findHold(hold.name()))
        && database.getHolds().getVersion() > Long.parseLong(promotionVersion);
  }

  /** Returns the digest that records {@link #mayBeReleased}, which the placement makes false. */
  private long digestUncertainty(LegalHold hold) {
    return Promotion.digestProperty(database, HOLD_ID_PREFIX + hold.name(), hold.createdAt());
  }

  private static boolean isSameHold(LegalHold hold, @Nullable LegalHold other) {
    return other != null && other.equals(hold.withMatchedCount(other.matchedCount()));
  }

  private void addRevsLimit(int revsLimit) {
    long digest = Promotion.digestRevsLimit(database, revsLimit);
    if (revsLimit != database.revsLimit()
        && !mergedDigests.contains(digest)
        && promotion
            .propertyDigests()
            .contains(Promotion.digestRevsLimit(database, database.revsLimit()))) {
      commands.add(new MetadataCommand.SetRevsLimit(database.id(), revsLimit));
      newDigests.add(digest);
    }
  }

  /** If another hold has the name of {@code hold}, that gets a name with {@code term}. */
  private void addHold(LegalHold hold, String json, long term, boolean isUnsent, boolean isNew) {
    String otherName =
        hold.name().substring(0, Math.min(hold.name().length(), MAX_RENAMED_PREFIX_LENGTH))
            + "-handover-"
            + Integer.toHexString((hold.name() + term).hashCode());
    LegalHold present = database.getHolds().findHold(hold.name());
    boolean isRenamed =
        database.getHolds().findHold(otherName) != null
            || (present != null && !isSameHold(hold, present));
    String name = isRenamed ? otherName : hold.name();
    String value =
        isRenamed
            ? new LegalHold(
                    name,
                    hold.reference(),
                    hold.user(),
                    hold.createdAt(),
                    hold.blocksReads(),
                    hold.matchedCount(),
                    hold.scope())
                .formatJson()
            : present == null ? json : present.formatJson();
    if (isNew) {
      // The command also waits until a hold of an interrupted attempt is in effect.
      commands.add(
          new MetadataCommand.SetDatabaseProperty(
              database.id(), LegalHoldRules.PROPERTY_PREFIX + name, value));
    }
    if (isNew || database.getHolds().findHold(name) != null) {
      holdNames.add(name);
      if (isUnsent) {
        unsentHoldNames.add(hold.name());
      }
      awaitHoldDecision(hold, name);
    }
  }

  /** An uncertain hold applies under {@code name} until the operator keeps or releases it. */
  private void awaitHoldDecision(LegalHold hold, String name) {
    long uncertainty = digestUncertainty(hold);
    long decision = Promotion.digestProperty(database, "kept", Long.toString(uncertainty));
    if ((mergedDigests.contains(uncertainty) || uncertainDigests.contains(uncertainty))
        && !mergedDigests.contains(decision)) {
      if (resolution.keepIds().contains(HOLD_ID_PREFIX + name)) {
        newDigests.add(decision);
      } else {
        causesById.put(
            HOLD_ID_PREFIX + name, AdminJson.formatConstant(LeafOutcome.Unresolved.LEGAL_HOLD));
      }
    }
  }

  /** Returns false if both databases have changed {@code _security}, and no decision exists. */
  private boolean addSetting(String name, String value) {
    String present = database.properties().get(name);
    boolean isApplied =
        present == null
            || present.equals(value)
            || promotion
                .propertyDigests()
                .contains(Promotion.digestProperty(database, name, present));
    if (!isApplied && name.equals(DatabaseInfo.SECURITY_PROPERTY)) {
      isApplied = resolution.keepIds().contains(SECURITY_ID);
      if (!isApplied && !resolution.dropsOthers()) {
        causesById.put(SECURITY_ID, AdminJson.formatConstant(LeafOutcome.Unresolved.CONFLICT));
        return false;
      }
    }
    if (isApplied) {
      commands.add(new MetadataCommand.SetDatabaseProperty(database.id(), name, value));
    }
    return true;
  }
}
