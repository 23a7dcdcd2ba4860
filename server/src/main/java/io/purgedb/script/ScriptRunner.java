package io.purgedb.script;

import java.util.ArrayList;
import java.util.List;

/** Calls JavaScript functions. Thread-safe. */
public interface ScriptRunner {
  /**
   * Returns the results for a prefix of {@code inputs}, at least for the first. Only the last
   * result can be aborted. An empty input compiles the function without a call. Blocks.
   *
   * @throws DatabaseException with status 503 after a failure that the function did not cause
   */
  List<ScriptResult> callPrefix(Script script, List<byte[]> inputs);

  /** Returns {@link ScriptResult#requireOutput} for each of {@code inputs}. Blocks. */
  default List<byte[]> callAll(Script script, List<byte[]> inputs) {
    List<byte[]> outputs = new ArrayList<>(inputs.size());
    while (outputs.size() < inputs.size()) {
      callPrefix(script, inputs.subList(outputs.size(), inputs.size()))
          .forEach(result -> outputs.add(result.requireOutput()));
    }
    return outputs;
  }
}
