package io.purgedb.bench.driver;

import io.netty.buffer.ByteBuf;
import io.purgedb.bench.data.RevisionId;
import java.util.List;

/** A decoded answer. Lists of rows omit the documents of other key spaces. */
public sealed interface DriverResponse {
  /**
   * The current revision of a document.
   *
   * @param body the JSON object without id and revision; valid until the listener returns
   */
  record Found(RevisionId revision, ByteBuf body) implements DriverResponse {}

  record Missing() implements DriverResponse {}

  /** One Saved, Conflict, Failed or Invalid for each edit, in request order. */
  record Written(List<DriverResponse> results) implements DriverResponse {}

  record Saved(RevisionId revision) implements DriverResponse {}

  record Conflict() implements DriverResponse {}

  /** A saved purge, with the revisions that it removed and those that still exist. */
  record Purged(List<DocumentRevision> removed, List<DocumentRevision> remaining)
      implements DriverResponse {}

  /** {@code returnedCount} includes the hits of other key spaces. */
  record Hits(List<DocumentRevision> rows, int returnedCount, long totalCount)
      implements DriverResponse {}

  record Changes(List<DocumentRevision> rows, String cursor) implements DriverResponse {}

  record Rows(List<DocumentRevision> rows) implements DriverResponse {}

  /**
   * The server was unavailable. A write or purge may or may not take effect.
   *
   * @param reason one of a few values, by which failures are counted
   * @param detail the server's explanation, or an empty string
   */
  record Failed(String reason, String detail) implements DriverResponse {}

  /** An answer that the protocol does not permit for the request. */
  record Invalid(String reason) implements DriverResponse {}
}
