package io.purgedb.cluster;

import static io.purgedb.model.Encoding.readBytes;
import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.readNullable;
import static io.purgedb.model.Encoding.readString;
import static io.purgedb.model.Encoding.writeBytes;
import static io.purgedb.model.Encoding.writeList;
import static io.purgedb.model.Encoding.writeNullable;
import static io.purgedb.model.Encoding.writeString;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.MetadataCommand.AdvanceMoves;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.ConfirmErasure;
import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.MetadataCommand.SetRevsLimit;
import io.purgedb.cluster.MetadataCommand.SetVoters;
import io.purgedb.cluster.lifecycle.DatabaseLifecycle;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.migration.LegacyLifecycles;
import io.purgedb.cluster.migration.LegacyMetadataFormat;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The binary forms of the metadata records: their components in declaration order, as {@link
 * Encoding} defines them. Maps are lists in key order, a state starts with a format byte, and a
 * command starts with a type byte.
 */
final class MetadataCodec {
  static final Codec<ClusterMetadata> STATE =
      new Codec<>(MetadataCodec::writeState, MetadataCodec::readState);

  private static final int STATE_FORMAT = 1;

  private static final int CREATE_DATABASE = 0;
  private static final int DELETE_DATABASE = 1;
  private static final int SET_REVS_LIMIT = 2;
  private static final int SET_DATABASE_PROPERTY = 3;
  private static final int SET_CLUSTER_PROPERTY = 4;
  private static final int SET_INDEXES = 5;
  private static final int ADVANCE_INDEX_REPLACEMENT = 59;
  private static final int CHANGE_NODES = 16;
  private static final int ADVANCE_MOVES = 17;
  private static final int CONFIRM_ERASURE = 19;
  private static final int SET_VOTERS = 20;
  private static final int FINISH_RESTORE = 25;
  private static final int BEGIN_RESTORE = 26;
  private static final int SET_DATABASE_STATE = 27;
  private static final int BEGIN_DELETION = 32;
  private static final int RETAIN_REGISTRY = 33;
  private static final int FINISH_DELETION = 34;
  private static final int TRACK_DATABASE = 35;
  private static final int SET_CONSUMER = 36;
  private static final int CREATE_PARTITIONED_DATABASE = 40;
  private static final int CONDITIONAL = 48;
  private static final int CREATE_STANDBY = 56;
  private static final int CHANGE_LINK = 57;
  private static final int REVOKE_LEASES = 58;

  /** Replaces the name of the type of an index whose options follow its fields. */
  private static final String TEXT_WITH_OPTIONS = "TEXT_WITH_OPTIONS";

  /** From feature level 7, this tag and the {@link LanguageOptions} precede that of the type. */
  private static final String LANGUAGE_OPTIONS = "LANGUAGE_OPTIONS";

  /** From feature level 7, this tag and the role of a replaced index precede the other tags. */
  private static final String ROLE = "ROLE";

  private MetadataCodec() {}

  static void writeState(ByteBuf buffer, ClusterMetadata state) {
    writeString(buffer.writeByte(STATE_FORMAT).writeLong(state.version()), state.clusterId());
    writeList(
        buffer.writeLong(state.voterEpoch()), state.nodes().values(), MetadataCodec::writeNode);
    writeIntegers(buffer, state.removedNodeIds());
    state.databases().writeDatabases(buffer);
    Encoding.writeStringMap(buffer, state.properties());
    MetadataHistory.writeTimelines(buffer, state.timelines());
    Codecs.LONGS_BY_NODE_ID.writer().accept(buffer, state.voterTokens());
  }

