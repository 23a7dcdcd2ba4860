package io.purgedb.model;

/** What an {@link Edit} means for one state of a document. */
public sealed interface Verdict {
  /** The edit changes the document; {@code result} is the answer once that is saved. */
  record Admitted(Mutation mutation, EditResult result) implements Verdict {}

  /** The state already reflects the edit. */
  record Unchanged(EditResult result) implements Verdict {}

  /** The edit is refused, and nothing may be stored. */
  record Refused(DatabaseException error) implements Verdict {}
}
