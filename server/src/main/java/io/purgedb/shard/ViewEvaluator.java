package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.IndexManager;
import io.purgedb.index.view.ViewPage;
import io.purgedb.index.view.ViewRange;
import io.purgedb.index.view.ViewRequest;
import io.purgedb.index.view.ViewRow;
import io.purgedb.model.Encoding;
import io.purgedb.model.Partition;
import io.purgedb.transport.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Returns the first rows or groups of a view, without loading a document. */
public final class ViewEvaluator implements ShardEvaluator<ViewRequest, ViewPage> {
  public static final ShardMethod<ViewRequest, ViewPage> METHOD =
      ShardMethod.create(
          191,
          new Codec<>(ViewEvaluator::writeRequest, ViewEvaluator::readRequest),
          new Codec<>(ViewEvaluator::writePage, ViewEvaluator::readPage));

  private static final int MAY_BLOCK_READS = 1;
  private static final int DEFERS_LARGE_VALUES = 2;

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
                indexes.scanView(copy, request).thenAccept(page -> addPage(pages, page, request)))
        .thenApply(_ -> ViewPage.mergePages(pages, request.isDescending()));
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
            | (request.defersLargeValues() ? DEFERS_LARGE_VALUES : 0));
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
        (buffer.readByte() & DEFERS_LARGE_VALUES) != 0);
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
