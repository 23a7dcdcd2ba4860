package io.purgedb.http.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.design.DesignDocuments;
import io.purgedb.coordinator.query.DatabaseSummary;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.http.document.LocalDocuments;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** The ids that {@code _all_docs}, {@code _design_docs} or {@code _local_docs} lists. */
enum IdScope {
  ALL,
  DESIGN,
  LOCAL;

  /** A deleted local document has no row, as in CouchDB. */
  boolean contains(Document document) {
    Leaf winner = document.getWinner();
    return winner != null
        && switch (this) {
          case ALL -> !document.isLocal();
          case DESIGN -> Document.isDesignId(document.id());
          case LOCAL -> document.isLocal() && LocalDocuments.isLive(document);
        };
  }

  /** Returns the part of {@code range} that is in this scope. */
  IdRange restrict(IdRange range) {
    if (this == ALL) {
      return range;
    }
    // No document has the id of either bound, so it does not matter whether they are inclusive.
    byte[] lowest =
        this == LOCAL ? new byte[] {0} : Objects.requireNonNull(DesignDocuments.RANGE.startId());
    byte[] highest =
        this == LOCAL
            ? HiddenIds.createId("")
            : Objects.requireNonNull(DesignDocuments.RANGE.endId());
    return clampRange(range, lowest, highest, this == LOCAL);
  }

  static IdRange clampRange(IdRange range, byte[] lowest, byte[] highest, boolean isLocal) {
    boolean isDescending = range.isDescending();
    return new IdRange(
        clampId(
            Objects.requireNonNullElse(range.startId(), isDescending ? highest : lowest),
            lowest,
            highest),
        range.isStartInclusive(),
        clampId(
            Objects.requireNonNullElse(range.endId(), isDescending ? lowest : highest),
            lowest,
            highest),
        range.isEndInclusive(),
        isDescending,
        isLocal);
  }

  CompletableFuture<Long> countDocuments(QueryService queries, DatabaseInfo database) {
    if (this == ALL) {
      return queries.readSummary(database).thenApply(DatabaseSummary::documentCount);
    }
    IdRange range = restrict(new IdRange(null, true, null, true, false, false));
    if (this == DESIGN) {
      LongAdder rowCount = new LongAdder();
      return queries
          .openRange(database, range, 0, Long.MAX_VALUE, false)
          .forEachDocument(_ -> rowCount.increment())
          .thenApply(_ -> rowCount.sum());
    }
    // The hidden ids follow all other local ids, so their offset is the count of the others.
    IdRange hiddenRange = new IdRange(range.endId(), true, null, true, false, true);
    RangeReader reader = queries.openRange(database, hiddenRange, 0, 0, false);
    return reader.readBatch().thenApply(_ -> reader.getOffset());
  }

  private static byte[] clampId(byte[] id, byte[] lowest, byte[] highest) {
    if (Arrays.compareUnsigned(id, lowest) < 0) {
      return lowest;
    }
    return Arrays.compareUnsigned(id, highest) > 0 ? highest : id;
  }
}
