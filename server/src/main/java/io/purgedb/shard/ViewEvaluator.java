package io.purgedb.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.IndexManager;
import io.purgedb.index.view.ViewPage;
import io.purgedb.index.view.ViewRange;
import io.purgedb.index.view.ViewRequest;
import io.purgedb.index.view.ViewRow;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.Partition;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Returns the first rows or groups of a view. */
public final class ViewEvaluator implements ShardEvaluator<ViewRequest, ViewPage> {
  public static final ShardMethod<ViewRequest, ViewPage> METHOD =
      ShardMethod.create(
          MethodId.SCAN_VIEW,
          new Codec<>(ViewEvaluator::writeRequest, ViewEvaluator::readRequest),
          new Codec<>(ViewEvaluator::writePage, ViewEvaluator::readPage));

  private static final int MAY_BLOCK_READS = 1;
  private static final int DEFERS_LARGE_VALUES = 2;

  /** Always set. Without it, a node of release 0.6.0 fails the request for one group. */
  private static final int ACCEPTS_SUM_ERRORS = 4;

  private static final int HAS_RESUMED_ROWS = 8;

  private final IndexManager indexes;

  public ViewEvaluator(IndexManager indexes) {
    this.indexes = indexes;
  }

  @Override
  public boolean requiresSavedState(ViewRequest request) {
    return true;
  }

  @Override
  public CompletableFuture<ViewPage> evaluate(Evaluation evaluation, ViewRequest request) {
    List<ViewPage> pages = new ArrayList<>();
    return evaluation
        .<Void>mapCopies(
            copy ->
                indexes
                    .getQueries()
                    .scanView(
                        copy,
                        request,
                        evaluation.getTicket(),
                        id ->
                            request.mayBlockReads()
                                ? isUnreadable(evaluation, copy, id)
                                : completedFuture(false))
                    .thenAccept(page -> addPage(pages, page, request)))
        .thenApply(_ -> ViewPage.mergePages(pages, request.isDescending()));
  }

  /** The loader removes the leaves of a document whose reads a legal hold blocks. */
  private static CompletableFuture<Boolean> isUnreadable(
      Evaluation evaluation, ShardStore copy, String id) {
    DocumentKey key = evaluation.getDatabase().computeKey(id.getBytes(UTF_8));
    return evaluation
        .getLoader()
        .mapPrefix(
            List.of(new DocumentLoader.Target(copy, key)),
            null,
            document -> document.leaves().isEmpty())
        .thenApply(List::getFirst);
  }

  /** Merges after each large value, so that they do not add up. */
  private static void addPage(List<ViewPage> pages, ViewPage page, ViewRequest request) {
    pages.add(page);
    if (!page.isComplete() && page.rows().getLast().value().length > request.maxBytes()) {
      ViewPage merged = ViewPage.mergePages(pages, request.isDescending());
      pages.clear();
      pages.add(merged);
    }
  }

  private static void writeRequest(ByteBuf buffer, ViewRequest request) {
    buffer.writeLong(request.indexId());
    Encoding.writeNullable(
        buffer,
        request.partition(),
        (_, partition) -> Encoding.writeString(buffer, partition.name()));
    Encoding.writeList(
        buffer,
        request.ranges(),
        (_, range) -> {
          Encoding.writeBytes(buffer, range.lower());
          Encoding.writeBytes(buffer, range.upper());
        });
    buffer.writeBoolean(request.isDescending()).writeInt(request.groupLevel());
    buffer.writeInt(request.maxRowCount()).writeInt(request.maxBytes());
    buffer.writeByte(
        (request.mayBlockReads() ? MAY_BLOCK_READS : 0)
            | (request.defersLargeValues() ? DEFERS_LARGE_VALUES : 0)
            | ACCEPTS_SUM_ERRORS
            | (request.resumedRowCount() > 0 ? HAS_RESUMED_ROWS : 0));
    if (request.resumedRowCount() > 0) {
      Encoding.writeVarLong(buffer, request.resumedRowCount());
    }
  }

  private static ViewRequest readRequest(ByteBuf buffer) {
    return new ViewRequest(
        buffer.readLong(),
        Encoding.readNullable(buffer, _ -> new Partition(Encoding.readString(buffer))),
        Encoding.readList(
            buffer, _ -> new ViewRange(Encoding.readBytes(buffer), Encoding.readBytes(buffer))),
        buffer.readBoolean(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readInt(),
        (buffer.getByte(buffer.readerIndex()) & MAY_BLOCK_READS) != 0,
        (buffer.getByte(buffer.readerIndex()) & DEFERS_LARGE_VALUES) != 0,
        (buffer.readByte() & HAS_RESUMED_ROWS) != 0 ? Encoding.readVarInt(buffer) : 0);
  }

  private static void writePage(ByteBuf buffer, ViewPage page) {
    Encoding.writeList(
        buffer,
        page.rows(),
        (_, row) -> {
          Encoding.writeVarLong(buffer, row.rangeIndex());
          Encoding.writeBytes(buffer, row.position());
          Encoding.writeBytes(buffer, row.id());
          Encoding.writeBytes(buffer, row.key());
          Encoding.writeBytes(buffer, row.value());
        });
    buffer.writeBoolean(page.isComplete()).writeLong(page.totalRowCount()).writeLong(page.offset());
  }

  private static ViewPage readPage(ByteBuf buffer) {
    return new ViewPage(
        Encoding.readList(
            buffer,
            _ ->
                new ViewRow(
                    Encoding.readVarInt(buffer),
                    Encoding.readBytes(buffer),
                    Encoding.readBytes(buffer),
                    Encoding.readBytes(buffer),
                    Encoding.readBytes(buffer))),
        buffer.readBoolean(),
        buffer.readLong(),
        buffer.readLong());
  }
}
