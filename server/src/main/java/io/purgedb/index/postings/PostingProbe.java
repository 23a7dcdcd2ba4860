package io.purgedb.index.postings;

/**
 * Tests whether the differences of a {@link PostingList} include some numbers, in ascending order.
 * It skips eight bytes at a time by adding them up.
 */
public final class PostingProbe implements DocumentSet.MemberTest<RuntimeException> {
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;

  private final byte[] bytes;
  private int position;
  private int remainingCount;
  private final int[] decoded = new int[1];

  /** The posting before {@link #position}, or 0 before the first. */
  private int lastNumber;

  private boolean hasStarted;

  public PostingProbe(byte[] bytes, int offset, int count) {
    this.bytes = bytes;
    this.position = offset;
    this.remainingCount = count;
  }

  @Override
  public boolean test(int number) {
    for (int step = 0; remainingCount > 0 && (lastNumber < number || !hasStarted); step++) {
      if (step % Long.BYTES == 0) {
        skipBelow(number);
      }
      position = PostingList.decodeDifferences(bytes, position, 1, decoded, 0);
      lastNumber += decoded[0];
      remainingCount--;
      hasStarted = true;
    }
    return lastNumber == number;
  }

  private void skipBelow(int number) {
    while (remainingCount > Long.BYTES) {
      long chunk = Bytes.getLong(bytes, position);
      long continuations = chunk & HIGH_BITS;
      // A difference that starts in the last byte is left for the next chunk.
      long isCut = chunk >> 63;
      long values = chunk & ~HIGH_BITS & ~(isCut << 56);
      long secondBytes = (continuations << 1) * 0xFF;
      int sum = sumBytes(values & ~secondBytes) + (sumBytes(values & secondBytes) << 7);
      if ((continuations & continuations << 8) != 0 || sum >= number - lastNumber) {
        return;
      }
      lastNumber += sum;
      position += Long.BYTES + (int) isCut;
      remainingCount -= Long.BYTES - Long.bitCount(continuations);
    }
  }

  private static int sumBytes(long values) {
    long pairSums = (values & EVEN_BYTES) + (values >>> 8 & EVEN_BYTES);
    return (int) ((pairSums * 0x0001000100010001L) >>> 48);
  }
}
