package io.purgedb.http.security;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.http.Access;
import io.purgedb.http.Authorizer;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.UserDirectory;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.users.Account;
import io.purgedb.users.UserDocuments;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lets a user read and update its own document, without access to its roles and password hash.
 * These are the only handlers that touch {@code _users} for anyone but the server administrator.
 */
final class OwnUserRoutes {
  private final MetadataService metadata;
  private final EditPipeline pipeline;
  private final Authenticator authenticator;

  OwnUserRoutes(MetadataService metadata, EditPipeline pipeline, Authenticator authenticator) {
    this.metadata = metadata;
    this.pipeline = pipeline;
    this.authenticator = authenticator;
  }

  void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, Authorizer.OWN_USER_PATTERN, Access.USER, this::getUser);
    routes.add(HttpMethod.PUT, Authorizer.OWN_USER_PATTERN, Access.USER, this::putUser);
  }

  private CompletableFuture<Response> getUser(Request request) {
    Account account = Objects.requireNonNull(request.getCaller().account());
    requirePlainRead(request.getParameters());
    String revision = request.getParameters().findString("rev");
    return readWinner(getDatabase(), account)
        .thenApply(
            winner -> {
              if (revision != null && !revision.equals(winner.revision().toString())) {
                throw DatabaseException.createNotFound("missing");
              }
              ObjectNode body = UserDocuments.parseBody(winner.content());
              body.remove(listHiddenNames(body));
              body.put("_id", UserDocuments.ID_PREFIX + account.name());
              body.put("_rev", winner.revision().toString());
              return Response.serializeJson(200, body).setEntityTag(winner.revision());
            });
  }

  /** Throws status 400 for a parameter that asks for more than the body of one revision. */
  private static void requirePlainRead(Parameters parameters) {
    String reason = ", because this path serves only the body of one revision";
    for (String name :
        List.of(
            "attachments",
            "conflicts",
            "deleted_conflicts",
            "latest",
            "local_seq",
            "meta",
            "revs",
            "revs_info")) {
      if (parameters.getBoolean(name, false)) {
        throw Parameters.createError(name, "false" + reason);
      }
    }
    for (String name : List.of("atts_since", "open_revs")) {
      if (parameters.findString(name) != null) {
        throw Parameters.createError(name, "no value" + reason);
      }
    }
  }

  private CompletableFuture<Response> putUser(Request request) {
    if (!request.getParameters().getBoolean("new_edits", true)) {
      throw DatabaseException.createForbidden("Only an admin may write with `new_edits=false`.");
    }
    Account account = Objects.requireNonNull(request.getCaller().account());
    request.requireUtf8Charset();
    if (!(Json.parse(request.getBody()) instanceof ObjectNode body)) {
      throw DatabaseException.createBadRequest("Document must be a JSON object");
    }
    String revision = getNamedRevision(request, body);
    body.remove(List.of("_id", "_rev"));
    if (body.propertyNames().stream().anyMatch(name -> name.startsWith("_"))) {
      throw DatabaseException.createForbidden(
          "Only an admin may set a member that starts with an underscore.");
    }
    DatabaseInfo database = getDatabase();
    return readWinner(database, account)
        .thenCompose(
            winner -> {
              if (!winner.revision().toString().equals(revision)) {
                throw DatabaseException.createConflict();
              }
              copyProtectedMembers(UserDocuments.parseBody(winner.content()), body);
              return authenticator
                  .hashOwnPassword(request.getClient(), account, body)
                  .thenCompose(
                      hashed ->
                          saveUser(request.getEditCaller(), database, account, winner, hashed));
            });
  }

  private static String getNamedRevision(Request request, ObjectNode body) {
    String revision = request.getParameters().findString("rev");
    if (revision == null) {
      revision = Objects.requireNonNullElse(request.findHeader(HttpHeaderNames.IF_MATCH), "");
    }
    return body.path("_rev").stringValue(revision.replace("\"", ""));
  }

  private static void copyProtectedMembers(ObjectNode stored, ObjectNode body) {
    if (!stored.path("roles").equals(body.path("roles"))) {
      throw DatabaseException.createForbidden("Only an admin may change `roles`.");
    }
    body.remove(UserDocuments.HASH_MEMBERS).setAll(stored.retain(listHiddenNames(stored)));
  }

  /** Returns the members of {@code stored} that its user neither reads nor changes. */
  private static List<String> listHiddenNames(ObjectNode stored) {
    return stored.propertyNames().stream()
        .filter(name -> name.startsWith("_") || UserDocuments.HASH_MEMBERS.contains(name))
        .toList();
  }

  private CompletableFuture<Response> saveUser(
      EditCaller caller, DatabaseInfo database, Account account, Leaf parent, ObjectNode body) {
    byte[] id = UserDocuments.encodeId(account.name());
    Content content = UserDocuments.replaceBody(parent.content(), body);
    UserDocuments.checkSize(content, /* isRewrittenByAdmin= */ false);
    Edit edit = new Edit.Update(id, parent.revision(), content);
    return pipeline
        .bindCaller(caller)
        .edit(database, edit)
        .thenApply(
            result -> {
              JsonWriter writer = new JsonWriter().beginObject().writeName("ok").writeBoolean(true);
              writer.writeName("id").writeString(id);
              writer.writeName("rev").writeRevision(result.revisions().getFirst());
              return Response.createJson(201, writer.endObject());
            });
  }

  /** Fails unless the stored user still has the password that authenticated {@code account}. */
  private CompletableFuture<Leaf> readWinner(DatabaseInfo database, Account account) {
    return pipeline
        .getDocuments()
        .read(database, UserDocuments.encodeId(account.name()), true)
        .thenApply(
            document -> {
              if (UserDocuments.findAccount(account.name(), document)
                  .filter(stored -> Objects.equals(stored.passwordHash(), account.passwordHash()))
                  .isEmpty()) {
                throw DatabaseException.createNotFound("missing");
              }
              return Objects.requireNonNull(document.getWinner());
            });
  }

  private DatabaseInfo getDatabase() {

    return UserDirectory.getServingDatabase(metadata.getCurrent());
  }
}
