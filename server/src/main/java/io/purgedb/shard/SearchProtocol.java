package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.ValueRange;
import io.purgedb.index.search.FacetCounts;
import io.purgedb.index.search.ScoreWeights;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.search.SortOrder;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The messages of a text search. */
public final class SearchProtocol {
  /**
   * A query for one index.
   *
   * @param request its query is not sent, so the receiver parses {@code text} unless {@code
   *     isLocal}
   * @param shardShare the expected share of each shard in the hits, or 0 to get all rows
   * @param minLoadCount the number of rows of a page that are known to be needed
   */
  public record Parameters(
      String text, SearchRequest request, boolean isLocal, float shardShare, int minLoadCount) {
    boolean isLaterRound() {
      return shardShare == 0;
    }
  }

  /** A match, with its id and winning revision if it has been loaded. */
  public record Row(SearchResult.Hit hit, byte @Nullable [] id, @Nullable Revision revision) {
    /** Returns the placeholder for a loaded match whose reads a legal hold may block. */
    static Row createBlocked(SearchResult.Hit hit) {
      return new Row(hit, new byte[0], null);
    }

    public boolean isBlocked() {
      return id != null && revision == null;
    }
  }

  /**
   * A {@link SearchResult} for {@code shards}.
   *
   * @param hasMoreRows whether further matches may follow the last of {@code rows}
   */
  public record Page(
      BitSet shards,
      long totalCount,
      boolean isCountExact,
      ScoreWeights.Statistics statistics,
      ScoreWeights weights,
      List<Row> rows,
      boolean hasMoreRows,
      FacetCounts facets) {
    private static final int ESTIMATED_ROW_BYTES = 256;

    long estimateSizeBytes() {
      return (long) rows.size() * ESTIMATED_ROW_BYTES + facets.estimateSizeBytes();
    }
  }

  /** Another copy must first index what it has deferred, so a search is hedged late. */
  public static final ShardMethod<Parameters, List<Page>> METHOD =
      ShardMethod.create(
              MethodId.SEARCH_TEXT,
              new Codec<>(SearchProtocol::writeParameters, SearchProtocol::readParameters),
              Codec.createForList(SearchProtocol::writePage, SearchProtocol::readPage))
          .withResultSize(pages -> pages.stream().mapToLong(Page::estimateSizeBytes).sum())
          .withContinuations(Parameters::isLaterRound)
          .withHedgeDelayNanos(TimeUnit.SECONDS.toNanos(3));

  private SearchProtocol() {}

  private static void writeParameters(ByteBuf buffer, Parameters parameters) {
    SearchRequest request = parameters.request;
    Encoding.writeString(buffer, parameters.text);
    Encoding.writeVarLong(buffer, request.indexId());
    Encoding.writeNullable(
        buffer,
        request.partition(),
        (output, partition) -> Encoding.writeString(output, partition.name()));
    writeOrder(buffer, request.order());
    Encoding.writeNullable(buffer, request.after(), SearchProtocol::writePosition);
    Encoding.writeVarLong(buffer, request.limit());
    Encoding.writeNullable(buffer, request.weights(), SearchProtocol::writeWeights);
    Encoding.writeVarLong(buffer, request.facets().countedFields());
    Encoding.writeList(
        buffer,
        request.facets().ranges(),
        (output, range) -> {
          Encoding.writeBytes(output.writeByte(range.field()), range.lowerBound());
          Encoding.writeBytes(output, range.upperBound());
        });
    buffer
        .writeInt(request.countLimitPerShard())
        .writeFloat(parameters.shardShare)
        // A node of feature level 6 loads the probable hits only if this byte is set.
        .writeBoolean(true)
        .writeInt(parameters.minLoadCount);
  }

  private static Parameters readParameters(ByteBuf buffer) {
    return new Parameters(
        Encoding.readString(buffer),
        new SearchRequest(
            Encoding.readVarLong(buffer),
            new Query.Or(List.of()),
            Encoding.readNullable(buffer, input -> new Partition(Encoding.readString(input))),
            readOrder(buffer),
            Encoding.readNullable(buffer, SearchProtocol::readPosition),
            Encoding.readVarInt(buffer),
            Encoding.readNullable(buffer, SearchProtocol::readWeights),
            new FacetCounts.Request(
                Encoding.readVarLong(buffer),
                Encoding.readList(
                    buffer,
                    input ->
                        new ValueRange(
                            input.readByte(),
                            Encoding.readBytes(input),
                            Encoding.readBytes(input)))),
            buffer.readInt()),
        false,
        buffer.readFloat(),
        buffer.skipBytes(1).readInt());
  }

