package io.purgedb.system.history;

import java.util.Comparator;

/** A revision id. The order is that of CouchDB's choice of the winner among live leaves. */
public record RecordedRevision(int generation, String hash)
    implements Comparable<RecordedRevision> {
  private static final Comparator<RecordedRevision> ORDER =
      Comparator.comparingInt(RecordedRevision::generation).thenComparing(RecordedRevision::hash);

  public static RecordedRevision parse(String text) {
    int separatorIndex = text.indexOf('-');
    return new RecordedRevision(
        Integer.parseInt(text.substring(0, separatorIndex)), text.substring(separatorIndex + 1));
  }

  @Override
  public int compareTo(RecordedRevision other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return generation + "-" + hash;
  }
}
