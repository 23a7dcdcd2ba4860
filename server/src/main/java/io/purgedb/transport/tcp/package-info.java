/**
 * {@link io.purgedb.transport.Network} over TCP. A node has one listening port and several
 * channels: one for each worker and one for the metadata group. Each channel has a <em>lane</em> of
 * connections on its own event loop, and the workers also share a lane on the network loop.
 * Requests use the shared lane, which saves packets, and background work its worker's lane. A
 * connection carries both directions.
 */
@NullMarked
package io.purgedb.transport.tcp;

import org.jspecify.annotations.NullMarked;
