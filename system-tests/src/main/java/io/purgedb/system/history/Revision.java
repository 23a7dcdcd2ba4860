package io.purgedb.system.history;

import java.util.Comparator;

/** A revision id. The order is that of CouchDB's choice of the winner among live leaves. */
public record Revision(int generation, String hash) implements Comparable<Revision> {
  private static final Comparator<Revision> ORDER =
      Comparator.comparingInt(Revision::generation).thenComparing(Revision::hash);

  public static Revision parse(String text) {
    int separatorIndex = text.indexOf('-');
    return new Revision(
        Integer.parseInt(text.substring(0, separatorIndex)), text.substring(separatorIndex + 1));
  }

  @Override
  public int compareTo(Revision other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return generation + "-" + hash;
  }
}