  static ClusterMetadata readState(ByteBuf buffer) {
    boolean isLegacy = LegacyMetadataFormat.isLegacyState(buffer);
    if (!isLegacy && buffer.readByte() != STATE_FORMAT) {
      throw new IllegalArgumentException(
          "unknown metadata state format " + buffer.getByte(buffer.readerIndex() - 1));
    }
    return new ClusterMetadata(
        buffer.readLong(),
        readString(buffer),
        buffer.readLong(),
        createMap(readList(buffer, MetadataCodec::readNode), NodeInfo::id),
        readIntegers(buffer),
        createMap(readList(buffer, _ -> readDatabase(buffer, isLegacy)), DatabaseInfo::name),
        Encoding.readStringMap(buffer),
        isLegacy ? MetadataHistory.INITIAL_TIMELINES : MetadataHistory.readTimelines(buffer),
        isLegacy ? Map.of() : Codecs.LONGS_BY_NODE_ID.reader().apply(buffer));
  }

  static void writeCommand(ByteBuf buffer, MetadataCommand command) {
    switch (command) {
      case CreateDatabase(String name, int shardCount, boolean isPartitioned) -> {
        writeString(
            buffer.writeByte(isPartitioned ? CREATE_PARTITIONED_DATABASE : CREATE_DATABASE), name);
        buffer.writeInt(shardCount);
      }
      case MetadataCommand.BeginRestore begin -> {
        writeString(buffer.writeByte(BEGIN_RESTORE), begin.name());
        writeBytes(buffer.writeInt(begin.shardCount()), begin.hashKey());
        Encoding.writeStringMap(buffer.writeInt(begin.revsLimit()), begin.properties());
        writeString(buffer.writeBoolean(begin.replacesDatabase()), begin.instanceId());
        DatabaseLifecycle.writeState(buffer, begin.initialState());
      }
      case MetadataCommand.SetDatabaseState(long databaseId, DatabaseState state) ->
          DatabaseLifecycle.writeState(
              buffer.writeByte(SET_DATABASE_STATE).writeLong(databaseId), state);
      case MetadataCommand.CreateStandby create -> {
        writeString(buffer.writeByte(CREATE_STANDBY), create.linkId());
        writeString(buffer, create.name());
        Encoding.writeBytes(buffer.writeInt(create.shardCount()), create.hashKey());
      }
      case MetadataCommand.ChangeLink change -> {
        buffer.writeByte(CHANGE_LINK).writeLong(change.databaseId());
        DatabaseLifecycle.writeState(buffer.writeLong(change.expectedVersion()), change.state());
        Encoding.writeNullable(buffer, change.setting(), MetadataCodec::writeCommand);
      }
      case MetadataCommand.RevokeLeases(long databaseId) ->
          buffer.writeByte(REVOKE_LEASES).writeLong(databaseId);
      case MetadataCommand.FinishRestore(long databaseId) ->
          buffer.writeByte(FINISH_RESTORE).writeLong(databaseId);
      case MetadataCommand.BeginDeletion(String name) ->
          writeString(buffer.writeByte(BEGIN_DELETION), name);
      case MetadataCommand.RetainRegistry(long databaseId) ->
          buffer.writeByte(RETAIN_REGISTRY).writeLong(databaseId);
      case MetadataCommand.FinishDeletion(long databaseId) ->
          buffer.writeByte(FINISH_DELETION).writeLong(databaseId);
      case MetadataCommand.TrackDatabase(long databaseId) ->
          buffer.writeByte(TRACK_DATABASE).writeLong(databaseId);
      case MetadataCommand.SetConsumer set -> {
        writeString(buffer.writeByte(SET_CONSUMER).writeLong(set.databaseId()), set.name());
        buffer.writeLong(set.token()).writeBoolean(set.isRegistered());
      }
      case MetadataCommand.Conditional conditional ->
          writeCommand(
              buffer.writeByte(CONDITIONAL).writeLong(conditional.expectedVersion()),
              conditional.command());
      case DeleteDatabase(String name) -> writeString(buffer.writeByte(DELETE_DATABASE), name);
      case SetRevsLimit(long databaseId, int revsLimit) ->
          buffer.writeByte(SET_REVS_LIMIT).writeLong(databaseId).writeInt(revsLimit);
      case SetDatabaseProperty set -> {
        writeString(
            buffer.writeByte(SET_DATABASE_PROPERTY).writeLong(set.databaseId()), set.name());
        writeNullable(buffer, set.value(), Encoding::writeString);
      }
      case SetClusterProperty set -> {
        writeString(buffer.writeByte(SET_CLUSTER_PROPERTY), set.name());
        writeNullable(buffer, set.expectedValue(), Encoding::writeString);
        writeNullable(buffer, set.value(), Encoding::writeString);
      }
      case ChangeNodes change -> {
        writeList(buffer.writeByte(CHANGE_NODES), change.addedNodes(), MetadataCodec::writeNode);
        writeIntegers(buffer, change.removedNodeIds());
        buffer.writeBoolean(change.isLost());
      }
      case AdvanceMoves advance ->
          writeList(
              buffer.writeByte(ADVANCE_MOVES),
              advance.steps(),
              (_, step) -> writeMove(buffer.writeLong(step.databaseId()), step.move()));
      case SetVoters set -> {
        writeIntegers(buffer.writeByte(SET_VOTERS).writeLong(set.expectedEpoch()), set.voterIds());
        Codecs.LONGS_BY_NODE_ID.writer().accept(buffer, set.machineTokens());
      }
      case ConfirmErasure(int nodeId) -> buffer.writeByte(CONFIRM_ERASURE).writeInt(nodeId);
      case MetadataCommand.AdvanceIndexReplacement advance -> {
        buffer.writeByte(ADVANCE_INDEX_REPLACEMENT).writeLong(advance.databaseId());
        buffer.writeLong(advance.predecessorId()).writeLong(advance.successorId());
        buffer.writeBoolean(advance.dropsPredecessor());
      }
      case SetIndexes set -> {
        buffer.writeByte(SET_INDEXES).writeLong(set.databaseId());
        writeString(buffer, set.designDocumentId());
        writeList(buffer, set.indexes(), MetadataCodec::writeIndex);
        buffer.writeLong(set.readVersion());
      }
    }
  }

