package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.search.IdPage;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Encoding;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first ids of a range in a set of shards.
 *
 * @param ids in scan order: every live id through {@code boundary}
 * @param boundary the id after which the next page begins, or null if the range is exhausted
 * @param documentCount the live documents of those shards, in or out of the range
 * @param offset the ids that precede the range in scan order
 */
public record MergedIdPage(
    List<byte[]> ids, byte @Nullable [] boundary, long documentCount, long offset) {
  /** Converts the page of one shard, whose limit was at least 1. */
  static MergedIdPage create(IdPage page) {
    List<byte[]> ids = page.rows().stream().map(IdPage.Row::id).toList();
    byte[] boundary = ids.size() < page.rangeRowCount() ? ids.getLast() : null;
    return new MergedIdPage(ids, boundary, page.totalRowCount(), page.offset());
  }

  /** Combines pages of disjoint shards. Ids past the first boundary are left to the next page. */
  public static MergedIdPage merge(List<MergedIdPage> pages, IdRange range) {
    byte[] boundary = null;
    long documentCount = 0;
    long offset = 0;
    for (MergedIdPage page : pages) {
      documentCount += page.documentCount;
      offset += page.offset;
      boundary = IdRanges.selectEarlierBoundary(range, boundary, page.boundary);
    }
    List<byte[]> ids = new ArrayList<>();
    for (MergedIdPage page : pages) {
      for (byte[] id : page.ids) {
        if (IdRanges.isAfterBoundary(range, id, boundary)) {
          break;
        }
        ids.add(id);
      }
    }
    ids.sort(IdRanges.getScanOrder(range));
    return new MergedIdPage(ids, boundary, documentCount, offset);
  }

  static MergedIdPage read(ByteBuf buffer) {
    return new MergedIdPage(
        Encoding.readList(buffer, Encoding::readBytes),
        IdRanges.readOptionalId(buffer),
        Encoding.readVarLong(buffer),
        Encoding.readVarLong(buffer));
  }

  static void write(ByteBuf buffer, MergedIdPage page) {
    Encoding.writeList(buffer, page.ids, Encoding::writeBytes);
    IdRanges.writeOptionalId(buffer, page.boundary);
    Encoding.writeVarLong(buffer, page.documentCount);
    Encoding.writeVarLong(buffer, page.offset);
  }
}
