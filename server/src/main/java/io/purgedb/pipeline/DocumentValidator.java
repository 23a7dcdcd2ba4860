package io.purgedb.pipeline;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.design.DesignDocuments;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.runtime.EventLoop;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptQueue;
import io.purgedb.script.ScriptResult;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.RevisionTrees;
import io.purgedb.selector.Selector;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Refuses a write that fails the {@code validate_doc_update} of a design document. */
final class DocumentValidator implements EditStage {
  private static final int MAX_CACHED_SELECTOR_COUNT = 1024;

  /** Larger documents are parsed off the event loop. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  private static final Revision NO_REVISION = Revision.parse("1-" + "0".repeat(32));

  private final EventLoop loop;
  private final ScriptQueue scripts;
  private final Map<String, Selector> selectorsByJson = new ConcurrentHashMap<>();

  private final ValidationScripts functions;

  DocumentValidator(EventLoop loop, ScriptQueue scripts, DocumentService documents) {
    this.functions = new ValidationScripts(documents);
    this.scripts = scripts;
    this.loop = loop;
  }

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    for (IndexDefinition definition : context.database().indexes()) {
      if (definition.isValidation()) {
        return DesignDocuments.findContent(edit) != null
            && !Document.isDesignId(edit.id())
            && !Document.isLocalId(edit.id());
      }
    }
    return false;
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    DatabaseInfo database = context.database();
    CompletableFuture<Edit> validated =
        readsOldDocument(database) || ResolvedEdit.hasStubs(edit)
            ? next.read(database, edit.id(), edit instanceof Edit.Replicate)
                .thenCompose(stored -> validateEdit(context, stored, edit))
            : completedFuture(edit).thenCompose(_ -> validateEdit(context, null, edit));
    return validated.thenCompose(resolved -> next.edit(database, resolved));
  }

  @Override
  public CompletableFuture<Void> checkUpload(EditContext context, Document owner, Edit edit) {
    return ResolvedEdit.isResolvable(edit)
        ? validateEdit(context, owner, edit).thenRun(() -> {})
        : completedFuture(null);
  }

  private boolean readsOldDocument(DatabaseInfo database) {
    return database.indexes().stream()
        .anyMatch(each -> each.isValidation() && (each.hasScript() || readsOldDocument(each)));
  }

  private boolean readsOldDocument(IndexDefinition definition) {
    return getSelector(definition).getMemberNames().contains(DesignDocuments.OLD_DOCUMENT);
  }

  /** Returns the edit to store, or fails with a refusal. */
  private CompletableFuture<Edit> validateEdit(
      EditContext context, @Nullable Document stored, Edit edit) {
    if (stored != null
        && edit instanceof Edit.Replicate replicate
        && stored.findDescendant(replicate.path().getFirst()) != null) {
      return completedFuture(edit);
    }
    boolean isLarge =
        edit.getContentSizeBytes()
                + (stored == null ? 0 : DocumentSizes.estimateEncodedBytes(stored))
            > MAX_INLINE_BYTES;
    CompletableFuture<ResolvedEdit> checks =
        runTask(isLarge, () -> new ResolvedEdit(context.database(), stored, edit));
    for (IndexDefinition definition : context.database().indexes()) {
      if (definition.type() == IndexDefinition.Type.SCRIPT_VALIDATION) {
        checks = checks.thenCompose(resolved -> callFunction(definition, context, resolved));
      } else if (definition.isValidation()) {
        boolean isLong = isLarge || getSelector(definition).isExpensive();
        checks =
            checks.thenCompose(resolved -> runTask(isLong, () -> checkEdit(definition, resolved)));
      }
    }
    return checks.thenApply(ResolvedEdit::getEdit);
  }

  /** Runs {@code task} off the event loop if it {@code isLong}. */
  private CompletableFuture<ResolvedEdit> runTask(boolean isLong, Supplier<ResolvedEdit> task) {
    return isLong
        ? completedFuture(task).thenComposeAsync(_ -> loop.offload(task::get), loop)
        : completedFuture(task).thenApply(Supplier::get);
  }

