package io.purgedb.bench.driver;

import io.netty.buffer.ByteBuf;
import io.purgedb.bench.data.Revision;
import java.util.List;

/** A decoded answer. Lists of rows omit the documents of other key spaces. */
public sealed interface Response {
  /**
   * The current revision of a document.
   *
   * @param body the JSON object without id and revision; valid until the listener returns
   */
  record Found(Revision revision, ByteBuf body) implements Response {}

  record Missing() implements Response {}

  /** One Saved, Conflict, Failed or Invalid for each edit, in request order. */
  record Written(List<Response> results) implements Response {}

  record Saved(Revision revision) implements Response {}

  record Conflict() implements Response {}

  /** A saved purge, with the revisions that it removed and those that still exist. */
  record Purged(List<DocumentRevision> removed, List<DocumentRevision> remaining)
      implements Response {}

  /** {@code returnedCount} includes the hits of other key spaces. */
  record Hits(List<DocumentRevision> rows, int returnedCount, long totalCount)
      implements Response {}

  record Changes(List<DocumentRevision> rows, String cursor) implements Response {}

  record Rows(List<DocumentRevision> rows) implements Response {}

  /**
   * The server was unavailable. A write or purge may or may not take effect.
   *
   * @param reason one of a few values, by which failures are counted
   * @param detail the server's explanation, or an empty string
   */
  record Failed(String reason, String detail) implements Response {}

  /** An answer that the protocol does not permit for the request. */
  record Invalid(String reason) implements Response {}
}
