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
 * threads or the environment. {@code runtime.js} has CouchDB's calling conventions. A call that
 * changes a built-in object is the last of its context, so no call can affect another.
 */
final class ScriptEngine {
  private record Instance(Context context, Value function, BuiltInSnapshot builtIns) {}

  private static final int MAX_CONTEXT_COUNT = 128;

  /**
   * A result may have this many bytes, and {@link #MAX_OUTPUT_FACTOR} more for each of its input.
   */
  private static final int BASE_OUTPUT_BYTES = 1 << 20;

  private static final int MAX_OUTPUT_FACTOR = 2;

  /** It must not reveal the size of a document that the caller may not read. */
  private static final String OUTPUT_LIMIT_REASON =
      "The function produced over %d bytes plus %d times the size of its arguments."
          .formatted(BASE_OUTPUT_BYTES, MAX_OUTPUT_FACTOR);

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
  private final LinkedHashMap<Script, Instance> instancesByScript =
      new LinkedHashMap<>(16, 0.75f, true);

  /** Returns a function that throws {@link PolyglotException} if the heap is exhausted. */
  Function<byte[], ScriptResult> getFunction(Script script) {
    // With this object as the key, no call compares the sources.
    Instance instance = instancesByScript.remove(script);
    if (instance != null) {
      instancesByScript.put(script, instance);
    } else if (instancesByScript.size() == MAX_CONTEXT_COUNT) {
      instancesByScript.pollFirstEntry().getValue().context.close();
    }
    return input -> callScript(script, input);
  }

  int getContextCount() {
    return instancesByScript.size();
  }

  private Instance createInstance(Script script) {
    Context context =
        Context.newBuilder("js").engine(engine).sandbox(SandboxPolicy.CONSTRAINED).build();
    ProgramRewriter.Bodies bodies = ProgramRewriter.createBodies(script);
    Value function =
        context
            .eval(runtime)
            .execute(
                script.kind().name(),
                script.source(),
                bodies.factoryBody(),
                bodies.fallbackBody(),
                script.modules());
    return new Instance(context, function, new BuiltInSnapshot(context));
  }

  private ScriptResult callScript(Script script, byte[] input) {
    Instance instance = instancesByScript.computeIfAbsent(script, this::createInstance);
    ScriptResult result;
    try {
      result = callFunction(instance.function, input);
      if (instance.builtIns.matchesContext()) {
        return result;
      }
    } catch (PolyglotException failure) {
      if (failure.isResourceExhausted() || failure.isInternalError()) {
        throw failure;
      }
      result = ScriptResult.createAborted("The function threw a value that has no description.");
    }
    instancesByScript.remove(script);
    instance.context.close();
    return result;
  }

  private static ScriptResult callFunction(Value function, byte[] input) {
    Value value = function.execute(new String(input, UTF_8));
    ScriptResult result =
        value.isString()
            ? new ScriptResult(ScriptResult.Status.RETURNED, value.asString().getBytes(UTF_8))
            : new ScriptResult(
                ScriptResult.Status.valueOf(value.getMember("status").asString()),
                value.getMember("output").asString().getBytes(UTF_8));
    long maxBytes = BASE_OUTPUT_BYTES + (long) MAX_OUTPUT_FACTOR * input.length;
    return result.output().length <= maxBytes
        ? result
        : ScriptResult.createAborted(OUTPUT_LIMIT_REASON);
  }
}
