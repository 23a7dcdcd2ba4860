package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;

/**
 * The result of a {@link MetadataProposal}: success, or the fields of a {@link DatabaseException}.
 */
record Outcome(int status, String error, String reason) {
  static final Outcome SUCCESS = new Outcome(200, "", "");

  static Outcome createFailure(DatabaseException exception) {
    return new Outcome(exception.getStatus(), exception.getError(), exception.getReason());
  }

  static void write(ByteBuf buffer, Outcome outcome) {
    Encoding.writeString(buffer.writeShort(outcome.status), outcome.error);
    Encoding.writeString(buffer, outcome.reason);
  }

  static Outcome read(ByteBuf buffer) {
    return new Outcome(
        buffer.readShort(), Encoding.readString(buffer), Encoding.readString(buffer));
  }

  void throwIfFailed() {
    if (!equals(SUCCESS)) {
      throw new DatabaseException(status, error, reason);
    }
  }
}
