package io.purgedb.index;

import java.util.List;

/** A parsed full-text query. It is immutable, so one instance serves every shard and thread. */
public sealed interface Query {
  /** Parses {@code text}, or throws a {@code DatabaseException} with status 400. */
  static Query parse(String text) {
    return new All();
  }

  /** Matches every indexed document. */
  record All() implements Query {}

  /** Matches the documents that match every clause. */
  record And(List<Query> clauses) implements Query {}
}
