package io.purgedb.cluster.lifecycle;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;

/**
 * The origin and the state of a database.
 *
 * @param instanceId a random value of the last restore, or empty. The id and hash key of a restored
 *     database may repeat in another cluster
 * @param isRestored whether the database is known to have been filled from a backup
 * @param replacedId the id of the database that its restore replaces or has replaced, or 0
 * @param stateVersion the metadata version that last stored {@code state} without a rename, or 0
 */
public record DatabaseLifecycle(
    String instanceId,
    boolean isRestored,
    long replacedId,
    DatabaseState state,
    long stateVersion) {
  public static final DatabaseLifecycle CREATED =
      new DatabaseLifecycle("", false, 0, new DatabaseState.Serving(), 0);

  private static final int SERVING = 0;
  private static final int STAGING = 1;
  private static final int RESTORE_FAILED = 2;
  private static final int PUBLISHED = 3;
  private static final int DELETING = 4;
  private static final int RETAINED = 5;
  private static final int LINKED = 6;

  public boolean freezesReplacedDatabase() {
    return state instanceof DatabaseState.Staging staging
        && staging.phase().freezesReplacedDatabase();
  }

  public boolean closesReplacedDatabase() {
    return state instanceof DatabaseState.Staging staging
        && staging.phase().closesReplacedDatabase();
  }

  public DatabaseLifecycle withState(DatabaseState next, long version) {
    return new DatabaseLifecycle(instanceId, isRestored, replacedId, next, version);
  }

  /** Returns the lifecycle after a step of a deletion or of a re-creation. */
  public DatabaseLifecycle withoutOrigin(DatabaseState next) {
    return new DatabaseLifecycle(instanceId, false, 0, next, 0);
  }

  public static void writeLifecycle(ByteBuf buffer, DatabaseLifecycle lifecycle) {
    Encoding.writeString(buffer, lifecycle.instanceId);
    Encoding.writeVarLong(buffer.writeBoolean(lifecycle.isRestored), lifecycle.replacedId);
    writeState(buffer, lifecycle.state);
    Encoding.writeVarLong(buffer, lifecycle.stateVersion);
  }

  public static void writeState(ByteBuf buffer, DatabaseState state) {
    switch (state) {
      case DatabaseState.Serving _ -> buffer.writeByte(SERVING);
      case DatabaseState.Staging staging -> {
        Encoding.writeString(buffer.writeByte(STAGING), staging.phase().name());
        buffer.writeInt(staging.backupNumber()).writeBoolean(staging.dropsUnresolved());
        buffer.writeLong(staging.ruleDigest());
      }
      case DatabaseState.RestoreFailed(String reason) ->
          Encoding.writeString(buffer.writeByte(RESTORE_FAILED), reason);
      case DatabaseState.Published _ -> buffer.writeByte(PUBLISHED);
      case DatabaseState.Deleting _ -> buffer.writeByte(DELETING);
      case DatabaseState.Retained(boolean isIncomplete) ->
          buffer.writeByte(RETAINED).writeBoolean(isIncomplete);
      case DatabaseState.Linked link -> {
        Encoding.writeString(buffer.writeByte(LINKED), link.linkId());
        Encoding.writeString(buffer.writeLong(link.term()), link.phase().name());
        buffer.writeInt(link.ownerNodeId()).writeLong(link.settingsVersion());
      }
    }
  }

  public static DatabaseLifecycle readLifecycle(ByteBuf buffer) {
    return new DatabaseLifecycle(
        Encoding.readString(buffer),
        buffer.readBoolean(),
        Encoding.readVarLong(buffer),
        readState(buffer),
        Encoding.readVarLong(buffer));
  }

  public static DatabaseState readState(ByteBuf buffer) {
    int type = buffer.readByte();
    return switch (type) {
      case SERVING -> new DatabaseState.Serving();
      case STAGING ->
          new DatabaseState.Staging(
              RestorePhase.valueOf(Encoding.readString(buffer)),
              buffer.readInt(),
              buffer.readBoolean(),
              buffer.readLong());
      case RESTORE_FAILED -> new DatabaseState.RestoreFailed(Encoding.readString(buffer));
      case PUBLISHED -> new DatabaseState.Published();
      case DELETING -> new DatabaseState.Deleting();
      case RETAINED -> new DatabaseState.Retained(buffer.readBoolean());
      case LINKED ->
          new DatabaseState.Linked(
              Encoding.readString(buffer),
              buffer.readLong(),
              LinkPhase.valueOf(Encoding.readString(buffer)),
              buffer.readInt(),
              buffer.readLong());
      default -> throw new IllegalArgumentException("unknown database state type " + type);
    };
  }
}