  /** Returns {@code resolved}, or fails with the function's refusal. */
  private CompletableFuture<ResolvedEdit> callFunction(
      IndexDefinition definition, EditContext context, ResolvedEdit resolved) {
    DatabaseInfo database = context.database();
    byte[] id = resolved.getEdit().id();
    Leaf old = resolved.getOldLeaf();
    byte[] arguments =
        Script.joinArguments(
            List.of(
                serializeRevision(id, resolved.getPath(), resolved.getContent()),
                old == null
                    ? "null".getBytes(StandardCharsets.UTF_8)
                    : serializeRevision(id, List.of(old.revision()), old.content()),
                JsonTrees.serialize(context.caller().createUserContext(database)),
                database.getSecurityJson().getBytes(StandardCharsets.UTF_8)));
    return functions
        .loadScript(database, definition)
        .thenCompose(script -> scripts.callScript(script, arguments))
        .thenApply(
            result -> {
              if (!isCouchDbRoleRefusal(database, definition, result)) {
                result.requireOutput();
              }
              return resolved;
            });
  }

  /**
   * A migration copies CouchDB's own validation of users, which does not know the role {@code
   * _backup}. The built-in rules of {@code _users} decide on system roles instead.
   */
  private static boolean isCouchDbRoleRefusal(
      DatabaseInfo database, IndexDefinition definition, ScriptResult result) {
    return result.status() == ScriptResult.Status.THROWN
        && database.name().equals(DatabaseInfo.USER_DATABASE_NAME)
        && definition.designDocumentId().equals("_design/_auth")
        && JsonTrees.parse(result.output())
            .path("reason")
            .stringValue("")
            .startsWith("No system roles ");
  }

  private static byte[] serializeRevision(byte[] id, List<Revision> path, Content content) {
    if (path.isEmpty()) {
      return RevisionTrees.serializeRevision(
          id, NO_REVISION, content, members -> members.remove("_rev"));
    }
    return RevisionTrees.serializeRevision(
        id,
        path.getFirst(),
        content,
        members -> {
          ArrayNode hashes =
              members
                  .putObject("_revisions")
                  .put("start", path.getFirst().generation())
                  .putArray("ids");
          path.forEach(revision -> hashes.add(revision.formatHash()));
        });
  }

  /** Returns {@code resolved}, or throws status 403. */
  private ResolvedEdit checkEdit(IndexDefinition definition, ResolvedEdit resolved) {
    Selector selector = getSelector(definition);
    byte[] id = resolved.getEdit().id();
    List<Revision> path = resolved.getPath();
    ObjectNode input = JsonNodeFactory.instance.objectNode();
    input.set(
        DesignDocuments.NEW_DOCUMENT,
        RevisionTrees.createTree(
                id,
                path.isEmpty() ? NO_REVISION : path.getFirst(),
                resolved.getContent(),
                _ -> true)
            .without(path.isEmpty() ? List.of("_rev") : List.of()));
    Leaf old = resolved.getOldLeaf();
    if (old != null && readsOldDocument(definition)) {
      input.set(
          DesignDocuments.OLD_DOCUMENT,
          RevisionTrees.createTree(id, old.revision(), old.content(), _ -> true));
    }
    if (!selector.matches(input)) {
      throw DatabaseException.createForbidden(
          "document is not valid: it fails `validate_doc_update` of "
              + definition.designDocumentId());
    }
    return resolved;
  }

  private Selector getSelector(IndexDefinition definition) {
    if (selectorsByJson.size() > MAX_CACHED_SELECTOR_COUNT) {
      selectorsByJson.clear();
    }
    return selectorsByJson.computeIfAbsent(
        definition.fields().getFirst(),
        json -> Selector.parse(json.getBytes(StandardCharsets.UTF_8)));
  }
}
