package io.purgedb.cluster;

import static io.purgedb.cluster.DatabaseProperty.ACCESS_LOG;
import static io.purgedb.cluster.DatabaseProperty.BACKUP_TIME;
import static io.purgedb.cluster.DatabaseProperty.CONSUMER;
import static io.purgedb.cluster.DatabaseProperty.DETACHED_PEER;
import static io.purgedb.cluster.DatabaseProperty.ERASURE_FIELD;
import static io.purgedb.cluster.DatabaseProperty.LEGAL_HOLD;
import static io.purgedb.cluster.DatabaseProperty.PURGED_INFOS_LIMIT;
import static io.purgedb.cluster.DatabaseProperty.REGISTRY_EXPORT_TIME;
import static io.purgedb.cluster.DatabaseProperty.REPOSITORY;
import static io.purgedb.cluster.DatabaseProperty.SECURITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.DatabaseException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What restores, reshards, deletions and standbys do to each setting of a database. */
final class PropertyTransferTest {
  private static final String NAME = "db";
  private static final String BACKUP = "9";
  private static final String CURRENT = "10";
  private static final List<DatabaseProperty> SETTINGS =
      List.of(
          SECURITY,
          ACCESS_LOG,
          PURGED_INFOS_LIMIT,
          LEGAL_HOLD,
          REPOSITORY,
          DETACHED_PEER,
          ERASURE_FIELD,
          BACKUP_TIME,
          REGISTRY_EXPORT_TIME,
          CONSUMER);
  private static final Map<String, String> RETAINED =
      createProperties(CURRENT, ACCESS_LOG, REPOSITORY, DETACHED_PEER);
  private static final Map<String, String> PORTABLE =
      createProperties(
          CURRENT, SECURITY, ACCESS_LOG, PURGED_INFOS_LIMIT, LEGAL_HOLD, REPOSITORY, DETACHED_PEER);

  private final InMemoryMetadataService metadata = new InMemoryMetadataService(3);
  private final DatabaseInfo original = metadata.createDatabase(NAME, 1);

  @Test
  void backupAndStandbyHaveThePortableSettings() {
    setAll(CURRENT);

    assertThat(createHeader().properties()).isEqualTo(PORTABLE);
    assertThat(PropertyTransfer.STANDBY.selectProperties(getDatabase().properties()))
        .isEqualTo(PORTABLE);
  }

