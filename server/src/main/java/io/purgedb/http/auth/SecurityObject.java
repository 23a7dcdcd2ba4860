package io.purgedb.http.auth;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.users.Account;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The administrators and members of a database. Unlike in CouchDB, an empty {@code members} admits
 * nobody; only the role {@code _public} opens a database to everyone.
 */
public record SecurityObject(Group admins, Group members) {
  /** The key in {@link DatabaseInfo#properties}. */
  public static final String PROPERTY_NAME = DatabaseInfo.SECURITY_PROPERTY;

  private static final String PUBLIC_ROLE = "_public";
  private static final String DEFAULT_JSON =
      "{\"members\":{\"roles\":[\"_admin\"]},\"admins\":{\"roles\":[\"_admin\"]}}";

  /** The accounts that have one of {@code names} or {@code roles}. */
  public record Group(Set<String> names, Set<String> roles) {
    boolean contains(@Nullable Account account) {
      return account != null
          && (names.contains(account.name()) || !Collections.disjoint(roles, account.roles()));
    }
  }

  public static String getJson(DatabaseInfo database) {
    return database.properties().getOrDefault(PROPERTY_NAME, DEFAULT_JSON);
  }

  /** Parses a JSON object, or throws status 400. */
  public static SecurityObject parse(JsonNode object) {
    return new SecurityObject(parseGroup(object, "admins"), parseGroup(object, "members"));
  }

  public boolean isAdmin(Caller caller) {
    return caller.isServerAdmin() || admins.contains(caller.account());
  }

  public boolean isMember(Caller caller) {
    return members.contains(caller.account())
        || members.roles().contains(PUBLIC_ROLE)
        || isAdmin(caller);
  }

  private static Group parseGroup(JsonNode object, String groupName) {
    JsonNode group = object.path(groupName);
    if (!group.isMissingNode() && !group.isObject()) {
      throw DatabaseException.createBadRequest("`" + groupName + "` must be an object.");
    }
    return new Group(
        parseStrings(group.path("names"), groupName + ".names"),
        parseStrings(group.path("roles"), groupName + ".roles"));
  }

  private static Set<String> parseStrings(JsonNode array, String path) {
    if (!array.isMissingNode()
        && !(array.isArray() && array.valueStream().allMatch(JsonNode::isString))) {
      throw DatabaseException.createBadRequest("`" + path + "` must be an array of strings.");
    }
    return array.valueStream().map(JsonNode::stringValue).collect(Collectors.toUnmodifiableSet());
  }
}
