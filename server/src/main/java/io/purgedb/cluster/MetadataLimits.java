package io.purgedb.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.model.FeatureLevels;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The size limits of the metadata. They refuse only growth, and in tiers: first new databases,
 * indexes and consumers, and then restores and large settings. Small settings, deletions and
 * changes of nodes always fit. A changed limit needs a new operation type in the Raft log.
 */
public final class MetadataLimits {
  private static final int MAX_COMMAND_BYTES = 64 << 10;
  private static final int MAX_SCRIPT_COMMAND_BYTES = 320 << 10;
  private static final int MAX_STATE_BYTES = 8 << 20;
  private static final int MAX_STATE_BYTES_WITH_RESERVE = 12 << 20;
  private static final int MAX_SMALL_COMMAND_BYTES = 1 << 10;
  private static final int MAX_DATABASE_INDEX_COUNT = 256;
  private static final int MAX_DATABASE_INDEX_BYTES = 256 << 10;

  /** The limit of an index name together with its design document id. */
  public static final int MAX_INDEX_NAME_BYTES = 512;

  private MetadataLimits() {}

  /**
   * Throws the {@link DatabaseException} with which {@code command} would fail on {@code state}, or
   * after the new indexes of {@code pendingCommands}.
   */
  public static void checkIndexes(
      ClusterMetadata state, SetIndexes command, List<SetIndexes> pendingCommands) {
    ClusterMetadata next = MetadataRules.apply(state, command, new byte[0]);
    DatabaseInfo database = MetadataRules.getDatabase(state, command.databaseId());
    Map<List<String>, IndexDefinition> pendingIndexes = new HashMap<>();
    for (SetIndexes pending : pendingCommands) {
      if (pending.databaseId() == command.databaseId()
          && !pending.designDocumentId().equals(command.designDocumentId())) {
        pending.indexes().forEach(index -> pendingIndexes.put(getIndexKey(index), index));
      }
    }
    database.indexes().forEach(index -> pendingIndexes.remove(getIndexKey(index)));
    checkIndexGrowth(
        database, MetadataRules.getDatabase(next, command.databaseId()), pendingIndexes.values());
  }

  private static List<String> getIndexKey(IndexDefinition index) {
    return List.of(index.designDocumentId(), index.name());
  }

  static void checkCommand(MetadataCommand command) {
    boolean hasScript =
        command instanceof SetIndexes set
            && set.indexes().stream().anyMatch(IndexDefinition::hasScript);
    checkLimit(
        "The size in bytes of the metadata change",
        measureCommand(command),
        hasScript ? MAX_SCRIPT_COMMAND_BYTES : MAX_COMMAND_BYTES);
  }

  /** Throws status 413 if {@code command} may not change {@code previous} into {@code next}. */
  static void checkChange(ClusterMetadata previous, MetadataCommand command, ClusterMetadata next) {
    switch (command) {
      case MetadataCommand.Conditional conditional ->
          checkChange(previous, conditional.command(), next);
      case MetadataCommand.CreateDatabase _, MetadataCommand.SetConsumer _ ->
          checkStateGrowth(previous, next, MAX_STATE_BYTES);
      // A fence or a removal adds only to the bounded IndexVersions, and a purge depends on it.
      case SetIndexes set
          when set.indexes().isEmpty() && previous.hasFeatureLevel(FeatureLevels.LEVEL_6) -> {}
      // A backup may hold more indexes than a database can gain by edits.
      case SetIndexes set when next.getDatabase(set.databaseId()).getState().isStaging() ->
          checkStateGrowth(previous, next, MAX_STATE_BYTES_WITH_RESERVE);
      case SetIndexes set -> {
        checkIndexGrowth(
            MetadataRules.getDatabase(previous, set.databaseId()),
            MetadataRules.getDatabase(next, set.databaseId()),
            List.of());
        checkStateGrowth(previous, next, MAX_STATE_BYTES);
      }
      case MetadataCommand.BeginRestore _, MetadataCommand.CreateStandby _ ->
          checkStateGrowth(previous, next, MAX_STATE_BYTES_WITH_RESERVE);
      case MetadataCommand.SetDatabaseProperty _
          when measureCommand(command) > MAX_SMALL_COMMAND_BYTES ->
          checkStateGrowth(previous, next, MAX_STATE_BYTES_WITH_RESERVE);
      default -> {}
    }
  }

  /** Applies the single limit under which releases up to 0.3.0 logged their commands. */
  static void checkLegacyChange(MetadataCommand command, ClusterMetadata next) {
    if (!(command instanceof MetadataCommand.DeleteDatabase
        || command instanceof MetadataCommand.BeginDeletion
        || command instanceof MetadataCommand.RetainRegistry
        || command instanceof MetadataCommand.FinishDeletion
        || command instanceof MetadataCommand.AdvanceMoves)) {
      checkLimit("The size in bytes of the metadata", measureState(next), MAX_STATE_BYTES);
    }
  }

  private static void checkStateGrowth(ClusterMetadata previous, ClusterMetadata next, int limit) {
    checkGrowth(
        "The size in bytes of the metadata", previous, next, MetadataLimits::measureState, limit);
  }

  private static void checkIndexGrowth(
      DatabaseInfo previous, DatabaseInfo next, Collection<IndexDefinition> pendingIndexes) {
    checkGrowth(
        "The number of indexes of the database",
        previous,
        next,
        database -> listCurrentIndexes(database).size() + pendingIndexes.size(),
        MAX_DATABASE_INDEX_COUNT);
    checkGrowth(
        "The size in bytes of the database's index definitions",
        previous,
        next,
        database ->
            Stream.concat(listCurrentIndexes(database).stream(), pendingIndexes.stream())
                .mapToInt(index -> Codecs.encode(MetadataCodec::writeIndex, index).length)
                .sum(),
        MAX_DATABASE_INDEX_BYTES);
    for (IndexDefinition index : listCurrentIndexes(next)) {
      if (!previous.indexes().contains(index)) {
        checkLimit(
            "The size in bytes of an index name with its design document id",
            (index.designDocumentId() + index.name()).getBytes(UTF_8).length,
            MAX_INDEX_NAME_BYTES);
      }
    }
  }

  /** A predecessor does not count, so that every index can be replaced. */
  private static List<IndexDefinition> listCurrentIndexes(DatabaseInfo database) {
    return database.indexes().stream().filter(IndexDefinition::isCurrent).toList();
  }

  private static <T> void checkGrowth(
      String subject, T previous, T next, ToIntFunction<T> measure, int limit) {
    int value = measure.applyAsInt(next);
    if (value > limit && value > measure.applyAsInt(previous)) {
      throw createLimitError(subject, value, limit);
    }
  }

  private static void checkLimit(String subject, int value, int limit) {
    if (value > limit) {
      throw createLimitError(subject, value, limit);
    }
  }

  private static DatabaseException createLimitError(String subject, int value, int limit) {
    return new DatabaseException(
        413, "too_large", "%s would be %d, but the limit is %d.".formatted(subject, value, limit));
  }

  private static int measureCommand(MetadataCommand command) {
    return Codecs.encode(MetadataCodec::writeCommand, command).length;
  }

  private static int measureState(ClusterMetadata state) {
    // The header includes a count of 0 databases, which takes one byte.
    return Codecs.encode(MetadataCodec::writeState, state.withDatabases(Map.of())).length
        - 1
        + Codecs.encode(Encoding::writeVarLong, (long) state.databases().size()).length
        + state.databases().getSizeBytes();
  }
}
