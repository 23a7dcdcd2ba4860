package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.BeginDeletion;
import io.purgedb.cluster.MetadataCommand.Conditional;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.MetadataCommand.SetRevsLimit;
import io.purgedb.model.DatabaseException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Binds a command that deletes a database or replaces a setting to the state in which it was
 * submitted. It may reach the log long after its client has timed out, and must not undo the
 * changes that were acknowledged meanwhile.
 *
 * <p>A setting is compared by the version of its last write, because a revocation may write the
 * value that the setting already has.
 */
public final class Preconditions {
  private static final String VERSION_PREFIX = DatabaseProperty.SETTING_VERSION.getPropertyName();

  /** A write of one setting of a database. */
  record SettingChange(DatabaseInfo database, String versionProperty, boolean changesValue) {}

  private Preconditions() {}

  /** Returns the error for a command whose target has changed since its request arrived. */
  public static DatabaseException createOutdatedError() {
    return DatabaseException.createUnavailable(
        "The database has a change that this node had not seen when the request arrived. Check its state, and repeat the request.");
  }

  /** Returns {@code command}, as a {@link Conditional} on {@code observed} if it has a target. */
  static MetadataCommand bindToState(ClusterMetadata observed, MetadataCommand command) {
    boolean hasTarget =
        command instanceof BeginDeletion
            || command instanceof DeleteDatabase
            || command instanceof SetDatabaseProperty
            || command instanceof SetRevsLimit;
    return hasTarget ? new Conditional(getTargetVersion(observed, command), command) : command;
  }

  /** Throws status 503 if {@code conditional} would replace a target of another version. */
  static void checkTarget(ClusterMetadata state, Conditional conditional) {
    MetadataCommand command = conditional.command();
    if (conditional.expectedVersion() != Conditional.ANY_VERSION
        && getTargetVersion(state, command) != conditional.expectedVersion()
        && findSettingChange(state, command).map(SettingChange::changesValue).orElse(true)) {
      throw createOutdatedError();
    }
  }

  static Optional<SettingChange> findSettingChange(ClusterMetadata state, MetadataCommand command) {
    return switch (command) {
      case SetDatabaseProperty set ->
          MetadataRules.findDatabase(state, set.databaseId())
              .map(
                  database ->
                      new SettingChange(
                          database,
                          VERSION_PREFIX + set.name(),
                          !Objects.equals(database.properties().get(set.name()), set.value())));
      case SetRevsLimit set ->
          MetadataRules.findDatabase(state, set.databaseId())
              .map(
                  database ->
                      new SettingChange(
                          database,
                          VERSION_PREFIX + "_revs_limit",
                          database.revsLimit() != set.revsLimit()));
      default -> Optional.empty();
    };
  }

  private static long getTargetVersion(ClusterMetadata state, MetadataCommand command) {
    return switch (command) {
      case BeginDeletion(String name) ->
          getIdOrZero(
              state.databases().containsKey(name)
                  ? state.databases().get(name)
                  : DeletionRules.findDeleting(state, name));
      case DeleteDatabase(String name) -> getIdOrZero(state.databases().get(name));
      case MetadataCommand.ChangeNodes change -> PendingLosses.countQuorums(state, change);
      default ->
          findSettingChange(state, command)
              .map(change -> change.database().properties().get(change.versionProperty()))
              .map(Long::parseLong)
              .orElse(0L);
    };
  }

  private static long getIdOrZero(@Nullable DatabaseInfo database) {
    return database == null ? 0 : database.id();
  }
}
