package io.purgedb.pipeline;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.design.DesignDocuments;
import io.purgedb.coordinator.design.DesignScripts;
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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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

  DocumentValidator(EventLoop loop, ScriptQueue scripts) {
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
    boolean readsOldDocument =
        database.indexes().stream()
            .anyMatch(
                each ->
                    each.isValidation()
                        && (each.hasScript()
                            || getSelector(each)
                                .getMemberNames()
                                .contains(DesignDocuments.OLD_DOCUMENT)));
    return (readsOldDocument
            ? next.read(database, edit.id(), edit instanceof Edit.Replicate)
            : CompletableFuture.completedFuture(
                Document.createAbsent(database.computeKey(edit.id()))))
        .thenCompose(stored -> checkUpload(context, stored, edit))
        .thenCompose(_ -> next.edit(database, edit));
  }

  @Override
  public CompletableFuture<Void> checkUpload(EditContext context, Document owner, Edit edit) {
    if (edit instanceof Edit.Replicate replicate
        && owner.findDescendant(replicate.path().getFirst()) != null) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Boolean> checks = CompletableFuture.completedFuture(true);
    for (IndexDefinition definition : context.database().indexes()) {
      if (definition.type() == IndexDefinition.Type.SCRIPT_VALIDATION) {
        checks = checks.thenCompose(_ -> callFunction(definition, context, owner, edit));
      } else if (definition.isValidation()) {
        checks =
            getSelector(definition).isExpensive()
                    || edit.getContentSizeBytes() + DocumentSizes.estimateEncodedBytes(owner)
                        > MAX_INLINE_BYTES
                ? checks.thenComposeAsync(
                    _ -> loop.offload(() -> checkEdit(definition, owner, edit)), loop)
                : checks.thenApply(_ -> checkEdit(definition, owner, edit));
      }
    }
    return checks.thenRun(() -> {});
  }

  /** Returns true, or fails with the function's refusal or with status 409. */
  private CompletableFuture<Boolean> callFunction(
      IndexDefinition definition, EditContext context, Document stored, Edit edit) {
    DatabaseInfo database = context.database();
    Leaf old = findOldLeaf(stored, edit);

    byte[] arguments =
        Script.joinArguments(
            List.of(
                serializeRevision(
                    edit.id(),
                    getPath(edit),
                    Objects.requireNonNull(DesignDocuments.findContent(edit))),
                old == null
                    ? "null".getBytes(StandardCharsets.UTF_8)
                    : serializeRevision(edit.id(), List.of(old.revision()), old.content()),
                JsonTrees.serialize(context.caller().createUserContext(database)),
                database.getSecurityJson().getBytes(StandardCharsets.UTF_8)));
    return scripts
        .callScript(DesignScripts.listScripts(database.id(), definition).getFirst(), arguments)
        .thenApply(ScriptResult::requireOutput)
        .thenApply(_ -> true);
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

  private static List<Revision> getPath(Edit edit) {
    return edit instanceof Edit.Replicate replicate
        ? replicate.path()
        : Stream.ofNullable(((Edit.Update) edit).parent()).toList();
  }

  /** Returns the undeleted leaf that is {@code oldDoc}, or throws status 409. */
  private static @Nullable Leaf findOldLeaf(Document stored, Edit edit) {
    List<Revision> path = getPath(edit);
    Leaf parentLeaf =
        path.stream().map(stored::findLeaf).filter(Objects::nonNull).findFirst().orElse(null);
    // Otherwise a parent that arrives after this check would escape it.
    if (parentLeaf == null && edit instanceof Edit.Update && !path.isEmpty()) {
      throw DatabaseException.createConflict();
    }
    Leaf old = parentLeaf != null ? parentLeaf : stored.getWinner();
    return old == null || old.isDeleted() ? null : old;
  }

  /** Returns true, or throws status 403 or 409. */
  private boolean checkEdit(IndexDefinition definition, Document stored, Edit edit) {
    Selector selector = getSelector(definition);
    List<Revision> path = getPath(edit);
    ObjectNode input = JsonNodeFactory.instance.objectNode();
    input.set(
        DesignDocuments.NEW_DOCUMENT,
        RevisionTrees.createTree(
                edit.id(),
                path.isEmpty() ? NO_REVISION : path.getFirst(),
                Objects.requireNonNull(DesignDocuments.findContent(edit)),
                _ -> true)
            .without(path.isEmpty() ? List.of("_rev") : List.of()));
    if (selector.getMemberNames().contains(DesignDocuments.OLD_DOCUMENT)) {
      Leaf old = findOldLeaf(stored, edit);
      if (old != null) {
        input.set(
            DesignDocuments.OLD_DOCUMENT,
            RevisionTrees.createTree(edit.id(), old.revision(), old.content(), _ -> true));
      }
    }
    if (!selector.matches(input)) {
      throw DatabaseException.createForbidden(
          "document is not valid: it fails `validate_doc_update` of "
              + definition.designDocumentId());
    }
    return true;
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
