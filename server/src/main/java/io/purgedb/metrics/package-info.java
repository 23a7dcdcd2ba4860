/**
 * The Prometheus metrics of one node. Requests are counted on their event loops; everything else is
 * read at each scrape. No label holds a document id or content. Thread-safe.
 */
@NullMarked
package io.purgedb.metrics;

import org.jspecify.annotations.NullMarked;
