/**
 * The clock, scheduler, random source and file system as interfaces, so that the simulator runs the
 * production code. Each {@link io.purgedb.runtime.EventLoop} is one thread.
 */
@NullMarked
package io.purgedb.runtime;

import org.jspecify.annotations.NullMarked;
