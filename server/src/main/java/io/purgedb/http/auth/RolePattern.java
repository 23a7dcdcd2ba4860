package io.purgedb.http.auth;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;

/** A role name with a placeholder for a partition, such as {@code clinic:{partition}}. */
public record RolePattern(String prefix, String suffix) {
  private static final String PLACEHOLDER = "{partition}";

  /** Throws status 400 unless {@code text} contains the placeholder exactly once. */
  static RolePattern parse(String text) {
    int index = text.indexOf(PLACEHOLDER);
    if (index < 0 || index != text.lastIndexOf(PLACEHOLDER)) {
      throw DatabaseException.createBadRequest(
          "The role pattern `" + text + "` must contain " + PLACEHOLDER + " exactly once.");
    }
    return new RolePattern(text.substring(0, index), text.substring(index + PLACEHOLDER.length()));
  }

  String formatRole(Partition partition) {
    return prefix + partition.name() + suffix;
  }

  /**
   * Throws status 400 if one role may match this pattern for one partition, and {@code other} for
   * another. A partition has no colon, so patterns with different colon counts share no role.
   */
  void checkDisjoint(RolePattern other) {
    if (!equals(other)
        && (prefix.startsWith(other.prefix) || other.prefix.startsWith(prefix))
        && (suffix.endsWith(other.suffix) || other.suffix.endsWith(suffix))
        && countColons() == other.countColons()) {
      throw DatabaseException.createBadRequest(
          "One role could match `%s` and `%s` for different partitions. Use different prefixes."
              .formatted(this, other));
    }
  }

  private long countColons() {
    return (prefix + suffix).chars().filter(character -> character == ':').count();
  }

  @Override
  public String toString() {
    return prefix + PLACEHOLDER + suffix;
  }
}
