package io.purgedb.script.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.script.Script;
import io.purgedb.script.ScriptResult;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.function.Function;
import org.apache.commons.io.function.Uncheck;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Engine;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.SandboxPolicy;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.Value;

/**
 * Gives each script a GraalJS context of its own, without access to Java classes, files, sockets,
 * threads or the environment. {@code runtime.js} has CouchDB's calling conventions.
 */
final class ScriptEngine {
  private static final int MAX_CONTEXT_COUNT = 128;

  /**
   * A result may have this many bytes, and {@link #MAX_OUTPUT_FACTOR} more for each of its input.
   */
  private static final int BASE_OUTPUT_BYTES = 1 << 20;

  private static final int MAX_OUTPUT_FACTOR = 2;

  private final Engine engine =
      Engine.newBuilder("js")
          .sandbox(SandboxPolicy.CONSTRAINED)
          .out(OutputStream.nullOutputStream())
          .err(OutputStream.nullOutputStream())
          .option("engine.WarnInterpreterOnly", "false")
          .build();
  private final Source runtime =
      Uncheck.get(
          Source.newBuilder(
                  "js", Objects.requireNonNull(ScriptEngine.class.getResource("runtime.js")))
              ::build);

  /** The least recently used one is first. */
  private final LinkedHashMap<Script, Value> functionsByScript =
      new LinkedHashMap<>(16, 0.75f, true);

  /** Returns a function that throws {@link PolyglotException} if the heap is exhausted. */
  Function<byte[], ScriptResult> getFunction(Script script) {
    Value function = functionsByScript.computeIfAbsent(script, this::createFunction);
    if (functionsByScript.size() > MAX_CONTEXT_COUNT) {
      functionsByScript.pollFirstEntry().getValue().getContext().close();
    }
    return input -> callFunction(function, input);
  }

  private Value createFunction(Script script) {
    return Context.newBuilder("js")
        .engine(engine)
        .sandbox(SandboxPolicy.CONSTRAINED)
        .build()
        .eval(runtime)
        .execute(script.kind().name(), script.source(), script.modules());
  }

  private static ScriptResult callFunction(Value function, byte[] input) {
    Value value;
    try {
      value = function.execute(new String(input, UTF_8));
    } catch (PolyglotException failure) {
      if (failure.isResourceExhausted() || failure.isInternalError()) {
        throw failure;
      }
      return ScriptResult.createAborted("The function threw a value that has no description.");
    }
    ScriptResult result =
        value.isString()
            ? new ScriptResult(ScriptResult.Status.RETURNED, value.asString().getBytes(UTF_8))
            : new ScriptResult(
                ScriptResult.Status.valueOf(value.getMember("status").asString()),
                value.getMember("output").asString().getBytes(UTF_8));
    long maxBytes = BASE_OUTPUT_BYTES + (long) MAX_OUTPUT_FACTOR * input.length;
    return result.output().length <= maxBytes
        ? result
        : ScriptResult.createAborted("The function produced over " + maxBytes + " bytes.");
  }
}
