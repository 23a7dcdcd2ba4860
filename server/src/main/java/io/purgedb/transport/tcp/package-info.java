/**
 * {@link io.purgedb.transport.Network} over TCP. A node has one listening port and several
 * channels: one for each worker and one for the metadata group. A connection belongs to one
 * channel, carries messages in both directions, and runs on that channel's event loop once its
 * handshake is complete. {@link io.purgedb.transport.tcp.TcpTransport} is thread-safe; every other
 * object belongs to one event loop.
 */
@NullMarked
package io.purgedb.transport.tcp;

import org.jspecify.annotations.NullMarked;
