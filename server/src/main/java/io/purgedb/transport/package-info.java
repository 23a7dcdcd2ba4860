/**
 * Messages and remote calls between workers. Worker i of a node exchanges messages only with worker
 * i of other nodes. Every object belongs to one event loop.
 */
@NullMarked
package io.purgedb.transport;

import org.jspecify.annotations.NullMarked;
