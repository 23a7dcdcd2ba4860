package io.purgedb.testing;

/** Unwinds the stack of a process that crashed inside a file operation. */
public final class SimulatedCrashError extends Error {
  private static final long serialVersionUID = 1L;

  SimulatedCrashError() {
    super("the process crashed in a file operation", null, false, false);
  }
}
