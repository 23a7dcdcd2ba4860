package io.purgedb.http.auth;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import io.purgedb.selector.JsonTrees;
import io.purgedb.users.Account;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The rights in a database. Unlike in CouchDB, an empty {@code members} admits nobody; only the
 * role {@code _public} opens a database to everyone.
 */
public record SecurityObject(
    Group admins,
    Group members,
    Group readOnlyMembers,
    Group consumers,
    PartitionRoles partitions) {
  /** The key in {@link DatabaseInfo#properties}. */
  public static final String PROPERTY_NAME = DatabaseInfo.SECURITY_PROPERTY;

  private static final int MAX_PATTERN_COUNT = 32;
  private static final String PARTITIONS = "partitions";
  private static final String READ_ONLY_MEMBERS = "read_only_members";
  private static final String CONSUMERS = "consumers";
  private static final String PUBLIC_ROLE = "_public";

  /** The accounts that have one of {@code names} or {@code roles}. */
  public record Group(Set<String> names, Set<String> roles) {
    boolean contains(@Nullable Account account) {
      return account != null
          && (names.contains(account.name()) || !Collections.disjoint(roles, account.roles()));
    }

    boolean admitsCaller(Caller caller) {
      return contains(caller.account()) || roles.contains(PUBLIC_ROLE);
    }
  }

  /** The roles that have rights in one partition. A writer is also a reader. */
  public record PartitionRoles(
      List<RolePattern> readers, List<RolePattern> writers, List<RolePattern> erasers) {
    boolean hasPermission(Account account, Permission permission, Partition partition) {
      return switch (permission) {
        case READ -> hasRole(account, readers, partition) || hasRole(account, writers, partition);
        case WRITE -> hasRole(account, writers, partition);
        case ERASE -> hasRole(account, erasers, partition);
      };
    }

    private static boolean hasRole(
        Account account, List<RolePattern> patterns, Partition partition) {
      for (RolePattern pattern : patterns) {
        if (account.roles().contains(pattern.formatRole(partition))) {
          return true;
        }
      }
      return false;
    }
  }

  public static String getJson(DatabaseInfo database) {
    return database.getSecurityJson();
  }

  /** Parses a JSON object, or throws status 400. */
  public static SecurityObject parse(JsonNode object) {
    return new SecurityObject(
        parseGroup(object, "admins"),
        parseGroup(object, "members"),
        parseGroup(object, READ_ONLY_MEMBERS),
        parseGroup(object, CONSUMERS),
        parsePartitionRoles(object));
  }

  /**
   * Throws status 400 if a member of {@code object} would have no effect in {@code database}. Not
   * part of {@link #parse}, because a stored object may have such members.
   */
  public static void checkMembers(JsonNode object, DatabaseInfo database) {
    JsonTrees.checkMemberNames(
        object, List.of("admins", "members", READ_ONLY_MEMBERS, CONSUMERS, PARTITIONS));
    object.forEachEntry(
        (name, member) ->
            JsonTrees.checkMemberNames(
                member,
                name.equals(PARTITIONS)
                    ? List.of("readers", "writers", "erasers")
                    : List.of("names", "roles")));
    if (object.has(PARTITIONS) && !database.isPartitioned()) {
      throw DatabaseException.createBadRequest("`partitions` needs a partitioned database.");
    }
  }

  public boolean isConsumer(Caller caller) {
    return consumers.contains(caller.account());
  }

  public boolean isAdmin(Caller caller) {
    return caller.isServerAdmin() || admins.contains(caller.account());
  }

  /** {@code partition} is null for a request that is not confined to one partition. */
  public boolean hasPermission(
      Caller caller, Permission permission, @Nullable Partition partition) {
    Account account = caller.account();
    return (permission != Permission.ERASE && members.admitsCaller(caller))
        || (permission == Permission.READ && readOnlyMembers.admitsCaller(caller))
        || isAdmin(caller)
        || (account != null
            && partition != null
            && partitions.hasPermission(account, permission, partition));
  }

  private static Group parseGroup(JsonNode object, String groupName) {
    return new Group(
        parseStrings(object, groupName, "names"), parseStrings(object, groupName, "roles"));
  }

  private static PartitionRoles parsePartitionRoles(JsonNode object) {
    PartitionRoles roles =
        new PartitionRoles(
            parsePatterns(object, "readers"),
            parsePatterns(object, "writers"),
            parsePatterns(object, "erasers"));
    List<RolePattern> patterns =
        Stream.of(roles.readers(), roles.writers(), roles.erasers()).flatMap(List::stream).toList();
    patterns.forEach(pattern -> patterns.forEach(pattern::checkDisjoint));
    return roles;
  }

  private static List<RolePattern> parsePatterns(JsonNode object, String arrayName) {
    Set<String> texts = parseStrings(object, PARTITIONS, arrayName);
    if (texts.size() > MAX_PATTERN_COUNT) {
      throw DatabaseException.createBadRequest(
          "`partitions.%s` has over %d patterns.".formatted(arrayName, MAX_PATTERN_COUNT));
    }
    return texts.stream().map(RolePattern::parse).toList();
  }

  private static Set<String> parseStrings(JsonNode object, String memberName, String arrayName) {
    JsonNode member = object.path(memberName);
    if (!member.isMissingNode() && !member.isObject()) {
      throw DatabaseException.createBadRequest("`" + memberName + "` must be an object.");
    }
    JsonNode array = member.path(arrayName);
    if (!array.isMissingNode()
        && !(array.isArray() && array.valueStream().allMatch(JsonNode::isString))) {
      throw DatabaseException.createBadRequest(
          "`" + memberName + "." + arrayName + "` must be an array of strings.");
    }
    return array.valueStream().map(JsonNode::stringValue).collect(Collectors.toUnmodifiableSet());
  }
}
