/**
 * {@link io.purgedb.transport.Network} over TCP. A node has one listening port and several
 * channels: one for each worker and one for the metadata group. Two nodes have up to three
 * connections, one in each <em>lane</em>: for metadata, for requests, and for background work,
 * behind which no request then queues. Each lane has its own event loop, and a connection carries
 * both directions.
 */
@NullMarked
package io.purgedb.transport.tcp;

import org.jspecify.annotations.NullMarked;
