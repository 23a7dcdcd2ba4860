package io.purgedb.simulator.mutation;

import io.purgedb.simulator.WorkloadKind;
import io.purgedb.simulator.scenario.Seeds;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The server without one rule, and the tests that run against it. */
public final class Mutant {
  /** A failed check. */
  public record Detection(long seed, String message) {}

  @FunctionalInterface
  private interface SeededRun {
    void run(long seed) throws ReflectiveOperationException;
  }

  private final SourceMutation rule;
  private final ClassLoader loader;

  public Mutant(SourceMutation rule) throws IOException {
    this.rule = rule;
    loader = new MutantClassLoader(rule);
  }

  /** Returns the first failure of the rule's scripted test. */
  public Optional<Detection> runScriptedTest() throws ReflectiveOperationException {
    String testName = rule.testName();
    int separatorIndex = testName.indexOf('#');
    Class<?> testClass =
        loader.loadClass(
            Seeds.class.getPackageName() + "." + testName.substring(0, separatorIndex));
    Constructor<?> constructor = testClass.getDeclaredConstructor();
    Method method = testClass.getDeclaredMethod(testName.substring(separatorIndex + 1), long.class);
    constructor.setAccessible(true);
    method.setAccessible(true);
    return findFirstFailure(
        Seeds.getSeeds(), seed -> method.invoke(constructor.newInstance(), seed));
  }

  /** Returns the first failure of the random simulation among the seeds 1 to {@code seedCount}. */
  public Optional<Detection> runRandomSeeds(WorkloadKind workload, long seedCount)
      throws ReflectiveOperationException {
    Class<?> type = loader.loadClass(WorkloadKind.class.getName());
    Object patchedWorkload = type.getField(workload.name()).get(null);
    Method method = type.getMethod("runSeed", long.class, Consumer.class);
    return findFirstFailure(
        LongStream.rangeClosed(1, seedCount), seed -> method.invoke(patchedWorkload, seed, null));
  }

  private static Optional<Detection> findFirstFailure(LongStream seeds, SeededRun run)
      throws ReflectiveOperationException {
    for (long seed : seeds.toArray()) {
      try {
        run.run(seed);
      } catch (InvocationTargetException exception) {
        if (exception.getCause() instanceof AssertionError failure) {
          return Optional.of(
              new Detection(
                  seed, String.valueOf(failure.getMessage()).strip().replaceAll("\\s+", " ")));
        }
        throw exception;
      }
    }
    return Optional.empty();
  }
}