  static MetadataCommand readCommand(ByteBuf buffer) {
    int type = buffer.readByte();
    return switch (type) {
      case CREATE_DATABASE -> new CreateDatabase(readString(buffer), buffer.readInt());
      case CREATE_PARTITIONED_DATABASE ->
          new CreateDatabase(readString(buffer), buffer.readInt(), true);
      case BEGIN_RESTORE, LegacyLifecycles.BEGIN_RESTORE ->
          readBeginRestore(buffer, type != BEGIN_RESTORE);
      case SET_DATABASE_STATE ->
          new MetadataCommand.SetDatabaseState(
              buffer.readLong(), DatabaseLifecycle.readState(buffer));
      case CREATE_STANDBY ->
          new MetadataCommand.CreateStandby(
              readString(buffer), readString(buffer), buffer.readInt(), Encoding.readBytes(buffer));
      case CHANGE_LINK ->
          new MetadataCommand.ChangeLink(
              buffer.readLong(),
              buffer.readLong(),
              DatabaseLifecycle.readState(buffer),
              Encoding.readNullable(buffer, MetadataCodec::readCommand));
      case REVOKE_LEASES -> new MetadataCommand.RevokeLeases(buffer.readLong());
      case FINISH_RESTORE -> new MetadataCommand.FinishRestore(buffer.readLong());
      case BEGIN_DELETION -> new MetadataCommand.BeginDeletion(readString(buffer));
      case RETAIN_REGISTRY -> new MetadataCommand.RetainRegistry(buffer.readLong());
      case FINISH_DELETION -> new MetadataCommand.FinishDeletion(buffer.readLong());
      case TRACK_DATABASE -> new MetadataCommand.TrackDatabase(buffer.readLong());
      case SET_CONSUMER ->
          new MetadataCommand.SetConsumer(
              buffer.readLong(), readString(buffer), buffer.readLong(), buffer.readBoolean());
      case CONDITIONAL -> new MetadataCommand.Conditional(buffer.readLong(), readCommand(buffer));
      case DELETE_DATABASE -> new DeleteDatabase(readString(buffer));
      case SET_REVS_LIMIT -> new SetRevsLimit(buffer.readLong(), buffer.readInt());
      case SET_DATABASE_PROPERTY ->
          new SetDatabaseProperty(
              buffer.readLong(), readString(buffer), readNullable(buffer, Encoding::readString));
      case SET_CLUSTER_PROPERTY ->
          new SetClusterProperty(
              readString(buffer),
              readNullable(buffer, Encoding::readString),
              readNullable(buffer, Encoding::readString));
      case ADVANCE_INDEX_REPLACEMENT ->
          new MetadataCommand.AdvanceIndexReplacement(
              buffer.readLong(), buffer.readLong(), buffer.readLong(), buffer.readBoolean());
      case SET_INDEXES ->
          new SetIndexes(
              buffer.readLong(),
              readString(buffer),
              readImmutableList(buffer, MetadataCodec::readIndex),
              buffer.readLong());
      case CHANGE_NODES ->
          new ChangeNodes(
              readImmutableList(buffer, MetadataCodec::readNode),
              readIntegers(buffer),
              buffer.readBoolean());
      case ADVANCE_MOVES ->
          new AdvanceMoves(
              readImmutableList(
                  buffer, _ -> new AdvanceMoves.Step(buffer.readLong(), readMove(buffer))));
      case SET_VOTERS ->
          new SetVoters(
              buffer.readLong(),
              readIntegers(buffer),
              Codecs.LONGS_BY_NODE_ID.reader().apply(buffer));
      case LegacyMetadataFormat.SET_VOTERS ->
          new SetVoters(buffer.readLong(), readIntegers(buffer));
      case CONFIRM_ERASURE -> new ConfirmErasure(buffer.readInt());
      default -> throw new IllegalArgumentException("unknown metadata command type " + type);
    };
  }

