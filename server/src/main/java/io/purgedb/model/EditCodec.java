package io.purgedb.model;

import static io.purgedb.model.DocumentCodec.readContent;
import static io.purgedb.model.DocumentCodec.readCovers;
import static io.purgedb.model.DocumentCodec.readRevision;
import static io.purgedb.model.DocumentCodec.readRevisions;
import static io.purgedb.model.DocumentCodec.writeContent;
import static io.purgedb.model.DocumentCodec.writeCovers;
import static io.purgedb.model.DocumentCodec.writeRevision;
import static io.purgedb.model.DocumentCodec.writeRevisions;
import static io.purgedb.model.Encoding.readBytes;
import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeBytes;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;

/** The binary forms of edits and mutations in messages: the id, a tag byte, and the components. */
public final class EditCodec {
  private static final int CREATE = 0;
  private static final int UPDATE = 1;
  private static final int REPLICATE = 2;
  private static final int PURGE = 3;
  private static final int PURGE_ALL = 4;
  private static final int CREATE_WITH_HASH = 5;
  private static final int ADD_LEAF = 0;
  private static final int ADD_COVERS = 1;
  private static final int ADD_LEAF_WITH_STEMMED_ROOT = 2;
  private static final int ADD_LEAF_WITH_MARKER = 3;

  private EditCodec() {}

  public static void writeEdit(ByteBuf buffer, Edit edit) {
    writeBytes(buffer, edit.id());
    switch (edit) {
      case Edit.Update update -> {
        Revision parent = update.parent();
        if (parent != null) {
          writeRevision(buffer.writeByte(UPDATE), parent);
        } else if (update.creationHash() != 0) {
          buffer.writeByte(CREATE_WITH_HASH).writeInt(update.creationHash());
        } else {
          buffer.writeByte(CREATE);
        }
        writeContent(buffer, update.content());
      }
      case Edit.Replicate replicate -> {
        writeRevisions(buffer.writeByte(REPLICATE), replicate.path());
        writeContent(buffer, replicate.content());
      }
      case Edit.Purge purge -> writeRevisions(buffer.writeByte(PURGE), purge.revisions());
      case Edit.PurgeAll purge ->
          Encoding.writeNullable(
              buffer.writeByte(PURGE_ALL).writeInt(purge.epoch()),
              purge.orderId(),
              RuleId::writeId);
    }
  }

  public static Edit readEdit(ByteBuf buffer) {
    byte[] id = readBytes(buffer);
    int tag = buffer.readByte();
    return switch (tag) {
      case CREATE -> new Edit.Update(id, null, readContent(buffer));
      case CREATE_WITH_HASH -> {
        int creationHash = buffer.readInt();
        yield new Edit.Update(id, null, readContent(buffer), null, creationHash);
      }
      case UPDATE -> new Edit.Update(id, readRevision(buffer), readContent(buffer));
      case REPLICATE -> new Edit.Replicate(id, readRevisions(buffer), readContent(buffer));
      case PURGE -> new Edit.Purge(id, readRevisions(buffer));
      case PURGE_ALL ->
          new Edit.PurgeAll(
              id, buffer.readInt(), null, Encoding.readNullable(buffer, RuleId::readId));
      default -> throw new IllegalArgumentException("unknown edit tag " + tag);
    };
  }

  public static void writeMutation(ByteBuf buffer, Mutation mutation) {
    writeBytes(buffer, mutation.id());
    switch (mutation) {
      case Mutation.AddLeaf addLeaf -> {
        switch (addLeaf.treeMarker()) {
          case 0 -> buffer.writeByte(ADD_LEAF);
          case Mutation.AddLeaf.STEMMED_ROOT_MARKER -> buffer.writeByte(ADD_LEAF_WITH_STEMMED_ROOT);
          default -> buffer.writeByte(ADD_LEAF_WITH_MARKER).writeInt(addLeaf.treeMarker());
        }
        writeRevisions(buffer, addLeaf.path());
        writeVarLong(buffer, addLeaf.epoch());
        writeContent(buffer, addLeaf.content());
        writeVarLong(buffer, addLeaf.revsLimit());
        writeVarLong(buffer, addLeaf.contentStamp());
        Encoding.writeList(buffer, addLeaf.exemptions(), Exemption::writeExemption);
      }
      case Mutation.AddCovers addCovers ->
          writeCovers(buffer.writeByte(ADD_COVERS), addCovers.covers());
    }
  }

  public static Mutation readMutation(ByteBuf buffer) {
    byte[] id = readBytes(buffer);
    int tag = buffer.readByte();
    return switch (tag) {
      case ADD_LEAF -> readAddLeaf(buffer, id, 0);
      case ADD_LEAF_WITH_STEMMED_ROOT ->
          readAddLeaf(buffer, id, Mutation.AddLeaf.STEMMED_ROOT_MARKER);
      case ADD_LEAF_WITH_MARKER -> readAddLeaf(buffer, id, buffer.readInt());
      case ADD_COVERS -> new Mutation.AddCovers(id, readCovers(buffer));
      default -> throw new IllegalArgumentException("unknown mutation tag " + tag);
    };
  }

  private static Mutation readAddLeaf(ByteBuf buffer, byte[] id, int treeMarker) {
    return new Mutation.AddLeaf(
        id,
        readRevisions(buffer),
        readVarInt(buffer),
        readContent(buffer),
        readVarInt(buffer),
        readVarLong(buffer),
        Encoding.readList(buffer, Exemption::readExemption),
        treeMarker);
  }
}
