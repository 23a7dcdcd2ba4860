package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Mutation;
import io.purgedb.model.Verdict;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.Store;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An order record whose body fits in the ready space of a full disk, but whose leaf does not. */
class OrderRecordSpaceTest {
  /** The admitting copy calls {@code prepareEdit} in a task whose exception halts the node. */
  @Test
  void preparationFailsItsFutureInsteadOfThrowing() {
    Content content = new Content(false, "{}".getBytes(UTF_8), new byte[0]);
    Store store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "isDiskFull", "isCompacting" -> true;
                      case "hasReadySpace" -> (long) arguments[0] <= content.getSizeBytes();
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    SimulatedNode node = new Scenario(1).first;
    CopyWriter writer =
        new CopyWriter(store, node.getWorkers().getFirst().getReplication().getContext(), null);
    Document absent = Document.createAbsent(new DocumentKey(1, 1));
    Edit edit = new Edit.Update(HiddenIds.createId("order"), null, content);
    Mutation mutation = ((Verdict.Admitted) EditRules.evaluate(absent, edit, 1)).mutation();

    CompletableFuture<Void> preparation =
        writer.prepareEdit(null, absent, mutation, mutation.applyTo(absent));

    assertThat(preparation.exceptionNow()).hasMessageContaining("compaction is unfinished");
  }
}