  private static MetadataCommand readBeginRestore(ByteBuf buffer, boolean isLegacy) {
    String name = readString(buffer);
    int shardCount = buffer.readInt();
    byte[] hashKey = readBytes(buffer);
    int revsLimit = buffer.readInt();
    Map<String, String> properties = Encoding.readStringMap(buffer);
    return new MetadataCommand.BeginRestore(
        name,
        shardCount,
        hashKey,
        revsLimit,
        LegacyLifecycles.removeProperties(properties),
        buffer.readBoolean(),
        isLegacy ? LegacyLifecycles.getInstanceId(properties) : readString(buffer),
        isLegacy ? LegacyLifecycles.ORPHANED_STATE : DatabaseLifecycle.readState(buffer));
  }

  private static void writeNode(ByteBuf buffer, NodeInfo node) {
    writeString(buffer.writeInt(node.id()), node.zone());
    writeString(buffer, node.host());
    buffer.writeInt(node.port()).writeBoolean(node.isVoter());
    writeString(buffer, node.state().name());
  }

  private static NodeInfo readNode(ByteBuf buffer) {
    return new NodeInfo(
        buffer.readInt(),
        readString(buffer),
        readString(buffer),
        buffer.readInt(),
        buffer.readBoolean(),
        NodeInfo.State.valueOf(readString(buffer)));
  }

  private static void writeMove(ByteBuf buffer, Move move) {
    buffer.writeLong(move.id()).writeInt(move.shardIndex()).writeByte(move.copyIndex());
    buffer
        .writeInt(move.sourceNodeId())
        .writeInt(move.targetNodeId())
        .writeBoolean(move.isCutOver());
  }

