package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.RuleId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleTarget;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The messages of a {@link RuleScan}. */
public final class RuleScanProtocol {
  /**
   * A position in one pass over the keys of one copy that changed after {@code afterSequence}.
   *
   * @param startSequence the copy's update sequence when the pass started
   */
  public record Cursor(
      int copyIndex,
      long continuityId,
      long afterSequence,
      long startSequence,
      int nextOrdinal,
      int endOrdinal) {
    /** Starts a pass over all keys of any copy. */
    public static final Cursor START = new Cursor(ShardQuery.ANY_COPY, 0, 0, 0, 0, 0);

    public boolean isFinished() {
      return nextOrdinal >= endOrdinal;
    }

    /** Returns the start of a pass over the keys that changed since this one started. */
    public Cursor startNextPass() {
      return new Cursor(copyIndex, continuityId, startSequence, startSequence, 0, 0);
    }

    Cursor resumeAt(int ordinal) {
      return new Cursor(copyIndex, continuityId, afterSequence, startSequence, ordinal, endOrdinal);
    }
  }

  /** A dry run reflects only saved changes, like any query. */
  public record Request(List<Rule> rules, Cursor cursor, boolean isDryRun) {}

  /**
   * The document {@code id} violates the rule of {@code target}.
   *
   * @param unheldVersion a version of the legal holds that do not cover it, or {@link #HELD}
   */
  public record Hit(int ordinal, RuleTarget target, byte[] id, long unheldVersion) {
    static final long HELD = -1;
  }

  /**
   * The result for the ordinals from the request's cursor up to {@code cursor}.
   *
   * @param changedOffsets the ordinals, relative to the first, whose earlier hits are obsolete;
   *     null for all
   */
  public record Page(
      Cursor cursor,
      @Nullable BitSet changedOffsets,
      List<Hit> hits,
      Map<RuleId, DatabaseException> failures) {}

  public static final ShardMethod<Request, Page> SCAN_AFTER_BARRIER =
      createMethod(MethodId.SCAN_RULE_AFTER_BARRIER);
  public static final ShardMethod<Request, Page> SCAN = createMethod(MethodId.SCAN_RULE);

  private RuleScanProtocol() {}

  private static ShardMethod<Request, Page> createMethod(MethodId id) {
    return ShardMethod.create(
            id,
            new Codec<>(RuleScanProtocol::writeRequest, RuleScanProtocol::readRequest),
            new Codec<>(RuleScanProtocol::writePage, RuleScanProtocol::readPage))
        .withAffinity(ShardMethod.CopyAffinity.STRONG);
  }

  private static void writeRequest(ByteBuf buffer, Request request) {
    Encoding.writeList(buffer, request.rules, RuleCodec::writeRule);
    writeCursor(buffer, request.cursor);
    buffer.writeBoolean(request.isDryRun);
  }

  private static Request readRequest(ByteBuf buffer) {
    return new Request(
        Encoding.readList(buffer, RuleCodec::readRule), readCursor(buffer), buffer.readBoolean());
  }

  private static void writeCursor(ByteBuf buffer, Cursor cursor) {
    buffer.writeByte(cursor.copyIndex).writeLong(cursor.continuityId);
    buffer.writeLong(cursor.afterSequence).writeLong(cursor.startSequence);
    buffer.writeInt(cursor.nextOrdinal).writeInt(cursor.endOrdinal);
  }

  private static Cursor readCursor(ByteBuf buffer) {
    return new Cursor(
        buffer.readByte(),
        buffer.readLong(),
        buffer.readLong(),
        buffer.readLong(),
        buffer.readInt(),
        buffer.readInt());
  }

  private static void writePage(ByteBuf buffer, Page page) {
    writeCursor(buffer, page.cursor);
    Encoding.writeNullable(
        buffer,
        page.changedOffsets,
        (output, offsets) -> Encoding.writeLongs(output, offsets.toLongArray()));
    Encoding.writeList(buffer, page.hits, RuleScanProtocol::writeHit);
    Encoding.writeVarLong(buffer, page.failures.size());
    page.failures.forEach(
        (ruleId, failure) -> {
          RuleId.writeId(buffer, ruleId);
          Encoding.writeString(buffer.writeShort(failure.getStatus()), failure.getError());
          Encoding.writeString(buffer, failure.getReason());
        });
  }

  private static Page readPage(ByteBuf buffer) {
    Page page =
        new Page(
            readCursor(buffer),
            Encoding.readNullable(buffer, input -> BitSet.valueOf(Encoding.readLongs(input))),
            Encoding.readList(buffer, RuleScanProtocol::readHit),
            new TreeMap<>());
    for (int count = Encoding.readVarInt(buffer); count > 0; count--) {
      page.failures.put(
          RuleId.readId(buffer),
          new DatabaseException(
              buffer.readShort(), Encoding.readString(buffer), Encoding.readString(buffer)));
    }
    return page;
  }

  private static void writeHit(ByteBuf buffer, Hit hit) {
    RuleId.writeId(buffer.writeInt(hit.ordinal), hit.target.ruleId());
    DocumentCodec.writeKey(buffer, hit.target.key());
    buffer.writeInt(hit.target.epoch()).writeInt(hit.target.generation());
    Encoding.writeBytes(buffer, hit.id);
    buffer.writeLong(hit.unheldVersion);
  }

  private static Hit readHit(ByteBuf buffer) {
    return new Hit(
        buffer.readInt(),
        new RuleTarget(
            RuleId.readId(buffer),
            DocumentCodec.readKey(buffer),
            buffer.readInt(),
            buffer.readInt()),
        Encoding.readBytes(buffer),
        buffer.readLong());
  }
}
