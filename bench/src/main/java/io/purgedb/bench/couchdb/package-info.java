/**
 * The driver for the CouchDB HTTP API. Set-up blocks the calling thread; each connection is
 * confined to one event loop.
 */
@NullMarked
package io.purgedb.bench.couchdb;

import org.jspecify.annotations.NullMarked;
