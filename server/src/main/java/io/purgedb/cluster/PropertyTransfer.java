package io.purgedb.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The operations that carry {@link DatabaseInfo#properties} from a source to a target, and what
 * each does to each {@link DatabaseProperty}. Voters evaluate most of them, so a changed policy
 * needs a new feature level.
 */
public enum PropertyTransfer {
  /** From a database to the header of a backup or registry export, and from that to a restore. */
  BACKUP,
  /** From the header of the newest file to that of the backup which is restored. */
  NEWER_FILE,
  /** From a serving database to the restored one that replaces it. */
  REPLACEMENT,
  /** As {@link #REPLACEMENT}, for a restore or reshard below feature level 6. */
  LEVEL_5_REPLACEMENT,
  /** From a serving database to its copy with more shards. */
  RESHARD,
  /** From a deleted database to its retained registry, and from that to its successor. */
  DELETION,
  /** From a primary to its standby. A peer of an earlier release must select the same names. */
  STANDBY;

  private enum Policy {
    /** The target keeps its own entries. */
    TARGET,
    /** The entries of the source replace those of the target, also if it has none. */
    SOURCE,
    /** The target gains the entries of the source, and the greater of two values. */
    UNION,
    /** The target gains the entries of the source, with their values. */
    OVERLAY
  }

  /** Orders natural numbers by value. */
  private static final Comparator<String> VALUE_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /** Returns the properties of the target after this operation. */
  public SortedMap<String, String> mergeProperties(
      Map<String, String> target, Map<String, String> source) {
    SortedMap<String, String> merged = new TreeMap<>(target);
    merged.keySet().removeIf(name -> getPolicy(name) == Policy.SOURCE);
    source.forEach(
        (name, value) -> {
          if (getPolicy(name) == Policy.OVERLAY) {
            merged.put(name, value);
          } else if (copiesProperty(name)) {
            merged.merge(name, value, BinaryOperator.maxBy(VALUE_ORDER));
          }
        });
    return Collections.unmodifiableSortedMap(merged);
  }

  /** Returns the properties that this operation gives to an empty target. */
  public SortedMap<String, String> selectProperties(Map<String, String> source) {
    return mergeProperties(Map.of(), source);
  }

  /** Returns the properties for the header of a backup or registry export of {@code database}. */
  public static SortedMap<String, String> selectBackupProperties(
      ClusterMetadata state, DatabaseInfo database) {
    Map<String, String> properties = new TreeMap<>(database.properties());
    properties
        .keySet()
        .removeIf(name -> DatabaseProperty.findByName(name) == DatabaseProperty.RELEASED_HOLD);
    properties.putAll(LegalHoldRules.exportLossRecords(state, database));
    return BACKUP.selectProperties(properties);
  }

  public boolean copiesProperty(String name) {
    return getPolicy(name) != Policy.TARGET;
  }

  private Policy getPolicy(String name) {
    DatabaseProperty kind = DatabaseProperty.findByName(name);
    return kind == null ? Policy.TARGET : getPolicy(kind);
  }

  private Policy getPolicy(DatabaseProperty kind) {
    return switch (kind) {
      // Rights that were revoked since a backup stay revoked, and a hold refuses a deletion.
      case SECURITY, LEGAL_HOLD ->
          switch (this) {
            case BACKUP, NEWER_FILE, REPLACEMENT, LEVEL_5_REPLACEMENT, RESHARD, STANDBY ->
                Policy.SOURCE;
            case DELETION -> Policy.TARGET;
          };
      // Receipts and audits depend on these, and the file of an earlier release may lack them.
      case ACCESS_LOG, DETACHED_PEER ->
          switch (this) {
            case BACKUP, REPLACEMENT, LEVEL_5_REPLACEMENT, RESHARD, STANDBY -> Policy.SOURCE;
            case NEWER_FILE, DELETION -> Policy.UNION;
          };
      // A restore may have lowered a time between two files.
      case REPOSITORY ->
          switch (this) {
            case BACKUP, REPLACEMENT, LEVEL_5_REPLACEMENT, RESHARD, STANDBY -> Policy.SOURCE;
            case NEWER_FILE -> Policy.OVERLAY;
            case DELETION -> Policy.UNION;
          };
      // A standby gets them apart from the other settings, because it may lack their level.
      case CONSUMER_MIRROR ->
          switch (this) {
            case BACKUP, REPLACEMENT, RESHARD -> Policy.SOURCE;
            case NEWER_FILE, DELETION -> Policy.UNION;
            case LEVEL_5_REPLACEMENT, STANDBY -> Policy.TARGET;
          };
      // It goes with the records of unfinished orders. A standby has its own copies.
      case ACCEPTED_LOSS, LOSS_AT_DEMOTION ->
          switch (this) {
            case BACKUP, RESHARD -> Policy.SOURCE;
            case NEWER_FILE, REPLACEMENT, DELETION -> Policy.UNION;
            case LEVEL_5_REPLACEMENT, STANDBY -> Policy.TARGET;
          };
      case PURGED_INFOS_LIMIT ->
          switch (this) {
            case BACKUP, RESHARD, STANDBY -> Policy.SOURCE;
            case NEWER_FILE, REPLACEMENT, LEVEL_5_REPLACEMENT, DELETION -> Policy.TARGET;
          };
      case LEGAL_HOLDS_VERSION ->
          switch (this) {
            case REPLACEMENT, LEVEL_5_REPLACEMENT, RESHARD -> Policy.SOURCE;
            case BACKUP, NEWER_FILE, DELETION, STANDBY -> Policy.TARGET;
          };
      // They go with the holds. A standby gets them through LegalHoldRules.importLossRecords.
      case METADATA_LOSS, RELEASED_HOLD ->
          switch (this) {
            case BACKUP, NEWER_FILE, REPLACEMENT, RESHARD -> Policy.SOURCE;
            case LEVEL_5_REPLACEMENT, DELETION, STANDBY -> Policy.TARGET;
          };
      case ERASURE_FIELD, DECLARED_ERASURE_FIELDS, BACKUP_TIME, REGISTRY_EXPORT_TIME, FORMER_LINK ->
          switch (this) {
            case REPLACEMENT, RESHARD -> Policy.SOURCE;
            case BACKUP, NEWER_FILE, LEVEL_5_REPLACEMENT, DELETION, STANDBY -> Policy.TARGET;
          };
      // The files of the access log stay in their cluster.
      case FORMER_LOG_KEY ->
          switch (this) {
            case REPLACEMENT, RESHARD, DELETION -> Policy.UNION;
            case BACKUP, NEWER_FILE, LEVEL_5_REPLACEMENT, STANDBY -> Policy.TARGET;
          };
      // These refer to the copies or to the metadata history of one database.
      case CONSUMER, INDEXES_VERSION, PROMOTION_VERSION, SETTING_VERSION, EMPTY_REGISTRY ->
          Policy.TARGET;
    };
  }
}
