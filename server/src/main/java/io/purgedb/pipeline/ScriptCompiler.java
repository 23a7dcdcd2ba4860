package io.purgedb.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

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
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptQueue;
import io.purgedb.script.ScriptResult;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses a design document with a function that does not compile. A replicated one is refused only
 * for its validation, which would fail every write.
 */
record ScriptCompiler(ScriptQueue scripts) implements EditStage {
  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return Document.isDesignId(edit.id()) && DesignDocuments.findContent(edit) != null;
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    DatabaseInfo database = context.database();
    CompletableFuture<Void> checks = completedFuture(null);
    Content content = Objects.requireNonNull(DesignDocuments.findContent(edit));
    for (IndexDefinition definition :
        DesignDocuments.getDefinitions(new String(edit.id(), UTF_8), content)) {
      List<Script> functions = List.of();
      if (definition.type() == IndexDefinition.Type.SCRIPT_VALIDATION) {
        functions =
            List.of(DesignScripts.createValidation(database.id(), definition, content.body()));
      } else if (edit instanceof Edit.Update) {
        functions = DesignScripts.listViewScripts(database.id(), definition);
      }
      for (Script script : functions) {
        checks =
            checks
                .thenCompose(_ -> scripts.callScript(script, new byte[0]))
                .thenAccept(result -> checkResult(result, definition, edit));
      }
    }
    return checks.thenCompose(_ -> next.edit(database, edit));
  }

  private static DatabaseException createRefusal(Edit edit, String error, String reason) {
    return edit instanceof Edit.Replicate
        ? DatabaseException.createForbidden(reason)
        : new DatabaseException(400, error, reason);
  }

  private static void checkResult(ScriptResult result, IndexDefinition definition, Edit edit) {
    if (result.status() == ScriptResult.Status.ABORTED) {
      String reason = "`" + definition.name() + "`: " + new String(result.output(), UTF_8);
      throw createRefusal(edit, "compilation_error", reason);
    }
  }
}
