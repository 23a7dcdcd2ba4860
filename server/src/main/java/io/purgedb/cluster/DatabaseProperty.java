package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of {@link DatabaseInfo#properties}. A new kind does not compile until {@link
 * PropertyTransfer} and {@link Revocations} say what happens to it.
 */
public enum DatabaseProperty {
  SECURITY(DatabaseInfo.SECURITY_PROPERTY),
  ACCESS_LOG(DatabaseInfo.ACCESS_LOG_PROPERTY),
  PURGED_INFOS_LIMIT(RestoreRules.PURGED_INFOS_LIMIT_PROPERTY),
  LEGAL_HOLD(LegalHoldRules.PROPERTY_PREFIX),
  LEGAL_HOLDS_VERSION(LegalHoldRules.VERSION_PROPERTY),
  /**
   * Marks a successor or copy of a database whose holds an accepted loss of metadata may have
   * dropped.
   */
  METADATA_LOSS("_metadata_loss"),
  /** With a hold's name: the metadata version of its release after such a loss. */
  RELEASED_HOLD("_released_hold/"),
  REPOSITORY(RepositoryProperties.PREFIX),
  DETACHED_PEER(LinkRules.DETACHED_PEER_PROPERTY),
  /** See {@link AcceptedLosses}. */
  ACCEPTED_LOSS("_accepted_loss"),
  /** The value of {@link #ACCEPTED_LOSS} when the database last became a standby. */
  LOSS_AT_DEMOTION("_loss_at_demotion"),
  /** A field that erasure orders have used. It only makes later orders faster. */
  ERASURE_FIELD("erasure_field/"),
  /** The JSON list of the fields that were declared for erasure orders. Needs feature level 7. */
  DECLARED_ERASURE_FIELDS("_erasure_fields"),
  /** The epoch second at which the last finished backup started. */
  BACKUP_TIME("_last_backup"),
  /** The epoch second at which the last finished registry export started. */
  REGISTRY_EXPORT_TIME("_last_registry_export"),
  /** A purge consumer, whose checkpoints are valid only in the copies of its database. */
  CONSUMER(MetadataCommand.SetConsumer.PROPERTY_PREFIX),
  CONSUMER_MIRROR(ConsumerMirrors.PREFIX),
  /** See {@link IndexVersions}. */
  INDEXES_VERSION("_indexes_version"),
  FORMER_LINK(LinkRules.FORMER_LINK_PROPERTY),
  PROMOTION_VERSION(LinkRules.PROMOTION_VERSION_PROPERTY),
  /** With a setting's name: the metadata version of its last write; see {@link Preconditions}. */
  SETTING_VERSION("_version/"),
  /**
   * With the hash key of a deleted database of this name, in hex: its access log needs that key.
   */
  FORMER_LOG_KEY("_former_log_key/"),
  /** Marks a retained registry that has no record, and exists only for its other properties. */
  EMPTY_REGISTRY("_empty_registry");

  private final String propertyName;

  DatabaseProperty(String propertyName) {
    this.propertyName = propertyName;
  }

  /** Returns the name of the property, or the prefix of its names if that ends with a slash. */
  public String getPropertyName() {
    return propertyName;
  }

  /** Returns null for an undeclared name, which only the commands below feature level 6 accept. */
  public static @Nullable DatabaseProperty findByName(String name) {
    return Arrays.stream(values()).filter(kind -> kind.matchesName(name)).findFirst().orElse(null);
  }

  /** Throws status 400 unless {@code name} has a kind. */
  static void checkDeclared(String name) {
    if (findByName(name) == null) {
      throw DatabaseException.createBadRequest("The database property `" + name + "` is unknown.");
    }
  }

  private boolean matchesName(String name) {
    return propertyName.endsWith("/") ? name.startsWith(propertyName) : name.equals(propertyName);
  }
}