  public static void writeOrder(ByteBuf buffer, SortOrder order) {
    Encoding.writeList(
        buffer,
        order.keys(),
        (output, key) -> output.writeByte(key.field()).writeBoolean(key.isDescending()));
  }

  public static SortOrder readOrder(ByteBuf buffer) {
    return new SortOrder(
        Encoding.readList(
            buffer, input -> new SortOrder.Key(input.readByte(), input.readBoolean())));
  }

  public static void writePosition(ByteBuf buffer, SortOrder.Position position) {
    buffer.writeDouble(position.score()).writeByte(position.values().length);
    for (byte[] value : position.values()) {
      Encoding.writeNullable(buffer, value, Encoding::writeBytes);
    }
    DocumentCodec.writeKey(buffer, position.documentKey());
  }

  public static SortOrder.Position readPosition(ByteBuf buffer) {
    double score = buffer.readDouble();
    byte[] @Nullable [] values = new byte[buffer.readUnsignedByte()][];
    for (int index = 0; index < values.length; index++) {
      values[index] = Encoding.readNullable(buffer, Encoding::readBytes);
    }
    return new SortOrder.Position(score, values, DocumentCodec.readKey(buffer));
  }

  public static void writeWeights(ByteBuf buffer, ScoreWeights weights) {
    buffer.writeShort(weights.inverseFrequencies().length);
    for (float weight : weights.inverseFrequencies()) {
      buffer.writeFloat(weight);
    }
    Encoding.writeVarLong(buffer, weights.averageLength());
  }

  public static ScoreWeights readWeights(ByteBuf buffer) {
    float[] weights = new float[buffer.readUnsignedShort()];
    for (int clause = 0; clause < weights.length; clause++) {
      weights[clause] = buffer.readFloat();
    }
    return new ScoreWeights(Encoding.readVarInt(buffer), weights);
  }

  private static void writePage(ByteBuf buffer, Page page) {
    Encoding.writeLongs(buffer, page.shards.toLongArray());
    Encoding.writeVarLong(buffer, page.totalCount);
    Encoding.writeVarLong(buffer.writeBoolean(page.isCountExact), page.statistics.documentCount());
    Encoding.writeVarLong(buffer, page.statistics.totalLength());
    Encoding.writeLongs(buffer, page.statistics.documentFrequencies());
    writeWeights(buffer, page.weights);
    Encoding.writeList(buffer, page.rows, SearchProtocol::writeRow);
    Encoding.writeLongs(buffer.writeBoolean(page.hasMoreRows), page.facets.rangeCounts());
    Encoding.writeVarLong(buffer, page.facets.valueCounts().size());
    page.facets.visitEntries(
        (entry, count) -> {
          Encoding.writeBytes(buffer, entry);
          Encoding.writeVarLong(buffer, count);
        });
  }

  private static Page readPage(ByteBuf buffer) {
    Page page =
        new Page(
            BitSet.valueOf(Encoding.readLongs(buffer)),
            Encoding.readVarLong(buffer),
            buffer.readBoolean(),
            new ScoreWeights.Statistics(
                Encoding.readVarLong(buffer),
                Encoding.readVarLong(buffer),
                Encoding.readLongs(buffer)),
            readWeights(buffer),
            Encoding.readList(buffer, SearchProtocol::readRow),
            buffer.readBoolean(),
            new FacetCounts(new LinkedHashMap<>(), Encoding.readLongs(buffer)));
    for (int count = Encoding.readVarInt(buffer); count > 0; count--) {
      page.facets.addEntry(Encoding.readBytes(buffer), 0, Encoding.readVarLong(buffer));
    }
    return page;
  }

  private static void writeRow(ByteBuf buffer, Row row) {
    Encoding.writeVarLong(buffer, row.hit.frequencies().length);
    for (int frequency : row.hit.frequencies()) {
      Encoding.writeVarLong(buffer, frequency);
    }
    Encoding.writeVarLong(buffer, row.hit.shard());
    writePosition(buffer, row.hit.position());
    Encoding.writeNullable(buffer.writeByte(row.hit.lengthCode()), row.id, Encoding::writeBytes);
    Encoding.writeNullable(buffer, row.revision, DocumentCodec::writeRevision);
  }

  private static Row readRow(ByteBuf buffer) {
    int[] frequencies = new int[Encoding.readVarInt(buffer)];
    for (int clause = 0; clause < frequencies.length; clause++) {
      frequencies[clause] = Encoding.readVarInt(buffer);
    }
    return new Row(
        new SearchResult.Hit(
            Encoding.readVarInt(buffer), readPosition(buffer), buffer.readByte(), frequencies),
        Encoding.readNullable(buffer, Encoding::readBytes),
        Encoding.readNullable(buffer, DocumentCodec::readRevision));
  }
}
