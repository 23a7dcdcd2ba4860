package io.purgedb.bench.driver;

import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.Revision;

/** One revision of one document. */
public record DocumentRevision(DocumentId id, Revision revision) {}
