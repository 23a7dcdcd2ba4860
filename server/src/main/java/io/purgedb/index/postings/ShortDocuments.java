package io.purgedb.index.postings;

/**
 * The shortest documents of a part. They have the best scores for a clause that counts once, such
 * as a prefix, so a search seldom needs to score the others.
 *
 * @param numbers ascending; at most one in {@link #SHARE_DIVISOR} of the documents
 * @param minOtherCode no other document has a lower unsigned length code
 */
public record ShortDocuments(int[] numbers, byte minOtherCode) {
  public static final ShortDocuments NONE = new ShortDocuments(new int[0], (byte) 0);

  private static final int SHARE_DIVISOR = 128;

  public static ShortDocuments selectFrom(byte[] lengthCodes) {
    int[] counts = new int[256];
    for (byte code : lengthCodes) {
      counts[code & 0xFF]++;
    }
    int endCode = 0;
    int count = 0;
    while (endCode < 0xFF && count + counts[endCode] <= lengthCodes.length / SHARE_DIVISOR) {
      count += counts[endCode++];
    }
    int[] numbers = new int[count];
    for (int number = 0, index = 0; index < count; number++) {
      if ((lengthCodes[number] & 0xFF) < endCode) {
        numbers[index++] = number;
      }
    }
    return new ShortDocuments(numbers, (byte) endCode);
  }

  /** Returns those that are members of {@code documents}. */
  public DocumentSet intersectWith(DocumentSet documents) {
    DocumentSet all = new DocumentSet(0, Integer.MAX_VALUE, numbers, numbers.length, null);
    int[] inRange = new int[numbers.length];
    int count = all.listMembers(documents.start, documents.end, inRange);
    return new DocumentSet(documents.start, documents.end, inRange, count, null)
        .intersectWith(documents);
  }
}
