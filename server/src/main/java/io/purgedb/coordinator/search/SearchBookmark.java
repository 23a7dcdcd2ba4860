package io.purgedb.coordinator.search;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.search.ScoreWeights;
import io.purgedb.index.search.SortOrder;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.SearchProtocol;

/**
 * The content of the bookmark of a text query. It has the weights of the first page, so that an
 * unchanged document keeps its rank on all pages, whatever happens to the others.
 */
record SearchBookmark(SortOrder order, ScoreWeights weights, SortOrder.Position position) {
  Bookmark encode(long indexId) {
    ByteBuf buffer = Unpooled.buffer(64);
    SearchProtocol.writeOrder(buffer, order);
    SearchProtocol.writeWeights(buffer, weights);
    SearchProtocol.writePosition(buffer, position);
    return new Bookmark(indexId, ByteBufUtil.getBytes(buffer));
  }

  /** Throws status 400 unless {@code bookmark} fits the other arguments. */
  static SearchBookmark decode(Bookmark bookmark, long indexId, Query query, SortOrder order) {
    if (bookmark.indexId() != indexId) {
      throw Bookmark.createError("it belongs to another index");
    }
    ByteBuf buffer = Unpooled.wrappedBuffer(bookmark.entry());
    SearchBookmark decoded;
    try {
      decoded =
          new SearchBookmark(
              SearchProtocol.readOrder(buffer),
              SearchProtocol.readWeights(buffer),
              SearchProtocol.readPosition(buffer));
    } catch (RuntimeException exception) {
      throw Bookmark.createError("it is malformed");
    }
    float[] weights = decoded.weights.inverseFrequencies();
    if (!decoded.order.equals(order)
        || decoded.position.values().length != order.keys().size()
        || weights.length != (order.usesScore() ? query.listScoredClauses().size() : 0)) {
      throw Bookmark.createError("it belongs to another `q` or `sort`");
    }
    for (float weight : weights) {
      if (!Float.isFinite(weight) || weight <= 0 || decoded.weights.averageLength() < 1) {
        throw Bookmark.createError("it is malformed");
      }
    }
    return decoded;
  }
}