  private static Move readMove(ByteBuf buffer) {
    return new Move(
        buffer.readLong(),
        buffer.readInt(),
        buffer.readByte(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readBoolean());
  }

  private static void writeIntegers(ByteBuf buffer, List<Integer> values) {
    writeList(buffer, values, (_, value) -> writeVarLong(buffer, value));
  }

  private static List<Integer> readIntegers(ByteBuf buffer) {
    return readImmutableList(buffer, Encoding::readVarInt);
  }

  static void writeDatabase(ByteBuf buffer, DatabaseInfo database) {
    writeString(buffer.writeLong(database.id()), database.name());
    writeBytes(buffer, database.hashKey());
    writeList(buffer, database.placement(), MetadataCodec::writeIntegers);
    writeIntegers(buffer, database.generations());
    writeList(buffer, database.moves().values(), MetadataCodec::writeMove);
    buffer.writeInt(database.revsLimit());
    writeList(buffer, database.indexes(), MetadataCodec::writeIndex);
    Encoding.writeStringMap(buffer, database.properties());
    DatabaseLifecycle.writeLifecycle(buffer, database.lifecycle());
  }

  static DatabaseInfo readDatabase(ByteBuf buffer, boolean isLegacy) {
    long id = buffer.readLong();
    String name = readString(buffer);
    byte[] hashKey = readBytes(buffer);
    List<List<Integer>> placement = readImmutableList(buffer, MetadataCodec::readIntegers);
    List<Integer> generations = readIntegers(buffer);
    List<Move> moves = readList(buffer, MetadataCodec::readMove);
    int revsLimit = buffer.readInt();
    List<IndexDefinition> indexes = readImmutableList(buffer, MetadataCodec::readIndex);
    Map<String, String> properties = Encoding.readStringMap(buffer);
    return new DatabaseInfo(
        id,
        name,
        hashKey,
        placement,
        generations,
        createMap(moves, Move::shardIndex),
        revsLimit,
        indexes,
        isLegacy ? LegacyLifecycles.removeProperties(properties) : properties,
        isLegacy
            ? LegacyLifecycles.parseLifecycle(name, properties)
            : DatabaseLifecycle.readLifecycle(buffer));
  }

  static void writeIndex(ByteBuf buffer, IndexDefinition index) {
    writeString(buffer.writeLong(index.id()), index.designDocumentId());
    writeString(buffer, index.name());
    if (!index.isCurrent()) {
      writeString(buffer, ROLE);
      writeString(buffer, index.role().name());
    }
    if (index.textOptions().hasLanguageOptions()) {
      writeString(buffer, LANGUAGE_OPTIONS);
      index.textOptions().language().writeTo(buffer);
    }
    boolean hasOptions = !index.textOptions().equals(TextIndexOptions.NONE);
    writeString(buffer, hasOptions ? TEXT_WITH_OPTIONS : index.type().name());
    writeList(buffer, index.fields(), Encoding::writeString);
    if (hasOptions) {
      index.textOptions().writeTo(buffer);
    }
  }

  private static IndexDefinition readIndex(ByteBuf buffer) {
    long id = buffer.readLong();
    String designId = readString(buffer);
    String name = readString(buffer);
    String tag = readString(buffer);
    IndexDefinition.Role role = IndexDefinition.Role.CURRENT;
    if (tag.equals(ROLE)) {
      role = IndexDefinition.Role.valueOf(readString(buffer));
      tag = readString(buffer);
    }
    LanguageOptions language = LanguageOptions.NONE;
    if (tag.equals(LANGUAGE_OPTIONS)) {
      language = LanguageOptions.readFrom(buffer);
      tag = readString(buffer);
    }
    boolean hasOptions = tag.equals(TEXT_WITH_OPTIONS);
    return new IndexDefinition(
        id,
        designId,
        name,
        hasOptions ? IndexDefinition.Type.TEXT : IndexDefinition.Type.valueOf(tag),
        readImmutableList(buffer, Encoding::readString),
        hasOptions
            ? TextIndexOptions.readFrom(buffer).withLanguage(language)
            : TextIndexOptions.NONE,
        role);
  }

  private static <T> List<T> readImmutableList(ByteBuf buffer, Function<ByteBuf, T> reader) {
    return List.copyOf(readList(buffer, reader));
  }

  private static <K extends Comparable<K>, V> SortedMap<K, V> createMap(
      List<V> values, Function<V, K> getKey) {
    SortedMap<K, V> map = new TreeMap<>();
    values.forEach(value -> map.put(getKey.apply(value), value));
    return Collections.unmodifiableSortedMap(map);
  }
}
