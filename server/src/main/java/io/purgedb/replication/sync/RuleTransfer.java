package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.RuleRecords;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The last step of a reseed. The rules follow the whole registry, because a rule must not precede
 * its covers. A rule that changed after the registry was read is in the purge log.
 */
final class RuleTransfer {
  /** The rules whose update sequence in {@code incarnation} of the source is in this range. */
  private record Request(ShardId shard, int incarnation, long afterSequence, long throughSequence) {
    static Request read(ByteBuf buffer) {
      return new Request(
          DocumentCodec.readShard(buffer), buffer.readInt(), buffer.readLong(), buffer.readLong());
    }

    static void write(ByteBuf buffer, Request request) {
      DocumentCodec.writeShard(buffer, request.shard);
      buffer.writeInt(request.incarnation);
      buffer.writeLong(request.afterSequence).writeLong(request.throughSequence);
    }
  }

  private record Page(List<Rule> rules, long cursor) {
    static Page read(ByteBuf buffer) {
      return new Page(Encoding.readList(buffer, RuleCodec::readRule), buffer.readLong());
    }

    static void write(ByteBuf buffer, Page page) {
      Encoding.writeList(buffer, page.rules, RuleCodec::writeRule);
      buffer.writeLong(page.cursor);
    }
  }

  private static final Method<Request, Page> LIST_RULES =
      new Method<Request, Page>(
              MethodId.LIST_RULES,
              new Codec<>(Request::write, Request::read),
              new Codec<>(Page::write, Page::read))
          .withRouting(WorkerRouting.toOwner(Request::shard));

  private static final int MAX_RULE_COUNT = 256;
  private static final int MAX_SCANNED_KEY_COUNT = 1 << 16;

  private RuleTransfer() {}

  static void registerMethods(Rpc rpc, LocalCopies copies) {
    rpc.register(LIST_RULES, request -> new PageReader(copies, request).readPage());
  }

  /** Merges the rules that the peer of {@code link} stored through {@code throughSequence}. */
  static CompletableFuture<Void> pullRules(
      Rpc rpc, CopyWriter writer, PeerLink link, long throughSequence) {
    return pullPages(
        rpc,
        writer,
        link,
        new Request(link.copy.getShard(), link.getIncarnation(), 0, throughSequence));
  }

  private static CompletableFuture<Void> pullPages(
      Rpc rpc, CopyWriter writer, PeerLink link, Request request) {
    if (request.afterSequence >= request.throughSequence) {
      return completedFuture(null);
    }
    return rpc.call(link.getNodeId(), LIST_RULES, request, SyncProtocol.TIMEOUT_NANOS)
        .thenCompose(page -> writer.mergeRules(link.copy, page.rules).thenApply(_ -> page.cursor))
        .thenApply(
            cursor ->
                new Request(request.shard, request.incarnation, cursor, request.throughSequence))
        .thenCompose(next -> pullPages(rpc, writer, link, next));
  }

  private static final class PageReader {
    private final LocalCopies copies;
    private final Request request;
    private final ShardStore store;
    private final List<DocumentKey> keys = new ArrayList<>();
    private long cursor;
    private long sizeBytes;
    private int scannedCount;

    PageReader(LocalCopies copies, Request request) {
      this.copies = copies;
      this.request = request;
      store = getSource().store;
    }

    CompletableFuture<Page> readPage() {
      if (store.scanChanges(request.afterSequence, this::visitChange)) {
        cursor = request.throughSequence;
      }
      return Futures.collectAll(keys.stream().map(key -> store.load(key, false)).toList())
          .thenApply(
              records ->
                  records.stream()
                      .filter(RuleRecords::isRule)
                      .filter(record -> isInRange(record.key()))
                      .map(RuleCodec::decodeRecord)
                      .toList())
          .thenCompose(
              rules -> getSource().store.awaitSync().thenApply(_ -> new Page(rules, cursor)));
    }

    private boolean visitChange(long sequence, int ordinal) {
      cursor = sequence;
      if ((store.getFlags(ordinal) & ShardStore.IS_RULE) != 0) {
        keys.add(store.getKey(ordinal));
        sizeBytes += store.getRecordSizeBytes(keys.getLast());
      }
      return keys.size() < MAX_RULE_COUNT
          && sizeBytes < SyncProtocol.MAX_PAGE_BYTES
          && ++scannedCount < MAX_SCANNED_KEY_COUNT;
    }

    private boolean isInRange(DocumentKey key) {
      int ordinal = store.findOrdinal(key);
      return ordinal >= 0 && store.getUpdateSequence(ordinal) <= request.throughSequence;
    }

    private ShardCopy getSource() {
      ShardCopy copy = copies.findCopy(request.shard);
      if (copy == null
          || !copy.isActive()
          || copy.getIncarnation().number() != request.incarnation) {
        throw copies.createRefusal(request.shard);
      }
      return copy;
    }
  }
}
