package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.shard.StateScan;
import io.purgedb.users.UserDeletions;
import io.purgedb.users.UserDocuments;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Lets the administrator decide whether a tombstone deleted a user or resolved its conflict. */
@Command(
    name = "users",
    description = "List and unlock users that have a live leaf beside a tombstone.")
final class UsersCommand {
  private record LockedUser(Revision liveRevision, List<Leaf> tombstones) {
    boolean isKnownDeleted() {
      return tombstones.stream()
          .anyMatch(
              leaf -> UserDocuments.parseBody(leaf.content()).has(UserDeletions.DELETION_MEMBER));
    }
  }

  @Command(
      name = "list-locked",
      description =
          "Print the name, live revision and reason of each user that a tombstone locks out.")
  void listLockedUsers(@Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient()) {
      findLockedUsers(client)
          .forEach(
              (name, user) ->
                  System.out.printf(
                      "%s\t%s\t%s%n",
                      name, user.liveRevision(), user.isKnownDeleted() ? "deleted" : "ambiguous"));
    }
  }

  @Command(
      name = "unlock",
      description = "Let users log in with the password and roles of their live revision.")
  void unlockUsers(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names)
      throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient()) {
      Map<String, LockedUser> usersByName = findLockedUsers(client);
      List<String> unknownNames =
          names.stream().filter(name -> !usersByName.containsKey(name)).toList();
      if (!unknownNames.isEmpty()) {
        throw new IOException(
            "list-locked does not list " + unknownNames + "; no user was changed");
      }
      for (String name : new LinkedHashSet<>(names)) {
        unlockUser(client, name, Objects.requireNonNull(usersByName.get(name)));
        System.out.println("Unlocked " + name + ".");
      }
    }
  }

  private static void unlockUser(ApiClient client, String name, LockedUser user)
      throws IOException, InterruptedException {
    String path =
        "/"
            + UserDocuments.DATABASE_NAME
            + "/"
            + ApiClient.encodeComponent(UserDocuments.ID_PREFIX + name);
    for (Leaf tombstone : user.tombstones()) {
      client.sendJson(
          "PUT",
          path,
          Map.of(
              "_rev",
              tombstone.revision().toString(),
              "_deleted",
              true,
              UserDeletions.SURVIVOR_MEMBER,
              user.liveRevision().toString()));
    }
  }

  private static Map<String, LockedUser> findLockedUsers(ApiClient client)
      throws IOException, InterruptedException {
    Map<String, LockedUser> usersByName = new ConcurrentSkipListMap<>();
    new DatabaseScanner(client, UserDocuments.DATABASE_NAME)
        .scanStates(
            StateScan.Scope.ALL,
            (_, documents) -> documents.forEach(document -> addIfLocked(document, usersByName)));
    return usersByName;
  }

  private static void addIfLocked(Document document, Map<String, LockedUser> usersByName) {
    String id = new String(document.id(), UTF_8);
    List<Leaf> liveLeaves = document.leaves().stream().filter(leaf -> !leaf.isDeleted()).toList();
    if (!id.startsWith(UserDocuments.ID_PREFIX) || liveLeaves.size() != 1) {
      return;
    }
    List<Leaf> tombstones =
        document.leaves().stream()
            .filter(leaf -> UserDeletions.isFinalTombstone(document, leaf))
            .toList();
    if (!tombstones.isEmpty()) {
      usersByName.put(
          id.substring(UserDocuments.ID_PREFIX.length()),
          new LockedUser(liveLeaves.getFirst().revision(), tombstones));
    }
  }
}