  @Test
  void newerFileRevokesRightsButKeepsTheRecordsOfTheBackup() {
    BackupProtocol.Header empty = createHeader();
    setAll(CURRENT);

    assertThat(createHeader().withRestrictionsOf(empty).properties())
        .isEqualTo(
            createProperties(CURRENT, ACCESS_LOG, REPOSITORY, DETACHED_PEER, PURGED_INFOS_LIMIT));
    assertThat(empty.withRestrictionsOf(createHeader()).properties())
        .isEqualTo(
            createProperties(CURRENT, ACCESS_LOG, REPOSITORY, DETACHED_PEER, SECURITY, LEGAL_HOLD));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void replacementKeepsTheCurrentSettingsExceptTheLimits(int level) {
    submit(FeatureLevelCommands.createLevelChange(metadata.getCurrent(), level));
    setAll(BACKUP);
    Map<String, String> backup = createHeader().properties();
    setAll(CURRENT);
    setProperty(ACCESS_LOG, null);

    submit(
        new MetadataCommand.FinishRestore(
            beginRestore(NAME, backup, true, 1, RestorePhase.COMPLETING)));

    Map<String, String> expected =
        createProperties(CURRENT, SECURITY, LEGAL_HOLD, REPOSITORY, DETACHED_PEER);
    expected.putAll(createProperties(BACKUP, PURGED_INFOS_LIMIT));
    if (level == 6) {
      expected.putAll(createProperties(CURRENT, ERASURE_FIELD, BACKUP_TIME, REGISTRY_EXPORT_TIME));
    }
    assertThat(getSettings(NAME)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, COMPLETING", "2, PUBLISHING_RESHARD"})
  void successorAndBackupNameTheConsumersAsDetached(int shardCount, RestorePhase phase) {
    submit(new MetadataCommand.SetConsumer(original.id(), "search", 7, true));
    String name = ConsumerMirrors.formatPropertyName("search");
    submit(new MetadataCommand.SetDatabaseProperty(original.id(), name, "7"));
    assertThat(ConsumerMirrors.listDetachedNames(getDatabase())).isEmpty();

    submit(
        new MetadataCommand.FinishRestore(beginRestore(NAME, Map.of(), true, shardCount, phase)));

    assertThat(ConsumerMirrors.listDetachedNames(getDatabase())).containsExactly("search");
    assertThat(createHeader().properties()).containsKey(name);
  }

  @Test
  void newerFileKeepsALoweredRepositoryTime() {
    setProperty(REPOSITORY, CURRENT);
    BackupProtocol.Header earlier = createHeader();
    setProperty(REPOSITORY, BACKUP);

    assertThat(earlier.withRestrictionsOf(createHeader()).properties())
        .isEqualTo(createProperties(BACKUP, REPOSITORY));
  }

  @Test
  void reshardKeepsTheSettingsOfItsLastMoment() {
    setAll(BACKUP);
    long id = beginRestore(NAME, getDatabase().properties(), true, 2, RestorePhase.RESHARDING);
    setAll(CURRENT);
    for (RestorePhase phase :
        List.of(RestorePhase.FINISHING_RESHARD, RestorePhase.PUBLISHING_RESHARD)) {
      submit(
          new MetadataCommand.SetDatabaseState(id, new DatabaseState.Staging(phase, 0, false, 0)));
    }
    submit(new MetadataCommand.SetRevsLimit(original.id(), 7));

    submit(new MetadataCommand.FinishRestore(id));

    Map<String, String> expected =
        createProperties(CURRENT, ERASURE_FIELD, BACKUP_TIME, REGISTRY_EXPORT_TIME);
    expected.putAll(PORTABLE);
    assertThat(getSettings(NAME)).isEqualTo(expected);
    assertThat(getDatabase().revsLimit()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"1, COMPLETING", "2, PUBLISHING_RESHARD"})
  void successorDistinguishesALostHoldFromAReleasedOne(int shardCount, RestorePhase phase) {
    metadata.acceptLossSince(metadata.getCurrent());
    String property = LEGAL_HOLD.getPropertyName() + "released";
    submit(new MetadataCommand.SetDatabaseProperty(original.id(), property, CURRENT));
    submit(new MetadataCommand.SetDatabaseProperty(original.id(), property, null));

    submit(
        new MetadataCommand.FinishRestore(beginRestore(NAME, Map.of(), true, shardCount, phase)));

    assertThat(LegalHoldRules.isHoldLost(metadata.getCurrent(), getDatabase(), "missing")).isTrue();
    assertThat(LegalHoldRules.isHoldLost(metadata.getCurrent(), getDatabase(), "released"))
        .isFalse();

    metadata.acceptLossSince(metadata.getCurrent());

    assertThat(LegalHoldRules.isHoldLost(metadata.getCurrent(), getDatabase(), "released"))
        .isTrue();
  }

  @Test
  void backupDistinguishesALostHoldFromAReleasedOne() {
    BackupProtocol.Header earlier = createHeader();
    for (String name : List.of("reused", "released")) {
      metadata.acceptLossSince(metadata.getCurrent());
      String property = LEGAL_HOLD.getPropertyName() + name;
      submit(new MetadataCommand.SetDatabaseProperty(original.id(), property, CURRENT));
      submit(new MetadataCommand.SetDatabaseProperty(original.id(), property, null));
    }
    Map<String, String> backup = earlier.withRestrictionsOf(createHeader()).properties();
    deleteDatabase(false);

    submit(
        new MetadataCommand.FinishRestore(
            beginRestore(NAME, backup, false, 1, RestorePhase.COMPLETING)));

    Predicate<String> isLost =
        name -> LegalHoldRules.isHoldLost(metadata.getCurrent(), getDatabase(), name);
    assertThat(Stream.of("missing", "reused", "released").filter(isLost))
        .containsExactly("missing", "reused");
    metadata.acceptLossSince(metadata.getCurrent());
    assertThat(isLost).accepts("released");
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "false, 4"})
  void recreatedDatabaseKeepsWhatReceiptsAndAuditsDependOn(boolean hasPurges, int shardCount) {
    setAll(CURRENT);
    deleteDatabase(hasPurges);
    assertThat(getSettings("_deleted/" + NAME)).isEqualTo(RETAINED);

    metadata.createDatabase(NAME, shardCount);

    assertThat(getDatabase().properties()).isEqualTo(RETAINED);
    assertThat(metadata.getCurrent().databases()).containsOnlyKeys(NAME);
  }

  @ParameterizedTest
  @CsvSource({"true, db", "false, db", "true, other", "false, other"})
  void restoreAfterADeletionUnitesTheBackupWithTheRegistry(boolean hasPurges, String name) {
    Map<String, String> backup = createProperties(BACKUP, SECURITY, REPOSITORY);
    backup.put(RepositoryProperties.PREFIX + "former", BACKUP);
    setAll(CURRENT);
    deleteDatabase(hasPurges);

    submit(
        new MetadataCommand.FinishRestore(
            beginRestore(name, backup, false, 1, RestorePhase.COMPLETING)));

    backup.putAll(RETAINED);
    assertThat(getSettings(name)).isEqualTo(backup);
  }

  @Test
  void standbyReplacesAnEmptyRegistry() {
    setAll(CURRENT);
    deleteDatabase(false);

    submit(new MetadataCommand.CreateStandby("link", NAME, 1, original.hashKey()));

    assertThat(metadata.getCurrent().databases()).containsOnlyKeys("_standby/" + NAME);
  }

  @Test
  void deletionAtLevel5RetainsNoProperty() {
    submit(FeatureLevelCommands.createLevelChange(metadata.getCurrent(), 5));
    setAll(CURRENT);

    deleteDatabase(false);

    assertThat(metadata.getCurrent().databases()).isEmpty();
  }

  @Test
  void undeclaredPropertyIsRefused() {
    assertThatThrownBy(
            () -> submit(new MetadataCommand.SetDatabaseProperty(original.id(), "other", "1")))
        .matches(failure -> DatabaseException.hasStatus(failure, 400));
  }

  @Test
  void noCommandRemovesALinkedPrimary() {
    submit(
        new MetadataCommand.ChangeLink(
            original, new DatabaseState.Linked("link", 0, LinkPhase.PRIMARY, 0, 0), null));

    for (MetadataCommand command :
        List.of(
            new MetadataCommand.BeginDeletion(NAME), new MetadataCommand.DeleteDatabase(NAME))) {
      assertThatThrownBy(() -> submit(command))
          .matches(failure -> DatabaseException.hasStatus(failure, 409));
    }
  }

  private void deleteDatabase(boolean hasPurges) {
    setProperty(LEGAL_HOLD, null);
    submit(new MetadataCommand.BeginDeletion(NAME));
    if (hasPurges) {
      submit(new MetadataCommand.RetainRegistry(original.id()));
    }
    submit(new MetadataCommand.FinishDeletion(original.id()));
  }

  private long beginRestore(
      String name,
      Map<String, String> properties,
      boolean replacesDatabase,
      int shardCount,
      RestorePhase phase) {
    return submit(
            new MetadataCommand.BeginRestore(
                name,
                shardCount,
                original.hashKey(),
                original.revsLimit(),
                RestoreRules.selectInitialProperties(properties, replacesDatabase),
                replacesDatabase,
                "instance",
                new DatabaseState.Staging(phase, 0, false, 0)))
        .version();
  }

  private BackupProtocol.Header createHeader() {
    return new BackupProtocol.Header(
        original.id(),
        NAME,
        Instant.EPOCH,
        original.hashKey(),
        1,
        1,
        PropertyTransfer.selectBackupProperties(metadata.getCurrent(), getDatabase()));
  }

  private void setAll(String value) {
    setProperty(LEGAL_HOLD, null);
    SETTINGS.forEach(kind -> setProperty(kind, value));
  }

  private void setProperty(DatabaseProperty kind, String value) {
    submit(new MetadataCommand.SetDatabaseProperty(original.id(), kind.getPropertyName(), value));
  }

  private ClusterMetadata submit(MetadataCommand command) {
    return metadata.submit(command).join();
  }

  private DatabaseInfo getDatabase() {
    return metadata.getCurrent().findServingDatabase(NAME);
  }

  private Map<String, String> getSettings(String name) {
    Map<String, String> settings =
        new TreeMap<>(metadata.getCurrent().databases().get(name).properties());
    settings.keySet().removeIf(key -> !SETTINGS.contains(DatabaseProperty.findByName(key)));
    return settings;
  }

  private static Map<String, String> createProperties(String value, DatabaseProperty... kinds) {
    Map<String, String> properties = new TreeMap<>();
    for (DatabaseProperty kind : kinds) {
      properties.put(kind.getPropertyName(), value);
    }
    return properties;
  }
}
