package io.purgedb.simulator.history;

/** The cluster broke a promise. The message starts with the invariant, such as {@code I2}. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1L;

  public InvariantViolation(String invariant, Object context, String problem) {
    super(invariant + ": " + context + ": " + problem);
  }
}
