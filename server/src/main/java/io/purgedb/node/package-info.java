/**
 * The configuration of a node, and the wiring of its parts. {@link io.purgedb.node.Node} starts and
 * stops on the caller's thread; each {@link io.purgedb.node.Worker} belongs to one event loop.
 */
@NullMarked
package io.purgedb.node;

import org.jspecify.annotations.NullMarked;
