package io.purgedb.testing;

/** Marks the assertion that shows one of the README's known issues. */
public final class KnownBugs {
  private KnownBugs() {}

  /** Passes only if {@code assertion} fails. The setup belongs before the call. */
  public static void expectFailure(String bugId, Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError expected) {
      return;
    }
    throw new AssertionError(bugId + " no longer shows; remove its marker and its known issue");
  }
}
