/**
 * The runtime interfaces on Linux: Netty's epoll loops, and files through the C library. Each event
 * loop is one thread; blocking tasks run on threads that are started on demand. The file classes
 * are thread-safe.
 */
@NullMarked
package io.purgedb.runtime.linux;

import org.jspecify.annotations.NullMarked;
