package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.design.DesignScripts;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptQueue;
import io.purgedb.script.ScriptRunner;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.RevisionTrees;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Tests the rows of a change feed with a filter function, or with the map function of a view. */
final class ScriptFilter implements ChangeFeed.RowFilter {
  /** Bounds the copies of the request object that one batch holds. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final ScriptQueue scripts;
  private final Script script;
  private final byte[] requestJson;
  private final boolean testsAllLeaves;

  private ScriptFilter(
      ScriptQueue scripts, Script script, byte[] requestJson, boolean testsAllLeaves) {
    this.scripts = scripts;
    this.script = script;
    this.requestJson = requestJson;
    this.testsAllLeaves = testsAllLeaves;
  }

  static boolean isRequested(Parameters parameters) {
    String filter = parameters.findString("filter");
    return filter != null && (filter.equals("_view") || filter.contains("/"));
  }

  /** Returns the size of the state that the filter of {@code request} shares with no other feed. */
  static int measureStateBytes(Request request) {
    return describeRequest(request).length;
  }

  /** Fails with status 404 if the requested function does not exist. */
  static CompletableFuture<ChangeFeed.RowFilter> openFilter(
      QueryService queries, Request request, Parameters parameters, boolean testsAllLeaves) {
    boolean isView = "_view".equals(parameters.findString("filter"));
    String[] names =
        Objects.requireNonNullElse(parameters.findString(isView ? "view" : "filter"), "")
            .split("/", -1);
    if (names.length != 2) {
      throw DatabaseException.createBadRequest(
          "`%s` must have the form `design/function`.".formatted(isView ? "view" : "filter"));
    }
    DatabaseInfo database = request.getDatabase();
    String designId = Document.DESIGN_PREFIX + names[0];
    IndexSynchronizer designs = queries.getIndexSynchronizer();
    CompletableFuture<Script> function =
        isView
            ? designs
                .resolveIndex(database, designId, names[1], IndexDefinition.Type.VIEW)
                .thenApply(view -> DesignScripts.getViewFilter(database.id(), view))
            : designs
                .readBody(database, designId)
                .thenApply(
                    body -> DesignScripts.getFilter(database.id(), designId, body, names[1]));
    if (!isView) {
      request.bindToCurrentRights();
    }
    byte[] requestJson = describeRequest(request);
    return function.thenApply(
        script -> new ScriptFilter(queries.getScripts(), script, requestJson, testsAllLeaves));
  }

  /** It has no headers, because they hold the caller's credentials. */
  private static byte[] describeRequest(Request request) {
    ObjectNode description =
        JsonNodeFactory.instance.objectNode().put("method", request.getMethod().name());
    request.getSegments().forEach(description.putArray("path")::add);
    ObjectNode query = description.putObject("query");
    request
        .getParameters()
        .getNames()
        .forEach(name -> query.put(name, request.getParameters().findString(name)));
    description.set("userCtx", request.getEditCaller().createUserContext(request.getDatabase()));
    description.set(
        "secObj", JsonTrees.parse(request.getDatabase().getSecurityJson().getBytes(UTF_8)));
    return JsonTrees.serialize(description);
  }

  @Override
  public CompletableFuture<List<ChangeFeed.Row>> selectRows(List<ChangeFeed.Row> rows) {
    return rows.isEmpty()
        ? completedFuture(rows)
        : scripts.offloadTask(script, runner -> testRows(runner, rows));
  }

  private List<ChangeFeed.Row> testRows(ScriptRunner runner, List<ChangeFeed.Row> rows) {
    ArrayDeque<byte[]> outputs = new ArrayDeque<>();
    List<byte[]> inputs = new ArrayList<>();
    for (ChangeFeed.Row row : rows) {
      for (Leaf leaf : listTestedLeaves(row)) {
        inputs.add(
            Script.joinArguments(
                List.of(RevisionTrees.serializeLeaf(row.document(), leaf), requestJson)));
        if ((long) inputs.size() * requestJson.length > MAX_BATCH_BYTES) {
          outputs.addAll(runner.callAll(script, inputs));
          inputs.clear();
        }
      }
    }
    outputs.addAll(runner.callAll(script, inputs));
    List<ChangeFeed.Row> accepted = new ArrayList<>();
    for (ChangeFeed.Row row : rows) {
      List<Revision> rejected = new ArrayList<>();
      for (Leaf leaf : listTestedLeaves(row)) {
        if (outputs.remove().length == 0) {
          rejected.add(leaf.revision());
        }
      }
      if (rejected.size() < listTestedLeaves(row).size()) {
        accepted.add(new ChangeFeed.Row(row.document(), row.token(), rejected));
      }
    }
    return accepted;
  }

  private List<Leaf> listTestedLeaves(ChangeFeed.Row row) {
    return testsAllLeaves ? row.document().leaves() : row.document().leaves().subList(0, 1);
  }
}
