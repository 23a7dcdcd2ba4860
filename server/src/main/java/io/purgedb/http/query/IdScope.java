package io.purgedb.http.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.design.DesignDocuments;
import io.purgedb.coordinator.query.DatabaseSummary;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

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
          case LOCAL -> document.isLocal() && !winner.isDeleted();
        };
  }

  /** Returns the part of {@code range} that is in this scope. */
  IdRange restrict(IdRange range) {
    if (this == ALL) {
      return range;
    }
    byte[] lowest =
        this == LOCAL ? new byte[] {0} : Objects.requireNonNull(DesignDocuments.RANGE.startId());
    byte[] highest =
        this == LOCAL
            ? HiddenIds.createUnlistedId("")
            : Objects.requireNonNull(DesignDocuments.RANGE.endId());
    return range.restrictToScope(new IdRange.Scope(lowest, highest), this == LOCAL);
  }

  CompletableFuture<Long> countDocuments(QueryService queries, DatabaseInfo database) {
    if (this == ALL) {
      return queries.readSummary(database).thenApply(DatabaseSummary::documentCount);
    }
    return queries.openRange(database, restrict(IdRange.ALL), 0, 0, false).readDocumentCount();
  }
}
