package io.purgedb.index.postings;

import java.io.IOException;

/** Reads the encoded field values of the documents of one part; ascending numbers are fastest. */
public abstract class ValueCursor {
  /** Holds the values of the current document from {@link #start} up to {@link #end}. */
  public byte[] bytes = {};

  public int start;
  public int end;

  public abstract void seekDocument(int number) throws IOException;
}
