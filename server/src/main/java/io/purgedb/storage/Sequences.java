package io.purgedb.storage;

/**
 * The layout of update and purge sequences: the incarnation above a 43-bit counter. A copy that
 * returns with an old disk takes a new incarnation, so it never reuses a sequence that a peer saw.
 */
public final class Sequences {
  private static final int COUNTER_BITS = 43;

  private Sequences() {}

  /** Returns the value just below the first sequence of {@code incarnation}. */
  public static long getBase(int incarnation) {
    return (long) incarnation << COUNTER_BITS;
  }

  public static int getIncarnation(long sequence) {
    return (int) (sequence >>> COUNTER_BITS);
  }
}
