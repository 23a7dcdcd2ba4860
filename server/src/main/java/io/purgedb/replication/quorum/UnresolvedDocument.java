package io.purgedb.replication.quorum;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;

/** A document of a backup for which the registry does not prove whether it was purged. */
public record UnresolvedDocument(String id, Cause cause) {
  /** Why the operator must decide. */
  public enum Cause {
    /** A purged revision may descend from its revision. */
    AMBIGUOUS,
    /** A purge on another timeline did not see it, and its creation did not see that purge. */
    CONFLICT,
    /**
     * It is ambiguous or a conflict, and cannot be kept while an erasure order of its id stands.
     */
    STANDING_ORDER
  }

  static void writeDocument(ByteBuf buffer, UnresolvedDocument document) {
    Encoding.writeString(buffer, document.id);
    Encoding.writeString(buffer, document.cause.name());
  }

  static UnresolvedDocument readDocument(ByteBuf buffer) {
    return new UnresolvedDocument(
        Encoding.readString(buffer), Cause.valueOf(Encoding.readString(buffer)));
  }
}
