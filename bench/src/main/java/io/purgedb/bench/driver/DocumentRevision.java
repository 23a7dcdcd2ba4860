package io.purgedb.bench.driver;

import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.RevisionId;

/** One revision of one document. */
public record DocumentRevision(DocumentId id, RevisionId revision) {}
