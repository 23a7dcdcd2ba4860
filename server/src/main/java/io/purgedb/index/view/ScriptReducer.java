package io.purgedb.index.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.script.Script;
import io.purgedb.script.ScriptRunner;
import io.purgedb.selector.JsonTrees;
import java.util.List;
import tools.jackson.databind.node.JsonNodeFactory;

/** A JavaScript {@code function(keys, values, rereduce)}. */
public record ScriptReducer(ScriptRunner runner, Script script) implements Reducer {
  @Override
  public List<byte[]> reduceInputs(List<Input> inputs) {
    return runner.callAll(script, inputs.stream().map(ScriptReducer::createArguments).toList());
  }

  private static byte[] createArguments(Input input) {
    boolean isRereduction = input.rows().isEmpty();
    return Script.joinArguments(
        List.of(
            isRereduction
                ? "null".getBytes(UTF_8)
                : Script.joinArguments(
                    input.rows().stream().map(ScriptReducer::createKeyPair).toList()),
            Script.joinArguments(
                isRereduction
                    ? input.reductions()
                    : input.rows().stream().map(ViewRow::value).toList()),
            Boolean.toString(isRereduction).getBytes(UTF_8)));
  }

  private static byte[] createKeyPair(ViewRow row) {
    return Script.joinArguments(
        List.of(
            row.key(),
            JsonTrees.serialize(JsonNodeFactory.instance.stringNode(new String(row.id(), UTF_8)))));
  }
}
