package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Document;
import io.purgedb.model.Encoding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of the index on {@code fields} in {@code ranges}, without the unscanned ones. */
public record ScannedRanges(
    List<String> fields, List<IdRange> ranges, List<IdRange> unscannedRanges) {
  /** Returns the entry of {@code document}, or null unless it is one of these. */
  public byte @Nullable [] findEntry(Document document) {
    byte[] entry = new JsonAnalyzer(fields).computeEntry(document);
    return entry != null
            && IdRanges.containsId(ranges, entry)
            && !IdRanges.containsId(unscannedRanges, entry)
        ? entry
        : null;
  }

  static ScannedRanges readRanges(ByteBuf buffer) {
    return new ScannedRanges(
        Encoding.readList(buffer, Encoding::readString),
        Encoding.readList(buffer, IdRanges::read),
        Encoding.readList(buffer, IdRanges::read));
  }

  static void writeRanges(ByteBuf buffer, ScannedRanges scanned) {
    Encoding.writeList(buffer, scanned.fields, Encoding::writeString);
    Encoding.writeList(buffer, scanned.ranges, IdRanges::write);
    Encoding.writeList(buffer, scanned.unscannedRanges, IdRanges::write);
  }
}
